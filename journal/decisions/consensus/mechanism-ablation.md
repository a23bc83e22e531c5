# What each remaining mechanism is worth

## Problem

After [the first deletions](fewer-controllers.md) and the new [data path](data-path.md), the seven packages of the latency layer had 129
tuning constants and 8,845 lines. The targets were 110 constants and 7,788 lines, which is 1,000 fewer than at 2ddda01. A constant is
a named `const` outside an enumeration, and lines include comments and exclude tests.

**The constants reached their target, and the lines did not**: 109 and 8,856 at 969c539. This work removed 250 lines net, and fixes for
faulty members and high rates added as many at the same time. Merging files would save about 380 lines of imports, and was not done.

## Method

A scratch build had an environment variable that switches off one of 50 mechanisms. Each ran in `wickerline-sim latency`, in the scenarios
and strategies that should need it, on the seeds of the unchanged build: 2,400 runs, on four commits between 52cbd02 and 4c19051. Scenarios
had 36 validators, and strategies 7 faulty firms of 24, unless a row says otherwise. "Real size" means 12 or 18 validators without sampling.

A cell has the p99 in ms of the median seed, with and without the mechanism, over eight seeds unless noted. As a control, 3 µs more
for a vote bundle moved it by up to 16 ms in scenarios, and by 8 to 156 ms in strategies. The count of failed rounds went from 8 to 22.

## Deleted

| Mechanism | With, without |
|---|---|
| Discarding probes and a grace of 500 ms after an own pause. The scheduling delay lengthens the margin then anyway | `freeze` with the resume 548, 540; one machine that stalls for 400 ms 478, 480, at equal traffic; `random-faults` 634, 634 |
| Probing each connection again after its link has healed | `crawl-site` with the heal 704, 704; `site-outage` 825, 784 |
| Waiting 250 ms longer when most of the own site is silent | `restarts-together` with 120 validators, and `random-faults`: the same runs |
| A round trip more for a proposal whose parent was fetched | 19 of 60: the same runs in `withhold` and `hide-batches` |
| A proposer that lost the first height of its run counts as penalized at the second | 12 seeds: `steer` 1,426, 1,419, and with 3 firms 914, 940; `race` with 3 firms 872, 868. `late` with 19 of 60: 1,398, 1,398 |

Without a change of behaviour went the relays' copy of the suspicions, a second shortest-path search, two token buckets, one of the assembly's
two sets, the mempool's own generations of IDs, three mailboxes of the pipeline, the voter's flag of changes, and the snapshot syncer's
lazy start. Eighteen constants repeated another, or now follow from one. Seven of them moved a little, and were not measured by themselves:
the time until a validator counts as cut off (500 to 400 ms), the hold-down of a slow link (1 s to 800 ms), the silence that operators see
(2 to 1.5 s), the longest delay that counts as load (250 to 300 ms), the assumed round trip inside a site (10 ms to 0), the interval of the log line on snapshots (5 to 10 s), and the least charge for a part of a snapshot (16 to 13 KiB).

## One mechanism did harm

Five heuristics of proposers, switched off together, took `site-outage` from 692 to 604 ms. One was the cause: a substitute waits one
round trip for a candidate that is only suspected, and a late link stands for a round trip of 799 ms. It now waits only over a healthy
link (76f122c): 588 ms, and 714 for 979 in the worst seed. Deleting the wait instead doubled the failed rounds of `slow-probes`, from 37 to 69 in 24 seeds.

## The simulator was wrong three times

It showed no use for these, so I ran 24 separate machines at 75,000 transfers/s for 12 s, with the builds in turn.

| Without | Simulator, real size at 50,000/s | Machines, p99 of three runs |
|---|---|---|
| Nothing | 732 | 914, 1,110, 805 |
| The arrival margin, also that of high load | 702, 7 seeds | 1,182, 1,817, 1,059 |
| Decoding off the validator's thread | 712 | 1,262, 1,819, 2,089 |
| The peak delay inside the site in the probe margin, and the grace after a pause | `random-faults`, 36 seeds: 562 for 564 | 850, 1,145, 4,016 |

I had deleted the peak delay after its first two runs, and restored it on seeing the third, which failed eight rounds. The run after that one was
bad too, so the machines may have been disturbed; the network was gone before I could repeat them. The simulator's machines are all equally
fast, and it wakes them on time. **So it cannot justify deleting a mechanism that exists for load.** These stay for that reason, although they
changed little in it: the budget of resends (overload 1,090, 971, 7 seeds), the congestion limit (saturated 19.6, 18.7 s, but 30% more frames), the
credit's stall rule and its growth steps (`partition` 484, 484), the lanes (732, 747), and extending a probe after a late wake-up (the same runs).

## Kept, because removal hurts

| Mechanism | With, without |
|---|---|
| A monitor per link | `crawl-site` 574, 731; `site-outage` 581, 732 |
| Hints about links | 574, 644; 581, 643 |
| Remembering sources that left a request unanswered | `drop`, 3 of 12 at real size: 1,368, 2,077 |
| No relay work for a peer that has spent a budget | `forge` 606, 750 |
| Marks on signers | `hide-batches`, p50: 482, 591 |
| The next proposer verifies batches at once | `steady` 474, 549, 7 seeds |
| A fetch in shares; asking the nearest other site | `hide-from-sites`, 5 of 36: 793 (7 seeds), 934 and 926 |
| Certificates in answer to a stalled peer | `drop`, 19 of 60: 1,846, 2,204, and a third more frames |
| Requesting an overtaken proposal; and an overdue one | `split` 986, 1,732 and 1,302, 4 seeds |
| Prompt prevotes for the proposer of a run's first height | 12 seeds, failed rounds: `steer` 7, 20; `race` with 3 firms 13, 25 |
| Holding back prevotes for a penalized proposer | Failed rounds: `steer` with 3 firms 5, 17; `late` with 19 of 60 41, 57 |
| Protocol 1: suspending the proposer of a failed round | 3 firms: `late` 1,512, 1,824; p50 of `withhold` 434, 653 |
| Protocol 1: absence by missing votes; repeating an extended block | `random-faults` 1,336, 1,532 and 1,534 (4 seeds) |

## Kept without a measured gain

| Mechanism | With, without | Why it stays |
|---|---|---|
| Early vote bundles | `steady` with 120 validators 472, 478; p50 370, 374 | Ten lines, for about 1% |
| Probing the whole site after a missed heartbeat; sharing a download in a site; handover; the direct exchange | 550, 562; 581, 575 and 574, 590, 7 seeds; `drop` 1,462, 1,676 | They are for sites of twenty or a fault of a minute |
| The network's height from quorums | The same runs | Readiness rests on it |
| The hold-down; the quorum's round trip in repeats | The same p99; 4% more frames in `late-proposal` | Few lines |
| Repeating only the early skip requests | `freeze` 526 (6 seeds), 532 when all are repeated | Fewer frames, for 16 lines |

## What went wrong

- A scenario's fault starts at 10 s and lasts 30 s or more, whatever `--duration` says. My first short runs therefore had no restart, resume or heal under
  load, and some no fault at all, and showed "no effect" for everything that acts then. I repeated the deletions that act then with `--fault-duration`, but not the other rows.
- I guessed the affected strategies from the code. The journal named others, `steer` and `abstain`, for two heuristics that I was about to delete.
- Replacing the voter's flag of changes (48caf94) let the driver update a height that the pipeline had just dropped. 400 random seeds passed, and a
  larger sweep found the panic (fixed in 5d72514).
- `pulse` ran out of memory, so nothing was judged under it.
