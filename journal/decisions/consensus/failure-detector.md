# One failure detector, by time

## Problem

With every fifth validator paused, release 0.1.0 gave p99 18 s and 11 s between commits. The simulator reproduced that
(15.7 s, 8.5 s), and showed the cause. A vote needs its site's collector and each other site's relay to be alive on at least
one of two paths, and a relay needs all sites' votes. With a fifth silent, one path has all six collectors with probability
0.26. Senders tried another relay only when a socket closed, and absence was counted in decided heights, so the stall also
stopped its own detection.

The target, a p99 of 0.8 s, leaves little room. Over 70 s it allows about 0.7 s of transfers above it, so the stall at the onset
must end within about 500 ms, of which 280 ms is the way to the farthest relay and back.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Heartbeats between all pairs of a site, every 50 ms | 45,600 frames/s, more than all other traffic | Not built |
| An acknowledgment for each relayed message | Doubles the frames | Not built |
| The vote relay probes members whose vote is missing | Nothing while healthy | Not built: it stops with the chain, which was the fault |
| Each validator reports its own overdue probes, and a third of the site decides | 750 frames/s under 1% loss | Not built: a freeze of a third and a cut link look alike |
| A ring of heartbeats per site, a monitor per link, and hints | 20 + 14 frames/s per validator, while background probes fall from 40 to 8 | Built |

A hint is acted on at once and checked afterwards. Checking first costs a round trip that the target does not have. A liar
gets two wrong hints, each good for one round trip, and then one in 20 s.

## Delivery

A sender keeps what it gave to relays for 800 ms, and sends it again when the choice of relay changes. Three rules were
needed for votes, which unlike batches must all meet at one validator:

- A validator that gets another site's votes passes them to whomever *it* takes for the relay. Remote views differ for
  seconds after a heal, local ones for a millisecond.
- Votes go again when a relay *returns* too, or the old and the new one each hold half.
- A collector keeps a record per path. With one record, a validator that moved from the second path to the first dropped
  the votes that it had already sent on the other.

## What went wrong

Simulator figures are for `random-faults`, 36 validators, 30 s of faults in 45 s, the same 240 seeds.

| Version | Median p99, ms | Seeds over 1 s | Over 2 s |
|---|---|---|---|
| The detector, with skip certificates and chained precommits | 799 | 59 | 6 |
| Lost votes are repaired after one late height; a record per path; a returning validator is no relay until it votes | 761 | 43 | 1 |
| Hints only from validators that vote; a proposal that its child has overtaken is requested at once | 697 | 35 | 1 |

**The detector made overload fatal.** The first version took a link out of the routes after four overdue probes, with a
hold-down of up to 8 s. With 18 validators on 8 cores, a catch-up delayed every probe, all links were held down, batches
reached two sites, and the fetches kept the machine overloaded: p99 21 s in `freeze` and 17 s in `site-outage`. The quick
verdict (*late*) now only adds other routes, and the margin follows recent delays. Only the slow verdict of 800 ms withholds
batches. The same runs then gave 1.5 and 0.8 s.

**Recovery was worse than failure.** I had designed for the onset. Most slow seconds followed a `resume` or a `start`: the
returning validator, busy with its queues, accused its whole site, which then relayed through the only ones left, the
returning ones. A validator that is behind now neither watches nor is believed, and one that notices its own pause discards
its probes.

**The first retransmission did nothing.** It came 760 ms after the block was due and went to the collectors, which dropped
it as a duplicate. The second came 700 ms later, for the lowest height only, and each higher height then waited again.

**A test of the pacer failed** once the detector woke validators more often. The pacer's interval began at any call, so a
burst could start just before its end and triple at once. It had passed only because a stalled validator slept.

**In a site of one validator, a suspicion never ended.** A `bench` run with six validators on the reference network once
waited its whole 30 s for a peer that counted as absent. Only an answer to the *latest* probe ended a suspicion. A monitor
probes every 35 ms, and with one validator in the site, or two suspected ones, each answer arrived after the next probe had
left. So one late probe made a healthy peer absent for as long as blocks committed. Larger sites hid it, since the monitor
prefers validators that are not suspected. Now any timely answer to a probe from the suspicion on ends it, and an overdue
probe means nothing once a later one is answered. Short runs of `bench --validators 6 --topology reference` at a load average
of 150 to 290, side by side: the wait timed out in 6 of 25 before, and in 0 of 40 after. Without link delays it never did (0 of 31).

**Skip requests were lost.** A request that left before its receiver was connected, or knew the epoch, was never repeated, and
the round ended by its timeout. Requests are now repeated when the block is due and when the height stalls. With that, and with
ending a split round early, 192 seeds gave a median p99 of 657 ms, 11 seeds over 1 s and none over 2 s.

**Deferring every skipped proposer's block failed.** Two proposals of one round can split its prevotes, so I let a validator
that had requested a skip wait for the substitute. The median p99 rose from 697 to 940 ms: most requests never reach a quorum,
and each then cost a round trip. Only penalized proposers are deferred.

**Serving catch-up made healthy validators accuse their whole site.** With 120 validators, `restarts-together` had a p99 of
1,372 ms, all of it at the restart. Each of the 30 asked 8 neighbours for a megabyte at once, the neighbours' probes waited 60 ms
behind that on their 1 Gbit/s interfaces, and 50 of them reported 6 to 19 validators each. Skip requests went up to rank 13, two
candidates proposed, and the round failed. I had first suspected the restarted validators again. Two changes, measured together:
a site's sources get two requests at once, not eight, and a validator that hears from less than half of its site waits 250 ms
longer. The p99 fell to 591 ms, and that of the schedule of consecutive stops from 789 to 670 ms. The price is 250 ms at the onset
when more than half of a site does fail.

## The slow heights after a heal

Release 0.1.0 had eight slow seconds when a crawling site's backlog entered, with no known cause. In the simulator's traces
the backlog leaves over connections that are still recovering, each at its own pace, so a batch reaches some sites seconds before
others. A proposer near the slow site names it at once, and every other site must fetch it before it can prevote; the heights behind
wait too. Now each connection must answer a probe after its link has healed before it is used again, and a signer's
[credit](credit.md) grows step by step. `crawl-site` on the busiest site then has one slow second, with a maximum of 982 ms.

## Random faults at full length

`random-faults` in the simulator at 465cdde, with seeds not used in development. The target is a p99 under 1 s in 99% of 500 seeds, and
under 2 s in all.

| Validators | Seeds | Median p99, ms | Over 1 s | Over 2 s | Commit gap over 1.2 s |
|---|---|---|---|---|---|
| 36 | 5001 to 5500 | 665 | 9 | 1 (seed 5484: 2,268 ms, with a gap of 3.5 s) | 6 |
| 120 | 16 of 6001 to 6128 | 678 | 1 | 0 | 0 |

Both targets are missed, and seed 5484 has not been traced. A run with 120 validators needs over 3.5 GB, and most did not end within
nine minutes. One traced seed of an earlier sweep had a site behind 12 Mbit/s links: its proposal overtook its own batches, a third of stake
prevoted it, so nobody could be skipped, and the rest waited 0.9 s for the fetch.
