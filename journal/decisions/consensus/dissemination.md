# Spreading batches and proposals

## Problem

At 4,000 transfers/s most batches hold one transfer: about 2,500 batches a second, each needed by 120 validators. The
cost is packets, and on long links it is TCP's initial congestion window of 14 KB. Over a 200 ms round trip an 8 KB frame
on an idle connection arrives in 101 ms and a 15 KB frame in 302 ms.

## Design

A site's validators take turns, 10 ms each, as its collector. A bundle crosses into each site twice, and one distributor
per origin site passes it on. Only the next two proposers get it at once; for the others it waits for the next proposal
and shares its packet. [block-routing.md](block-routing.md) compares this with erasure-coded whole blocks.

## What went wrong, in order

All runs have 120 validators on one 32-core machine and are single runs.

**Proposals outgrew the window.** A proposal named batches by 32-byte IDs: 8 KB normally. After one slow height it passed
14 KB, took an extra round trip, and so made the next block larger. Proposals now carry 8-byte prefixes. Nothing
authenticates the list until its batches hash to the header, so a wrong list leads to a fetch of the full IDs and never
to a verdict. This change, a batch gap that follows latency, and a heap ballast went in together, so their separate gains
are unknown: with other work on the machine, p99 at 4,000/s fell from 10,845 ms to 1,955 ms, and the longest commit gap
from 5,738 ms to 597 ms.

**Bursts.** In `burst` one firm sends 8,000 transfers/s, which made batches of 60 KB and more.

| Version | p99 of `burst` |
|---|---|
| Bundles of 24 KB and more on a BBR connection | 3,373 and 4,260 ms |
| Also keep them out of proposals for one round trip | 5,693 ms |
| Batches and bundles of at most 12 KB, spread over the site's collectors | 1,655 ms |

My guess was that large batches delayed everyone's block, and holding them back was aimed at that. But the slow
transfers were the busy firm's own (p50 4,837 ms in its site, 905 ms in another): its one validator sent six copies
through twenty connections. Two sites share 400 connections, and so 400 initial windows per round trip, about 20 MB/s. With
small pieces on rotating connections nothing waits for slow start. The last run also had four heights in flight instead
of three. The hold stays for batches that a client makes larger than the window.

**A crawling site poisoned proposals for ten seconds.** Batches queued on its links reached the other sites seconds
apart. Each was proposed by the first site to get it and fetched by the rest, which added 300 to 700 ms to most heights.
A site now spreads again whatever reaches it over a slow link, and a validator spreads again a batch that a client
resubmits. The other sites' p99 during the crawl fell from 1,100-1,700 ms to 740-830 ms, after the first three seconds
(again with four heights in flight in the later run).

**That fix could multiply traffic.** After a partition of 120 s the backlog overloaded the shared machine, 27.8 copies of the
transfers crossed into each site, and 189,774 of 640,260 were still pending at the end. Nothing stopped a bundle that had been
spread again from being spread once more by the next site that measured a slow link. It now carries a mark. That was a
wrong guess at the cause: see [partition-backlog.md](partition-backlog.md).

## Remaining bottleneck

The first three seconds of a crawl still reach 1.5 to 2 s. Exclusion takes the heights in flight plus two headers, so the
slow site's next one or two turns each cost a round. After the heal, its clients' backlog fills blocks for 10 to 25 s.
Both count in the scenario's p99.
