# Settings for validators that share cores

## Problem

At 2ddda01 a validator read the machine's busy share and its own timers' lateness, and from them lengthened the block interval, the
bundle interval and the clients' batch gap. [That code is deleted](../consensus/fewer-controllers.md). With its defaults a validator now makes about
18 heights a second, which 120 validators on 32 cores cannot afford. The launcher knows how many validators it starts, so it sets the
same three values as ordinary configuration, and the report records them.

| Setting, from two validators per core | Default | Shared cores |
|---|---|---|
| `block_pace` | From measured delay | 170 ms, at first 150 |
| `bundle_interval` | 10 ms | 20 ms |
| `vote_paths` | 3 | 2 |
| `batch_paths` | 2 | 1, at first 2 |
| `batch_gap`, at 1 MiB pending | 14 ms | 110 ms; at first a fixed gap of 30 and then 45 ms in the clients |
| Timer slack of the process | 50 µs | 400 µs, at first 50 |
| `max_credit_target_bytes` | 12 blocks | 3 MiB, unless the chain has a minimum block interval |

The first values were about those of the deleted controllers. This entry measures them; [one-machine-scenarios](one-machine-scenarios.md)
has the later ones, and the runs that this entry leaves open.

Unless noted, runs have 120 validators on the reference network and a 32-vCPU EPYC guest that runs nothing else, with seed 1 and two
commits in turn. Figures are p50 / p99 in ms. The host has other tenants: *steal* is the seconds for which the guest's cores waited for
it during a run, and above about 100 it decides the result.

## `steady`, 20 s

| Commit | Three runs | Cores | Copies per site |
|---|---|---|---|
| 2ddda01 | 516 / 688, 509 / 688, 517 / 929 | 0.20 | 1.94 to 1.99 |
| f485d12: gap of 30 ms | 489 / 650, 497 / 661, 493 / 656 | 0.18 to 0.19 | 1.84 to 1.85 |
| 2ddda01 again | 506 / 684, 513 / 703, 522 / 699 | 0.20 | 1.96 to 2.00 |
| ca6c4e9: all settings, and a cheaper ledger and data path | 482 / 641, 487 / 645, 485 / 642 | 0.16 to 0.17 | 1.79 to 1.80 |

## `burst`: a collapse, and then a miss

16,000 transfers a second need more CPU than the machine has. With the first settings the network never recovered.

| Commit | Three runs | Steal | Copies per site |
|---|---|---|---|
| 0.1.0, 26 s | 5,978 / 15,160, 2,629 / 11,280, 2,153 / 4,907 | 198, 337, 136 | 2.67, 1.85, 1.91 |
| 9fb3db4 | Most rows pending in each; in two, no block for 25 and 54 s at the end | 878, 458, 205 | Not kept, 6.00, 4.64 |
| 0.1.0, 23 s | 35,134 pending, 2,986 / 8,613, 915 / 2,234 | 1,644, 290, 1 | 5.08, 1.83, 1.54 |
| With the four changes below | No report, 977 / 4,174, 1,080 / 5,790 | 1,556, 11, 1 | None, 1.56, 1.66 |

The run without a report lost half its CPU to the host, and its error was not kept. The least bad collapse had 800,000 pulled batches
and five times the control frames of 0.1.0; the later runs pulled 326 and 666. In one collapse the audit also reported wrong balances,
beside a final state that it could read only in part from stalled validators. I did not trace those. The audit's code would explain them: if the
outcomes of pending rows cannot be read, its model lacks transfers that the balances include.

Four changes went in together, so their shares at this size are unknown.

1. **Reports scanned the whole pool every 50 ms**, whether or not the chain advanced. With 24 validators on four cores that took 12 to
   20% of a validator, and 2.6% once the test per batch was cheap and the rounds followed the lateness.
2. **Only hubs report** to proposers.
3. **The launcher deepened the overload.** It gave each validator that was not ready a ninth of its weight, took its core away and polled
   it ten times a second. Under overload that was all of them. It now waits for three failed checks, and demotes nobody who has been
   ready unless a quorum is ready.
4. **The credit target is limited**, and the batch gap is 45 ms. The congestion signal needs eight slow heights, by which time 8 MiB
   are pending. Their queues make links look slow and batches look lost.

| 24 validators on four busy cores, one run each | p50 / p99 | Failed heights | Pulled batches | Copies per site |
|---|---|---|---|---|
| No limit | 6,912 / 12,853 | 3 | 19,509 | 2.56 |
| 2.5 MB | 2,461 / 11,245 | 0 | 1,806 | 1.96 |

**`burst` is still slower than in 0.1.0**: p99 of 4.2 and 5.8 s against 2.2 s in its one quiet run. Only the firm that sends half of the
load is that slow; the next three have 1.4 to 2.1 s, against 1.5 to 1.7 s. My guess is that the limit binds it, since its large batches
stay pending until they are confirmed. Three or four heights also needed a second round. A larger limit was not tried in `burst`.

## `partition`, cut for 30 s of 45

| Limit, at 4d7ff8a | p99 of all rows, s | Level after, s | Fetched batches | Copies per site |
|---|---|---|---|---|
| 3 MiB | 38.3 (steal 137), 36.8, 37.2 | 18.9, 15.6, 6.6 | 11,000 to 29,000 | 6.1 to 7.7 |
| 5 MiB | 39.8, 37.1, 42.2 | 17.2, 14.1, 11.1 | 50,000 to 70,000 | 7.2 to 9.3 |

No row stayed pending, and 3 MiB was kept. The backlog starts to drain 4 to 12 s after the heal, at 11,000 to 20,000 a second. The full
cut of 120 s needs about 11,000 and was not run. The copies are counted until 5 s after the heal, against the few blocks of that time, so
they overstate the ratio; by how much is not known. Nearly every validator started a direct exchange, probably at the cut.

## `late-proposal`, 20 s of 36

| Commit | p99 of all rows, s | Vote and proposal messages per height | Covered p99, s |
|---|---|---|---|
| 0.1.0 | 21.7, 20.5, 22.7 | 9,572, 7,801, 11,147 | Not reported |
| 37f4363 | 19.8 (steal 239), 17.8, 22.7 | 2,792, 4,327, 10,037 | 2.8, 4.1, 12.1 |

The third run missed the limit of 5,000 messages. It alone had direct exchanges, 18 of them, which then lasted 64 heights. They have
since been limited to 8 s, which was not measured here.

## Not measured

No other fault scenario was run at this size with these settings, so the target of 2 s for covered firms is not shown on one machine.
