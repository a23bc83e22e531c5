# An archive on the kept branch permanently served abandoned blocks

Case: `archive-serves-abandoned-blocks-permanently`.

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** An archive imported a snapshot of the abandoned branch, and later one of the kept branch. `GetBlock` returned the last blocks of the first, also after a restart.

**Cause.** The blocks below a gap are served once every peer lacks them, even above a resolved fork.

**Fix.** When a node's ledger is confirmed above a gap, it records that gap in `forks/HEIGHT.unlinked`. Blocks that gaps separate from both the fork's height and that ledger stay on disk, but
clients get `not_ready`. The node also confirms no peer's tip with one, which would have confirmed an abandoned ledger. Backfill that closes either gap ends the refusal.

**Rejected.** Leaving the gap unconfirmed would also withhold the history before the fork. A rule without the file would withhold blocks that a confirmed archive stores between two later snapshots.

**Cost.** Unlinked blocks of the kept branch are withheld too. Earlier releases ignore the file.

**Limits.** The blocks can still be served until the node has adopted the resolution.

**Still open.** They are also served, even after a restart, if a peer supplies all their abandoned ancestors down to the fork. This was found by reading, and reproduced in two halves, not on real processes.
`restoreAncestors` stores a block that differs from the kept block: `TestKnownIssueBackfillStoresAnAbandonedBlockAtTheHeightOfTheKeptBlock`. `ListUnlinkedRanges` then finds no gap at that height, and
compares no hash: `TestKnownIssueAbandonedBlocksAreServedAfterABackfillOfTheirAncestors`. No fix was tried. Either function could compare the block with the kept hash.

**Tests.** `TestOnlyBlocksBetweenGapsAboveTheKeptBlockAreUnlinked`, `TestArchiveOnAnUnknownBranchRejoinsAndWithholdsItsUnlinkedBlocks` and `TestUnconfirmedBlockIsRefused`.
