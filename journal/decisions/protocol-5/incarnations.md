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
- A resolution of 0.3.0 or earlier still opens, and is announced so that 0.3.0 peers accept the node. A test upgrades such a
  network of real processes to protocol 5. A first plan told every such
  network to apply a record from the old fork height. That was wrong: once those blocks are pruned, the record would invalidate
  the receipts of all of them.
- A repeated `fork apply` on restored data starts a clean signing log. Only the watermark and the rejoin fences then
  show that the key has signed in the new incarnation.
- A record could name only its last kept block if every kept block had a path in the mountain range. Blocks from before
  protocol 5 have none, and single votes carry no path, so the list stays.

## Forks that release 0.3.0 has resolved

Deleting the receivers' filters left such a network exposed, since its abandoned certificates still verify. Two simulator tests showed it. A peer that kept the
longer, abandoned branch offered its snapshot, **honest validators installed it and became ready**, and the chain continued from it. And a replayed certificate
of the fork's height made an empty validator decide the abandoned block.

| Option for snapshots | Result |
|---|---|
| Restore the proofs of 0.3.0: a hash chain from the kept block, or confirmations by a third of stake | Rejected: about 200 lines for a state that ends with the activation. |
| Refuse those through `through_height` | Only for `snapshot import`, as in 0.3.0. The height is an operator's estimate, and a faulty peer can offer a block above it. |
| Refuse those older than the process | Rejected: it rests on clocks, and a stalled chain has no newer one. |
| Refuse every peer's snapshot that precedes protocol 5 | Chosen. Release 0.3.0 cannot have certified a block of protocol 5, so no estimate is needed. |

Until the activation, such a network's nodes catch up by blocks, or by a file if those are pruned. Votes for another block at a resolution's height are dropped.
Replayed votes of later heights have another parent, so they decide nothing. A node without `resolved_forks` has neither protection.

## Found by following the runbook

| Finding on real processes | Fix |
|---|---|
| With the new genesis file, an index of the abandoned branch still answered `--offline` and past periods | The index stores its incarnation, and each command checks its last block against the later records |
| Renaming the data directory took the firm's history segments with it, which no peer has | The new directory gets hard links to those below the fork |
| `diagnose` exited with 0 on a forked node, since the warning of another incarnation came first | The fork comes first |
| A client with the old genesis file, and a signer without the record, gave errors that named no cause | Both name the restart |

## Validators without a common key

Two validators that had each replaced their key on their own branch exchanged nothing. Answering any unknown dialer with a commit was
rejected, since whoever knows the chain ID could then follow the chain. Now the dialer goes first, toward the address that its chain gives
for a member, with the commits of its last 8 epoch changes. The listener returns a commit only for a valid conflicting one.

That stops a validator only if the signers of both commits are a quorum without retired keys; otherwise it logs the rejected evidence. No rule can do
more: the thief of retired keys can produce the same bytes from an unauthenticated end, and could then stop a chain that has not forked.

## A firm with a quorum that is rolled back: no fix

Take a firm whose machine alone holds a quorum, an image of that machine, and peers that are silent. In run A the machine starts from the image for the first
time. In run B it has already run from it, has committed a block with its peers, and is restored. Disk, keys and messages are the same in both, and a clock cannot
tell a restore from a long outage. Progress requires a commit in A, so the machine commits in B too, and with other batches or another time that block
differs. Only state outside the image breaks the symmetry: a remote signer elsewhere, or a quorum that needs a second firm.
`TestRollbackOfAFounderWithAQuorumIsReportedAsAFork` shows that both sides stop once they meet.
