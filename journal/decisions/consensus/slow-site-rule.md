# When a site is slow, and when it is needed

## Problem

[Forwarding](crawling-site.md) started once every route to a site was late or took 800 ms, and the other sites lifted their throttle after a commit gap of 1.5 s. Two independent tests
showed what those thresholds miss: [links that lose only bandwidth](../../bugs/consensus/rate-limited-site-gets-no-receipts.md), and
[blocks 2 s apart](../../bugs/consensus/crawling-site-starves-at-two-second-blocks.md). Consensus also had no way to ask whether a quorum needs the slow site.

The first case is hard because the remedy hides the fault. Once the throttle acts, the queues drain and every round trip is normal.

## Decision

| Question | Rule | Code |
|---|---|---|
| Is this validator behind slow links? | It does not gain on the chain for a second, or the chain has stopped, while most links are congested: two probes in a row are lost or late against the link's minimum, and frames still arrive | `peers/slow_links.go` |
| Is a site slow? | All its running members declare that. Or every route to it is late, which takes 300 ms and leaves 2 MB in the queues | `peers/slow_links.go`, `peers/throttle.go` |
| Is it bypassed or needed? | Bypassed while the others are a quorum and commit. After a stop it is needed until the others are a quorum of the votes for the tip | `peers/throttle.go` |
| When does it end? | One member withdraws: a long delay has ended, 12 KB cross a link within 32 ms, or the download keeps up | `peers/bandwidth.go` |

A validator that catches up gains on the chain. An overloaded one has a margin above its links' delays. A cut link delivers no frames. Slow sites must hold under half of the stake.

A declared link counts as slow in all routes and reports, so the rest of the code has one case. The fixed commit gap, its repeat period and the lift of 20 s are deleted. Timeouts remain for a
stop: 3 s outside the site, which exceeds the interval of empty blocks, and 6 to 10 s inside.

| Option | Result |
|---|---|
| The other sites infer the lag from the heights in frames | Rejected by reasoning. Most claims are seconds old, and a site that catches up after a restart looks the same |
| Each link has its own verdict, from bandwidth probes | Rejected by reasoning. 40 validators would probe each link, and links of 10 Mbit/s that suffice would be bypassed |
| A majority of a site declares | Rejected by reasoning. Faulty members of one site could then cut off its honest ones |
| All members declare | Chosen. One faulty member can prevent the throttle of a site that has lost only bandwidth, but it can fill those links by its downloads anyway |
| Trials at growing intervals, without a probe | Rejected by reasoning. Each trial repeats the onset, and the site would stay bypassed for a minute after the heal |

## Results

Simulated, one seed each, 24 validators, a fault of 20 s, sampled transfers. "After" is the first version of the rule alone, before the pacing of [slow-link-queues.md](slow-link-queues.md). The slow site's p50 and p99, in seconds:

| Links | Transfers/s | Before | After |
|---|---|---|---|
| 0.5 Mbit/s | 2,000 | 2.0, 6.0 | 0.9, 3.4 |
| 1 Mbit/s | 4,000 | 1.6, 9.5 | 0.8, 3.8 |
| 2 Mbit/s | 4,000 | 1.2, 4.2 | 0.7, 4.3 |
| 4 Mbit/s | 4,000 | 0.9, 3.3 | 0.6, 1.8 |
| 10 Mbit/s | 4,000 | 0.6, 3.3 | 0.6, 2.0 |
| 1 Mbit/s, blocks 2 s apart | 4,000 | 2.5, 18.9 | 2.0, 5.2 |
| 1 Mbit/s and 500 ms | 2,000 | 1.6, 2.1 | 1.6, 2.1 |

One slow pair of sites starts nothing, and the p99 of all firms is 494 ms with the delay and 514 ms without it, before and after.

Real processes with pacing, one run on four cores: 20 validators in the site and 5 outside, queues of four packets, 1 Mbit/s without delay for 25 s, 500 of 3,000 transfers/s in the site. All members declared within
0.7 s of the first verdict. The site's p50 was 0.8 s and its p99 4.8 s. A later run on twelve cores had 15 validators outside, 680 transfers/s in the site and a fault of 35 s: p50 0.8 s, p99 4.2 s, level 7.3 s after the heal.

Simulated, 7 of 24 validators faulty, p99 by seed. `false-links` has 460 to 481 ms in eight seeds, and had 458 to 486 in six. `false-slow-links` has 460 to 580 ms, and 1.1 s in the two seeds in which a whole site is faulty;
in one of them, `drop` already had 1.4 s. `slow-probes` has a mean of 1.3 s in twelve seeds, and had 1.2 s. Other changes of the same release are part of those figures.

## What failed first

| Symptom | Cause | Change |
|---|---|---|
| In that real run the site got no receipt: p99 37 s | Queues of four packets drop probes and do not delay them, so 3 of 20 members never declared. Requests for blocks filled the links meanwhile | Lost probes count, a neighbor's declaration shows that the links are not cut, and no block is requested for 5 s |
| A healed site of busy machines kept forwarding until its load ended | The probe's limit was 6 ms, below those machines' noise, and BBR keeps the pace of the slow link | The end of a delay starts the trial without a probe. The limit starts at 32 ms, and falls to a third after each failed trial |
| A member withdrew a second after the onset | The network's height is known late, so it seemed to keep up | Its tip must also be recent by the clock |
| With 120 validators, some outside lifted the throttle for a moment, until 15 s after the onset | One of 2,000 declarations waits in a connection that has lost packets | They probe the members that have not declared, and ignore the silent ones. A few such moments remain for about 13 s |
| On 120 machines, 9 members took their site for needed at the onset | Lost sessions made the other sites seem to lack a quorum | Inside the site only the missing progress counts |
| `false-links` raised the p99 from 0.5 to 1.3 s | A verdict was held for one tick, also after a hint that the probes had refuted | It is held only for a link that the own probes find late |
| A random seed stalled for 30 s | A site that was down became needed in a stall, and the rounds waited for it | A site without a frame for 6 s is never needed |
| On 120 machines, with 1 Mbit/s and no delay for 60 s, the site's p99 was 49 s. Validators outside changed their verdict 225 times, and the site once | Forwarding congested the links, and sessions were reset. A new connection had no declaration, and the congestion passed for a delay that ended | The first frame declares, and only a delay from the onset counts. That run was not repeated |
| On 120 machines a healed site stayed needed for 15 s | Inferred, not logged: the onset lost probes, so the delay was measured over 5 s later and passed for a later congestion | A delay dates from the first slow probes |

## Costs and limits

- The verdict on a site that has lost only bandwidth flaps in the first 3 to 6 s, until all declarations have arrived. Commit `60e621fd` held it while most members had declared and the others answered no
  probe, and is removed. With 60 simulated validators and two seeds, the changes of the verdict fell only from 212 and 232 to 194 and 222, of which 120 are right, and the site's p99 went from 2.9 and 6.0 s
  to 5.4 and 6.0 s. There the changes come in the first 2 s, many before most declarations have arrived. On 120 machines they come later, and the hold was not tried there.
- False hints can still start a throttle for one round trip, about once in 20 s for each sender. To confirm a hint first would delay every onset by as much.
- Links from 3 Mbit/s pass the first probe. Such a site has up to two failed trials of about 2 s, and again every two minutes.
- In the first real run the probe passed only 8 s after the heal. The likely cause, not confirmed, is BBR's pace on connections that had carried the forwarding.
- The probe takes up to 40 KB/s of one link at a time.
- A site of only faulty validators can be slow on purpose. A stall then makes it needed, and its rounds longer.
- A member of release 0.4.0 never declares, so its site is slow only by its round trips.
