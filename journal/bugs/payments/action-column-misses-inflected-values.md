# Rows with `deleted` or `do not send` under `action` were paid

Case `action-column-misses-inflected-values`, found by an independent test of the importer, by a model.

Cause: the pattern for an action had only base forms, and no negations. It also refused every value that starts with `not`, such as `not provided`.

Fix: participles, negated payment verbs and `no` under `decision` make the file invalid. A short list of values that state no command is accepted.

Rejected: to refuse `no` or `N` in every action column, where they can mean "new" or "no action required", and a participle before any word, as in `Deferred salary`.
`Next invoice` under `instruction` stays refused, since it can defer the payment.

Tests: `TestInflectedOrNegatedActionIsRefused` and `TestActionColumnWithoutACommandIsAccepted`.

## Partly reverted

Accepting `not provided` [paid rows without an approval](approval-not-given-is-paid.md). It is refused again, also where it is harmless: `TestKnownIssueAbsentInstructionIsRefused`.
