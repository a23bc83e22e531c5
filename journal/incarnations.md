# A restart record and incarnation IDs

## Problem

A vote named no branch. After `resolve-fork`, the abandoned branch kept valid certificates, so the receivers of votes,
blocks, snapshots and evidence each had a filter, fed by gossiped resolutions and a guessed `--through-height`. Eleven
known-issue tests were counterexamples to those filters, and two of them stopped every validator.

## Decision

A restart record lists the kept blocks above the last common height. `Incarnation.selectID` gives a ballot the ID of the
latest record that does not keep its block. An abandoned vote is then simply a vote with an invalid signature, which
every receiver refused already.

The options were compared by reasoning; only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Which ID does a ballot sign? | By height: the old ID through the last kept block | Rejected. Both branches verify between the common and the kept height, so catch-up, snapshots and clients would still need filters there. |
| | By height, with a list that `Certificate.Verify` consults | Rejected. Single precommits are tallied without that function, so a node that catches up could still count abandoned ones. |
| | By height and block hash | Chosen. It costs 40 encoded bytes per kept block. |
| Where is the record? | Its own file, with a key in each configuration and profile | Rejected. Every verifier would need a new option, and an old binary would ignore it. |
| | In the genesis file, outside the chain ID | Chosen. Every verifier reads that file, and older binaries refuse the unknown key. |
| Orphaned blocks | Truncate the log to the common height | Rejected. The ledger cannot roll back, and its earlier blocks may be pruned. |
| | Rename the data directory | Chosen. It is atomic. The node downloads the common blocks again. |
| A cursor without a hash | Add the incarnation to its text | Rejected. Both branches of a fork have the same incarnation. |
| | Refuse it above a record's common height | Chosen. Every line has had a `block_hash` since 0.3.0. |

Evidence of equivocation inside kept blocks names ballots that no record keeps. So evidence is valid if both votes
verify under one ID of any incarnation. Votes of two incarnations are no evidence.

## What remains

- The list holds at most 2^20 blocks, 16 hours at 18 blocks a second, and no pruned ones. An omitted block's
  certificate no longer verifies, so `fork keep` refuses unless told to omit it. A record of that size was not timed.
- A resolution of 0.3.0 or earlier still opens, and is announced so that 0.3.0 peers accept the node. Its abandoned
  votes and snapshots are no longer filtered. Such a network should apply a restart record from the old fork height.
- A repeated `fork apply` on restored data starts a clean signing log. Only the watermark and the rejoin fences then
  show that the key has signed in the new incarnation.
- The Merkle mountain range of block hashes is not built. Until it is, gap confirmation, the descent and peer filter
  of repair, and the confirmation of ended epochs stay. The plan: keep the peaks as an ordinary state record, never
  prune the leaves, and accept a block, receipt or snapshot by its path to a certified header. A record then needs only
  its last kept block.
