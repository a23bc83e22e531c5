# An archive with a gap above a resolved fork never rejoined

Case: `kept-archive-with-gap-never-rejoins`. A regression of [an earlier fix](archive-revives-abandoned-branch.md).

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** An archive of the kept branch returned after its peers had pruned its tip. It stayed stopped, and `diagnose` advised an empty data directory.

**Cause.** No peer could confirm its branch. The alternative, a snapshot of the followers, pruned the stored blocks, so it excluded archives.

**Fix.** An archive takes that snapshot and prunes nothing. It serves clients no block during the wait, and afterwards all but [the unlinked ones](archive-serves-abandoned-blocks-permanently.md).

**Limit.** Another validator still waits until its `block_retention` has passed. The runbook now says to import a snapshot there, which keeps the blocks.

**Test.** `TestArchiveOnAnUnknownBranchRejoinsAndWithholdsItsUnlinkedBlocks`.
