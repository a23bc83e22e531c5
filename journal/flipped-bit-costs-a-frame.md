# One flipped bit cost every commit of its frame

**Found by** the developer of [the salvage of segments](damage-keeps-blocks.md), a model, as its limit.

**How it showed.** Up to 16 intact commits stayed unreadable unless a peer had them.

**Cause.** In the last segment a commit has no checksum but its frame's.

**Fix.** If no peer supplies a damaged range, repair searches the segments for whatever has the form of a commit of those heights. It verifies each like
a peer's block, by its certificate, its results and any stored parent and child, and stores it as a restored block.

The log ends before an invalid last frame, so repair does not see its heights. A start therefore appends those of its commits that continue the log and
pass the same verification. The signing log is still marked lost.

**Cost.** One read of the affected segments per damaged range, and per start that finds damage.

**Tests.** `TestFlippedBitCostsOneCommitOfItsFrameWithoutAnyPeer`, and `TestIntactCommitOfAnInvalidLastFrameIsKept` in the simulator.

**Limit.** In the last frame, the commits above a damaged one come from peers, like those of a torn write
(`TestKnownIssueDamagedCommitOfTheLastFrameCostsTheLaterOnes`). So do all, if the frame held its segment's first commit. Keeping them was not tried:
the ledger cannot replay across the hole, so a download of a few blocks could turn into a snapshot.
