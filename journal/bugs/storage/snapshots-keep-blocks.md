# Snapshots deleted committed blocks

Cases: `snapshot-discards-last-copy`, `snapshot-discards-block-retention`, `restore-discards-retained-blocks`,
`pruned-report-discards-blocks`, `ledger-damage-discards-blocks`, `archive-stalls-chain`, `unfillable-gap-stops-pruning`.

**Found by** independent tests of storage and of backup and restore, by models, on real processes.

**How it showed.** After an outage, a restore or one flipped bit in `ledger/checkpoint`, a validator installed a snapshot and
deleted every stored block. Blocks that only it had, by a longer `block_retention` or because its peers had done the same in turn,
were `PRUNED` on every validator. An archive avoided that by refusing the snapshot, and so stalled a chain that needed its vote.
Where a snapshot did leave a gap that no peer could fill, pruning stopped at it, and `diagnose` called it damage.

**Cause.** `SkipTo` had a mode that discards the log, on the assumption that peers keep the same blocks. Each earlier fix had added one
more exception to that mode. Gaps were so rare that repair treated them as damage, and pruning as recent blocks.

**Fix.** The mode is gone: a snapshot, an import and a log that ends below its ledger all leave a gap.

- The store lists its gaps. Backfill fills them newest first, within the retention period, and none counts as damage. It starts from the
  snapshot's certificate if no block has followed yet.
- For pruning, an unreadable height has the time of the next readable block. A pruning height in a gap removes the segment before it, so
  backfilled blocks expire on time too.
- An archive takes a snapshot when no peer supplies its next block, since that now costs it nothing that waiting would give: another archive
  can fill the gap later.

**Considered.** Announcing only the heights above the last gap to peers. Then nobody would ask for the blocks below it, and peers of earlier
releases would discard their logs sooner. A request that falls into a gap gets an empty answer and goes to another peer.

**Cost.** No format changes. Blocks before a gap stay on disk until they expire.

**Tests.** `TestSnapshotThatSavesTimeOrReplacesADamagedLedgerKeepsTheStoredBlocks` and
`TestArchiveBehindItsPeersPruningTakesASnapshotAndKeepsItsBlocks` in the simulator, `TestPruningHeightPassesAGapThatIsLongerThanTheStoredBlocks`,
`TestPruningInAGapRemovesTheSegmentBeforeItAndTheExpiredExtents`, and `TestBlocksThatASnapshotSkippedAreFetched`.
