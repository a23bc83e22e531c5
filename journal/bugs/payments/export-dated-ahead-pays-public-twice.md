# A corrected public export with a future creation time was paid again

Case `export-dated-ahead-pays-public-twice`, found by an independent test of the importer, by a model.

Steps: a second machine imports the corrected export of a public payment, with a `CreDtTm` that is ahead, and gets `settled`. The first machine paid that export again under a new `UETR`.

Cause: [the copy](corrected-export-hides-public-payment.md) cannot be sent before its creation time. `recordFinding` ignored a missing or refused copy for every public payment under its own ID.

Fix: the result is `pending` until a block has the copy, as for a private payment. The exception remains only where no later import could send one, as for a file that is too old.
A refused copy takes the same branch, and has no test of its own.

Not tried: to backdate the copy. Other forms are compared with its time, so that would shift their windows.

Cost: such a file must be imported again after its creation time.

Test: `TestCorrectedPublicExportWithAFutureCreationTimeIsPendingUntilItsCopy`.
