# An archive with a gap above a resolved fork never rejoined

Case: `kept-archive-with-gap-never-rejoins`. A regression of [an earlier fix](archive-revives-abandoned-branch.md).

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** An archive of the kept branch returned after its peers had pruned its tip. It stayed stopped, and `diagnose` advised an empty data directory.

**Cause.** No peer could confirm its branch. The alternative, a snapshot of the followers, pruned the stored blocks, so it excluded archives.

**Failed attempt.** In 4097d729 an archive took that snapshot and pruned nothing. That [could halt the chain](rejoined-archive-halts-chain.md), and was undone.

**Still open.** The archive stays stopped until its operator follows "Unknown branch" in the runbook: `TestKnownIssueArchiveOnAnUnknownBranchDoesNotRejoin`.
