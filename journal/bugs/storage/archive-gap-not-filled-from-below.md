# An archive fetched nothing of a gap whose last block was lost

Case: `archive-gap-not-filled-from-below`.

**Found by** an independent test of the storage fixes, by a model, on real processes.

**How it showed.** Two archives were down for overlapping periods. The first never fetched the part of its gap that the second had.

**Cause.** Backfill only descended from the block above the gap, by parent hashes.

**Fix.** If the descent yields nothing, an archive ascends from the block below the gap. It verifies each answer's highest block by its
certificate, the others as its ancestors, and the lowest as the child of the stored block. The request is the existing one; its count doubles
after a complete answer and halves after any other.

**Limit.** No stored descendant vouches for such blocks. Retired keys could certify other ones, and an abandoned branch has valid
certificates too. So this fix covered only the latest epoch above every resolved fork; [a later one](../forks/gap-before-an-epoch-change-or-fork.md) extends it.

**Cost.** One more request to up to eight peers per minute while a gap cannot be filled. No format or message changes.

**Test.** `TestArchiveFillsItsGapFromBelowAndNoForgeryEntersIt`.
