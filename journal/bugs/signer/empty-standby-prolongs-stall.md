# An empty standby prolongs a stall

Case: `empty-standby-prolongs-stall`. It is open, and a regression of the [single failover timeout](../storage/gap-delays-snapshot-and-failover.md).

**Found by** an independent test of the operators' tools, by a model, on real processes.

**How it showed.** The chain needed a firm whose two machines were both empty. Two honest peers supplied blocks over slow links. The stall lasted 56 s instead of 33 s.

**Cause.** While the chain stalls, a download does not restart the failover timer. The signer passes every 20 s, also to a machine that is further behind,
so both download all blocks.

**Tried.** Restarting the timer at each block with an honest source, as before the regression. In the simulator:

| | Progress restarts the timer | One timeout (kept) |
|---|---|---|
| Both machines are empty | 181 s, no failover | 328 s, 16 failovers |
| An empty standby replaces a validator that restarts with all blocks | Over 30 s, no failover | 24 s |
| `TestFaultyPeerCannotDelayStandbysThatNeedASnapshotAndALockedBlock` | 3 of 4 cases exceed 30 s | Passes |

**Why it stays.** The process that downloads observes the same in the first two rows, so no rule on its sources or its progress serves both. The second needs only a
restart, and would stall the chain for a whole download. The first needs both machines to be far behind, and about doubles a stall that already exceeds 20 s; stopping one machine avoids that.
A fix needs the waiting process to report its height to the signer, which changes the signer's protocol. That was not attempted.

**Changed.** The exit message claimed that no peer supplies the block. It now names the timeout.

**Tests.** `TestKnownIssueEmptyStandbyInterruptsAnHonestDownloadWhileTheChainStalls` is the first row, and
`TestEmptyStandbyReturnsTheSignerDuringAnHonestDownloadIfTheChainStalls` the second.
