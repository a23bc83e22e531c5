# Raising the transfer rate

The first sections describe release 0.1.0, and those from [protocol 2](#protocol-2) on the later work.

All runs of 0.1.0: 120 validators on separate virtual machines, the reference round trips, six more machines for the clients,
skewed traffic, every answer audited, one run per row. Traffic goes through tunnels that use the machines' cores, with a
60,000-byte MTU. Single machines lost up to 45% of their CPU to other guests. No run had a violation or a pending transfer.

## Roofline

A transfer takes about 260 bytes, its share of the batch header included.

| Resource | Per transfer and validator | Limit |
|---|---|---|
| Block space | 2 MiB holds 8,000; precommits follow height order, one cycle of 85 ms by propagation alone | 94,000/s |
| The same at the measured cycle of 106 to 115 ms | | 70,000 to 76,000/s |
| SHA-256: operation, batch, ID key, result leaf, tree, balances | about 1 µs | |
| Signatures | 13 to 25 µs per batch; under 1 µs at 30 transfers per batch | |
| All CPU, measured at 60,000/s | 11 µs: 2.7 execution, 2.6 signatures and votes, 1.4 decoding, the rest sockets, log and collector | 180,000/s on two cores, before the kernel's share |
| Network | 260 B received, 270 B sent; a packet per 42 transfers | 16 MB/s at 60,000/s |
| Disk | 260 B in the block log, and the ID record | about 20 MB/s at 60,000/s |

## Wrong guess: CPU

The first run committed 39,500/s while the validators used 0.43 of their two cores. Blocks were full, but came five times
a second. The limit is a chain: a proposer must receive its parent (44 ms on average), complete and execute it, execute its
own block and sync the proposal. The debug log line `height decided` was added to see those stages by proposer site.

## Changes

Offered: 60,000/s on two cores with 2 MiB blocks, for 15 s (the last row 30 s). Machine time was too short to measure each
change alone, so a row holds all that were made together.

| Added | Heights/s | p50, ms | p99, ms |
|---|---|---|---|
| Start, three heights in flight | 5.2 | 1,660 | 11,554 |
| Four heights; large bundles held until they have spread, and decoded and verified off the replica's thread; pace 60% after a full block; mempool of 12 blocks, not 5; padded logs | 6.5 | 988 | 8,671 |
| Bundles of 12 KB; under high load all batches held; a direct copy of the proposal to the next proposers | 7.1 | 992 | 4,272 |
| Block hashing on several cores; SDK batch gap of latency²/16 s, not latency/32 | 7.5 | 920 | 2,683 |
| The same with `GOMAXPROCS=4` (not kept: within noise) | 7.4 | 939 | 2,391 |
| No pace after a full block; the proposer saves its block after the proposal has left | 7.7 | 942 | 1,623 |

The last row was repeated for 45 s on other machines: p50 921 ms, p99 2,518 ms. The rate held, but the block rate dipped for
six seconds and the busiest firm queued. The target of 2 s was therefore met in one run of two; capacity is only 15% above 60,000/s.

- A full block takes about 400 ms to decide, so three heights in flight cap the rate at about 59,000/s.
- Holding batches cut the time from a proposal's arrival to its execution from 40-97 ms to 23-33 ms. It adds a network round
  trip to each transfer, which is why p50 is near 900 ms. It starts at 4 MiB of pending batches; at 4,000/s the pool holds about 0.5 MB.
- Near capacity the p99 is the busiest firm's queue: the other firms had 1.1 to 1.3 s.
- 4,000/s measured 459/608 ms with the code of the second row and 459/619 ms with that of the fourth, both with three heights in flight.

## Four cores

| Offered | Block limit | Committed/s in steady state | p50, ms | p99, ms | Cores | Peak RSS |
|---|---|---|---|---|---|---|
| 100,000 for 20 s | 6 MiB (mean block 3.4 MB) | 100,000 | 852 | 1,174 | 0.95 | 385 MB |
| 150,000 for 15 s | 8 MiB | about 135,000 | 1,350 | 6,341 | 1.15 | 895 MB |

The chain is again the limit: executing 29,000 transfers takes about 55 ms, twice per height. Applying transfers is serial.
Not tried: letting one proposer build two consecutive blocks, or building a child before the parent's hashes are checked.

## Every transfer signed singly

On two cores 15,000/s holds, with p50 555 ms and p99 1,017 ms. Offered 20,000/s, the network committed about 18,000/s with a p99 of 3,962 ms. Signature checks were then 46% of the CPU.

## Twice the capacity

| Run, 2 MiB blocks | Committed/s | p99 of firms below 1,000/s | Busiest firm's p99 | Mempool | Peak RSS |
|---|---|---|---|---|---|
| 120,000/s for 15 s, two cores | 69,000 | 3.3 to 8.2 s | 17.6 s | 26 MB | 348 MB |
| 140,000/s for 10 s, four cores, after the fix | 78,000 | 1.0 to 1.1 s | 12.0 s | 26 MB | 341 MB |

The first run showed a defect. A full pool admitted a signer only up to its share of *one* block, 17 KB, but a transfer stays
pending for about eight blocks, so even a firm with 200 transfers/s was refused. The share is now that of all 12 blocks.
Firms with between 1,000/s and their fair rate are still refused at times: one with 2,400/s had a p99 of 4.6 s. The delay of a
refusal itself was not measured; the SDK retried every refused batch to its receipt.

## Protocol 2

The method is the same, with four-core client machines and a warm-up of 8 s. A row is one run unless it has several figures. Runs
of 10 to 12 s show only large differences: one stalled machine moves their p99 by seconds. Some ran on 24 validators, which have the
same chain of proposals and the same CPU cost per transfer. The binaries differed from their commits only in switches for these
experiments, and in a fixed time for which validators outlived the load.

| 120 two-core machines, default settings | Target | Release 0.1.0 | Code | p50 / p99, ms |
|---|---|---|---|---|
| 50,000/s, 20 s | 550 / 900 | 898 / 1,375 | eb36b77 | 598 / 855 |
| 50,000/s with `restarts-together`, 70 s | p99 1,500 | p99 10,800 at 40,000/s | eb36b77 | 705 / 1,555 |
| 75,000/s, 60 s | 100,000/s with p99 under 2,000 | 50,000/s | d7fc92d, two runs per site | 779 / 1,488 |
| | | | eb36b77 | 822 / 8,022 |
| | | | a9d34cf | 740 / 2,153 |
| 4,000/s, 25 s | No slower | 451 / 588 | d7fc92d | 403 / 522 |

None had a violation or a pending transfer. The p99 at 50,000/s meets its target, and the p50 there, the p99 with restarts and the highest rate miss
theirs. The final code, a9d34cf, has a shorter margin, which gained 40 ms at p50 on 24 validators; its run at 50,000/s on 120 was lost
to a late start of the clients.

### The collapse at 50,000/s

With chained precommits alone the network collapsed at a rate that 0.1.0 had held. Busy validators were suspected, and the copies
and downloads that followed made them busier. 8adbb6d and 5a078c7 added the [credit](credit.md), a budget for copies sent on
suspicion, a longer wait before a block that consensus holds is downloaded, and a turn for inputs between two large blocks. With
them 50,000/s took 702 / 1,295 ms and 1.07 copies per site. They were not measured apart.

### Each lever by itself

| Lever | Validators, rate | Without | With |
|---|---|---|---|
| A learned margin from 50 ms, not a hold of one round trip | 24, 50,000/s | 735 / 931 ms | 530 / 740 ms |
| That margin from 20 ms | 24, 50,000/s | 530 / 740, 521 / 677 | 482 / 643, 489 / 705, 485 / 656 |
| ID keys, costs and account slots computed on arrival | 24, 50,000/s | 547 / 738; a block executes in 10.1 ms | 530 / 740; 8.5 ms |
| | 24, 100,000/s | 21.5 ms; p99 5.3 s | 18.0 to 20.5 ms; p99 3.4 to 5.8 s |
| The pace ignores the wait for the CPU (as built: once blocks are large) | 24, 50,000/s | 550 / 800, a block per 80 ms | 529 / 758, per 60 ms |
| | 120, 50,000/s, other machines and later code | 702 / 1,295, per 115 ms | 598 / 855, per 75 ms |
| Eight heights in flight, not six | 24, 100,000/s | p99 5.6 s, a block per 84 ms | p99 3.8 s, per 85 ms |

The pace was a feedback loop: executing a large block makes timers late, that counted as a shortage of CPU, and the longer interval
made the next block larger. Eight heights did not become the default. Proposers waited 0 to 7 ms for their window with six, and
two more would widen the rejoin fence by four.

Not built: building a child while the parent's hashes are checked. Those take about a sixth of an execution and already run on all
cores, so it would save about 3 ms in every second block. Nor are ID records looked up on arrival; that runs on all cores too.

### Runs of heights

24 validators, offered 100,000/s for 10 to 12 s. The rate includes the draining of the busiest firm, and so is below the capacity.

| Schedule | Machines | Committed/s | p99, s |
|---|---|---|---|
| No runs | First set | 63,500 | 9.4 |
| 2 heights by one proposer (chosen) | First set | 66,800 | 8.3 |
| 4 heights by one proposer | First set | 82,200 | 4.7 |
| 2 heights by one proposer | Second set | 73,000 | 5.8 |
| The same, and two runs per site | Second set | 74,600 | 5.6 |

In the simulator, runs of 2, 3 and 4 are equal at 4,000/s with 120 validators (369 to 377 / 480 to 488 ms). But with 4, and eight
heights in flight, one late proposer raised p99 to 2.6 s against a limit of 1 s.

Two runs per site (d7fc92d, removed by eb36b77) avoid that. On 120 machines they shortened the step between two proposers from 132 to
116 ms, and gave the only run at 75,000/s with a p99 under 2 s. They were removed because the simulator's test of a restored
validator failed. In the traced case three candidates in a row had lost their proposals and prevoted them, and the fourth proposed
before those prevotes reached it. Any schedule allows that. This lever should return once a substitute can tell. Eight heights per
site, on 120 machines, committed no more than four: 63,000 against 64,600/s, with six failed rounds against three.

### What failed

- **A margin of 150 ms while blocks are full, and an early fetch by the next proposers** (bdfd00d and 55e57c9, removed by a9d34cf).
  I expected a faster chain, since proposers waited 20 ms on average for their parent's batches. The interval stayed at 84 ms, and p99
  at 100,000/s was 5.6 s with both and 3.4 s without. The margin in a backlog is now 50 ms.
- **Waiting for an overdue proposer's substitute under high load** (55e57c9, removed by cb31ef8). In the simulator, with high load forced
  and five late or racing firms of 24, six seeds had 20 failed rounds with it and 6 without.
- **The simulator at high rates.** It executes a sample and scales the bytes on links, so a validator sees small blocks and none of its
  limits in bytes apply. It showed a collapse after `restarts-together` that real machines do not have.

### Catch-up at 50,000/s

| Outage of 30 validators | Spare rate | p50 / p99, ms | First vote after | Caught up after |
|---|---|---|---|---|
| 15 s, eight heights in flight, one more validator down | Half the rate of commits | 737 / 1,273 | 8 to 17 s | 10 to 23 s |
| 30 s | The rate of commits | 705 / 1,555 | 11 to 26 s | 12 to 29 s |

A validator downloads about 30 blocks a second while the chain makes 12. At half the rate, refused requests went to other sites, where
one block took up to 1 s and held up those behind it. The two rows differ in more than the spare rate, and no run was made without a
limit. In the second, the slowest transfers are those at the kill (p99 2.2 s for a second) and in the first ten seconds of catch-up
(1.2 to 1.7 s).

One defect remains. A validator that is catching up hears from few peers, so its estimate of the network's height was up to 25 heights
stale. It then takes itself for near the tip, and verifies relayed batches that it will also download.

### The remaining gap

100,000/s needs a full block every 80 ms. Mean times of the two kinds of step after a full block, at 75,000/s on eb36b77:

| Stage, ms | To another proposer | Within a run |
|---|---|---|
| The proposer selects and executes | 32 | 29 |
| It signs, syncs and sends, and the receiver's thread becomes free | 17 | |
| Propagation | 42 | |
| Missing batches | 8 | |
| The next proposer executes the parent | 26 | |
| The least interval of 48 ms, inputs, and skips | 7 | 32 |
| Step | 132 | 61 |

That is 96 ms, or 83,000/s. The least interval alone would allow 166,000/s. Three things lie between:

1. **Execution is on the chain three times per run**: 87 of 193 ms. A full block takes 18 to 20 ms on the median machine, and 27 to 36 ms on
   the slowest. The header holds the results, so the next proposer starts only when this one has finished. Sending it the list of batches
   first would remove one of the three; that needs a new message.
2. **Stalled machines.** Single ones lost up to 20% of their CPU to other guests, and delays of 200 ms at a distributor held up a whole site.
3. **Failed rounds come in series.** A skipped proposer that still proposes fails the heights built on its block, at 500 ms each. Four such
   heights caused the p99 of 8 s: with a tenth of the capacity to spare, the backlog took the rest of the run to drain.

CPU is not the limit yet. A validator uses 0.8 of its two cores at 75,000/s, and the machine 1.3 with its tunnels. Of the validator's share,
execution takes 20% on its own thread, decoding and preparing 16%, the block log 9%, signatures 6%, sockets and TLS 10%, and the garbage
collector 4%.

At 50,000/s, p50 is 195 ms above that at 4,000/s. The decision takes 42 ms longer, the margin was 50 ms, the SDK's gap and the block
interval add about 10 ms each, and the bundles' single path and 25 ms at the distributor some more. I have not located the other 60 ms or so.

### Four cores

Only 24 validators were measured, with eight heights in flight and blocks of 4 MiB. Their busiest firm has 26% of the load.

| Offered | p50 / p99, ms | Cores | Note |
|---|---|---|---|
| 130,000/s, 30 s | 819 / 4,622 | 1.14 | Began with a backlog from the warm-up; p99 was 0.9 to 1.2 s in each of the last 16 s |
| 160,000/s, 20 s | 997 / 10,600 | 1.21 | The backlog grew |

The target of 200,000/s is missed; a run at that rate fell behind at once, and was ended before its audit. The chain is again the limit: a
block of 16,000 transfers executes in 29 ms, little faster per transfer than on two cores, since the balance updates are serial.
