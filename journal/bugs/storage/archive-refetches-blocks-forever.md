# A new archive fetched the same blocks forever, and a damaged range needed its last block

Cases: `archive-refetches-blocks-forever` and `damaged-range-needs-its-top-block`.

**Found by** an independent test of the core, by a model, on real processes. The first was caused by
[the descent from known hashes](../forks/gap-before-an-epoch-change-or-fork.md).

**How it showed.** An archive that started from a snapshot downloaded and rewrote blocks 1 to 53 without end, and served none of them. Another
one never repaired the 40 blocks of a lost segment that its peer had, because the peer lacked the segment's last block.

**Cause.** The store hid an extent that did not reach its base, so repair never saw its own progress. Damaged ranges had only the descent from their child.

**Fix.**

- The lowest extent is the base, and the heights between it and the first segment are a gap like any other.
- Damaged ranges and an archive's gaps share the descent from known hashes and the ascent, also while the block above a gap is damaged.
- The descent tries every known hash, 8 per pass and in rotation, so that a silent peer cannot hold up other repairs for hours.
- The ascent can start at the genesis.

**Considered.** Not descending below the base would have ended the loop, but left the archive without blocks that its peer has.

**Limit.** Peers answer downward from a height. Blocks that adjoin neither end of a range nor a known hash are not found.
`TestKnownIssueBlocksThatAdjoinNoEndOfAGapAndNoKnownHashAreNotFetched` shows it.

**Cost.** Up to 9 more requests to up to eight peers per minute and range that cannot be filled. An archive with such old blocks reports `archive_gap`.
No format changes; an earlier release hides those extents again.

**Tests.** `TestNewArchiveFetchesEachBlockBelowItsBaseOnceAndServesIt`, `TestDamagedRangeIsRepairedAsFarAsAPeerHasIt`,
`TestArchiveDescendsFromEveryKnownHashOfAGap` and `TestArchiveFillsAGapBelowADamagedBlock`. `TestRestoredBlocksLowerTheBaseAndArePruned` had asserted that
such an extent stays hidden.
