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
