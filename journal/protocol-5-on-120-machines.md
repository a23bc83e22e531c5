# Protocol 5 on 120 machines

## Question

With 12 validators on one machine, the compact batches, the mempool without scans and the declarations of slow validators carry 125,000 transfers/s. But 24 validators
have proved no model of 120 at saturation, and 120 on one machine have no spare CPU. Before protocol 5 is final: is the serial chain of proposals still the limit
on 120 two-core machines, or is it CPU, and which stage's? Only the first would need another change of the protocol. The same machines show whether
forwarding keeps a crawling site of 20 validators within its links.

The smallest set that answers this has 120 two-core machines, and one eight-core machine per site for the clients.

## First set, at 8307b3de

One run each, of 25 s unless stated. The host took a median of 6 to 13% of a machine's CPU, and up to 55%.

| Run | Result |
|---|---|
| 4,000/s | p50 421 ms, p99 600; 0.43 cores |
| The same, release 0.3.0 | 458, 776; 0.43 cores |
| 100,000/s | 700, 1,145; 11 blocks a second. The validators' own records were fetched too early, so their votes were not audited. |
| 140,000/s | About 130,000/s in 5 full blocks a second; p99 23 s; 0.89 cores |
| 30,000/s signed singly | About 22,000/s, and then 5,000/s for the last firm alone |
| `crawl-site` for 60 s, with 1,200 transfers/s in that site | No receipt there until about 30 s after the heal; the other sites had p99 970 |

At 140,000/s a block's execution took 120 ms from start to end, and 23 ms of CPU. So the chain of proposals is still the limit, but through waiting within a machine,
which needs no change of the protocol. A transfer costs 6.5 µs on these machines, as much as it did in release 0.3.0 on another set.

The runs had fixed start times, and a client with a backlog ran into the next one. Its final audit then met the next run's validators, so the last three rows have an
incomplete audit, and two further runs (`partition`, and a repeat of the singly signed load) lacked a site's client and count for nothing. The faults' real times were not recorded.

## Second question

The simulator cannot show the wait for fresh batches at saturation, so only these machines can tell whether proposing older batches (d95c874e) gains, or is to be removed.
The crawling site and the singly signed load have changed since, and their first runs were spoilt.
