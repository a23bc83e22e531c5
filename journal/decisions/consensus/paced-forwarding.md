# Receipts in a slow site of 20 validators: pacing, and a short onset

## Problem

With [the earlier changes](slow-link-queues.md), a site of 20 validators that sent 684 transfers/s over five links of 1 Mbit/s and 500 ms had a p99 of 77 s in a crawl of 90 s, on 120
machines. It got 388 receipts/s. The target is 5 s, and the limit 1.5 s plus the onset.

**The links, measured with UDP.** Each sending machine has a tail-drop queue of 4.6 to 6 KB for each link. Machines with waiting packets get equal shares: one gets 122 KB/s and 50 ms
of queue, twenty get 6 KB/s and 900 ms. A burst of 100 packets delivers 4 to 6. A small flow of the same machine loses packets too. The emulator and the simulator now have this
model (`machine_queue_packets,4` in a topology). Each validator gets its own namespace and address, so no production socket marks its packets.

The links were not full. Four of them carried 72 of 122 KB/s inbound.

| Cause | Evidence on 120 machines |
|---|---|
| One commit, or one batch of a large firm, overflows the queue. TCP repairs that in 4 s | About 85 connections were in backoff at any time, and small firms had a p50 of 6.5 s |
| A late commit delays every receipt of its height. The members then ask again, time out and change servers | Each commit crossed twice |
| The kernels hold what was sent before the throttle, and nothing cancels it | 7 MB at the onset. Blocks for 55 requests kept one link at 22 KB/s for the whole crawl, and the SDKs failed over to it |
| An idle connection keeps the timeout of the healthy link, and sends a frame up to four times | 300 KB/s of retransmissions each way for 10 s |

KB/s on the five links, which carry 625 each way, from 20 s into the crawl. Before, only 57% of the transfers got through.

| | Before | After |
|---|---|---|
| In: commits | 169 to 180 | About 90, and 14 of ancestors |
| In: results | 88 to 108 | 93 |
| In: answers to [reads](forwarded-reads.md) | None; they were refused | About 70 |
| In: probes and other control | 12 | 17 |
| In: TCP's retransmissions to validators | 70 to 90 | 17 |
| In: clients' own connections | 140 to 182 | 0 |
| Out: batches | 152 to 192 | 170 |
| Out: TCP's retransmissions | 9 to 11 | 2 |

Commits and reads both travel as fragments, so their split is computed from the number of commits.

## Decision

| Question | Chosen | Instead of |
|---|---|---|
| Who carries the traffic? | Every machine, with one server on each link. A validator delegates once half of its routes are busy | A few carriers, rejected by reasoning. Their queue is as small, one loss stalls a fifth of the site, and they fail if shares are fixed. Datagrams were not needed |
| Where is it paced? | In the replica, one packet at a time, in fragments. The simulator runs the same code | `SO_MAX_PACING_RATE`, not tried: routing needs to know each route's backlog |
| At what rate? | From a member's share of 1 Mbit/s, then by the one-way queue delay that the receiver returns with its own messages | Acknowledgements of their own, which would add a tenth to the bytes |
| How does a neighbor push back? | It acknowledges a request as that leaves, and refuses while its own queue waits | Windows by latency. A neighbor that was not yet forwarding lost requests silently |
| What covers a late commit? | Each commit has the four headers before it. After 200 ms, a receipt gets an ancestry proof | Two copies of each commit, at 90 KB/s. Fewer commits would save 45 KB/s, and delay callers that cannot verify ancestry: those get the result again with the block's own commit |
| How is the kernels' backlog dropped? | A reset of the one connection that holds it. The session continues on its other one | A reset of the session: 2,000 sessions need 14 MB of handshakes |

## What each change gains

One run each, so small differences mean nothing. "Late" counts the site's transfers over 5 s. A crawl of 180 s allows about 1,300.

120 machines, 684 transfers/s, packets of 1,500 bytes. Each build also has the other work of its time.

| Build | Crawl | p50 | p99 of the crawl's transfers | Other sites' p99 |
|---|---|---|---|---|
| Before (f22610b3) | 90 s | 21 s | 77 s | 865 ms |
| Pacing, discarded backlog, ancestors (4cb741ec) | 90 s | 2.1 s | 12.4 s | 753 ms |
| Without the keepalive bug below, routes by delay (d1b7ac31) | 60 s | 2.1 s | 7.8 s; 3,577 late | 785 ms |
| No announcements or flows at the onset (e6f278f4) | 40 s | 2.0 s | 6.3 s; 3.1 s from 20 s on, and at most 7.8 s | 781 ms |
| A long delay must repeat (d82138ec) | 180 s | 1.9 s | **4.9 s**; 3.1 s from 20 s on, and at most 9.9 s | 808 ms |

The last run meets the site's target narrowly, and misses two others. The site was level 25 s after the heal, not 10: it executes 2,700 heights at 220 a second. The other sites' p99 is 740 ms in the crawl,
and about 1 s during that catch-up.

All of the tail is now the transfers of about three seconds at the onset, so the p99 falls as a crawl gets longer. They wait 1 to 2 s for the verdict, 1 s for the queues, and
0.8 s for TCP's first spurious timeout in each direction. The other sites' p99 is 700 to 750 ms in the crawl, when a quorum needs all five of them, and about 1 s around the onset and the heal.

One machine, with commits padded to the size of 120 validators. The site has 20 validators and 650 to 680 transfers/s.

| Change | Validators | Before | After |
|---|---|---|---|
| Pacing and delegation | 25 | p50 1.8 s, p99 4.5 s; 3 to 5 s in most periods of 2 s | p50 2.5 s, p99 4.3 s; few drops after the onset. The old code had a deeper queue in this run |
| Ancestors, and one burst for each machine and link | 60 | 2,617 late in a crawl of 24 s | 1,102 in one of 18 s |
| No answers to pulls and fetches from before the throttle | 60 | 2,139 late, in a run that had such answers | 1,099 |
| No probes at the onset, and no rate change for 2.5 s | 60 | 1,099 late | 932 |
| A pause of 1 s at the onset, and every backlog discarded | 60 in three sites, 272/s | 154 late | 437 and 778: **worse** |
| Also no announcements to every peer over a failing link | The same | | 56, 35 and 88, and no outbound drops |
| Routes by queue delay, on links of 0.2 to 2 Mbit/s | 25 | 2,513 late | 636 |
| A cautious rate and refusals, at four times the links' capacity | 25 | Drops rose to 450 KB/s; firms under 60/s had a p50 of up to 28 s | Drops of 1 to 70 KB/s, 1,317 receipts/s; those firms had 2 to 6 s |

The discarding of the backlog was not measured alone. On 120 machines the kernels held 0.4 MB inbound a second after the throttle, against 4.8 MB before.

Other links, 25 validators, before the last four rows of that table. The p50 after the onset was 1.9 to 2.1 s in each.

| Links | Slowest transfer of the onset |
|---|---|
| 0.5 Mbit/s, with 350 transfers/s | 12.2 s, and 8.5 s with all changes |
| 10 Mbit/s | 3.9 s |
| Queues of 30 s for each machine | 4.5 s |
| One queue for each link, of 64 KB or of 30 s | 4.1 and 4.3 s |

## Costs

- A large message takes longer while the links are idle. The p50 is 2.3 s for the first 15 s, until the rates have risen, against 1.8 s without pacing and loss.
- Forwarding starts a second later. With 24 validators and one queue for each link, a crawl of 40 s has a p99 of 3.3 s, against 3.0 s in an earlier run of release 0.4.0.
- Below 0.5 Mbit/s the rates no longer follow the link. Only the routes' windows and TCP then bound its queues.
- Some receipts have an ancestry proof, of up to four more headers.
- A session on one connection has no keepalive, and its votes share that connection with blocks for 5 to 15 s after the heal.
- A peer of release 0.4.0 gets whole messages at the initial rate. A large backlog for it ends its session. No crawl was run with both releases.

## Faulty members

A false delay changes only the rate to the member that reports it. It can so fill its servers' queues, as it could before with requests. A neighbor's batches
are refused while a validator's own wait. A peer that fails is avoided for 15 s, and four times as long each further time. A false throttle discards nothing, since
the kernel's acknowledgements decide.

The slow site's p99 in seconds, 24 simulated validators of which 7 are faulty, four seeds:

| Strategy | Before | After |
|---|---|---|
| `false-forwards` | 9.4, 11.9, 10.8, 10.2 | 8.5, 8.3, 6.8, 6.3 |
| `false-pacing`: takes batches and drops them, withholds commits, forges delays, fragments and ancestors | | 5.3, 6.0, 8.1, 8.4 |

## Wrong guesses and failures

| Guess | What happened |
|---|---|
| Each machine has a fixed twentieth of a link | The shares follow the demand. The design was made for the worse case, and needs neither |
| The remaining connection needs a keepalive | It had been idle beyond its timeout, so one lost probe ended it: 615 sessions at once. Short runs on one machine never idled that long. Removed in a0a65b52 |
| The least delay of the last 30 s is that of an empty queue | It followed a queue that was draining, and hid it. It now rises only between two level periods |
| The queue counts packets, so short segments overflow it | It counts bytes |
| The onset's losses come from the backlog | Most came from 800 announcements of 30 bytes, each sent four times with its acknowledgements |
| A prompt probe means that a link has healed | One that has lost only bandwidth answers promptly. The monitor reset 15 to 45 sessions a second, and the site collapsed: p99 49 s |
| A long delay means congestion | A retransmission or a stall of BBR gives one too. A small site's rates sank from 57 to 5 KB/s on links that were 10% used. A delay must now repeat or rise. At four times the capacity that costs: 1,229 receipts/s, and drops of up to 190 KB/s. BBR still learned each lowered rate, and the two sank together for three minutes. So a rate stays at half of the initial one or more |
| An empty frame before the first data teaches TCP the round trip | From both ends it was lost in the full queues: 58 and 85 late. From the server alone: 11 and 66, against 35 to 88. Built in "forwarding: warm up a server's connections", and removed |
| A batch is pending at one validator | A client can send it to two, which then delegated it to each other |

The simulator took over four minutes for 120 validators with real sizes, and has no spurious retransmissions. Three sites of 20 real validators, with two fifths of the load, give each link
the connections that it has with 120.
