# `governance submit` reports a final failure for a change that has applied

Case `applied-change-reported-as-conflict`, found by an independent test of the operator's commands, by a model. A
repeat of `governance submit` with one more signature overlapped the first run, and exited with 4 for a change that had
applied.

The ID follows from the change's digest, and the content has the signatures, so the ledger saw a conflict. The command
compared digests only before it submitted. After a conflict it now searches again, and reports the applied change or
takes the next ID. After three such IDs it exits with 3. Reporting `possible_duplicate` would have been safe, but the
command can find the answer itself.

Cost: none without a conflict. Test: `TestChangeThatAnOverlappingRunSubmitsWithOtherSignaturesIsNoConflict` in
`test/e2e/cli`.
