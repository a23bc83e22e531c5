# A second export makes `status` and `cancel` call a paid payment cancelled

Case `reimport-marks-paid-uetr-cancelled`, found by an independent test of the commands, by a model. After the ID
retention, an export with one more reference was reported as settled. The ledger then said `cancelled` for both
references, forever.

The cancel that binds the new identifier had the paid ones as its keys, and the commands believed the ledger. Paid
identifiers that the ledger may have forgotten now go into the cancel as link keys. The new one is still cancelled, so
`status`, `cancel` and `transfer` check such an answer against the index, and say `possible_duplicate`. That also covers
the cancels of release 0.4.0. See [the state of a reference](../../decisions/clients/state-of-a-reference.md).

Cost: on a chain that is older than its ID retention, a failed ID with a chosen form updates the index. Tests:
`TestBindingCancelsNoIdentifierThatHasPaid` and `TestBindingWhoseOriginalTheIndexLacksIsNoFailure` in
`internal/backoffice/importer`, and `TestNoIdentifierOfAForgottenPaymentIsReportedAsCancelled` in `test/e2e/cli`.
