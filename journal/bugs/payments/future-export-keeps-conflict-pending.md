# A conflict stays pending after an export with a future creation time

Case `future-export-keeps-conflict-pending`, found by an independent test of the importer, by a model. Open.

Steps: a payment settles. Another amount is imported under its `UETR` with a `CreDtTm` 2 h ahead, and then with the correct time. The last import is `pending` instead of `conflict` until the future time has passed. Nothing is paid twice.

Cause, by reading: the conflict is journaled with its future time, which `adoptJournaledTime` skips [only for a public repeat](future-export-makes-settled-file-pending.md).

No fix was tried: the bug costs only time, and a change to the detection of duplicates could not be tested independently before the release.

Test: `TestKnownIssueConflictStaysPendingAfterAnExportWithAFutureCreationTime`.
