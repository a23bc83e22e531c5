# A settled payment is reported as finally failed

Case `settled-payment-reimported-as-failed`, found by a design review, by a model. On an index that starts at a later
snapshot, the first repeat of a paid file said `ACSC`, and every later one `RJCT` with status 4.

The index had only the repeat, whose original counted as `unknown`. `IsFinal` listed the outcomes that are not final,
and omitted that one. `GetState` now lists the final ones, and the pacs.002 and the exit status derive from it.

That alone gave `possible_duplicate` after `ACSC`. An unchanged retry has the content of its original, as the ledger has
confirmed, so it now stands for it. A hold is excluded: it may have been accepted before the snapshot, and would look
expired.

Cost: none. Tests, in `internal/backoffice/importer`: `TestIndexFromASnapshotRepeatsFinalResultsAndInventsNone` and
`TestOnlyListedOutcomesAreFinal`.
