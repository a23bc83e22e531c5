# A row with `Not given` under `approval_decision` was paid

Case `approval-not-given-is-paid`, found by an independent test of the importer, by a model.

Cause: [the values that state no command](action-column-misses-inflected-values.md) were accepted in every action column, also where an absent approval means not to pay.

Fix: that exception is reverted for the values that start with `not`. Not tried: to list the columns where absence is harmless, since a mistake in that list pays.

Cost: `not provided` under `instruction` again makes a file invalid.

Tests: `TestAbsentApprovalOrDecisionIsRefused` and, for the cost, `TestKnownIssueAbsentInstructionIsRefused`.
