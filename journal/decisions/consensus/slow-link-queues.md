# A slow site of 20 validators

## Problem

With [forwarding](crawling-site.md), a crawling site of 4 validators on one machine had a p99 of 2,627, 2,434 and 2,676 ms. A site of 20 on separate machines had 75 to 84 s. The target is 5 s.

Those machines' link differs from the emulator's, which is one queue of 64 KiB. Each sending machine has its own queue, and busy machines get equal shares: 6 KB/s of each link. At MTU 1,500 that queue
holds about 1 s and drops bursts. At MTU 60,000 it holds tens of seconds. A queue of four packets would explain both, and a [later measurement](slow-links-on-120-machines.md#the-capped-link) found it.

The emulator now has a `queue` action. A patch that was not kept added a queue per validator, large packets, and counts of the bytes by TCP segment and by message. It marked each validator's
packets by their TTL, which a production socket should not do. The emulator [later got such queues](paced-forwarding.md) without it.

## Causes

The five links carry 625 KB/s each way.

| Cause | Evidence | Change |
|---|---|---|
| Spurious retransmissions. Every connection's timeout fits the healthy link, and the kernel repeats all unacknowledged frames as one segment | 48 validators, links of 250 KB/s in all, MTU 60,000: 440 to 1,340 KB/s for 16 s, beside 20 to 120 of new data. The queues stayed at their limit of 60 s | Frames stay in their own segments (`MSG_EOR`). To a delayed site, a large frame starts and ends with a segment of 128 bytes |
| Probes and dials | The same run: 100 to 150 KB/s of SYN, SYN-ACK and RST once sessions had timed out | A link that is slow and not cut is probed every 1.5 s, and dialed for one peer at a time |
| A commit in every answer | 120 validators: answers took 340 to 410 KB/s, for requests of 100. A firm's batches of the onset lie in 20 blocks, so one answer had over 100 KB | The members divide the heights, ask 96 heights ahead, and pass each commit on. Answers and commits then took 130 to 190 KB/s |
| The benchmark's own observer | `ss`: each of the 20 validators' machines follows every commit, 100 KB/s, and dialed other sites for that | Its stream stays in a site whose rate the workload limits |
| Hedged reads | `ss`: the clients' machine opened 15 connections to one remote validator in a second | While all its sessions expect over 2 s, the Go SDK hedges a read only after that time |
| A firm beyond its machine's share | Three firms sent 71% of the site's transfers, and had a p50 of 35 s. The smallest had 6 s | A validator delegates requests to its neighbors once its own share seems 0.5 s slower. Clients batch for 60 ms instead of 250 |

## Results

Separate machines, 686 transfers/s in the slow site, a crawl of 60 s. One run each, on sets whose hosts took 2 to 8% of the CPU, so the rows do not isolate their changes.

| Code | MTU | p50 | p99 | Receipts a second in the crawl | Other sites' p99 |
|---|---|---|---|---|---|
| Before | 60,000 | 33 s | 75 s | | 675 ms |
| Before | 1,500 | 15 s | 65 s | 10 to 150 | 1,020 ms |
| Transport, shared commits, observer (9a08bd20) | 60,000 | 10 s | 61 s | 275, falling to 50 | 1,116 ms |
| Also reads and delegation (52da7b88) | 1,500 | 6.4 s | 45 s | 500 to 560, then 380 | 844 ms |
| The release, with the cap on the retransmission timeout (83fd87b3) | 60,000 | 8.3 s | 47 s | 70 to 390 for 25 s, then 420 to 890 | 673 ms |

In the last two runs the site was level 11 and 16 s after the heal.

Simulator, 24 validators at 3,000 transfers/s with real sizes, a crawl of 12 s. It has one shallow queue per link, and no spurious retransmissions. The slow site's p50 and p99, in seconds:

| Code | A site with 775 transfers/s | With 378 |
|---|---|---|
| Before | 3.7, 11.4 | 2.0, 6.6 |
| Shared commits | 4.4, 11.2 | 2.3, 6.9 |
| Also delegation and the shorter gap | 1.9, 6.5 | 1.7, 5.0 |

So sharing gains nothing with commits of 1 KB. With 120 real validators and a share per validator it halved the inbound bytes, but the p99 of a crawl of 16 to 20 s stayed at 15 to 17 s.

**The cost.** Real processes, 24 validators, `crawl-site` for 40 s with 402 transfers/s in the site, at fc8e87ef: p50 1.6 to 1.7 s, and p99 3,793, 3,506 and 4,173 ms. That meets the target, but is above the
2.4 to 2.7 s of before. The slowest transfers are those of the onset. These runs shared the machine (load averages of 29, 125 and 186) and the earlier ones did not; the difference is not traced. Run side by side at a load
average near 350, the old code had 7.9 and 5.0 s, and the new 6.3 and 5.2 s. So other work on the machine can explain it, and can break the target.

With 7 of 24 simulated validators following `false-forwards` in a crawl, the other sites' p99 was 2,350, 548, 2,156 and 3,798 ms in four seeds, and 2,463, 638, 2,232 and 3,810 before. `grey-failures`
has a p99 of 547 to 663 ms in eight simulated seeds. One run of 24 real validators at a load average of 200 had 1,455 ms, where `steady` had 712 to 1,345.

## What stands in the way

Packet loss at a round trip of 1.2 s. A commit alone fills its sender's queue, and TCP repairs a lost tail only after its timeout of about 4 s. A receipt needs a request, a result and a commit
to arrive, so even the fastest tenth of the small firms' transfers took 3.2 to 6 s. The onset loses 10 s, and the site then carries less than it is offered.

120 validators on one machine with such queues, a crawl of 20 s, one run each:

| Option | p99 | Inbound bytes dropped | Verdict |
|---|---|---|---|
| No cap on the retransmission timeout | 15.3 s | 59 to 95 KB/s | A wrong guess: the cap was removed in 0542aa28, for deep queues, and is back at 4 s |
| A cap of 2.5 s | 13.3 s | 51 to 64 | Not taken: it was not measured in a deep queue |
| Also bulk connections paced at 6 KB/s | 10.2 s | 11 to 34 | The next step. The rate was fixed by hand and outlasted the heal, so the site was level after 20 s instead of 7 |

A pacing rate that follows the link was [built later](paced-forwarding.md). Not built: forward error correction over UDP, and a download that the site divides. A firm's own block stream still fails over across the slow links, and the
TypeScript client's reads are hedged as before.
