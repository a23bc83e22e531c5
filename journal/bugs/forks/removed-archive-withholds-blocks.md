# A removed firm's archive withheld the blocks below its gap

Case: `removed-archive-withholds-blocks`. Found by an independent test of the fork fixes, by a model.

**How it showed.** An archive with a gap was restarted after its firm's removal, and refused `GetBlock` below the gap. The blocks stayed on its disk.

**Cause.** It was a regression: a node [serves those blocks only once peers have compared them](snapshots-hid-forks.md). The confirmations were in memory, and this archive had no peers.

**Fix.** `forks/confirmed-gaps` stores each confirmed gap with the hash of the block below it. A start ignores an entry for another block, and the whole file if it is damaged
or a later snapshot has left another gap. Earlier releases skip that file name. The periodic `Tip` continues after a confirmation.

**Cost.** One synced file replacement per gap, on the validator's thread.

**Not changed.** A node that has reached no peers since its snapshot still withholds those blocks, since nothing has compared them. The case's second trigger remains too:
unreleased builds of peer protocol 3 without `BlockHashRequest` count as silent.

**Tests.** `TestRemovedArchiveServesBlocksBelowItsGapAfterARestart`, `TestStoredConfirmationAppliesOnlyToTheComparedBlocks` and `TestImportedSnapshotInvalidatesTheStoredConfirmationsBelowIt`.
