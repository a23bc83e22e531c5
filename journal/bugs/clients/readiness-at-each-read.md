# Paused and cut-off nodes stayed ready

Cases: `paused-validator-serves-old-state`, `observer-stale-after-pause` and `cut-off-at-epoch-end-stays-ready`.

**Found by** independent tests of reads under faults, by a model, on real processes.

**How it showed.** A validator that resumed after 15 s, and an observer after 3 s, answered waiting reads with the balance from before a settled
payment. A validator that was cut off after its last vote of an epoch stayed ready while the next epoch ran without it.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The API took readiness from the last published status, whatever its age. | A status carries the monotonic time at which its readiness expires, and each read applies it. |
| After a pause, the frames in the sockets look new, so the next status was ready too. | After 2 s without a turn, the validator probes its peers. It is cut off until it has applied the heights in enough answers that the rest is no quorum. |
| An observer dated an announcement by when it read it. | It dates it by the differences of the sender's clock, so the two clocks need not agree. |
| "Cut off" looked only at the active epoch. | It looks at every known epoch. Firms that only a later one names are probed at each tick. |
| Without an epoch change, peers below a quorum can still complete a certificate with the validator's last precommit. | One that has precommitted the next block and hears nobody is cut off. |

**Rejected.** The failure detector's own probes would have confirmed the height, but their answers queue behind the frames of the pause, so the
validator would have reported its healthy peers as failed. The confirmation has its own probe, without a deadline.

**Cost.** A consensus thread that stands still for 2 s, also for lack of CPU, refuses reads and submissions for about a tick and a round trip more.
A shorter pause is not noticed, nor one in which the monotonic clock stops.

**Tests.** `TestReadinessOfThePublishedStatusIsCheckedAtEachRead`, which replaces a test of the observer's block age alone,
`TestValidatorThatResumesFromAPauseIsReadyOnlyOnceItHasCaughtUp`, `TestAfterAPauseOnlyAnswersToALaterProbeConfirmTheHeight`,
`TestAnnouncementsThatWaitedInTheSocketCountFromWhenTheyWereSent`, `TestValidatorIsCutOffIfTheSilentOnesAreAQuorumOfTheNextEpoch` and
`TestValidatorThatHearsNobodyAfterItsPrecommitIsNotReady`.

**Limit.** A pause of under 2 s is not noticed, as `TestKnownIssueValidatorIsReadyAfterAPauseOfUnderTwoSeconds` shows. A lower limit would refuse reads
whenever a healthy validator waits for the processor. The SDKs take the higher of two validators' heights, and other callers pass `min_height`.

**A lower limit was tried, and only moves the fault.** At 400 ms, just above the tick, that test's pause of 1.5 s is noticed. But in the simulator a validator
was 2 blocks behind and ready after a pause of 20 ms, and 9 after 290 ms. With no pause at all it was ready and behind a peer in 276 of 1,000 samples.

No rule on local state can fix it. Take a run in which the others commit a block without this validator and their messages are still in flight, and one in which
they are idle. The validator has the same state and clock in both, and must answer in the second. Only a round trip to a quorum after each request tells them
apart, which [was rejected](../../decisions/clients/stale-answers.md) in favour of `min_height`.
