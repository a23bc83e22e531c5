# A pacs.028 reports an unpaid payment as settled

Case `unpaid-payment-reported-settled`, found by an independent test of the gateway, by a model. A request that named a
lost message and another creditor agent got the `ACSC` of an earlier payment with the same `TxId`.

Only three references, the date and the amount were compared. The answer is now final only if the payment has every
stated value, and otherwise `possible_duplicate`. Other spellings of the references are searched too, so that a failure
cannot hide a payment.

Cost: a request that names a second export of a paid payment gets `PDNG`, although that export's import said `ACSC`. No
block has its `MsgId`. Test: `TestStatusRequestComparesEveryStatedValueOfAPaymentOrAReturn` in `internal/gateway`.
