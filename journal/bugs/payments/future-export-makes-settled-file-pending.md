# An export with a future creation time made the other exports pending

Case `future-export-makes-settled-file-pending`, found by an independent test of the importer, by a model.

Steps: a second machine imports an export of a paid public payment with a future `CreDtTm`, which is [pending](export-dated-ahead-pays-public-twice.md). The original file and a correct export were then pending too.

Cause: `adoptJournaledTime` gave them the journaled future time, at which no copy can be sent yet.

Fix: the repeat of an indexed public payment does not adopt a future time that is journaled only under its `TxId`.
The command also described this pending result as a conflict, and advised new identifiers. It now prints the result's own text.

Rejected: not to journal the export. Its record is what finds the `TxId` under other accounts.

Tests: `TestPublicExportWithAFutureCreationTimeDoesNotDelayOtherExports` and `TestPendingPossibleDuplicateIsNotDescribedAsAConflict`.
