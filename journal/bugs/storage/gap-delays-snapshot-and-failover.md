# A peer's gap delayed a snapshot, and the failover after it

**Found by** the simulator, seed 941565 at 5bf6a7d0. It did not run on real processes.

**How it showed.** One of four firms was down, and two had failed over to standbys at height 7. No block followed within 30 s. All three reported "rejoining", which was not the cause.

**Cause.** Two waits followed each other. The only peer at height 25 had skipped heights 2 to 13 with a snapshot. Its base height was still 1, so it answered
each request for block 8 with no block, and the standbys waited the 10 s after which one peer's height justifies a snapshot.
Only at height 25 could they find that they lacked their locked block, and 10 s later they [returned the signers](../signer/failover-stalls.md).

**Fix.** An answer without the next block is recorded. A validator asks for a snapshot after 2 s if it is connected to a quorum, and each peer is behind,
has pruned that block or has answered so. The snapshot must lie above the heights in flight, and does not interrupt the download of blocks.
An earlier attempt trusted one peer's report alone. Here one connected peer that has the block prevents the snapshot.
The seed recovers in 26.2 s, and the script in 26.3 s instead of 34 s.

**Cost.** A validator that is cut off for 2 s from every holder of its next block, but not from a quorum, may get a gap that it must backfill. That took 10 s before.

**Tests.** `TestStandbysWhoseNextBlockIsInAGapReturnTheSignersWithinThePromisedTime`,
`TestSnapshotIsRequestedEarlyOnlyIfNoPeerOfAConnectedQuorumServesTheNextBlock`, and the seed in `TestSeedsThatOnceFailed`.

## The fourth firm is faulty instead of down

If it claimed the blocks and answered nothing, the script took 53.7 s: 11 s until the request for a snapshot, 10 s for a download in which two
requests to that firm timed out, 22 s until the failover, and 11 s for late rounds.

**Cause.** The standby's progress restarted the failover timer although the chain waited for its firm. The claim of the honest peer with the gap made even the faulty firm's
blocks count. The timer restarted again between the download and the rejoin, which loads the lock.

**Fix.** The timer restarts only as of the last time that the network's height rose above the replaced machine's, so one timeout covers all waits of a stall.
A standby that has caught up gets the shorter timeout unless over one third of stake claims its next block, but at least 1 s to fetch that block. That also holds after a
long installation of a snapshot, which could expire the timer at once.

| Seconds to the next block, over 8 seeds | Before | One timeout of 20 s, 2 s to fetch | 10 s once caught up, 2 s to fetch | The same, 1 s to fetch |
|---|---|---|---|---|
| The firm serves nothing | 48 to 54 | 23 to 27 | 23 to 27 | 23 to 27 |
| At most one block in 4 s | Over 120 | 23 to 27 | 23 to 27 | 23 to 27 |
| All but the locked block | 30 to 44 | 25 to 32 | 15 to 19 | 15 to 19 |
| The same after 12 s | 42 to 48 | 25 to 31 | 24 to 29.9 | 23 to 26 |

The first attempt failed because standbys that have caught up pass rounds, and their successors inherit the longer timeouts.

**Cost.** In a stall, a standby returns the signer to a waiting machine after 20 s even if its honest download is nearly complete. If both machines need that download, they take turns.
With a signer of an earlier release, it closes its session for 2.5 s at those times.

**Tests.** `TestFaultyPeerCannotDelayStandbysThatNeedASnapshotAndALockedBlock`, `TestLongInstallationOfASnapshotLeavesTimeToFetchTheLockedBlock`, and the stalled chain in
`TestSnapshotDownloadPostponesAFailoverOnlyWithAnHonestSourceOrWhileItListsParts`.
