# One flipped bit cost every commit of its frame

**Found by** the developer of [the salvage of segments](damage-keeps-blocks.md), a model, as its limit.

**How it showed.** Up to 16 intact commits stayed unreadable unless a peer had them.

**Cause.** In the last segment a commit has no checksum but its frame's.

**Fix.** If no peer supplies a damaged range, repair searches the segments for whatever has the form of a commit of those heights. It verifies each like
a peer's block, by its certificate, its results and any stored parent and child, and stores it as a restored block.

**Cost.** One read of the affected segments per damaged range.

**Test.** `TestFlippedBitCostsOneCommitOfItsFrameWithoutAnyPeer`.

**Limit.** The log ends before an invalid last frame (`TestKnownIssueFlippedBitInTheLastFrameCostsEveryCommitOfIt`), so repair does not see its
heights. They come from peers, like those of a torn write.
