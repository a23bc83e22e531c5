# Faults on separate machines

## Question

On one machine a killed process keeps its page cache and shares its clock. Do receipts survive real power loss,
replaced machines and skewed clocks?

## Set-up

Twelve two-core virtual machines, two in each of six sites, with the reference round trips and no loss or cap. Six
one-core machines ran the clients, one per site, at 4,000 transfers/s in all. Validators were started by hand, with
their logs outside the data disk. A power loss killed the process and dropped the data disk's unsynced writes.
Traffic went through tunnels that use the machines' own cores. Each run was made once, before the benchmark had a
warm-up. A quorum is 9 of 12.

Without faults, and with each client on its validator's machine, 180 s gave p50 438 ms and p99 583 ms, a longest commit
gap of 270 ms, and 0.37 cores per validator.

## Results

Both fault runs ended with **no violation and no pending row**: 720,703 and 1,199,520 rows, every outcome and balance
equal to the model's, every receipt's block on the final chain, and no conflict among 31,246 and 53,024 sent votes.
Times come from a timeline with one-second intervals. "Worst p99" is that of the worst second.

| Fault | Effect | After the repair |
|---|---|---|
| Power loss on one for 10 s | Worst p99 1.1 s | No visible effect |
| Power loss on four within 2 s, for 15 s | No quorum; commit gap 18 s | Receipts in 2 s, backlog gone in 7 s |
| Power loss on all for 10 s | No commits | Receipts in 2 s, backlog gone in 5 s |
| Power loss on all for 2 s | No commits | Receipts in 2 s, backlog gone in 6 s |
| One paused for 10 s | Worst p99 1.3 s | No visible effect |
| All paused for 10 s | No commits | Receipts in 1 s, backlog gone in 2 s |
| Three sites cut from three for 30 s | Commit gap 31 s | Receipts in 1 s, backlog gone in 9 s |
| One site and its clients cut off for 15 s | The other sites kept committing | Its backlog gone in 3 s |
| Packets from two sites dropped one way for 12 s | No commits | Receipts in 1 s, backlog gone in 5 s |
| Two clocks off by +30 s and -30 s for 20 s | Worst p99 1.6 s at the step, then 600 ms | |
| Two more off by +10 s and -10 s for 25 s | Blocks commit in later rounds; p99 2 to 4.3 s | Normal in 2 s |
| One machine destroyed and replaced with an empty disk | Worst p99 1.5 s at the loss | Caught up 1,263 blocks and voted 8.5 s after starting |

A third of the stake with wrong clocks slows the chain and does not stop it, because the tolerance for a block's time
grows with the round.

## An open latency problem

`restarts-together --disks mixed` on the same machines killed three validators, two of them a whole site, which left
exactly a quorum. It had no violation, but p99 was 2.9 s. The kill caused a commit gap of 1.6 s. While the three caught
up, three heights stalled for 0.7 to 0.9 s each. The cause was not found. The validator with the intact disk voted
4.9 s after starting; the wiped one after 4.6 s, and the restored one after 3.6 s.

## Repeated after the last fixes

Commit `92cbb8e`, twelve two-core machines with 40 ms added to everything that a validator sends, 4,000 transfers/s for 90 s.
Power was cut on one machine, on four, and twice on all twelve. All 360,050 transfers ended with a verified receipt, and the
audit of 17,580 sent votes and of all chains found no violation. The longest commit gap was 12.2 s, around an outage of 8 s
or less; I did not examine the remainder.

The deployment guide was then followed on four of these machines, from key generation to a settled transfer through another
firm's validator. They had no systemd, so the validators were started by hand as the service user.

## The full schedule on the release code

Commit `706f28e`, twelve two-core validators and six two-core client machines, the reference round trips, 4,000 transfers/s for
420 s, one run. All 1,681,000 rows ended with a verified receipt. The audit found **no violation**: no lost or changed receipt,
and no conflict among 66,583 sent votes, including those of the replaced machine before its loss. All validators ended at
one height.

Seconds count from the start of the load. A gap is the time between the first receipts of consecutive heights. "Normal" is
the time from the repair to the first second whose p99 is below 700 ms.

| Fault | Seconds | Gap over 5 s | Effect and recovery |
|---|---|---|---|
| Power loss on one | 10 to 20 | | Worst p99 1.4 s; it voted 2.5 s after starting |
| Power loss on four within 2 s | 30 to 45 | 17.0 s, until 47.9 | Normal in 9 s; one voted 1.1 s after starting, three after 5.1 to 5.3 s |
| Power loss on all | 62 to 72 | 12.4 s, until 74.5 | Normal in 6 s |
| Power loss on all | 87 to 89 | | Gaps of 4.2 and 2.3 s; normal in 6 s |
| One paused | 104 to 114 | | p99 0.8 to 2.2 s throughout the pause |
| All paused | 120 to 130 | 10.1 s, until 130.2 | Normal in 3 s |
| Three sites cut from three | 140 to 170 | 30.2 s, until 170.3 | Normal in 9 s |
| One site and its clients cut off | 186 to 201 | | The other sites kept committing; normal in 5 s |
| Packets from two sites dropped one way | 211 to 223 | 14.0 s, until 225.2 | Normal in 7 s |
| Two clocks off by +30 s and -30 s | 236 to 281 | | Worst p99 0.9 s while they were the only ones |
| Two more off by +10 s and -10 s | 256 to 281 | | Gaps up to 2.1 s, worst p99 2.6 s; normal in 1 s |
| One machine replaced with an empty disk | 293 to 331 | | Worst p99 1.4 s; it caught up 2,118 blocks and voted 26.2 s after starting |

Each of the five gaps over 5 s spans a fault that left no quorum, and ends at most 2.9 s after the repair. After a power loss,
the processes took 0.6 to 1.5 s from the start command to open their data, and the next commit followed in about 1.5 s. The 12.2 s gap of
the previous run exceeded its outage by at least 4.2 s. That did not recur, and this run does not explain it.

Two results are worse than in the first runs, and I did not find the cause of either: the pause of one validator (worst p99
2.2 s against 1.3 s), and the replacement's catch-up (81 blocks/s against 149). The runs used different machines, and
this chain's blocks include the backlogs of the earlier faults.
