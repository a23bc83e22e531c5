# An empty standby prolongs a stall

Case: `empty-standby-prolongs-stall`. It was a regression of the [single failover timeout](../storage/gap-delays-snapshot-and-failover.md).

**Found by** an independent test of the operators' tools, by a model, on real processes.

**How it showed.** The chain needed a firm whose two machines were both empty. Two honest peers supplied blocks over slow links. The stall lasted 56 s instead of 33 s.

**Cause.** While the chain stalls, a download does not restart the failover timer. The signer passes every 20 s, also to a machine that is further behind,
so both download all blocks.

**Tried.** Restarting the timer at each block with an honest source, as before the regression. In the simulator:

| | Progress restarts the timer | One timeout |
|---|---|---|
| Both machines are empty | 181 s, no failover | 328 s, 16 failovers |
| An empty standby replaces a validator that restarts with all blocks | Over 30 s, no failover | 24 s |
| `TestFaultyPeerCannotDelayStandbysThatNeedASnapshotAndALockedBlock` | 3 of 4 cases exceed 30 s | Passes |

**Why that failed.** The process that downloads observes the same in the first two rows, so no rule on its sources or its progress serves both. The second needs only a
restart, and would stall the chain for a whole download. The first needs both machines to be far behind, and about doubles a stall that already exceeds 20 s; stopping one machine avoids that.

**Fix.** A standby states the height of its block log when it asks for the session (signer protocol 5). If a download with an honest source has made progress
in the last 10 s, the request for a failover applies only to a standby with more blocks. Without progress it applies to any, since the standby may have
better links or an undecided block. A standby or signer of release 0.4.0 behaves as before. The exit message now names the timeout.

**Tests.** `TestEmptyStandbyDoesNotInterruptAnHonestDownloadWhileTheChainStalls` is the first row, and
`TestEmptyStandbyReturnsTheSignerDuringAnHonestDownloadIfTheChainStalls` the second. `TestEmptyStandbyReplacesAValidatorWhoseDownloadHasStopped` and
`TestRequestForAFailoverIgnoresAStandbyBelowItsMinimumHeight` have the limits of the rule.
