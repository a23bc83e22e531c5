# A backup for each carrier

## Problem

In each site one validator, the carrier, passes a batch on to the others. Every block has batches of every carrier, so one slow, frozen or
dropping carrier delayed its whole site at each height ([the first measurements](orders.md#what-limits-the-rate-now)). Large bundles had no second copy.
That of small ones entered at a hub, which gave it to the same carrier, and which in a site of two was that carrier half of the time.

Three busy loops on one of 24 two-core machines reproduced it at 60,000/s: the execution stage of its healthy neighbors, which includes the wait for batches,
rose from about 8 ms to 36 and 48. The simulator shows it poorly. It has no inbound queue, and a machine that is paused for 110 of every 120 ms is soon
suspected: p99 704 ms before and 644 after, at 30,000/s.

Figures from machines are single runs, p50 / p99 in ms. Those from the simulator are p99.

## Options

| Option | Result |
|---|---|
| Avoid carriers by their measured delay | Not built. All sites must agree on the ranking, it oscillates when every machine is busy, and it does nothing for the first 300 ms of a freeze or against a carrier that drops. |
| Blocks take only what every site has reported | Not built. It adds a message delay to every transfer. |
| The learned margin of release 0.2.0 | Not built. A site learns from its own waits, but needs the other sites' proposers to wait. That release also held every bundle for 25 ms under high load, where lanes below 8 KiB were now held for up to 150; that difference was removed. |
| Two carriers that both distribute | Not built. It doubles the bytes that every validator receives. |
| The backup gets only the IDs | Not built. Taking over then costs a round trip between sites, like the fetch that it should replace. |
| The second copy goes to a backup, which distributes it unless the carrier's distribution arrives within 37 ms plus its own scheduling delay | Chosen (7ccbed7), and later [limited to the usual load](#frames-in-sites-of-twenty). It needs no verdict, estimate or agreement, and covers all three failures. |

| 24 machines | Before | With backups |
|---|---|---|
| 60,000/s, one machine short of CPU | 583 / 1,102; 2,331 batches fetched; neighbors' execution stage 36 and 48 ms | 563 / 1,018; 647 fetched; 8 and 11 ms |
| `freeze` at 50,000/s | 597 / 1,693; three failed rounds | 558 / 1,003; none |
| 60,000/s, healthy | 510 / 738 and 530 / 874; 1.05 copies per site | 548 / 822 and 548 / 790; 2.05 copies |

**The price is bytes.** The second copy is one more share of a site's traffic: a quarter of each validator's bytes in these sites of four, and a
twentieth in sites of twenty. At 110,000/s on 24 machines it decided between p99 2.0 and 8.4 s. `consensus.batch_paths = 1` turns it off.

One silent validator can still lose both copies inside the origin's own site, as one path's collector and the other's carrier. Sending each local copy to both was not built.

## Frames in sites of twenty

**Sites of four had hidden the main cost, and I had computed only the bytes.** On 120 machines each validator sent 1,000 data frames a second, and the network saturated at 56,000/s.
Without backups it was still 925. Every member is a carrier under high load, and flushed to nineteen others every 25 ms. A message of 13 KiB bypassed the queue, which a lane reaches near
100,000/s, and the next two proposers got each message singly.

Under high load a carrier now queues messages of any size for 60 ms or until a proposal, and for 25 ms for the next proposers; there are two lanes, not four (d9c8329). The backup waits 35 ms longer.
The four changes were not measured apart.

Single runs of 12 s at 70,000/s. The machines' speed varied from minute to minute, and in the later runs each began while the previous one's validators were still idling, which spoils its first seconds.

| Build | p50 / p99 | p99 of the last seconds | Data frames a second and validator |
|---|---|---|---|
| Before backups (7903b98), two runs | 1,265 / 7,031 and 639 / 2,953 | 3,970 and 990 | 609 and 643 |
| One path, 25 ms | 927 / 3,611 | 2,610 | 925 |
| Backups, 60 ms | 687 / 1,194 | 970 | 564 |
| No backups, 60 ms (chosen) | 774 / 1,955 | 1,050 | 460 |
| No backups, 150 ms, and 40 ms for proposers | 691 / 3,479 | 890 | 362 |
| Backups, 60 ms, and the carrier follows from the batch's deadline in slices of 20 ms | 708 / 4,247 | 930 | 507 |

| Other runs on the 120 machines | 7903b98 | Backups, 60 ms | Backups, 100 ms | No backups, 60 ms |
|---|---|---|---|---|
| 60,000/s | Not run | 651 / 1,093 | 662 / 1,142 | Not run |
| `freeze` at 50,000/s | 627 / 1,342 | 684 / 1,964 | 701 / 2,301 | 644 / 1,396 |
| Offered 90,000/s: committed | 63,000 | 59,000 and 66,000 | 81,000 | Not run |

Slices by deadline committed 84,000 of 90,000/s, with 851 / 2,901. They were not adopted: one run on machines this uneven, about as many frames, and a firm with a fixed deadline would keep one carrier.

**Decision: no backups under high load** (4ae8ab1), which begins near 23,000 transfers/s. They won the freeze on 24 machines and lost it on 120, where CPU time is the limit. The evidence is two runs against two.
So at high rates a slow carrier still delays its site, and the targets of 520 / 800 at 60,000/s and of p99 1,000 in a freeze are missed. That exact commit has not run on machines.
The builds above may also have cleared the high-load flag for moments, at each resend: the runs without backups show a few takeovers.

## Three dropping firms of twelve

Simulator, 12,000/s with batches of real size, seeds 1 to 48. Each row adds to the one above; rows from the fourth also hold others' changes to failed rounds.

| Step | Median seed | Worst seed | Above 2 s |
|---|---|---|---|
| Start | 1.57 | 3.89 | 7 |
| Backups for large bundles | 1.38 | 2.61 | 10 |
| And for small ones, in place of the hub's copy | 1.08 | 1.84 | 0 |
| Hubs distribute what they pull; marks in the proposer's site; a silent site is bypassed | 0.99 | 3.13 | 2 |
| No origin sends batches below 13 KiB itself | 1.07 | 2.14 | 1 |
| Resends are late in a backlog | 0.98 | 2.78 | 1 |
| A fetch asks the best holder and the proposer; only hubs pull; [cheaper failed rounds](failed-rounds.md) | 0.86 | 1.65 | 0 |

The second attempt of a fetch used to ask the proposer again, and the first one only the nearest voters, which can all be faulty. On 96 seeds, before the last changes to rounds,
asking the proposer too left 2 above 2 s, against 3 of 80 without. Dropping the request to the nearest other peer in exchange raised the good seeds from 0.80 to 0.95, so it stays.

At d9c8329 the median of 96 seeds was 0.85, but five exceeded 2 s, up to 3.55, and three of those are among the first 48. The last row was therefore partly luck, or a change in between cost it.
Restoring the longer wait after a fetched parent was not the answer: 24 of the hardest seeds had two above 3 s with it and without. **The limit holds for about nineteen seeds in twenty.**

**Wrong guess.** The journal had blamed a faulty hub that confirms for its site. The traces showed that honest neighbors of a dropping firm lacked a
dozen batches of every block, because both copies had gone to that firm. They fell behind, their clients failed over to the faulty validator, and that
one then proposed batches which nobody else had.

The worst seeds move with any change of timing. In all that were traced, both members of one site are faulty. They are consecutive candidates, propose what
only they hold, and stop voting for lack of batches, so that every honest vote is needed, also from behind their site.

## Hidden blocks

Under `hide-blocks` a hub pulled a batch and reported it, which confirmed it for the site. The members pulled it from the hub some 300 ms later. So 35 of 60
validators fetched at every height.

| Change, 3 of 60 firms, one seed | p50 / p99 | Heights in 7 s |
|---|---|---|
| Start | 496 / 834 | 78 |
| A hub gives what it has pulled to its site's carriers; members get no reports and do not pull | 458 / 771 | 95 |
| The proposer's own site marks a signer at its first fetch. It had got the batch at once, and so never marked the firm that hides batches there | 444 / 765 | 98 |

Denying the allowance to a batch that did not come from its carrier was not built: a firm can grind IDs until it is the carrier itself.

120 validators, seeds 101 to 120. A cell has the median and the worst p99, and the lowest share of honest blocks.

| `hide-blocks`, 10 s | 1 firm | 6 firms |
|---|---|---|
| Before | 0.75 / 1.02 | 1.13 / 1.34, 87% |
| With both changes | 0.75 / 1.14 | 1.05 / 1.20, 92% |
| And a dominant backlog needs every site | 0.59 / 0.72 | Not run |
| And only hubs pull, with the later changes to fetches and rounds | Not run | 1.19 / 1.38, 92% |

In the seed with 1.14 the one site outside the confirming quorum fell behind, and its proposers failed rounds.

The costly strategies at d9c8329, for 8 s (`false-holdings` with 6 firms for 10). The sweep was ended early, and two machines ran short of memory, so the missing seeds may be the worse ones.

| Strategy | 1 firm: under 1 s | 6 firms: under 1.5 s, 90% | 39 firms: under 5 s, 55% |
|---|---|---|---|
| `false-holdings` | 0.66 / 0.73, 16 seeds | 1.24 / 1.48, 92%, 16 seeds | 1.44 / 1.78, 51%, 18 seeds (**seed 108 misses**) |
| `hide-blocks` | Not run | Not run | 1.36 / 1.63, 52%, 17 seeds (**seed 108 misses**) |
| `hide-from-sites` | 0.64 / 0.69, 12 seeds | 0.89 / 1.05, 94%, 18 seeds | 2.11 / 4.35, 60%, 16 seeds |
| `multiply-batches` | Not run | Not run | 0.76 / 0.94, 64%, 13 seeds |
| `replay-batches` | Not run | Not run | 0.57 / 2.21, 66%, 15 seeds |

The misses are of the honest share, and were not traced. Where 39 firms fill whole sites, a third of the seeds, `hide-blocks` has few honest proposers to aim at, and in some seeds does nothing.

## Burst

Simulator, 120 validators, real sizes, one second of 4,000/s and three of the burst, one seed.

| Variant | p99 |
|---|---|
| With backups. An origin sends 1 MiB/s of its batches itself, now twice, which exceeds the initial windows of its twenty connections to a site | 795 |
| All batches below 13 KiB go through two collectors (chosen; no single collector can drop them any more) | 660 |
| And an allowance of 13 KiB per member of a site, 260 KiB, in place of 64 KiB | 732 |

I had expected the larger allowance to spare the busy firm its confirmation. It gained 14 ms in the median of the burst's first second, and cost other firms more.

## A crawling site

Simulator, 60 validators, real sizes, six seconds of 1 Mbit/s and 500 ms, one seed per site. The other sites' slowest transfer took 1,042 ms with asia-east, 833 with na-east and
829 with eu-west, and the longest commit gaps were 616, 404 and 193 ms. Apart from the first second and that of the heal, none took more than 690 ms. Nothing was changed for it.

## Overload

Six busy loops on each of the 24 machines leave a validator 0.43 cores, and 43,000 of the offered 60,000/s commit. Copies per site now include fetched and pulled
batches, which the metric had omitted. The healthy figure is 2.08. About 0.25 of each figure below, by estimate, is the growth of the mempool, which is sent but not yet committed.

| Step | Copies per site |
|---|---|
| An origin resends early unless a block has been full. Under overload blocks are not full | 2.85 |
| It resends late while more than a block is pending | 2.70 |
| Only hubs pull, and only a batch's first copy is sent again on a suspicion | 2.58 |

That is 1.24 times the healthy figure, or 1.3 times that of later builds, whose busiest firms have fewer second copies. Without backups under high load the healthy figure is about 1.1.
That was not measured again, and the same absolute excess of 0.2 to 0.5 copies would be more than the 1.25 times that were the aim.

In the simulator ten times the CPU cost doubles the median, in one seed of eight to 7 s, and adds at most 8% to the bytes a second between sites. At fifteen times both the old and the new data path stall in the warm-up,
since a simulated validator accepts any backlog of work.
