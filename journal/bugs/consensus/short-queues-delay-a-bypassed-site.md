# Short queues delay the receipts of a small bypassed site

Open. Found in the simulator during work on slow links, and not run on real links.

## How it shows

Of 12 validators, the two of one site have 1 Mbit/s for 60 s, without added delay. Each machine has a queue of four packets.

| Seed | p50 of the site's receipts | p99 | Longest |
|---|---|---|---|
| 1 | 16.6 s | 46.9 s | 49.2 s |
| 4 | 7.1 s | 28.7 s | 29.5 s |
| 6 | 2.0 s | 7.5 s | 8.2 s |

The runs of seeds 2, 3 and 5 were ended before they had a result. In the three others no transfer stayed pending, and each member declared its links slow once, so no trial failed.

## Cause

Not examined. The delays are not those of the onset: with seed 4 the longest is that of a transfer from 30 s after it.

## Test

`TestKnownIssueShortQueuesDelayTheReceiptsOfABypassedSite` runs seed 1 with 24 s of slow links.
