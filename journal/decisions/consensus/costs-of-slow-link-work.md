# What the work on slow links and recovery costs elsewhere

## The healthy path

Release 0.4.0 against the new code, alternately on one machine with 32 cores, `bench --topology reference --scenario steady --seed 7`. Each figure is one run's p99 in ms.

| Load | Build | 0.4.0 | New |
|---|---|---|---|
| 24 validators, 4,000/s, 25 s | 82a7534a | 506, 502, 520, 566 | 531, 510, 549, 543 |
| The same, on a noisier machine | 91a60443 | 511, 510 | 546, 505, 550 |
| 12 validators, 40,000/s signed singly, 15 s | 91a60443 | 1,246, 1,134 | 2,095, 1,095, 1,287 |
| 24 validators and 976 participants, 20,000/s, 15 s | 91a60443 | 919, 797, 775 | 887, 742, 831 |

One run of 0.4.0 exceeded the time limit after its first load. The p50 and the processor time at 4,000/s are equal. The median p99 there is 5% higher and within the range of 0.4.0,
but five of the seven new runs are above 530 ms, against one of six of 0.4.0. That is not traced. [The runs on 120 machines](slow-links-on-120-machines.md) have the same comparison.

## Faulty members

`scripts/sweep-strategies run --faulty 6 39 --seed 101 --count 2`, at 157b681e and at b859d0c5. That is a tenth of the seeds of the [full sweep](../testing/strategy-sweep.md).
`flood`, `pulse` and most runs of `false-holdings`, `hide-blocks` and of `hide-from-sites` with 39 firms exceeded 8 GB at both commits, and have no result.

Most cells moved by under 0.1 s. These rose by over 0.25 s:

| Strategy, faulty firms | Seed | Before, s | After, s |
|---|---|---|---|
| `replay-batches`, 6 | 101 | 0.81 | 2.16, above its limit of 1.5; 0.75 at a later commit |
| `replay-batches`, 39 | 101 | 2.03 | 2.79 |
| `steer`, 39 | 102 | 2.40 | 3.40 |
| `mute`, 39 | 101, 102 | 1.79, 2.40 | 2.27, 2.75 |
| `hide-from-sites`, 6 | 101 | 0.90 | 1.21 |
| `drop`, 39 | 101 | 1.49 | 1.78 |
| `false-links`, 39 | 102 | 0.64 | 0.93 |

Three fell by about as much or more: `equivocate` with 39 from 1.56 to 1.03, `steer` with 39 from 1.87 to 1.45, and `drop` with 39 from 1.84 to 1.59. Every change of timing moves a seed to another
path, so two seeds cannot separate a cost from chance. The new strategies `false-pacing`, `false-slow-links`, `false-stripes` and `small-blocks` had at most 1.00 s with 6 firms, and 2.72 s with 39, on healthy links.

## Random seeds

20,000 fresh seeds at 82a7534a gave [one failure](../../bugs/consensus/ready-behind-a-stalled-chain.md). At bff9e7ec, 4 of 3,000 had stalled for over 30 s, each with a site that was judged to be
needed. After the fixes of that verdict, 5,000 passed.
