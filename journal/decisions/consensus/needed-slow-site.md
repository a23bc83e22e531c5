# A slow site that the quorum needs

## Problem

A quarter of the validators are down, and the five links of one site have 1 Mbit/s and 500 ms more delay. Every quorum needs that site. On 120 machines no block committed for 85 s.
The links allow about 2,700 transfers/s. The target was 1,400/s, no gap over 8 s, a p99 of 15 s for a firm within an equal share, and normal latency 12 s after the heal.

The other sites sent 2.3 times what the links carry, and a fifth of it arrived. Most was for later blocks, or a repeat. Each machine has its own [queue of a few packets](slow-link-queues.md),
so each burst lost its tail, and TCP took seconds to repair that.

KB/s into the site on 120 machines, received of sent, one run each:

| Kind | Before | After, from 20 s to 40 s into the fault |
|---|---|---|
| Stripes of proposed blocks | | 312 of 313 |
| Manifests | 42 of 629 | 0 |
| Pushed batches | 48 of 225 | 0 |
| Votes | 114 of 332 | 31 of 30 |
| Proposals | 32 of 117 | 2 of 2 |
| Fragments of paced messages | | 11 of 11 |
| Downloaded blocks | 15 of 52 | 0 |
| Probes | 17 of 45 | 6 of 6 |
| All | 285 of 1,442 | 365 of 366 |
| All, out of the site | 283 of 407 | 216 of 216 |

## Decision

The rules apply only while a site is [needed](slow-site-rule.md). The voting rules are unchanged.

| Question | Rule | Code |
|---|---|---|
| How does a block enter? | No batch is pushed. One member requests stripes of 2.6 KB from all machines on all links, lowest height first. Its neighbors ask it | `pipeline/site_fetch.go`, `stripes.go` |
| At which rate? | A window per link keeps 170 ms of one-way queue delay. A window per source follows its TCP connection | `pipeline/link_window.go` |
| How large is a block? | A height should take three round trips and 1.5 s. Each proposer scales its limit by what the last heights took. A valid value is proposed again whole | `pipeline/block_limit.go` |
| Whose transfers? | Firms share the blocks in flight equally. Credits follow the committed bytes, so the rest waits in the clients | `mempool`, `batches` |
| Votes and proposals? | Two paths each, and no direct repeats. In a stall one member per height asks across the link | `relay`, `pipeline/site_repair.go` |
| The site's own firms? | Its validators stay ready, do not propose, and pace their batches over all links, small ones first | `forwarding/needed_links.go` |
| The backlog of the onset? | Both ends discard it, and request the heights in flight again | `pipeline/site_repair.go` |
| TCP? | Reno on those connections. The windows above already set the rate | `transport` |

| A faulty member | Effect |
|---|---|
| Sends false stripes | The batch's hash fails, and the suspects are excluded. After three failures the block is fetched in whole batches |
| Is a silent or slow fetcher | The next takes over after four or eight round trips |
| Reports a false send time | Delays are medians of five sources |
| Proposes tiny blocks | The limit is the highest of eight estimates, and uses no claim of a peer |
| Controls a whole site, and makes it slow | Timeouts grow only while the others are no quorum without it |

The strategies `false-stripes` and `small-blocks`, with two faulty firms of 24, leave over 700 transfers/s and gaps under 10 s.

## What each change gained

Simulated transfers/s during the fault, single runs or the range of a few. Each row includes those above it.

| Change | 24 validators | 120 validators, a queue per machine |
|---|---|---|
| Before | 45, gap 43 s | 42, gap 27 s (one queue per link) |
| No pushes, whole batches fetched in a window, block limit | 785 | 523 |
| Stripes, with late sources excluded | 73 to 703 | |
| A window per source instead | 562 to 1,206 | |
| The site's own batches are paced | 678 to 936 | |
| One-way delay instead of the round trip | 963 to 1,003 | |
| The site stays ready, so that its clients do not fail over across the links | 1,026 to 1,203 | |
| Credits follow commits | 1,388 to 2,289 | 1,394 |
| A queue of 100 ms instead of 250 ms | | 1,693 |
| Small batches leave the site first, and twice | | 1,795; its small firms' p99 falls from 20 to 13 s |

Real processes, 45 validators in three sites, so two slow links with a queue per machine. Single runs; on busy cores the last build gave 643.

| Change | Transfers/s |
|---|---|
| The above, with BBR | 618 |
| Reno | 763 |
| The window grows twice as fast on an empty link | 839 |
| The heights in flight are requested at the onset | 859 |

120 machines, 30 down, one run each:

| Build | Transfers/s | From 20 s into the fault | Longest gap | p99 within an equal share | Normal after |
|---|---|---|---|---|---|
| Before | | | 85 s | | |
| BBR, and the onset's backlog kept | 508 | | 18.8 s | 74 s | 14 s |
| Reno, and the backlog discarded | 1,118 | 1,494 | 11.7 s | 19.5 s | 7 s |
| Requests at the onset | 1,409 | 1,544 | 4.3 s | 10.2 s | 10 s |
| A queue of 170 ms | 1,384 | 1,766 | 9.1 s | 20 s | 8 s |

The rate of the run with requests at the onset includes 3 s in which some links were still fast. Without the first 4 s and the last 2 s it is 1,340, and that of the last run 1,398.

The simulator prefers 100 ms (1,893 against 1,719), but the machines reached that delay with their links two thirds full, so 170 ms stays.
The last run's gap came from blocks of 550 and 620 KB at the onset. The site had the first after 6 s, and asked for its prevotes only then. It now asks for every height at the onset.
With that, and eu-west as the slow site: 1,168 transfers/s, a gap of 5.3 s, a p99 of 14 s, and normal after 18 s, since the site stayed needed for 15 s after the heal.

24 real validators on one quiet machine, a fault of 30 s, median and range of three alternating runs. The second build includes the other changes of its time.

| Build | Transfers/s | Longest gap | p99 within an equal share | Normal after | p50 and p99 without a fault |
|---|---|---|---|---|---|
| `157b681e` | 41 (34 to 48) | 26.0 s (24.3 to 26.5) | 34.7 s (34.3 to 35.2) | 6 s | 377 and 496 ms |
| `c4ed980b` | 1,520 (1,140 to 1,619) | 4.3 s (3.2 to 4.8) | 10.8 s (9.5 to 13.2) | 3 s | 376 and 494 ms |

## Rejected

| Option | Result |
|---|---|
| Fetch whole batches | One of 12 KB overflows its source's queue. It remains for earlier peers and after false stripes |
| Exclude a source that answers late | The others then get more, and are late too |
| Follow the round trip | It includes the queue of the site's own batches, so the inbound links idle |
| Relays resend their votes at the onset (`d1b7ac31`, removed in `a3fa04d1`) | Round 0 of the next heights failed |
| A target delay that is 1 s longer | 1,757 against 1,795 |
| Send batches ahead, and propose only those that the site holds | By reasoning: the same bytes cross, and a faulty member of the site could veto batches |

## Costs

- A proposal's time may lag by up to 12 s more across a needed link. Otherwise the site prevotes nil for blocks that have waited in its queue.
- A fetcher that declares a lag keeps its role. On 120 machines each such declaration in the site had chosen another fetcher, which cost about 30 s of a fault of 120 s.
- Connections that hold a backlog are reset at the onset.
- A height takes 5 to 7 s.

## Limits

- **The target is not met in every run.** Over 60 s on 120 machines the rate is 1,170 to 1,410. The links are two thirds full, and less while heights are decided in bursts.
- **The onset decides a short fault.** Blocks that were proposed before the verdict have their full size, and must cross the links.
- **A site that was bypassed first must download what it has missed.** Simulated: 8 s at 4,000 transfers/s cost a gap of 39 s. At 100 transfers/s the gap is 13 to 15 s, of which
  about half passes before the site learns that it is needed.
- **Few machines cannot fill a link** if each has its own short queue. Simulated: 530 transfers/s with 24 validators, and 1,146 with 60.
- Read barriers, and dials to stopped validators, still cross the links.

## As built

Proposals and votes enter the site on two paths each. The fetcher requests stripes of 2.6 KB from all machines on all links, within a window that
follows each link's delay. It changes every minute, or when it does not deliver. A proposer sizes its block only by its own clock and the decided
blocks, and timeouts grow by two round trips of the slow links.
