# A restore discarded the history since the backup

Case: `restore-drops-newer-history`, found by an independent test of the operator's tools, by a model.

The runbook renames `data/`. With a backup older than the retention, the only copy of the newer segments left with it.

**Fix.** A validator takes the segments that it lacks from every `data.*` directory beside its own, once the mountain
range confirms their branch ([the rule](../../decisions/storage/complete-history.md)). One more step in the runbook lost, since the program can know. The
runbook for a divergence lost that step.

**Cost.** The copied segments are stored twice until the old directory is removed.

**Tests.** `TestImportCopiesOnlyTheCanonicalSegmentsOfARenamedDirectory`, `TestIndexAfterEveryRunbookEqualsTheIndexOfAnArchive`.

**Later faults.** Case `accepted-gap-drops-own-history`, found by an independent test of this fix, by a model.
`history_from_height` applied to all members and to imports, so accepting a participant's gap dropped the firm's own segments
at the next rename. It now applies to the firm alone, participants have a key of their own, and an import ignores both.
Test: `TestAcceptedGapConcernsOneMemberAndPreventsNoImport`. A second `mv data data.old` also nested the directory, which hid
it from the import, so the runbooks' names now include the time.
