# Slow links and an outage on 120 machines

## Question

Three faults take far longer than their limits: a crawling site that a quorum needs, a site that crawls for minutes, and an outage with lost disks. What is on the slow links then,
and what do the validators wait for? One machine cannot answer that. It has no spare CPU for 120 validators, and 24 have a twenty-fifth of the connections across a link and certificates of a fifth of the size.
How a capped link between such machines queues and drops has not been measured either, so the emulator's model of it is a guess.

The smallest set that answers this has 120 two-core virtual machines, and one four-core machine per site for the clients, with packets of 1,500 bytes.

## Method

The reference round trips, 4,000 transfers/s, and one run per row, each merged and audited. A crawl caps each of a site's five links at 1 Mbit/s and adds 1,000 ms to its round trip.
The links change one after another within about 2 s, and times count from the nominal moment. Traffic passes tunnels that use the machines' cores, and processors differ by up to a factor of two.
Runs with faults log at `DEBUG`, and a sampler reads the metrics, `ss -ti` and `/proc/stat` every second. Three figures with slashes say when 50% of the machines, 90% and the last had finished.

## The capped link

UDP packets of 1,400 bytes, from the 20 machines of one site.

| Senders | Delivered | Added delay |
|---|---|---|
| One, at 200 KB/s | 122 KB/s | 50 ms |
| Two, at 200 KB/s | 122 KB/s in all | 90 ms |
| Twenty, at 20 KB/s | 6 KB/s each | 900 ms |
| One from idle, paced at 60 KB/s | All | None |
| One from idle, a burst of 100 | **6 packets** | Up to 50 ms |
| One from idle, a burst of 200 packets of 100 bytes | 92 packets | |
| Twenty, a burst of 10 each | 94 of 200 | Up to 250 ms |
| Nineteen at 500 B/s, beside one at 200 KB/s | All of theirs | None for them |

So each machine has a queue of about four full packets per link, counted in bytes, and the busy ones share the link equally. One certificate of 120 validators fills that queue. With few senders, congestion shows as loss and hardly as delay.

## Before, at f22610b3

The protocol is that of release 0.4.0. Each fault lasts 90 s. The host took a median of 7 to 10% of a machine's CPU, and up to 61%. All three audits are clean.

| Fault | Result | Limit, and how it is counted |
|---|---|---|
| 30 validators are stopped, so a quorum needs the crawling site | **No block for 85.5 s**; p99 96 s; normal 15 s after the heal | 2,700/s: five links of 125 KB/s, over 234 bytes a transfer |
| A site crawls, and sends 684/s | There: 388 receipts/s, p50 21 s, **p99 77 s**. The others: p99 866 ms. Level 23 s after the heal | 1.5 s: one round trip, and a height among the others |
| 45 validators are killed, 24 lose their disks, and callers retry after 5 s | **Normal 42 s after the restart** | 11 s: a first block, and 360,000 transfers in full blocks |

In all three the machines wait. During the fault they compute for 11 to 35% of their time, and wait for the disk for at most 2%.

### The slow links

KB/s from 20 s after the onset, of 625 each way. A pair is what arrived, and what was passed to the transport.

| Kind | Needed site: in | Out | Bypassed site: in | Out |
|---|---|---|---|---|
| Votes | 98 / 210 | 92 / 87 | | |
| Proposals, manifests | 92 / 833 | 43 / 67 | | |
| Batches, blocks | 28 / 192 | 41 / 77 | 5 / 0 | |
| Probes | 17 / 40 | 29 / 30 | 8 / 8 | 8 / 8 |
| Read barriers | 5 / 17 | 42 / 46 | | |
| Forwarded requests and results | | | 94 / 98 | 170 / 172 |
| Commits | | | 166 / 175 | |
| All messages | 249 / 1,310 | 262 / 323 | 277 / 285 | 183 / 185 |
| TCP between validators: sent, and of that retransmitted | 991, 481 | 455, 118 | 387, 80 | 206, 10 |
| TCP of clients that have failed over | 116, 40 | 73, 26 | 161, 68 | 27, 7 |
| KB that wait in the validators' sockets | 14,000 | 2,600 | 2,100 | 320 |

**The needed site** is in congestion collapse. At the onset 63 validators start to exchange votes directly, which offers 1,080 KB/s. What the kernel has taken cannot be dropped, so each later message waits
behind half a minute of stale ones. Three quarters of the 2,250 connections time out, and the rounds rise to 8.

**The bypassed site** has four links that are not full, and one that has collapsed. On the four, a commit loses its tail in the queue of four packets, and TCP repairs that after 3.5 to 4 s: even the smallest firms have a p50 of 6.5 s.
The nearest link delivers 22 KB/s. In the first two seconds the site asked for 10 MB of blocks, which stay in the sockets until the heal, and after 12 s its clients fail over to the same link.
After the heal 19 of 20 validators start to download a snapshot, and then each fetches the blocks for itself: about 830 MB.

### Phases

| Phase | 50% / 90% / last | Why the last were last |
|---|---|---|
| A healthy height, ms from its block time: proposal arrived | 66 / 125 / 145 | Distance |
| Assembled and executed | 79 / 139 / 182 | |
| Precommitted | 197 / 230 / 255 | |
| Decided | 293 / 335 / 361 | |
| A height of the other sites while one is bypassed: decided | 366 / 434 / 497 | A quorum needs all five sites |
| Outage, s from the restart: process started | 0.2 / 0.6 / 1.4 | |
| Rejoined | 2.0 / 3.1 / 4.5 | |
| Level | 12.4 / 12.5 / 12.8 | They wait for a block |
| First vote | 33.0 / 33.1 / 33.6 | Those without a disk wait for the chain to pass their fence |

After the outage the first block commits at 4.9 s. The nine heights below the fence then decide one by one, in round 1 or 2, at 2.3 to 5 s each: round 0 has no quorum, and often a proposer that may not sign.
From 34 s on, the backlog drains in 8 s.

## After

These runs used a second set of machines. The host took a median of 3 to 6% of a machine's CPU, and up to 67%, and the clocks drifted apart by about 100 ms. Every audit is clean, and no row stayed pending.
Each row is one run, so a figure close to its target decides nothing. Bold figures miss their target. Latency is normal from the first of five consecutive seconds whose rows have a p99 of at most 1 s.
In the runs with slow links at f22610b3 and 4cb741ec, the heal came 2 to 4 s late, which the times after it include.

### A needed site

30 validators are stopped. The site is asia-south, which sends 292/s, unless a row names another. Small firms are those within an equal share of 1,400/s.

| Commit | Crawl | Transfers/s | Longest gap | Small firms' p99 | Normal after | Where the time went |
|---|---|---|---|---|---|---|
| Target | | 1,400 | 8 s | 15 s | 12 s | |
| f22610b3 | 90 s | **41** | **85.5 s** | **96 s** | **15 s** | Congestion collapse |
| 4cb741ec | 90 s | **508** | **18.8 s** | **74 s** | **14 s** | The sockets drained for 19 s, and the block size oscillated |
| f9375d8d | 60 s | **1,118** | **11.7 s** | **19.5 s** | 7 s | |
| a3fa04d1 | 60 s | **1,340** | 4.3 s | 10.2 s | 10 s | The onset came late; the nominal period has 1,409/s |
| A draft of d598d971 | 60 s | **1,384** | **9.1 s** | **20 s** | 8 s | |
| c4ed980b, eu-west at 528/s | 60 s | **1,168** | 5.3 s | **15.7 s** | **18 s** | The site counted as slow for 15 s after the heal |
| 91a60443 | 120 s | **1,229** | 5.3 s | **22.7 s** | 10 s | A declaration of lag changed the validator that fetches the stripes, which lost about 30 s |
| 39058126 | 120 s | 1,555 | 3.6 s | 14.8 s | 10 s | Single seconds exceed 1 s until 18 s after the heal |
| 39058126, eu-west at 528/s | 60 s | **689** | **10.5 s** | **30.5 s** | 9 s | See below. The heal came 1 to 3 s late |

The target holds for any site, so **it is not met**: both runs with eu-west miss it, and the later one is worse. One run each cannot tell a regression from the luck of the onset.
In the later one, round 0 of the eight heights in flight failed at the onset. The first proposal of round 1 came 8 s into the crawl, and its block 10.5 s into it. From 20 to 27 s the links into the site were nearly idle,
and only two blocks were proposed between 15 and 26 s; the cause of that pause was not found. Stripes arrived at 110 to 170 KB/s until 40 s, and at 330 KB/s only in the last 20 s.

With asia-south at 39058126, a block of 332 KB is decided every 5.4 s. The table gives ms from the block time.

| Phase | 50% / 90% / last | What it waits for |
|---|---|---|
| Assembled in the site | 3,935 / 3,951 / 3,956 | The stripes, which are paced at about 90 of each link's 122 KB/s |
| Precommitted in the site | 4,064 / 4,072 / 4,074 | |
| Decided in the site | 5,441 / 5,443 / 5,445 | One round trip of votes across the slow links |
| Decided elsewhere | 5,434 / 5,529 / 5,598 | |

So the limit of 2,700/s is missed for three reasons: stripes flow for about 4 s of each 5.4, pacing leaves a quarter of each link unused, and the first 10 s of the crawl commit only 547/s. The machines compute for 15% of their time, and do not wait for the disk.

### A bypassed site

asia-south sends 684/s. Percentiles cover the whole run.

| Commit | Fault | The site's p50, p99 | The others' p99 | Level after | Where the time went |
|---|---|---|---|---|---|
| Target | | p99 5 s | 750 ms | 10 s | |
| f22610b3 | Crawl, 90 s | 21 s, **77 s** (the crawl's rows) | **866 ms** | **23 s** | See above |
| 4cb741ec | Crawl, 90 s | 1.9 s, **11.8 s** | **753 ms** | **17 s** | TCP keepalive ended 615 sessions |
| d1b7ac31 | Crawl, 60 s | 1.9 s, **7.5 s** | **785 ms** | 9.1 s | |
| e6f278f4 | Crawl, 40 s | 1.8 s, **5.7 s** | **781 ms** | 7.6 s | |
| d82138ec | Crawl, 180 s | 1.9 s, 4.6 s | **808 ms** | **25 s** | See below |
| 2d7851ea | 1 Mbit/s without more delay, 60 s | p99 **47 s** | **800 ms** | **12.7 s** | Congestion collapse |
| a3fa04d1 | The same, 50 s | 1.0 s, **6.4 s** | **817 ms** | **17.5 s** | |
| 3b39aa94 | The same, 40 s | 1.0 s, **6.7 s** | **760 ms** | **10.6 s** | The others' verdicts on the site changed 170 times in the first 10 s |
| 39058126 | The same, 120 s | 0.8 s, 3.9 s | **806 ms** | **15.1 s** | See below |
| c4ed980b | Crawl at 10 Mbit/s, 40 s | 1.7 s, 4.1 s | **1,018 ms** | 8.2 s | Eight heights needed a second round |
| c4ed980b | One crawling pair of sites, 40 s | All rows: 433 ms, 843 ms | | | The longest gap is 0.6 s |

- **The site's p99** is the onset, which brings no receipt for 3 s. A longer crawl dilutes it, so the rows of different lengths cannot be compared. From 20 s into the crawl, it is 3.1 s, or 1.5 s without the added delay.
- **The others' p99** is 700 to 710 ms in the steady crawl, where a quorum needs all five sites and a height is decided after 353 / 430 / 499 ms. The onset and the site's catch-up exceed the target: at d82138ec, about 1 s for 17 s.
- **Level** misses after a long crawl because each of the 20 validators downloads and executes every block itself: 2,700 heights at about 220 a second, 1.8 GB in all, with the CPU 71 to 74% busy and 10% stolen. They are ready after 17 / 19 / 26 s.

### The slow links

KB/s that arrived in the steady crawl, of 625 each way.

| Kind | Needed site at 39058126: in | Out | Bypassed site at d82138ec: in | Out |
|---|---|---|---|---|
| Stripes, and requests for them | 375 | 10 | | |
| Fragments of large messages, such as commits and batches | 9 | 130 | 174 | 88 |
| Votes | 29 | 33 | | |
| Batches | | 33 | | |
| Forwarded requests and results | | | 91 | 78 |
| All messages | 435 | 227 | 296 | 182 |
| TCP between validators: sent, and of that retransmitted | 450, 8 | 245, 3 | 320, 10 | 195, 2 |
| KB that wait in the validators' sockets | 635 | | 420 | |

### The outage

It lasts 90 s. Times are in s from the restart, and the target is normal latency after 15 s.

| Commit | First block | Level | First vote | Normal |
|---|---|---|---|---|
| f22610b3 | 4.9 | 12.4 / 12.5 / 12.8 | 33.0 / 33.1 / 33.6 | **42** |
| 4cb741ec | 1.2 | 3.4 / 4.3 / 4.5 | 4.0 / 5.0 / 6.5 | 10 |
| 91a60443 | 2.2 | 4.2 / 4.4 / 5.3 | 5.0 / 5.4 / 5.5 | 9 |

The rest is the backlog, which drains with the CPU 45 to 52% busy and 1% of waiting for the disk.

### Without faults

Runs of 25 s, alternately of release 0.4.0 and of the new code, with p50 / p99 in ms. Both use 0.30 cores a validator, except 0.32 in the first run of 91a60443.

| Order | Commit | Release 0.4.0 | New code |
|---|---|---|---|
| The release first | 91a60443 | 407 / 550 | 416 / 599 |
| | | 406 / 546 | 407 / 557 |
| | | 419 / 643 | 433 / 704 |
| The new code first | 39058126 | 414 / 627 | 422 / 573 |
| | | 406 / 550 | 404 / 552 |
| Mean | | 410 / 583 | 416 / 597 |

One machine was slow in the third pair. The p99 of a pair differs by -54 to +62 ms, so these runs show no change of it. The p50 is higher in four pairs of five, by 6 ms on average, which they neither establish nor exclude.

### Not measured

Links of 0.5 Mbit/s, which these machines cannot be given. A bypassed site other than asia-south. Blocks 2 s apart, encrypted memos, and a change of epoch during a crawl.
The crawl of 180 s and the outage were not repeated at 39058126.
