# A validator with a damaged history segment said "No problem found"

Case: `damaged-history-goes-unnoticed`, found by an independent test, by a model.

Only `data verify` read the segments, and a failed read was only logged.

**Fix.** A running validator reads every segment daily, newest first. A damaged one no longer counts as saved, so
[the rule](../../decisions/storage/complete-history.md) rebuilds it or reports the gap. It gives `history_damaged`, and is renamed only once others cover it.

`data verify` had two related faults. It did not read `blocks/mountain-range`, and now verifies the hashes of all pruned blocks.
A damaged `blocks/log-start.gap` was a lasting false alarm, and a start now replaces it. The loss of a last segment that a
release up to 0.3.0 wrote still leaves the same files as a crash, and is reported as uncertain.

**Tests.** `TestRunSavesAheadOfPruningInFewFilesAndRebuildsADamagedOne`, `TestDamagedSegmentIsReportedAndNotServed`,
`TestCheckFindsEveryDamagedHashOfAPrunedBlock`, `TestStartReplacesADamagedRecordOfTheFirstSegment`.
