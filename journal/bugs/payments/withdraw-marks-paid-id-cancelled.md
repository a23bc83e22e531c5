# A late `prepared withdraw` cancels a paid ID

Case `withdraw-marks-paid-id-cancelled`, found by an independent test of the commands, by a model. After the ID
retention it printed `cancelled 1` for a settled payment, and `status` and `cancel` then agreed.

The cancel was built from the file, and the index was asked only afterwards. It now passes through the same function as
an import's binding, which removes the paid identifiers. If none remains, nothing is sent, and the command reports
`settled` with status 4.

The model then found a sibling. With an index that lacks blocks, the cancel claimed a search up to the present. It now
states the payment's creation time, so the ledger refuses it if it has forgotten anything since, unless the firm accepts
the gap (`TestWithdrawalCancelsNothingThatAMissingBlockMayHavePaid`).

Cost: none with a complete index. Tests: `TestWithdrawalOfAForgottenPaymentSendsNoCancel` in `internal/backoffice/importer`, and
`TestNoIdentifierOfAForgottenPaymentIsReportedAsCancelled` in `test/e2e/cli`.
