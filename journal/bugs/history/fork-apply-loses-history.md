# `fork apply` left a gap in the history from before the fork

Case: `fork-apply-loses-history`, found by an independent test of the operator's tools, by a model.

A node of the orphaned branch kept only its finished segments. The common blocks after them went to
`data.orphaned-TIME`, and the backfill did not reach them.

**Fix.** The orphaned directory answers the repair's requests like a peer, through the common height ([the rule](../../decisions/storage/complete-history.md)). Saving
segments within the command lost: it would be a second writer, and would not help an archive.

**Tests.** `TestOrphanedDirectorySuppliesTheCommonBlocksThatNoPeerHas`, `TestIndexAfterEveryRunbookEqualsTheIndexOfAnArchive`.

**A later fault.** Case `rebuilt-index-keeps-orphaned-proofs`, found by an independent test of this fix, by a model. A served
segment is proven against the validator's tip, so an index below a fork could hold proofs that depend on an orphaned block. The
index now records the highest such block, and is refused if a restart record orphans it. Proving the blocks again lost, since it
reads every proof, as a new rebuild does. Test: `TestIndexWhoseProofsDependOnAnOrphanedBlockIsRefused`.
