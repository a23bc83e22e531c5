# An old conflict with a hold became pending

Case: `old-conflict-with-a-hold-is-pending`. Found by the importer's model test (`TestModelWithVariations`, seed 121088, about one run in 12).

**How it showed.** A payment had the result `conflict`, since another payment's hold had consumed its ID. Once the ledger had forgotten that ID, a repeat of the file gave
`pending` with the reason `pruned`, and `--prepare` failed with `ErrPruned`, although no block was pruned. Nothing was paid.

**Cause.** The index gave the position of the conflict, and its block that of the hold. `evaluateReceipt` then needed the state of the hold. The index supplies that only for a
related payment, so `fetchHoldState` asked the ledger by an ID that it no longer had. The result is `conflict` in every state of another payment's hold.

**Fix.** `evaluateReceipt` does not read the state of a hold that is a different payment. That also saves a request within the retention period.

**Test.** `TestConflictWithAHoldKeepsItsResultAfterTheRetention` in `internal/backoffice/importer`, for an accepted, a rejected and an expired hold.

**Why the seed failed only in some runs.** The model dates its files by the wall clock, in whole seconds, and equal creation times can make two forms the same payment
(`Identity.CompareWith`). In a build with a controlled file clock and without the fix, the seed failed 0 of 15 runs if consecutive files shared a second, and 15 of 15 if each
had its own. The step at which a simulated crash stops an import varies too. A seed therefore fixes the random draws, not the path; repeat it with `-count`.
