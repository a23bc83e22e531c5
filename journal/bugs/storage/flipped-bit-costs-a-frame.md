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

## The commits above a damaged one of the last frame

The first fix ended the log at the damaged commit, and kept nothing if the frame held its segment's first commit. Now the damaged commit becomes a gap, which
backfill fetches, and the later ones are appended on the strength of their certificates. A segment without a valid commit is searched before it is cut.

**Considered.** Keeping the later blocks as restored ones above the log's end: they would be served by nobody, and could contradict what the log later holds there.

**Cost.** As for damage in an earlier frame, the replay stops at the gap, so the validator waits for that block or takes a snapshot.

**Limit.** A crash in the middle of that start leaves the later commits to the peers.

**Test.** `TestDamagedCommitOfTheLastFrameCostsNoOtherOne`.
