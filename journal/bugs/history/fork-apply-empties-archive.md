# `fork apply` took an archive's common blocks out of service

Case: `fork-apply-empties-archive`, found by an independent test of the operator's tools, by a model.

An archive of the orphaned branch started empty, no peer had its old blocks, and `archive_gap` ignored the heights below the base.

**Fix.** The archive backfills from the orphaned directory, verifying each block as it does a peer's, and reports a leading gap.
Linking the common segments into the new directory lost: the node would replay the whole chain before it votes, since its
ledger is orphaned too.

**Cost.** The blocks are stored twice while that directory exists. The copy pauses before the disk is full.

**Tests.** `TestOrphanedDirectorySuppliesTheCommonBlocksThatNoPeerHas`, `TestArchiveReportsThatItLacksTheFirstBlocks`.
