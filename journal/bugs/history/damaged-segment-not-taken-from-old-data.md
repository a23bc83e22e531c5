# A damaged segment was never replaced from `data.old-TIME`

Case `damaged-segment-not-taken-from-old-data`, found by an independent test of the runbooks, by a model.

After a restore from a backup with one damaged segment, `history_gap` stayed, although the renamed directory had an intact copy.

**Cause.** The import ran once, right after the start, when the damaged file still counted as saved. The check found the damage later.

**Fix.** A renamed directory is imported again whenever the history has discarded a file, whether that was damaged, missing or of another branch.

**Test.** `TestRenamedDirectoryReplacesASegmentThatIsFoundDamagedLater`.
