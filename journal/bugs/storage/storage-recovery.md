# Damage that a start could not pass, or that no tool reported

Cases: `unreadable-sector-blocks-start`, `epoch-copies-block-start`, `extent-version-blocks-start`, `verify-misses-frame-damage`,
`verify-misses-damage-that-cuts-the-log`, `damage-at-start-raises-no-alert`.

**Found by** independent tests of storage under disk faults and of the operator's tools, by models, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One sector that reads with `EIO` failed every start. | Only wrong or missing bytes counted as damage. | `EIO` and `EBADMSG` from a read are damage, in the block log, the signing log and the ledger. An unreadable watermark is ignored, like a torn one. | `TestUnreadableSectorIsDamage`, `TestUnreadableLogIsLost`, `TestDamagedFileNeverGivesAWrongAnswer` |
| With both copies of the epoch changes damaged, the start failed, and the runbook gave up all blocks. | Nothing fetched changes of heights that were already stored. | The ledger is rebuilt. A replay derives each change again, and a snapshot brings the others. | `TestLostEpochChangesAreRecoveredAndNoBlockIsRemoved` |
| A flipped version byte of a file of restored blocks failed a start. | No checksum covers that byte, yet it was taken for a later format. | It is damage. The segments' version still guards against a later format. | `TestDamagedIndexIsRebuiltFromItsSegment` |
| `data verify` passed a sealed segment at which a start cut the log. | It read only the bodies that the index locates. | It scans every frame, and a start [no longer cuts](damage-keeps-blocks.md). | `TestCheckFramesReportsDamageThatNoReadShows` |
| Damage that a start recovered from reached only the log. | Findings came only from the repair service. | The store counts recovered files, the ledger's checkpoint included, for `blocks_repaired`, `damaged_files_total` and the alert. | `TestDamagedCheckpointIsCounted` |

A validator normally refuses a change that was announced at a stored height and that it does not hold, which is what stops retired keys. While
`blocks/EPOCHS-LOST` exists it makes that claim only through the last change that it has, and so trusts its peers' proofs as after a lost disk.

`data verify` also reports a truncated copy of the epoch changes, lists gaps without counting them as damage, completes an interrupted
installation in memory as a start does, exits with 1 if it may not read a file, and no longer writes `genesis-cache`.

Reading showed that memory grew without limit while a sync hung, since consensus went on deciding blocks that could not be applied. It now pauses at 64
such blocks, and catches up afterwards (`TestDecisionsPauseWhileTooManyBlocksWaitForTheDisk`).

**Cost.** Lost epoch changes cost a ledger rebuild. `data verify` reads each segment twice. Treating every read error as permanent [deleted intact files](temporary-read-errors.md), which was corrected.
