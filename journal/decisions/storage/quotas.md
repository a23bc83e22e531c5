# Quotas: bounding a flood that looks like a payroll

## Problem

In release 0.1.0 one firm without funds grew every disk by 26 to 35 MiB/s. One block could cause 288,000 reads or 1,352
signature checks, and one firm could take all shared accounts. But a flood of useless transfers that settle cannot be told
from the benchmark's busiest firm (40,000 a second) or from a payroll of a million rows, and those must pass.

## Design

**Two buckets, not one.** A single rate is either too low for the benchmark or no bound on the disk: 15 MB/s is 9 TB a
week. So `volume` has a deep burst and a slow refill and bounds the disk, while `load` has a shallow burst and a fast
refill and bounds the harm to latency. The volume refill is above what the busiest firm needs at the design load, private
details included; the burst covers over seven minutes of 40,000 a second.

**Load follows the network.** The busiest firm needs more than is harmless in a quiet network, so each signer gains half
of the others' load. With a factor of one, two flooders would lift each other without bound; with a half, to twice the rate.
The same credit on `volume` was rejected, since three colluding firms would have no bound on the disk.

**Waste counts 16 times, but only in `volume`.** In `load` it would slow the repeat of a payroll after a crash to ten
minutes. Results are known only after execution, so the penalty is charged after the block and a proposer selects by a
static cost. Unbounded, one block's penalty would have shut a firm out for 50 s; its debt is capped at one second.

**Overdraft by one batch** replaces minimum values: no setting can exclude a batch for good.

**Replays.** A proposer must not be able to spend a firm's quota with that firm's old batches, so the ledger remembers
charged batches. The options were a record in the ID log for every batch (a third more ID memory for a week), charging
all-repeat batches to the proposer (it cannot know before executing), and forbidding a second copy (clients may resend
the same bytes). A third log with 20 minutes of retention was chosen; only batches with far deadlines use the ID log.

It costs about 2 µs per batch, against some 20 µs for its signature. `BenchmarkTransfers` has one batch per transfer, the
worst case, and went from 3.9 to 4.4 µs before to 5.9 to 6.2 µs, with the payment rules added too. Looking the batches up
together and prefetching gained nothing that the noise let through.

**`Submit` lets a trickle of hopeless batches pass.** Refusing all would take away the `created_too_long_ago` receipt, which
clients of 0.1.0 are told to rely on, and which is the only proof that an operation will never execute.

**Mempools** hold half a second of a signer's quota. The threshold at which all batches are deferred now leaves out the
busiest signer, or one flood would have cost every firm a round trip.

## The load rate, and the start of a flood

The machine ran other work at two to four times its cores throughout, so the tuning was done in the simulator's latency
mode: 12 validators on the reference links, 2,000 transfers a second from the others, and one firm that submits batches of
1,000 whenever its validator takes them. Each figure is one seed, and the p99 of the others in ms.

| `load_per_second` | Flood, operations/s | Whole run of 11 s | Worst second | Last five seconds |
|---|---|---|---|---|
| No flood | | 492 | 532 | 488 to 494 |
| 12 MiB | 37,000 | 573 | 676 | 515 to 541 |
| 12 MiB, another seed (481 without the flood) | 36,000 | 779 | 884 | 499 to 539 |
| 16 MiB | 47,000 | 618 | 676 | 562 to 633 |
| 32 MiB | 60,000 | 901 | 1,025 | 732 to 1,025 |

The first default, 8 MiB, made the import of a million rows take 52 s instead of 13. It was raised to 16 MiB on a comparison
with an outdated healthy figure of 544 ms; against the right one that is at the limit of 1.3 times. 12 MiB leaves a margin.

The steady flood was never the problem; its first seconds were, at any rate. A proposer named the flood's batches one round
trip after it got them, while TCP slow start needed several to deliver them elsewhere. On a 14 s run at 8 MiB (healthy: 544):

| Change | Batches of 1,000 | Batches of 40 |
|---|---|---|
| None | 1,214 | |
| Defer a signer's bulk batches by a model of slow start | 1,349 | 4,118 |
| Cap the pacer's first step at 72 KiB; it was 700 KB among 12 | 1,014 (second seed 879) | |
| Both, as built | 652 (second seed 823) | 3,487 |
| Both, and a pacer that doubles once per 1.5 round trips | 619 | 1,058 |

The slower pacer was not taken, since it would delay every honest burst and backlog. Small batches travel on the
connections that carry votes, so neither change reaches them. With the later relay code their onset costs three seconds of
0.9 to 1.5 s. A member that pulses its flood can repeat that. The remedy belongs in the relay: move a paced signer's bundles
to the bulk lane, and propose only what is known to have arrived. The slow-start model can then go.

## With real processes

`BenchmarkFlood`, 12 validators, five minutes, with 60 to 290 runnable threads on 32 cores from other work. Disk growth
stayed far below the bound of 8.9 GB in every run. No run shows whether a flood raises the other firms' p99, since the healthy
figure itself varied by a factor of two; it must be repeated on an idle machine.

| Flood | `load_per_second` | Operations/s | Disk, GB | Others' p99 before, during, after, in ms |
|---|---|---|---|---|
| Settled | 8 MiB | 22,000 | 1.9 | 1,268; 16,597; 646 |
| Rejected | 8 MiB | 6,100 | 0.5 | 1,246; 1,455; 688 |
| Settled | 16 MiB | 43,000 | 3.5 | 546; 1,655; 613 |
| Settled | 12 MiB | 37,000 | 3.1 | 827; 1,688; 565 |

In the first run, and in a shorter one before it, the others' latency stayed above 10 s for half a minute while the machine
was at its busiest. A fixed load quota assumes that validators have the CPU time for it. Where they do not, the flood and the
honest traffic queue together; a proposer that lowers a heavy signer's share when its own thread is behind would close that.

## On machines without other work

Virtual machines with 8 cores, shared by the validators, the clients and the link emulator; one run each.

| Validators | Flood | Seconds | Others' p99 before, during, after, in ms | Stolen CPU time |
|---|---|---|---|---|
| 12 | Settled | 50 | 527; 1,489; 858 | 0 to 2% for 28 s, with a p99 of 495 to 855; then up to 40% |
| 12 | Rejected | 50 | 847; 1,538; 793 | Up to 46% |
| 6 | Settled | 50 | 1,035; 816; 849 | 4 to 10% |
| 6 | Repeated | 50 | 767; 937; 1,309 | 3 to 10% |
| 6 | Settled | 300 | 536; 2,309; 784 | 0 to 4% |
| 6 | Rejected | 300 | 662; 912; 690 | Up to 15% |
| 6 | Repeated | 300 | 588; 1,752; 798 | Up to 15% |
| 12 | Settled | 300 | Validators exited after about 170 s, when their data would have filled the 24 GB of free disk | 0% |

The guess that other work explained the earlier miss was wrong, or not the whole reason. The settled run of five minutes had
little steal and a third of the CPU idle. Its median rose from 379 to 481 ms: a proposal arrived 18 ms later, assembly and
execution took 26 ms instead of 3, and syncs three times as long on the shared disk. Its p99 comes from one stall of 4 s
after 205 s, during which idle time rose. The repeated flood had a like one after 165 s. Neither was traced. The simulator,
with batches of 1,000, gives 561 ms against 488 with 6 validators. Separate machines were not tried, nor the refused flood.

## On separate machines

Twelve two-core validators in the six sites, with the reference round trips, carry the benchmark's 4,000 transfers/s. One firm floods through its own
validator, whose API limits are off; [the manual](../../../docs/internals/benchmark.md#flood) has the commands. All figures are the other firms' p99 in ms, which is 500 to 530
without a flood. The flood's transfers come in pairs that change no balance, so the audit runs as usual.

Two guesses from the shared machine were wrong. With cores of their own, the validators held the steady flood at 1.13 times, and repeated IDs cost no more than
new ones: the lookups took 3% of a core. And the first seconds, at 1,000 to 1,300, did not come from the quota's burst. They had three causes in the data path.

| Cause | Change |
|---|---|
| A quorum's reports confirmed megabytes that TCP slow start had yet to bring to the sixth site. Its clients and proposers then waited for each block | A signer with more pending than all others together, by 256 KiB, needs the report of every reachable site. That requirement falls with age like the quorum's |
| Backup carriers, which came during this work, made the origin send ten copies of 9 MB/s. Its own proposals and votes were then late | An origin's large batches get a second copy up to 2 MiB/s |
| The flood alone exceeded the rate of high load, which keeps everyone's batches out of blocks for 40 ms | A signer with most of a block does not count toward that rate |

Each line is one run of 12 to 16 s from the start of a flood of batches of 1,000, so the start sets its p99. The three groups had different builds.

| Variant | p50 | p99 | Typical later second |
|---|---|---|---|
| Without changes, two runs | 523, 514 | 1,216, 861 | 620 to 750 |
| Only a slower growth of the credit (64 KiB and an eighth per step) | 502 | 950 | 710 |
| Every site | 478 | 833 | 660 |
| Every site, and a cap on one signer's share of a block | 481 | 787 | 630 |
| **Every site, and bounded backups**; the prototype, and as committed | 444, 463 | 600, 682 | 600 |
| Those two and the cap | 458 | 662 | 600 |
| Those three and a slower growth of the credit (256 KiB per step) | 447 | 607 | 600 |
| Every site and bounded backups, with eight heights in flight | 470 | 648 | 610 |
| **The same without high load** | 423 | 660 | 565 |
| The same without high load, and with the cap | 429 | 614 | 570 |

The cap was a fifth of a block plus twice the others' bytes. Neither it nor the slower credit gained more than the noise, and both would slow a payroll, so they were dropped.
The flood gets its whole quota, 38,000 operations a second, before and after.

**What an honest firm pays.** In `burst` one firm sends half of 16,000 transfers/s, and sometimes waits for the sixth site. Over eight simulated runs with 12 and 24 validators and
real sizes, the p99 rose by 0 to 60 ms, 26 in the mean. With three dropping firms of twelve, ten of twelve seeds were unchanged, and one went from 1,455 to 1,721.

**Small batches still disturb the first two seconds.** Below 13 KiB they share connections with the votes, and each block names 64 KiB of them that are still queued.

| Batches of 40 | First seconds, simulated | Real | p99 of `burst`, simulated |
|---|---|---|---|
| As committed | 810 to 890 | 700 to 1,170 | 550 to 630 |
| A signer's small batches take the bulk connections beyond 256 KiB/s | 780 to 910 | | |
| The signer with most of the pending bytes has no allowance | 840 to 910 | | |
| Both | 570 to 970 | 651 | 910 to 1,330 |
| No allowance, and the bulk connections for that signer alone (d53fd6f) | 540 to 570 | 712 | 870 to 1,330 |
| The same from two thirds of the pending bytes | 600 to 690 | | 1,270 in one seed of four |
| The same from three quarters | 630 to 1,480 | | 1,270 in one seed of four |

Only both halves together work. But in its first second an honest burst looks the same, and then waits for slow start on idle connections. A burst is the common case, so ed71aac removed
the change. A member that pauses its flood can repeat the start; `pulse` does, and stays within its target below.

### Five minutes

The build is 6550650 before its rebase. Each row is one run, with 20 s before the flood and 5 s after it. Disk growth includes the other firms' 0.4 GB; the bound for the flood alone is 8.9 GB.

| Flood | Operations/s | Others' p99 before / during / after | During over before | Slowest | Disk growth |
|---|---|---|---|---|---|
| Settled, batches of 1,000 | 37,780 | 550 / 592 / 526 | 1.08 | 908 | 3.5 GB |
| Settled, batches of 40 | 32,709 | 516 / 583 / 513 | 1.13 | 1,068 | 3.2 GB |
| Repeated IDs | 10,473 | 512 / 609 / 625 | 1.19 | 1,173 | 0.8 GB |
| Rejected | 5,923 | 522 / 563 / 527 | 1.08 | 852 | 0.9 GB |
| Refused | 5,920 | 528 / 587 / 524 | 1.11 | 924 | 0.8 GB |

The last three spend the firm's `volume`, and 30,000 to 92,000 of its own benchmark transfers then stayed pending; no other firm's did. No audit found a wrong answer. That of the rejected
flood is incomplete, since it timed out while searching the blocks for those transfers. The flooding validator was an unmodified binary, so it still followed its credit; `multiply-batches` and
`hide-blocks` in the simulator do not. Not run: 120 machines, and batches of 12 for five minutes, whose first ten seconds gave 918 on an earlier build.

## Floods of 1, 6 and 39 firms, simulated

120 validators, seeds 101 to 120, by `scripts/sweep-strategies`. A cell has the p99 in seconds of the median and of the worst seed, and the lowest share of honest blocks. No run misses its target.

| Strategy | 1 firm: under 1 s | 6 firms: under 1.5 s, 90% | 39 firms: under 5 s, 55% |
|---|---|---|---|
| `flood` | 0.53 / 0.57 | 0.73 / 0.85, 91% | 0.74 / 0.84, 58% |
| `pulse` | 0.70 / 0.78 | 0.94 / 1.00, 90% | 0.93 / 1.11, 56% |

`flood` with 6 and 39 firms ran for 4 s at 1a57514, and the others for 6 s at ed71aac. Once new chains had eight heights in flight, 33 of those 40 runs ran out of 3.8 GB or of time at 6 s; the
seven that ended gave at most 0.75. Seven runs of the table were repeated with the same seed after a timeout or a lack of memory; `pulse` with 39 firms and seed 111 needs 3.9 GB.
