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

Two further questions need separate machines: whether receipts survive a real loss of unsynced writes now that large frames bypass the page cache, and the p99 of 1,000 members,
whose clients saturate one machine.

## Second set

One run each, of 20 or 25 s unless stated. The host took a median of 2 to 5% of a machine's CPU, and up to 47%. Each run ended before the next began.

| Run | Commit | Result | Audit |
|---|---|---|---|
| 4,000/s | 26d51682 | p50 404 ms, p99 589; 0.37 cores | Clean |
| 140,000/s | 57a0d7c8 | 599, 925; 0.74 cores; 14 blocks a second | Clean |
| The same, proposing older batches | 1d2d6304 | 600, 951; 0.73 cores | Clean |
| 210,000/s | 57a0d7c8 | 182,000/s committed; p99 12 s | Clean |
| The same, proposing older batches | 1d2d6304 | 157,000/s; p99 21 s | Clean |
| The same, with a second verification job instead | 26d51682 | 160,000/s; p99 14 s | Incomplete |
| 30,000/s signed singly | 1d2d6304 | 713, 1,323; 0.83 cores | Clean |
| `partition` for 30 s | 1d2d6304 | Transfers sent from 3 s after the heal on had p99 651 ms and less; level after 5.6 s | Clean |
| `crawl-site` for 60 s, 686 transfers/s in that site | 1d2d6304 | That site: p99 84 s. The others: 670 ms. | Clean |
| The same, with a smaller first forwarding window | 26d51682 | p50 33 s, p99 75 s. The others: about 675 ms. | Incomplete |
| 24 validators and 976 participants, 20,000/s | 7d6c4fce | 523, 1,441; 0.75 cores | Incomplete |
| 24 validators at 60,000/s all lose power, and start 3 s later | 7d6c4fce | All 2.1 million transfers have a receipt; a gap of 5.2 s | Clean |

"Incomplete" means that validators had stopped, or could not be reached, before a client had read the final balances and the evidence. A run of release 0.3.0 on this set
missed its start time, and counts for nothing.

**The set of machines decides the highest rate.** The first set saturated at 130,000/s, and this one at about 180,000/s with almost the same code. Past that point both fall from 14 blocks a second to 5
full ones. Proposing older batches did not help, and was removed. The second verification job is not shown to help either.

**A wrong guess about the crawling site** was that its recovery is slow. In the last run a plain TCP connection from an idle port of the slow site was tried every 3 s. It failed from 14 s after the onset until
at least 15 s after the heal. So these machines' emulated link keeps a queue of tens of seconds per machine, and drains it at the old rate. What was sent before the validators noticed the slow link may
be enough to fill it. That was not measured, and neither was a network with packets of 1,500 bytes. [crawling-site.md](crawling-site.md) has the design.

**With 1,000 members** the p99 of single seconds was 670 to 990 ms, until one client machine fell 2.1 s behind its schedule in the last four.
