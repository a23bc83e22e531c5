# A certified count of each member's operations

## Problem

A history proves each operation, but no absence. The [comparison with the balances](../../bugs/history/sponsor-omits-entry-pays-twice.md) misses a cancel, a
rejection, a hold, and a payment with an equal credit. A rebuilt index then lacks IDs, which can pay again.

## Options

| Option | Verdict |
|---|---|
| A hash chain of each member's operations | One more hash for each party of each operation. It proves nothing more, since each operation already has a proof and a position of its own |
| A count for each account, in the balance tree | It changes the proofs that release 0.4.0 verifies, and a cancel has no account |
| A count in the header | Protocol 6 can have no new header field |
| **A record for each member under `scheme/`** | Chosen. Snapshots and the API already carry and prove such records |

## Design

- `chain.VisitCountedMembers` is the one rule, for the ledger and the index. It selects a subset of what a history keeps. Refusals do not count: they consume
  nothing, and any name can sign one, which would let a proposer add records without a bound.
- No state is proven at an old height. So the index keeps a running count, and subtracts from the proven one what the blocks after its own height add. An omission
  in either part makes the index's count the smaller, so two omissions cannot cancel.
- The record has its first height. An index that has not counted from there adopts the proven count at its next comparison, and checks only later reads.
  That concerns an index that 0.4.0 has continued under protocol 6, and the first index of a name that was removed and admitted again. One that starts at a snapshot
  takes the count from it.
- The ledger counts in the job that updates the record tree, beside the balance tree and the results tree.

## Cost

Commits 57c7aa45 and c96d9ffd ran alternately on an otherwise idle 32-core machine. `BenchmarkTransfers` has 120 firms and one batch for each transfer, and runs
a block's jobs in series, which a validator does not do for large blocks.

| Run | Before | After |
|---|---|---|
| Blocks of 40, ns for each transfer | 8,904, 8,114, 7,863 | 10,594, 10,175, 9,297 |
| Blocks of 400 | 4,297, 4,437, 4,303 | 5,533, 4,887, 5,160 |
| Blocks of 16,000 | 3,467, 3,391, 3,162 | 3,924, 3,640, 3,651 |
| `bench --validators 24 --topology reference --scenario steady --rate 4000 --duration 15s`, p99 in ms | 511, 507, 535 | 540, 530, 497 |
| The same, cores for each validator | 0.33, 0.29, 0.30 | 0.31, 0.31, 0.29 |

The medians differ by 0.08 ms for a block of 40 and 0.34 ms for one of 400, which is 25% and 20% of the ledger's own time. The network's figures do not show it.
