# `fork apply` left a gap in the history from before the fork

Case: `fork-apply-loses-history`, found by an independent test of the operator's tools, by a model.

A node of the orphaned branch kept only its finished segments. The common blocks after them went to
`data.orphaned-TIME`, and the backfill did not reach them.

**Fix.** The orphaned directory answers the repair's requests like a peer, through the common height ([the rule](../../decisions/storage/complete-history.md)). Saving
segments within the command lost: it would be a second writer, and would not help an archive.

**Tests.** `TestOrphanedDirectorySuppliesTheCommonBlocksThatNoPeerHas`, `TestIndexAfterEveryRunbookEqualsTheIndexOfAnArchive`.
