# A rejected atomic file gives no results after pruning (open)

Case: `pruned-rejected-atomic-import-exits-1`. Found by an independent test of the importer, by a model.

A rejected `--atomic` file that is repeated after its block was pruned exits with 1 and writes no results, under protocols 2 and 4. The documented result is `pending`.
The cause is traced only in part, and no fix was tried.
`TestKnownIssueRejectedAtomicFileHasNoResultsAfterPruning` reproduces it.
