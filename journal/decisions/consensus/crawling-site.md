# Receipts for a site with slow links

## Problem

With all five links of one site at 1 Mbit/s and 500 ms more delay, its firms got no receipt until the heal: p99 80 s on 120 machines. A receipt needs a commit
and a Merkle path, but the site's validators tried to obtain every block, and refused their clients meanwhile.

The simulator counted what was offered to those links, with 24 validators at 4,000 transfers/s. They carry 625 KB/s each way.

| Traffic | Offered |
|---|---|
| Batches pushed to the site in the first second, before a link counts as slow | 4 MB, or 6.5 s of the links |
| Votes and proposals, throughout | 170 KB/s; about three times as much with 120 validators |
| Block responses | Bursts of 750 to 1,500 KB |
| The clients' own sessions to other sites, with resent batches | 400 to 1,200 KB/s outbound |

**Roofline.** A receipt takes one trip out, consensus and one trip back: 0.55 + 0.4 + 0.55 = 1.5 s. At 700 transfers/s the batches take 28% of the links.

## Decision

A throttle keeps consensus off those links (`peers/throttle.go`), and the site's validators forward their clients' batches (`forwarding`).

| Question | Option | Result |
|---|---|---|
| Who reaches the other site? | A standby session in each SDK | Rejected by reasoning. It needs a session that was open before the fault, in each of three clients, and serves no program that uses plain HTTP. A firm's rate would be bound to one link, and to one connection's window. |
| | The validator, over its peer connections | Chosen. They are open already, and there are 100 on five links. |
| When does the throttle start? | Once the link is slow, after 800 ms | Rejected: by then 4 MB are in the kernels' queues, from which nothing can be dropped. |
| | Once every route is late, after about 300 ms | Chosen. It leaves 2 MB. |
| What does the budget allow? | A tenth of the link, for any message | Rejected by reasoning: a tenth of the votes makes no quorum. |
| | Probes, answers and forwarding only | Chosen. Requests are dropped at their sender and answers never are, so either end can lift it alone. |
| How does the slow site know that the chain commits? | The highest claim | Rejected: one faulty peer could keep it throttled in a stall. |
| | The height of more than a third of stake | Chosen. |
| Commits of 5.6 KB | Shared within the site | Rejected at first: it would save about 60 KB/s, and make every receipt depend on a neighbor. That ignored the onset and the retries, and it was [built later](slow-link-queues.md). |
| Which connection? | That of votes | Rejected: it holds the backlog of the onset. The bulk connection is idle at moderate rates. |

A server answers only a site whose links have failed within a minute, so a faulty member of a healthy site gains nothing. It sends no refusals, since the
sender needs its timeout against a faulty server anyway.

## What failed first

| Symptom | Cause | Change |
|---|---|---|
| Real validators refused every forwarded batch, though the simulator passed | A compact batch needs `BindChain`, and the simulator's clients signed the first encoding | The server binds the chain |
| An overload of the whole network stalled the chain | Every site found all its links late, and throttled them | The onset needs a small margin, and working links between the other sites |
| A site of 20 lifted its throttle after a few seconds | Its rare probes showed the chain's progress too late | A forwarded certificate goes to the neighbors once a second |
| A site with heavy traffic stayed slow after the heal | It forwarded until it had caught up | With over 512 KB pending it refuses, and its clients use another site |
| At 1,000 transfers/s real links stayed congested for 17 s after the onset | Most requests timed out at once and were repeated, all on the few connections without a timeout | Repeats have a budget, a timeout only adds to a peer's expected delay, and the first window is 256 KB |
| Batches of the onset took 8 s | They had committed already, in many blocks, and a server read five of those for a request | A read costs the block's real size, which gives 5 s |
| On 120 machines the slow site got no receipt, and none until 30 s after the heal | That network gives each node a twentieth of a link and a deep queue. In a second run's logs the sessions timed out 13 s after the onset, which ended forwarding, and new connections timed out until 15 s after the heal. What filled the queues is not known: the forwarding windows, or TCP's retransmissions in packets of 60 KB | The window starts at a member's share and follows the latency. Small signers go first. Lost sessions and silence of up to 10 s no longer end forwarding |

## Recovery

Timers that had been sized for the fault delayed the recovery.

- A cut link counted as slow for 800 ms after it had returned. That hold no longer follows a cut, and a peer is probed as it connects.
- A block request kept the deadline of the slow link, up to 16 s. It is released once the round trip has halved.
- The forwarder resets its window and its timeouts.

With 24 simulated validators and a backlog of 240,000 transfers, latency is normal 5.3 s after a partition, from 6.3 s. One failed round and the backlog remain.

The followers of a site all fetched each block from its leader, through one network interface. Each now asks its three predecessors. With 48 simulated validators, 12,500 transfers/s and
interfaces of 250 Mbit/s, the other sites' p99 around an outage fell from 1,531 to 640 ms in one seed, and from 1,160 to 796 ms in another. The time until level hardly changed.

Three planned changes were not built: a site that divides its download, execution of downloaded blocks off the thread, and a buffer of live batches. At 4,000 transfers/s a site of
20 that was down for 20 s is level after 4.3 s without them. They are still needed at high rates: at 50,000/s, a site of 12 takes 10.5 s after an outage of 5 s.

## Limits

- **On 120 machines the target is missed.** With the changes above, a site that sent 686 transfers/s had a p50 of 33 s and a p99 of 75 s in a crawl of 60 s, against 80 s for 0.3.0. [slow-link-queues.md](slow-link-queues.md) has the causes, and [paced-forwarding.md](paced-forwarding.md) the design that meets it.
- If the chain comes to need the slow site, blocks are 10 to 22 s apart. Without the throttle they were 10 to 17 s apart. [Later work](needed-slow-site.md) shortened that.
- The site stays behind for as long as its firms submit. That includes a link with a long delay and ample bandwidth.
- Later work replaced the [rule for the throttle](slow-site-rule.md), and added [reads](forwarded-reads.md) and [epoch changes](../../bugs/consensus/epoch-change-stops-slow-site.md).
- A batch that the servers refuse, such as one beyond its quota, ends with an unknown outcome after four attempts, not with `OVERLOADED`.
