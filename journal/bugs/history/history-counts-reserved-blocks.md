# The limits of the history counted a file system's reserved blocks

Found by reading, by a model, after the same mistake in the warning `disk_low`. Only tests have shown it.

**How it showed.** With a large reserve, the history paused before `disk_low` warned. And on a disk that just holds the disk
budget, the history could take as much of the blocks' room as the reserve has: 400 GB of 8 TB, by the default of ext4.

**Cause.** Both limits used the total number of blocks, of which a validator cannot write the reserved ones.

**Fix.** They use the size that `disk_low` uses.

**Tests.** `TestReservedBlocksDoNotRaiseTheReserveOfTheHistory`, `TestHistoryLeavesTheBlocksTheirDiskBudget`.
