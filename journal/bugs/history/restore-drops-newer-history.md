# A restore discarded the history since the backup

Case: `restore-drops-newer-history`, found by an independent test of the operator's tools, by a model.

The runbook renames `data/`. With a backup older than the retention, the only copy of the newer segments left with it.

**Fix.** A validator takes the segments that it lacks from every `data.*` directory beside its own, once the mountain
range confirms their branch ([the rule](../../decisions/storage/complete-history.md)). One more step in the runbook lost, since the program can know. The
runbook for a divergence lost that step.

**Cost.** The copied segments are stored twice until the old directory is removed.

**Tests.** `TestImportCopiesOnlyTheCanonicalSegmentsOfARenamedDirectory`, `TestIndexAfterEveryRunbookEqualsTheIndexOfAnArchive`.
