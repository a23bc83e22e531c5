# A rejected atomic file gave no results after pruning

Case: `pruned-rejected-atomic-import-exits-1`. Found by an independent test of the importer, by a model.

**How it showed.** A rejected `--atomic` file that was repeated after its block was pruned exited with 1 and wrote no results. The documented result is `pending`.

**Cause.** `findEarlierResults` returned one payment's `ErrPruned` as the error of the whole file. Only an import without `--atomic` passed it to `explainFailure`.

**Fix.** The payment is `pending` with the reason `pruned`. That counts as an earlier outcome, so the group is not submitted. `--prepare` keeps the error: it writes no results,
and would omit the payment as finished.

**Test.** `TestRejectedFileIsPendingAfterPruning` in `internal/backoffice/importer`.
