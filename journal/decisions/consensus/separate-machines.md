# Latency on 120 separate machines

One validator and its client on each two-core virtual machine, the reference round trips, 4,000 transfers/s. Traffic goes
through tunnels that use the machines' cores, with a 60,000-byte MTU. The machines were noisy: single ones lost up to 45% of
their CPU to other guests, clocks differed by 15 ms and more, and an idle sync took 2 ms. Propagation alone allows p50 376 ms
and p99 493 ms.

## Result

| Run, all on one later set of machines | p50, ms | p99, ms | Worst firm's p99 | Longest gap, ms | Cores | MB/s sent |
|---|---|---|---|---|---|---|
| Baseline (`b038131`), 60 s | 467 | 617 | 747 | 294 | 0.34 | 1.97 |
| 32499b1, 180 s, seed 1 | 451 | 603 | 746 | 507 | 0.30 | 1.71 |
| 32499b1, 180 s, seed 2 | 461 | 599 | 645 | 232 | 0.30 | 1.71 |

That is 1.2 times the floor, and misses the targets of 400 and 560 ms. The gain over the baseline is hardly above the noise.
Votes and proposals took about 1,500 messages per height, and transfers crossed into each site 2.0 times.

CometBFT v0.40.0, tuned, with a no-op application, measured p50 1,046 ms and p99 1,753 ms over 60 s on the first set of machines,
with 0.93 cores and 14.75 MB/s per node. At least one node had 8 of its 9 peers, and other machines were being started
during the run. Its best earlier run on such machines was 800 and 1,120 ms, which is the fairer comparison.

## Sweeps

One run of 15 s each, on the first set of machines, with three heights in flight unless stated. Equal settings differed by
about 10 ms in p99, and one slow machine moves it by 30 ms, so only the large differences mean anything.

| Code | Setting | p50, ms | p99, ms | Messages per height | Cores |
|---|---|---|---|---|---|
| Before the changes below | 1 height in flight | 558 | 775 | 12,665 | 0.23 |
| | 2 heights | 482 | 650 | 7,448 | 0.27 |
| | 4 heights | 463 | 600 | 6,124 | 0.30 |
| | Bundle 4 ms, distribution 20 ms, votes 2 ms | 450 | 591 | 9,586 | 0.35 |
| After | Default | 459 | 608 | 6,226 | 0.31 |
| | Distribution 30 ms | 454 | 600 | 7,824 | 0.33 |
| | The same with bundle 4 ms | 459 | 629 | 8,797 | 0.34 |
| | Distribution 30 ms, pace fixed at 105 ms | 462 | 614 | 7,648 | 0.34 |
| After the throughput work | Default | 459 | 619 | 6,559 | 0.30 |
| | Direct votes | 480 | 833 | 33,125 | 0.44 |
| | Coded blocks | 458 | 618 | 5,283 | 0.24 |

Shorter relay delays gain up to 13 ms for half as many messages again, which validators that share a machine cannot afford, so the
defaults stay. Coded blocks matched batches here with less CPU, but a 60,000-byte MTU hides the slow start that
[hurts them elsewhere](block-routing.md). On four-core machines the default measured 436 and 567 ms.

## Where the time goes

A block is decided about 300 ms after its time, against about 260 ms by propagation. The 40 ms are three syncs of 2.5 ms,
about 10 ms to receive and verify the batches that were held back until the proposal, 2 ms of execution, and in each vote
step two hops inside a site and a certificate check. The SDK's batch gap, the site's bundle, the commit's sync and the
client's own check add about 20 ms more. No single part exceeds 10 ms.

| Change | Gain |
|---|---|
| Logs padded with zeros, so that most syncs keep the file size | An idle sync from 2.0 to 1.05 ms; under load the signing log's from 3.6 to 2.5 ms |
| A relay sends its site's votes early, at a sixth and at three quarters of them | Not measurable by itself |
| Relayed batches verified off the replica's thread | Not measurable at this rate; see [throughput](throughput.md) |

The three together moved p50 from about 463 to 459 ms. The guess had been 14 ms.

Only modelled, with 8 ms per stage: a proposer order that jumps between distant sites gains 12 ms in p50 and 20 ms in p99 over
the shortest tour, because every client soon has a near proposer. It doubles the distance between consecutive proposers, which
limits the rate of full blocks, so it was not built.

## Faults

Default settings of the time. No run had a violation or a pending transfer.

| Scenario | p50, ms | p99, ms | Worst firm's p99 | Longest gap, ms | Recovery |
|---|---|---|---|---|---|
| `restarts`, 100 s | 465 | 617 | 787 | 240 | First vote within 2.7 s |
| `restarts-together`, 60 s | 511 | 805 | 1,619 | 539 | First vote within 3.7 s |
| `crawl-site` asia-east, 160 s, the other sites | 494 | 1,589 | 1,770 | 1,455 | Level 26.4 s after the heal |

The slow site itself costs the others little: their p50 is about 500 ms for the two minutes. The p99 comes from both ends. At the
onset, two heights wait for a proposer in that site. From 8 s after the heal its backlog arrives, and for five seconds the p50
is about 1.5 s; the many fetches suggest that proposals name those batches before they have reached every site. Neither is fixed.
An earlier run, before a site shared its catch-up, measured 1,631 ms; it was ended before one load generator had finished, so
it has no complete audit.
