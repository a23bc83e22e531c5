# Catch-up without modes

## The problem

Block and snapshot downloads had 64 named constants: 24 in `catchup`, 14 in `blocksync` and 26 in `statesync`, of which about ten
describe formats and size limits. Block downloads had a redundant mode, a recovering mode that suppressed it, and a test of the
CPU that suppressed it too. Snapshots had two controllers that both doubled a timeout. No simulated run reported how long a
validator took to recover, so none of this could be judged. 41 constants remain: 14, 8 and 19.

## Method

A latency run now reports the longest time from a start, a resume or a heal until that validator votes at the chain's height.
A scratch build switched each mechanism off alone. All figures are simulated, one per seed, in ms for a p99 and in seconds for a
recovery. One changed message changes the rest of a run, so a difference of a factor of two in a single p99 means little.

Runs that execute only a sample had the response size divided by the sample's weight. The credits still do not act in them, and
with 120 validators at 20,000 or 50,000/s the old and the new code both collapsed. Runs with real sizes need 14 GB for 12
validators and 24 s at 50,000/s, so those have small sites. Three at once exhausted a shared machine's memory.

## Each deletion

| Mechanism | Run | With it | Without | Verdict |
|---|---|---|---|---|
| The redundant and recovering modes, and their CPU test | 7 of 24 firms drop messages, p99 | 2754, 2693, 2006, 1718, 2433, 2113, 1343, 2237 | 2754, 3851, 1905, 1716, 4822, 2096, 1329, 2936 | Replaced by a hedge |
| The same, with the hedge | | | 2754, 2673, 2137, 1716, 2608, 2449, 1433, 2137 | |
| | 39 of 120 claim false heights, p99 | 2125, 2562, 3819, 2534 | 2653, 2673, 2617, 2695 | |
| A lower limit of requests in the own site | 6 of 24 restart at 50,000/s, sampled, recovery | 5.1, 9.5, 7.0, 7.1 | 4.4, 8.6, 6.3, 8.7 | Deleted |
| A longer wait per MiB of a held block | 3 of 12 restart at 50,000/s, p99 | 4666, 1282, 815, 1279 | 4782, 1309, 918, 966 | Deleted |
| The server's spare rate, from the credit controller | The same | 4666, 1282, 815, 1279 | Identical | Deleted |
| Sharing a download within a site | A site of 20 crawls for 60 s, the others' p99 | 1478, 879, 1974, 612 | 3988, 2076, 2613, 1238 | Kept |
| | Its recovery | 24.3, 17.5, 22.4, 18.5 | 19.2, 15.5, 17.7, 15.4 | |

The **hedge** has no state beyond the requests: near the tip, a request for the next block that is 100 ms and two round trips late
is repeated to a random peer. Without it the only honest member of a site paid a timeout for each faulty neighbour. With 19 faulty
firms of 60 it is still somewhat slower than the mode: 2436, 3932, 2422 against 2090, 2685, 2316.

The wait per MiB and the spare rate had been added for real machines at saturation, each together with other changes. The
spare rate never bound in these runs, and the wait changed nothing with three or four times the CPU cost. The simulator had no
single slow machine, so that case is not measured. A held block still gets the ordinary 200 ms at any lag.

Sharing looked useless with sites of 4 and 8, and after an outage of 12 s; I nearly deleted it. It matters once the backlog fills
the link for many seconds.

## What did not help

| Try | Result |
|---|---|
| One limit of 4 requests | The crawling site recovered in 21.9, 23.2, 17.3, 18.3 s, against 14.2, 15.7, 16.5, 23.1 with 8 and 19.0, 18.0, 17.5, 15.1 before. It is 8 |
| Pacing requests below the server's budget per peer | 4.3, 4.3 s against 4.35, 4.1 |
| Asking other sites too while a neighbour is level | With sites of two, 3.4 s against 5.2. With sites of four, 5.6 s against 4.4, probably since a distant block holds up those behind it (one seed each) |

## The network's height

Most peers seldom send a frame to a given validator, so the third of stake that defines the network's height was seconds old.
A validator that caught up with that height took itself for level, and verified batches that it then downloaded too. Quorums reach
it at every height, and one at height h proves that more than a third of stake has h - W. So it verifies those that are more than
2W ahead. Probing all peers instead would put several Mbit/s on a crawling link, by arithmetic. Failed checks have a budget of their
own, since honest quorums fail after an epoch change that the validator lacks.

The simulator shows no gain from this alone: the crawling site recovered in 22.6, 23.3, 17.0, 19.0 s without it. It is kept because
readiness and the status page rest on the same height.

## Time until a restarted validator votes

| Run | Before | After |
|---|---|---|
| 30 of 120, down for 30 s, 4,000/s | 2.45, 2.15, 2.35 | 2.05, 2.0, 2.0 |
| 1 of 8 in sites of four, down for 10 s, 50,000/s | 4.15 | 4.35, 4.1 |
| 3 of 12 in sites of two, down for 5 s, 50,000/s | 11.6, 12.3, 12.1, 12.1 | 9.3, 12.8, 12.1, 11.6 |

The "after" runs had the limit of 4 requests. The second row suggests 13 s after an outage of 30 s, which was not run. In the third, the
one neighbour serves at most 32 MiB/s, twice the chain's rate, so a site of two would miss 20 s after such an outage.

## Snapshots

A peer's answers may be 3 s late in all, against 4 MiB/s and its round trips. That one rule replaces the timeout per chunk, its
doubling and the second attempt. The expected rate halves only when more than a third of the peers have timed out at it; before,
any two did that, so a coalition could lower it until its own trickle passed. A wake-up at the next paced request replaces a poll
every 10 ms. These were checked by the package's tests and by random seeds, not by a sweep.
