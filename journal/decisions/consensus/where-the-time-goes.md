# Where the time goes

## Questions for 120 separate machines

One machine has no spare CPU for 120 validators, and 24 validators have proved no model of 120 at saturation. So these need the full size:

| Set | Questions |
|---|---|
| A: 120 four-core machines, 7 for clients | In which phase does a transfer lose its time above the floor, at 4,000/s and at the highest rate? Are the machines busy, late or waiting? What is the highest rate with a p99 under 2 s? Does 125,000/s hold with one dominant firm for three minutes, with a site's outage, and while a quarter of the validators restart? |
| B: 120 two-core machines with packets of 1,500 bytes, 6 for clients | A crawling site had a p99 of 75 to 84 s with packets of 60,000 bytes, against 2.4 s on one machine. Is that the emulated link's queue, or do 20 validators send more than the links carry? |
| C: 120 two-core machines, 6 for clients | Does a client gain by avoiding its slow validator? What does each deliberate wait cost in latency and save in CPU, at 4,000/s, at 140,000/s and with singly signed transfers? Does the second verification job help at saturation? |
| D: as C | At saturation, half of the next proposers wait 100 to 300 ms for a batch. Does it help if they pull it from the sender of the order, if orders go two runs ahead, or if blocks take only batches that every site has? |
| E: as B | Does the crawling site keep up, now that its retransmissions, certificates and hedged reads are reduced? |
| F: as A; G: as C | What are the figures of the release, beside release 0.3.0? |
| H: as C | Did the changes since 0fcb5111 lower the highest rate on two cores, in batches or signed singly? Sets differ too much to tell, so both builds alternate on one. |

**Method.** The validators log the end of each phase of each height, and `scripts/show-stages` joins those times with each transfer's. Clocks were stepped to one machine's before
each run; they had differed by 4 ms at the median and by 130 at most. A floor counts propagation alone: the fastest route between two sites, and 81 of 120 votes at each step.
Times are in ms, and all runs have seed 1.

## First table: set A at e5b54d4a

One run of 25 s at each rate. Later runs had fixes of the benchmark. The host took 2.4 to 2.9% of the median machine's CPU, over 30% of seven machines', and up to 66%.

| | 4,000/s | 250,000/s | 400,000/s offered |
|---|---|---|---|
| p50 / p99 | 385 / 596 | 542 / 766 | 1,042 / 17,539; 365,000/s commit |
| Limit | 342 / 449 | The same | About 650,000/s |
| How the limit is counted | Propagation, with a block every 48 ms and today's order of proposers | The same | Four cores over the 2.2 that a machine used at 365,000/s. With each byte hashed, decrypted and copied once it would be about 2 million. |

**A height.** The time from the proposer's selection until 50%, 90% and all of the validators had finished each phase, as a mean over the heights:

| Phase | Floor | 4,000/s | 250,000/s | Saturated |
|---|---|---|---|---|
| The proposal has arrived | 53, 112, 112 | 66, 120, 148 | 81, 132, 150 | 124, 173, 478 |
| All its batches have | | 74, 123, 183 | 87, 139, 221 | 140, 224, 655 |
| Executed | | 76, 124, 201 | 101, 151, 312 | 187, 303, 1,233 |
| Prevote synced | | 78, 125, 218 | 102, 152, 319 | 189, 309, 1,233 |
| Prevote quorum | 159, 203, 203 | 182, 218, 270 | 207, 242, 349 | 314, 350, 1,233 |
| Precommit synced | | 185, 219, 283 | 209, 243, 355 | 315, 356, 1,233 |
| Decided | 253, 293, 293 | 279, 315, 349 | 307, 342, 410 | 419, 452, 1,235 |
| Committed | | 282, 316, 377 | 312, 347, 452 | 432, 483, 1,347 |

**What the first 90% did meanwhile**, as shares of that time, and their machines' cores:

| | 4,000/s | 250,000/s | Saturated |
|---|---|---|---|
| Computing: executing the block | 0.4% | 4% | 9% |
| On disk: three syncs, and the ledger's commit | 1.4% | 2% | 4% |
| Waiting for the proposal | 22% (62 ms) | 24% (74 ms) | 27% (116 ms) |
| Waiting for batches; for the parent's execution | 1.6%; 0 | 1.5%; 0.3% | 5%; 3% |
| Waiting for prevotes; for precommits | 41%; 33% | 37%; 31% | 29%; 24% |
| Cores of four: user, kernel, stolen, idle | 0.29, 0.35, 0.27, 3.11 | 0.96, 0.69, 0.22, 2.08 | 1.32, 0.87, 0.27, 1.47 |
| The validator's own cores | 0.42 | 1.18 | 1.60 |
| Of those, sending and receiving (profiles of six validators) | 16% | 12% | 10% |
| The rest of the busy cores, mostly the virtual network's tunnel | 0.22 | 0.47 | 0.59 |

**A transfer.** Means of those around the median, and of the slowest 1%:

| Phase | Typical floor | 4,000/s: typical | Slowest | 250,000/s: typical | Slowest |
|---|---|---|---|---|---|
| Until the first block that it could reach | 58, and half a block interval | 90 | 93 | 95 | 102 |
| Until the block that took it | 0 | 15 | 158 | 125 | 361 |
| The proposal reaches the firm's validator | 58 | 64 | 131 | 78 | 97 |
| Batches, the parent, execution | 0 | 5 | 98 | 18 | 63 |
| Two votes with their syncs | 197 | 206 | 148 | 211 | 191 |
| The commit, and the client's check | 0 | 4 | 46 | 13 | 23 |
| All | 342 | 385 | 673 | 540 | 838 |

**Why the last were last: slower machines.** At 4,000/s one validator was the last of its site at 95% of the heights, by 79 ms, and its host took 66% of its CPU. The next five
lost 24 to 60%. None had a fault. More work mattered only at saturation, where the validator of the fourth busiest firm was last half of the time, with 2.3 cores and no steal.

### What follows

- **At 4,000/s it is the tail.** The typical transfer is 13% above its floor. The slowest 1% belong to the firm of that starved validator, which sends 6% of the traffic and had a p99 of 791. The
  other busy firms had 474 to 546. The validator had declared itself slow, so no other firm waited for it, but its own client did.
- **At 250,000/s the machines wait**, half idle. Most of the excess is before the block: the client's gap between batches, relays that gather, and the wait until a batch has spread or is confirmed.
- **At saturation it is the chain of proposals.** A run of two blocks takes 229 ms, against 43 of propagation. The next proposer executes up to four blocks in series, of about 45 ms each, and in a
  quarter of the runs first waits over 50 ms for a batch. Only half of the orders were executed before their proposal arrived.

### The other runs of set A

| Run | Result | Audit |
|---|---|---|
| `dominant-firm`, 125,000/s, 180 s | 529 / 675; the worst firm's p99 834; 0.82 cores | Clean |
| `restarts-together`, 125,000/s | 537 / 819; in the fault 879; the last was level after 22 s | Clean |
| `site-outage`, 125,000/s | The other sites: 563 / 844. The cut site's backlog of 1.1 million had drained 25 s after the heal. | Clean; four validators missed the start |
| The runs of the table | | Clean at 4,000/s. At 250,000/s one site's balances, and at 400,000/s the evidence, were read too late. |

Two more runs lacked one site's client, and count for nothing.

## A client leaves its slow validator

A slow validator delays its own clients twice: with their batches, and with their results. It knows that it is slow, so stream responses now say so.

| Option | Verdict |
|---|---|
| The client compares the latencies of its standbys | Rejected by reasoning. A ping does not show a late commit, and sample batches through other firms' validators would cost every client that has no problem. |
| The slow validator says that it is not ready | Rejected by reasoning. A client with one endpoint would stop, and the others would send their outstanding batches again. |
| It states its declaration, and the client prefers a validator that is as near and not slow | Chosen (8dc2e3e5). Outstanding batches stay where they are. |

The neighbour belongs to another firm, and may be faulty. So its first failure, or a mean latency above what the slow validator expects, ends all detours for five minutes.
My first version missed a neighbour that falls silent, because the pool replaces that one before it fails it.

| Measurement | Without | With |
|---|---|---|
| Simulated `slow-machines`, 24 validators, 25,000/s: p99 of the median and the worst of eight seeds | 515, 518 | 501, 525 |
| Set C, 4,000/s, in the next section's turns: p99 | 564 | 588 |
| Set G, the firm whose validator lost 54% of its CPU and was 140 ms behind its site: p99 in consecutive runs | 777, with release 0.3.0 | 511 |

**No run isolates the gain on real machines.** On set C the starved validators belonged to small firms, whose transfers are no 1% of all, and the difference is noise. The last row compares two releases, and in
the first pair of runs on that set the firm had 500 and 492.

## Each wait by itself

Runs of 25 s differ by more than any constant changes. So a trial build switched its constants every 5 s by the wall clock, on all machines at once, and each variant had every n-th turn of one run. The
first 0.9 s and the last 0.6 s of a turn do not count. That build is not kept; each variant changed the one value that its row names.

**4,000/s on set C**, whose host took 9% of the median machine's CPU; four turns each:

| Variant | Mean | p99 of all turns; of each | Cores |
|---|---|---|---|
| Unchanged | 423 | 588; 559 to 617 | 0.367 |
| No detours | 417 | 564; 560 to 571 | 0.376 |
| Half of the clients' gap between batches | 412 | 549; 529 to 561 | 0.380 |
| Carriers hold batches for 20 ms, not 150 | 414 | 568; 536 to 658 | 0.386 |
| Vote relays wait 3 ms, not 6 | 411 | 552; 529 to 580 | 0.378 |
| Bundles every 5 ms; every 20 ms | 418; 418 | 569; 582 | 0.385; 0.367 |
| A block every 40 ms | 420 | 592; 562 to 615 | 0.390 |
| A block every 64 ms | 417 | 556; 547 to 571 | 0.347 |

The first two rows are the same system for nearly every transfer, so they show the noise: 6 ms of the mean, and 24 of the p99. No variant leaves it, and none was kept. I had expected more blocks to help, as they do
by 6 ms in the model. Of the slowest 1%, 58% had missed a block that they could have reached with over 40 ms to spare, often together with all other transfers of that moment, which points to a stalled proposer.
Without all such transfers the p99 would fall only from 569 to 546.

**100,000/s on set C**, three turns each. Unchanged, the mean was 688. Deferring new batches for 10 ms instead of 40 gave 680, passing them to the next proposers after 5 ms instead of 25 gave 714, and to
all members after 25 instead of 60 gave 670. No marks gave 697, eight times the allowance 672, and orders for two runs 682. Half of the clients' gap gave 807, at 6% more CPU. So on two cores
the waits do pay for themselves, and I was wrong to read the 125 ms before the block as slack.

**Saturation.** In half of the runs of blocks on set C, the next proposer waited 100 to 300 ms for a batch that a lagging carrier still held. Cells are committed MB/s, and in brackets that proposer's
mean wait for batches. One MB is 5,700 transfers.

| Variant | Set C, 3 turns | Set D, 4 turns | Set D, 6 turns |
|---|---|---|---|
| Unchanged | 24.4 | 34.0 (66) | 36.3 (52) |
| One verification job instead of two | 27.0 | 35.0 (85) | |
| Orders also go to the proposer after the next | 25.6 | | |
| And that one counts as upcoming for the carriers | 24.1 | | |
| An order's receiver pulls its missing batches from the sender after 5 ms | | 37.0 (36) | |
| That, with orders for two runs | | 39.4 (47) | 33.8 (41) |
| Carriers do not hold batches for the next proposers | 27.7 | 37.6 (41) | |
| A batch is confirmed only once every site has reported it | | 38.3 (30) | |
| Pulls, orders for two runs, and no holding | | | 34.6 (49) |
| The same, with confirmation by every site | | | 36.3 (36) |

The second run made pulls look like a gain of 16%. Its first turn, which was the unchanged one, included the start, and the third run did not repeat the gain. Each design shortens the wait that it aims at, and
none raises the rate, so none was kept. On set C the machines had 0.45 of two cores idle, and an execution of 5.5 MB took a median of 48 ms and a mean of 70: when one wait ends, the next is for a core. The second
verification job neither helps nor harms the rate beyond the noise, and it lowers the wait for batches in both runs, so it stays.

## Second table: the release

Set G has two cores, and some of its processors lack AVX-512. It ran 83fd87b3, and the host took 1.3 to 3.4% of the median machine's CPU and up to 61%. Set F has four cores, ran df75e764 with the patch of 83fd87b3 at 250,000/s, and lost 8%.

| | Floor | G: 4,000/s, the second of three runs | G: 140,000/s | F: 250,000/s |
|---|---|---|---|---|
| p50 / p99 | 342 / 449 | 404 / 531 | 1,124 / 10,522 | 658 / 4,395 |
| The proposal has arrived at 50%, 90%, all | 53, 112, 112 | 70, 123, 179 | 148, 198, 286 | 103, 152, 274 |
| Executed | | 82, 129, 286 | 226, 376, 1,098 | 135, 209, 723 |
| Prevote quorum | 159, 203, 203 | 191, 227, 341 | 382, 434, 1,100 | 258, 288, 727 |
| Committed | 253, 293, 293 | 294, 328, 446 | 522, 588, 1,236 | 372, 414, 817 |
| Shares of the first 90%: computing, disk, waiting for batches or the parent, for the proposal and votes | | 0.4%, 2%, 2%, 95% | 8%, 5%, 9%, 78% | 6%, 4%, 4%, 86% |
| Cores: user, kernel, stolen, idle | | 0.35, 0.34, 0.11, 1.18 | 0.76, 0.58, 0.09, 0.74 | 1.14, 0.82, 0.45, 1.55 |
| A transfer until its block: typical; slowest 1% | 57; 90, and half an interval | 110; 210 | 563; 10,288 | 265; 4,528 |
| From then to its receipt | 255; 285 | 294; 341 | 568; 544 | 393; 365 |

At 4,000/s the last machines were again those with the most steal, 19 to 54%. They no longer make the tail: the slowest 1% are transfers on the longest paths, whose floor is 375 ms plus the wait for a block, and
the site with the highest p99 is asia-east, as in the model.

| Set | Run | Result |
|---|---|---|
| G | 4,000/s, three runs | 406 / 547, 404 / 531, 408 / 559; 0.37 to 0.38 cores |
| G | Release 0.3.0, alternating with those | 414 / 553, 432 / 635, 425 / 649; 0.49 to 0.50 cores |
| G | `partition` for 20 s | The next commit 1.1 s after the heal; normal latency for transfers from 6 s after it |
| G | `crawl-site` | [Missed](slow-link-queues.md), as on sets B, C and E |
| G | 30,000/s signed singly | 17,000/s commit, at 1.0 cores; p99 23 s; 11 heights took several rounds |
| C | The same | Saturated near 25,000/s, at 1.0 cores. Two sites' clients were not collected. |
| C | 190,000/s offered | 145,000/s commit |
| C | 880 participants, 20,000/s, at 9282c2c2 | 634 / 1,064; 0.70 cores |
| F, at e63b0290 | 250,000/s | 635 / 4,457. Two lagging validators' machines could not read the evidence. |
| F | `dominant-firm`, 125,000/s, 180 s | 557 / 845; the worst firm's p99 1,010; 11% steal |
| F | `restarts-together`, 125,000/s | 582 / 1,059 |
| F | `site-outage`, 125,000/s | The other sites: 646 / 4,244. Until the heal no second exceeded 1,430. |

The other audits of sets F and G were clean. In most runs of C, F and G after the first few, one to four validators were absent, because their previous run was still ending or my script deleted their directory. A run of e5b54d4a on
set F, which was to separate the code from the machines, met a validator of the previous run with the same keys, and counts for nothing.

**These runs do not exclude a regression at high rates.** Every run near a set's limit after e5b54d4a ended its warm-up with a backlog, and so did set A's at 400,000/s, but not its run at 250,000/s. The next section tests
that on two cores. On four cores, at 250,000/s, it remains untested.

## Both builds on one set

Set H has two cores, all with AVX-512 IFMA. The validators alternated between 0fcb5111 and 596d0ff0, the release, and the benchmark and its clients were always the release's. Each run lasted 20 s, had new keys, ports and
data directories, and logged at the default level, where set G had logged at `DEBUG`. Every audit was clean, and no transfer stayed pending. Each pair ran 0fcb5111 first.

| Load | Pair | 0fcb5111: committed/s | p50 / p99 | Cores; steal | Release: committed/s | p50 / p99 | Cores; steal |
|---|---|---|---|---|---|---|---|
| 30,000/s signed singly | 1 | 22,794 | 1,563 / 13,651 | 0.97; 5.2% | 26,974 | 1,336 / 5,886 | 0.99; 3.3% |
| | 2 | 21,754 | 2,070 / 13,349 | 0.95; 3.5% | 23,341 | 1,557 / 15,139 | 0.97; 3.4% |
| | 3 | 19,199 | 2,071 / 18,566 | 0.95; 5.1% | 19,357 | 1,848 / 16,848 | 0.98; 5.9% |
| 140,000/s | 1 | 133,804 | 926 / 4,197 | 0.87; 5.6% | 133,951 | 902 / 1,682 | 0.81; 5.7% |
| | 2 | 131,228 | 1,009 / 3,294 | 0.83; 6.4% | 133,702 | 1,068 / 2,325 | 0.83; 8.7% |
| | 3 | 132,431 | 1,086 / 4,102 | 0.85; 6.6% | 132,275 | 1,100 / 2,760 | 0.81; 9.7% |

Steal is the median machine's; the worst machine lost 47 to 67%.

**The runs show no regression of the validators.** 0fcb5111 misses both targets on this set too, which points to the machines. The earlier 925 ms came from 57a0d7c8, which did not run here. I had suspected the single thread, delegated
batches and the key tables, and so tested none of them by itself. The clients of the two commits were not compared.

They do not establish a gain either. One build's singly signed rate varies more between runs than the two builds differ. The first run had at most 13 s of its 18 s of warm-up. And in three runs of 0fcb5111 one validator,
firm-119, had not caught up 30 s after the load. It therefore started late in the release's next run, and left it: the third pair of both loads, and the second at 140,000/s. The absence of a slow machine may favour the release there.

## What stands in the way

| Missed target | Obstacle | Measurement |
|---|---|---|
| A p99 of 520 ms at 4,000/s | No single wait. The result is 1.2 times the floor, and the rest is spread over ten hops within sites and stalls of the machines on them. | The slowest 1% lose 83 ms by missing a block, and 3 to 16 ms in each later phase. No constant moved the p99 beyond the noise. |
| 0.2 cores at 4,000/s | The cost per batch, at 2,600 batches a second | A quarter fewer blocks saved 0.02 cores, and bundles of twice the size nothing |
| 140,000/s within 2 s, on set G | The set is at its limit, about 148,000/s, so a backlog of 490,000 transfers from the warm-up does not drain. The chain of proposals runs through its slowest machines. | 6.4 blocks a second; the last machine executes 720 ms after 90% have. The second set of [an earlier build](protocol-5-on-120-machines.md) carried this rate at 925 ms, and its first did not. |
| 30,000/s signed singly within 1 s | The same cost, 35 µs | Profiles on set C: signatures 7 µs, decoding and preparing 5, the event loop 13, execution 3 |
| 250,000/s on a noisy set | The first 15 s of load. Until then the chain commits about 160,000/s, and the busiest firm keeps that backlog for 7 s. I suspect the page faults of growing heaps, and did not measure them. | 2 to 6 full blocks a second in the warm-up, and 8 to 15 after it. From the eighth second on, no second's p99 exceeded 1,750. |
| A p99 of 2 s with a site's outage, on a noisy set | The returning site's backlog and its download of 30 s of blocks saturate the others | Their p99 exceeded 2 s only from 1 to 10 s after the heal. The split between backlog and download was not measured. |
| The worst firm within 1 s at 125,000/s, on a noisy set | The longest paths, after the wait for a batch to spread | On set A the six worst firms were all in asia-east, and the slowest 1% lost 282 ms before their block |
| The crawling site | [Packet loss at a round trip of 1.2 s](slow-link-queues.md#what-stands-in-the-way) | |
