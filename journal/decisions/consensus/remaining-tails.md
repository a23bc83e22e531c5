# Three remaining latency tails

## Problem

Three seeds of `wickerline-sim latency` miss their limits at 70a4896. This entry is a diagnosis: **none of the changes below is in the code** as written,
and no test was run with them. The first defect has since been [fixed](../../bugs/consensus/site-leader-throttles-catch-up.md) in another way. Each was a scratch patch. The traces are the replicas' events with their times, printed from `process.handleEvent`.
Times are seconds from the start of the load. A change of timing reshuffles a run, so one better seed is weak evidence for a fix.

| Arguments | p99 | Limit | Cause | p99 with the trial fix |
|---|---|---|---|---|
| `--scenario random-faults --validators 12 --sample-rate 0 --seed 298 --fault-duration 20s --duration 35s` | 3.38 s | 2 s | A validator waits for a site leader that has no blocks | 0.65 s |
| `--strategy mute --faulty 39 --seed 117 --duration 10s` | 5.44 s | 5 s | Too few direct exchanges, then a client fails over to a faulty validator | 3.66 s, but no gain in other seeds |
| `--strategy late --faulty 6 --seed 117 --duration 10s` | 1.64 s | 1.5 s | Three faulty proposers and a race at one height | 1.04 s, but not recommended |

## A download that stands still

The site of validators 5 and 11 is 965 ms late from 10.0 to 13.1. Validator 4, in the nearest other site, is paused at 12.7, validator 5 at 17.0,
and validator 0 is killed at 20.1. From then the quorum needs validator 11, whose download went as follows.

| Time | Validator 11 | Code |
|---|---|---|
| 11.9 | Requests block 258 over the slow link. The connection is reset at 14.3, and the request is lost | `Syncer.ForgetPeer` |
| 13.2 to 15.2 | Is far behind, and may ask only validator 5, which leads by its lower index and has the same height | `siteSharing.preferOwnSite` |
| 15.2 to 16.5 | Asks the paused validator 4, the nearest source. With `requestLimit` 1 and no hedge, it waits for the whole timeout | `Downloader.RequestBlocks` |
| 16.5 to 17.2 | Downloads from other sites | |
| 17.2 to 19.4 | Sends no request. It is again restricted to validator 5, which is paused and behind it, but within `sharedHeights` | `siteSharing.preferOwnSite` |
| 19.4 to 21.4 | Sends eight requests. The four to the farthest sites take 1.8 to 2.0 s, probably in TCP slow start | |

The chain stops from 20.1 to 21.8. Validator 11 then prevotes nil at two heights, and eight rounds fail. The leader had received nothing either: at 14.3 it
asked validator 4 too, while its estimate of the round trip was still slow, so the deadline was at least 8.5 s away.

The defect is that `isSiteTooSlow` is cleared after every window of `progressTimeout`, whether or not the site has anything to give. A follower of a
stopped leader so downloads only half of the time. The events confirm the gaps; their attribution rests on the 2 s windows and on the fix's effect.

**Fix**, in `internal/validator/sync/catchup/sharing.go`: return to the own site only once a local peer is ahead. Add the field `hasLeaderFailed`, and in `preferOwnSite`:

```go
isAnyAhead = isAnyAhead || p.Height > view.Height // In the loop over the local peers.

s.hasLeaderFailed = (s.hasLeaderFailed || s.isSiteTooSlow) && !isAnyAhead
if !hasLeader || s.isSiteTooSlow || s.hasLeaderFailed {
	return sources
}
```

| Change | Seed 298: p99 / longest gap, ms | Seed 287: p99, ms |
|---|---|---|
| None | 3,380 / 1,628 | 1,674 |
| That fix | 645 / 386 | 1,674 |
| Instead: shorten a request's `deadline` and `hedgeAt` when its source's round trip falls | 4,440 / 3,128 | Not run |
| Instead: call `PlanHedge` also when far behind, while `requestLimit` is 1 | 699 / 464 | Not run |
| All three | 699 / 464 | Not run |

The hedge is a second, independent fix: it acts on the standstill after the heal, which the first leaves as it is. A faulty local peer that claims a higher
height still costs every second window. With the first fix, one seed of `site-outage` with 24 validators had the same figures. Traffic across sites with
120 was not measured, and could rise: a follower that overtakes its leader keeps asking other sites.

## A mute third

I suspected that a dropped batch waits on an idle chain after the load. **That was wrong.** The slowest transfers were submitted at 0.7 to 6.5, and the chain
was busy until their receipts. It decided 32 heights in 10 s, where a healthy one decides about 190. Three things add up.

1. **Slow steps (confirmed).** A quorum needs all 81 honest votes, so one that the relays drop costs a retransmission: 0.5 to 1.1 s a step. At most 37 validators
   had started a direct exchange by 8.0. `retransmitter.areVotesLost` is evaluated only at the second repeat and is false after round 0,
   and heights 54 to 59 spent 2.5 to 7.6 in round 1.
2. **A failover to a faulty validator (confirmed).** The slow chain makes the client of firm 38 time out on its own, honest validator. From 6.0 it submits to
   validator 44, which forwards no other firm's batch, and it returns only at 9.2. That delay fits `latencyEstimator.computeResultTimeout` in
   `internal/sdk/submission`, which grows with the measured latency. The batches then commit at 11.6. Ten transfers above 5 s are these, including the p99.
3. **Batches that proposers hold and omit (observed; the cause is a guess).** One of firm 79 was in the pools of all six sites by 1.5, and first entered a block that was
   proposed at 5.4 or later. Probably its signer was marked (`Pool.markSigner`) and faulty hubs withheld their reports, so that
   `buildConfirmationTest` passed only as its threshold fell. Logging the refusals in `Pool.SelectBatches` would settle that.

**Fix** for the first, which also shortens the client's timeout, in `internal/validator/pipeline/retransmit.go`. In `areVotesLost`, drop the condition on round 0
and pass the current round to `HasAnyQuorum`. In `retransmitIfStalled`, set `turn.AreVotesLost` from it at `repeatCount == 1` as at 2. The two were not tried apart.

| Run | Without | With |
|---|---|---|
| Seed 117: p50 / p99, ms | 2,409 / 5,444 | 1,090 / 3,656 |
| Its heights, and frames per height | 32 and 14,637 | 71 and 18,763 |
| 11 of 36 firms, 1,000 transfers/s, seeds 1 to 4: p99, ms | 1,399, 1,421, 1,969, 1,272 | 1,227, 1,436, 2,532, 1,308 |

The four small seeds show no gain, so this fix is **not established**. Its risk is the one in [faulty-rounds](faulty-rounds.md#what-remains):
an overloaded network that starts the exchange sooner adds to its own load. That was not measured.
Run `freeze` at 50,000/s and the overload scenarios before keeping the change.

## A late proposer

All 19 transfers above 1.5 s got their receipts with height 186, which was first proposed at 7.91 and decided at 9.46. This is the race that
[failed-rounds](failed-rounds.md#what-remains) lists as remaining, followed by a faulty proposer in round 1. The trace confirms each step.

| Time | Event | Cost, s |
|---|---|---|
| 7.91 to 8.50 | Ranks 0 and 1 are both faulty, and are skipped in turn | 0.59 |
| 8.50 to 8.76 | Rank 2 proposes. Rank 0's proposal, 650 ms late, reaches two sites first. The prevotes split 77 to 37, and a quorum is 81 | 0.26 |
| 8.76 to 9.21 | The proposer of round 1 is faulty too, and is skipped | 0.45 |
| 9.21 to 9.46 | Its substitute's block is decided | 0.25 |

`turnWatcher.watchTurn` in `internal/validator/pipeline/turns.go` defers a prevote only for an invalid block or a penalized proposer, so a validator prevotes
a candidate that it has asked to skip. The trial added this alternative to `isAtFault`:

```go
c != nil && proposal.Validator != runProposer && t.skipCount > 1 && state.overdue.Has(proposal.Validator)
```

The seed then has 1,041 ms, but **the race remains**: 25 validators still prevote the late block at height 186, and height 187 splits 77 to 37 as before.
The run had also fallen 0.3 s behind before that height. With 4 of 24 firms, 1,000 transfers/s and 6 s, seeds 1 to 6 had a p99 of
946, 1,201, 1,163, 876, 1,546 and 1,201 ms with it, and 862, 1,319, 1,033, 777, 1,125 and 1,275 without: four are worse.
[failed-rounds](failed-rounds.md#races-with-a-substitute) rejected nearly the same rule because it hurts with a faulty third, so I would not keep it.

Height 187 lost round 1 as well, 0.47 s, which does not affect this p99. Its proposer had just been skipped in round 1 of height 186, and its orphan
ended the turn with a nil prevote. Skipping it at once in that round of the next height might save that time; this was not tried.
