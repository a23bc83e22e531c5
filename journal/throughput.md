# Raising the rate from 40,000 to 100,000 transfers a second

All runs: 120 validators on separate virtual machines, the reference round trips, six more machines for the clients,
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
