# `status` says `settled` for a rejected payment after a recall

Case `message-takes-payment-reference`, found by an independent test of the gateway, by a model. A message took the
`TxId` of a rejected payment as its ID, and `status` then showed the message.

A message has no alias, so the ledger cannot match it with a blinded key. The gateway now searches the index first, and
answers `conflict`. An SDK or a race can still take such an ID with any kind of operation, so `status` also searches
whenever the ledger's receipt shows no payment. An alias for messages would change validity, and would not cover
forgotten IDs.

Cost: a message waits for a read barrier and for the index. Tests: `TestMessageCannotTakeTheTransactionIDOfAPayment` in
`internal/gateway`, and `TestCommandsReportNoFailureOrOtherOperationForAnImportedPayment` in `test/e2e/cli`.
