# Ancestry proofs

## Problem

A block counted only with its own certificate, and only parent hashes, which are pruned, linked it to the present. Seven
known issues followed: a snapshot's origin could strand decided blocks; retired keys could forge a receipt of their time,
while the bound on their time refused genuine blocks; archives could not fetch blocks before a key change or in the middle of a gap; and a
fork below the peers' first blocks went unreported, so that its block was served.

## Decision

The state commits to a Merkle mountain range of block hashes, and each node keeps all its nodes. An ancestry proof is a second
form of `Certificate`, so receipts, blocks, history segments and the API carry it without further formats.

The options were compared by reasoning; only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Which hash does a block append? | Its parent's, as first planned | Wrong guess. A proposer executes before it knows that hash ([orders](../consensus/orders.md)), so this would serialize the pipeline. |
| | That of the block 8 below, which is decided | Chosen. The last 8 blocks need a second kind of proof, a chain of headers. Stranded blocks need that kind anyway. |
| What is stored? | Leaves and every tenth level, 32 bytes a block | Rejected. One lost leaf leaves its whole tile without proofs, since the peaks of a snapshot have no slot. |
| | Every node, in order, in one sparse file | Chosen. It costs 64 bytes a block: 36 GB a year at 18 blocks a second. |
| How is the file kept right? | Checksums and a durable frontier | Rejected. Holes and other branches would be further cases. |
| | Verify each use from the ledger's peaks | Chosen. The commit path writes nothing; a background job follows the block log, and one sync precedes pruning. |
| When is a snapshot's branch checked? | Before the installation, by a proof from its origin | Rejected. An origin that is still backfilling has none, and a refusal can stall the chain. |
| | Afterwards, locally; older blocks are withheld until then | Chosen. |
| Which old certificates does a client accept? | None of an ended epoch | Rejected. Every change of a parameter would invalidate all saved receipts offline. |
| | Those whose signers still exclude another block | Chosen. It is the rule of the former ascent in repair. |
| Streams over retired epochs | One call per block | Built in TypeScript. |
| | One call per 256 blocks | Built in Go. |

Deleted: the ascent and the branch filter of repair, and the kept blocks of resolutions, about 290 lines.

## Measurements

One run of a temporary test of `internal/storage/blocklog`, on a busy 32-core machine with warm caches and no network:

| Step | 1,000 blocks | 200,000 blocks |
|---|---|---|
| Append a leaf, and encode and decode the record | 2.9 µs | 6.5 µs |
| Build a path | 29 µs | 100 µs |
| Backfill every hash from a peer's file | 2 ms, 6 tiles | 1.6 s, 267 tiles |
| Rebuild every hash from the block log | 69 ms | 15 s |

The update of the record's tree, and the effect on a block's latency, were not measured.

## What failed

- Probing gaps after a fork also ran the old confirmation, which then timed out and served the abandoned block.
- Extending the file every 256 blocks without checking it hid the holes next to a snapshot. Each new tile is now verified.
- A lone node cannot repair adjacent garbage in the levels above 10, which the simulated disk's torn writes produce. It repairs lost
  writes, scattered damage and a deleted file. Recomputing lower tiles by force did not suffice, and was removed; peers repair the rest.

## Clients of release 0.3.0

In two audit runs under load, one validator served about 400 receipts of version 2, which release 0.3.0 takes for a faulty answer. By reading, a block lacks its
precommits in two cases. A snapshot at 9 to 16 heights above the tip brings only its last 8 blocks, and the validator commits those in between from its own
precommitted copies, by the snapshot's headers. And backfill accepts such a block from a peer. Retries then ask for exactly those blocks.

| Option | Result |
|---|---|
| Never store such a block | Rejected: it may be the only copy. |
| Fetch the precommits from peers, and replace the proof | Not built. It shortens the exposure and cannot end it, since no peer may have them. |
| A field in each request | Rejected: seven calls return blocks or receipts, and the next one could forget it. |
| One request header, checked where the API reads a block | Chosen. Without it a read gets `NOT_READY`, and a resent batch an unknown outcome, after which a client signs again and gets a repeat of version 1. |

## Limits

- **A verifier whose only root of trust is leaked keys** cannot tell their two certificates apart. Both have a quorum of the same
  keys, and it holds nothing else that depends on the block. `receipt confirm` asks the present chain.
- **Blocks before protocol 5** have no leaf: the state must be equal on all validators, and not all have their hashes. They keep the time
  bound, the comparison with two validators, and the confirmation of gaps by peers. Repair reaches them from a child or an epoch change, no longer from below.
- **Hashes of which every copy is lost** leave their blocks without a proof. Later blocks are unaffected. At first a node withheld its blocks below such a gap
  for good, which hid the only copy of a receipt after three of four validators had lost their disks. Now the gap is confirmed after about 10 s without a proof, if every validator has answered and none has another block
  (`TestBlocksBelowAGapAreServedIfNoPeerHasItsHashes`), unless the chain has a restart record. A first attempt also gave up on silent validators, and served an abandoned block.
- A block with an ancestry proof is not served in catch-up; a peer that needs it takes a snapshot, and backfills it.

## Not built

- A restart record still lists its kept blocks, although the last one and the mountain range would suffice.
- No metric shows missing hashes, and `data verify` does not check the file. The backfill's pace, 50,000 blocks a second, is computed and not measured.

## A valid certificate confirmed a receipt

A test by a model found that `receipt confirm` passed the receipt of a fork's abandoned branch, before any restart record. It asked for a proof only if the receipt's keys were
retired, and those of both branches are current. It now always compares the block with the chain: by an ancestry proof, or before protocol 5 with the block of two validators.
