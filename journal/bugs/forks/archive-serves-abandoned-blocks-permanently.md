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

**Backfill.** They were also served if a peer supplied all their abandoned ancestors down to the fork, since `ListUnlinkedRanges` then found no gap. This was found by reading, and not reproduced on real processes.
`restoreAncestors` now refuses an extent with another block than a resolution keeps, so the gap stays: `TestBackfillStoresOnlyTheKeptBlockAtTheHeightOfEachResolution`. A block stored before the adoption stops the node in `CheckBranch`.
The simulator's test of this issue wrote such a block directly to the store, which backfill no longer does, and was removed.

Nested resolutions are safe: each kept block descends from the lower ones, `resolve-fork` deletes the higher ones, and consensus already enforces the same map.
The cost is that a node on the abandoned branch downloads the refused extent at each retry, and no longer learns its branch from it.

**Tests.** `TestOnlyBlocksBetweenGapsAboveTheKeptBlockAreUnlinked`, `TestArchiveWithholdsItsUnlinkedBlocks` and `TestUnconfirmedBlockIsRefused`.
