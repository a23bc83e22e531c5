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
