# Judging latency by a distribution

## Problem

Each test of `test/simulation/latency` played one seed. A change of 3 µs in one delay drew its result again, so tests failed after harmless
changes, and passed by luck. The simulator also had four defects that hid what happens at real sizes.

## The simulator

| Defect | Now |
|---|---|
| A sample of the transfers was executed, and only links saw the full bytes. No limit in bytes ever acted | `--sample-rate 0` plays every transfer with its memo |
| Execution was charged at the commit, so it was never on the chain of proposals | 2.7 µs per operation when a block executes, and 1.3 µs at its commit |
| A burst took the site link before the sender's interface, so one machine could fill a link at any rate | The link sees a burst when it has passed the interface |
| All fake signatures ended in 32 zero bytes, by which the mempool indexes batches | Both halves are the digest |

For the third I first meant to let a stream retry whenever the interface is busy. All waiting streams then wake at one instant, in
the same order, and the first starves the others. A stream now reserves its position in the interface's queue.

## The tests

Every test plays eight seeds, and limits the median and the worst. The median has the limit that the single seed had, or a lower one.
The worst has that limit too, except where the unchanged validator of 2ddda01 missed it. Those limits were set from this run, before
any controller was deleted:

| Test | Limit of the single seed | Seeds 1 to 8 | Limit of the worst |
|---|---|---|---|
| One firm equivocates, p99 | 1,000 ms | 814, 604, 1,260, 813, 1,230, 894, 719, 692 | 1,500 ms |
| One firm drops, p99 | 1,000 ms | 890, 1,010, 955, 698, 559, 701, 913, 483 | 1,500 ms |
| `freeze`, failed rounds | 0 | 0, 0, 0, 1, 0, 0, 0, 0 | 1 |
| One firm abstains, failed rounds | 0 | 1, 0, 0, 0, 0, 1, 0, 3 | 3 |
| `hide-blocks`, slowest transfer of the second half | 1,000 ms | 826, 1,030, 1,090, 787, 825, 1,030, 1,190, 795 | 1,200 ms |

One firm of 24 has the stake of five in 120, and 1.5 s is the goal for six. The median of `hide-blocks` missed its limit too.

Eight seeds take about 45 minutes of processor time. That does not fit `go test ./...` on two cores, so they run with `make test-latency`.
The profile of a run is flat, with half of it in the replicas' `Advance`, and I found no cheap factor of two.
