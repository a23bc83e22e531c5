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
| Twenty, a burst of 10 each | 94 of 200 | Up to 250 ms |
| Nineteen at 500 B/s, beside one at 200 KB/s | All of theirs | None for them |

So each machine has a queue of about four packets per link, and the busy ones share the link equally. One certificate of 120 validators fills that queue. With few senders, congestion shows as loss and hardly as delay.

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
