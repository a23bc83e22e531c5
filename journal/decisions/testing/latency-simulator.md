# Latency in the simulator

## Problem

Release 0.1.0's simulator checked that some block commits. Its links dropped single frames, steps took no time, and its faulty
validators acted at random. So it missed an 11 s stall after a freeze, and six firms that could take every proposal. A run
of 120 real validators takes a whole machine, and shows one schedule.

## Choice

A second mode on the same replicas and checkers, with the benchmark's workload package, the SDK's state machine and a model of
TCP. Independent frame loss was rejected: what hurts in a crawl is the queue behind one frame. Executing all 4,000 transfers
a second was rejected for its cost; 100 are executed, and carry the bytes and CPU time of all.

## Calibration

Release 0.1.0's replica, 120 validators, reference network:

| Run | Simulated | Real |
|---|---|---|
| Steady, p50 / p99 | 409 / 558 ms | 446 / 592 ms |
| A fifth frozen, p99 / longest commit gap | 15.7 / 8.5 s | 17.7 / 11 s |
| A site's links crawl, p99 | 1.4 s | 1.3 to 2 s |

The release's SDK is not modelled, so its slow failover does not show. Nor does the competition of 120 processes for one
machine's cores.

## What failed

The aim was hundreds of schedules with 120 validators in minutes. A simulated second costs 1 to 2 CPU seconds, 90% of it in the
replicas, and mostly as cache misses across 120 heaps. Huge pages changed nothing. Sweeps use 36 validators, at a fifth of the
cost, and then repeat the worst seeds with 120.

## Floods with 120 validators

No run of `flood` or `pulse` ended once blocks were full, and with 39 firms four other strategies ran out of time or memory. Thirty seconds into
`hide-from-sites` the live heap was 5.9 GB: 2.3 GB of decoded batches, 1.5 GB of injected frames and 1.0 GB of block logs, nearly all of it 120 copies of the same
bytes. In `flood`, decoding and hashing took 27% of the time, the block log 11% and execution 10%.

| Option | Result |
|---|---|
| One decoded batch for all validators, found by its first 128 bytes and then compared whole | Chosen. Each validator is still charged for its bytes and signatures. Weak pointers let go of what no pool holds. |
| Files in memory as lists of immutable extents, in which a batch refers to that copy | Chosen. Chunking by a rolling hash would need no knowledge of batches, but about 3 GB pass per simulated second. |
| One injected frame for all receivers | Chosen. |
| Sharing the results of execution | Not built. Each ledger would still index every ID, about 2 GB in a run, and equal state hashes would prove nothing. |
| A faulty firm's batch is one transfer, padded to the bytes and charged the CPU time of all | Chosen, in sampled runs. It pays the quota's weight of one operation, so the firm can send 20 to 50% more bytes than in production. |
| Summing the rejoin answers from a slice instead of a map | Chosen. That sum was 22% of the start, and is 3%. |
| Fewer calls of `Advance` | Not built: it would add delay to every hop. |

The changes were made together. With six heights in flight a run of 6 s then needed at most 3.3 GB and took, on busy two-threaded cores, 100 to 130 s for `flood` with one firm and about 300 s with 6 or 39.
The other strategies gained little. They take 60 to 90 s for 10 s, a third of it for the start and the warm-up, and no function has over 5% of their profile.
