# A peer's gap delayed a snapshot, and the failover after it

**Found by** the simulator, seed 941565 at 5bf6a7d0. It did not run on real processes.

**How it showed.** One of four firms was down, and two had failed over to standbys at height 7. No block followed within 30 s. All three reported "rejoining", which was not the cause.

**Cause.** Two waits followed each other. The only peer at height 25 had skipped heights 2 to 13 with a snapshot. Its base height was still 1, so it answered
each request for block 8 with no block, and the standbys waited the 10 s after which one peer's height justifies a snapshot.
Only at height 25 could they find that they lacked their locked block, and 10 s later they [returned the signers](failover-stalls.md).

**Fix.** An answer without the next block is recorded. A validator asks for a snapshot after 2 s if it is connected to a quorum, and each peer is behind,
has pruned that block or has answered so. The snapshot must lie above the heights in flight, and does not interrupt the download of blocks.
An earlier attempt trusted one peer's report alone. Here one connected peer that has the block prevents the snapshot.
The seed recovers in 26.2 s, and the script in 26.3 s instead of 34 s.

**Cost.** A validator that is cut off for 2 s from every holder of its next block, but not from a quorum, may get a gap that it must backfill. That took 10 s before.

**Tests.** `TestStandbysWhoseNextBlockIsInAGapReturnTheSignersWithinThePromisedTime`,
`TestSnapshotIsRequestedEarlyOnlyIfNoPeerOfAConnectedQuorumServesTheNextBlock`, and the seed in `TestSeedsThatOnceFailed`.

## Still open: the fourth firm is faulty instead of down

If it claims the blocks and answers nothing, the script takes 53.7 s, with or without the fix: 11 s until the request for a snapshot, 10 s for a download in which two
requests to that firm time out, 22 s until the failover, and 11 s for late rounds. Removing any one wait leaves over 30 s.
`TestKnownIssueFaultyPeerDelaysStandbysThatNeedASnapshotAndALockedBlock` shows it.

**Not tried.** The failover timer could ignore the standby's own progress while the chain stalls, and outlast the installation of a snapshot. The replaced machines would
then return after 20 s in all, but would also interrupt an honest download that is nearly complete.
