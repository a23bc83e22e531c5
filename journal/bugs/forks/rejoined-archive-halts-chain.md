# An archive that left the abandoned branch halted the chain, or hid the fork

Cases: `rejoined-archive-halts-chain` and `archive-with-abandoned-epoch-hides-fork`. Regressions of [an earlier fix](kept-archive-with-gap-never-rejoins.md).

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** An archive with abandoned blocks above `--through-height` took a snapshot and signed. A validator restarted with its tip at one of those heights, and all five reported a new fork.
An archive with an abandoned epoch change refused every snapshot, and reported no fork.

**Cause.** The archive announced the resolution, but still sent peers its unlinked blocks. The wait for a snapshot ended the fork's report before any offer was verified, from the abandoned epochs.

**Fix.** The automatic rejoin is undone: the archive stops alone and reports the fork. Clients still get no unlinked block.

**Rejected.** Withholding unlinked blocks from peers needs a check in at least five message handlers, and leaves the abandoned epochs.

**Cost.** An archive on an unknown branch needs its operator.

**Still open.** `snapshot import` on such an archive halted the chain in the same way on real processes: `TestKnownIssueArchiveSendsAnUnlinkedBlockAsAConflictingCommit`.
The runbook therefore limits the import to a node that never followed the abandoned branch. Any other renames and keeps its data directory.

**Test.** `TestArchiveWithAbandonedBlocksReportsTheForkAndStopsAlone`.
