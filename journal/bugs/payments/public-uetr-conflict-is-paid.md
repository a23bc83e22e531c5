# A public payment with a conflict was paid without its UETR

Case `public-uetr-conflict-is-paid`, found by an independent test of the importer, by a model.

Steps: with `--public-memo`, a transaction has a `UETR` that another payment has used, and gets a final `conflict`. It is reissued, and the first form returns without the `UETR`. It settled.

Cause: a conflict bound the other forms only through a record with details. A record without details was unclear, or was dropped in favour of the journal, which has no outcomes.

Fix: the index finds a conflict by its `TxId`'s hash or its memo, and one with the payment's creation time binds it.
Under protocol 1 a cancel records the `TxId`, so the first file then says `cancelled`. Both results are final and unpaid.

Test: `TestPublicConflictStaysWithoutTheUETR`.

That bound too much, as an independent test of that fix, by a model, found: another customer's payment with the same memo and `CreDtTm` got the conflict
(`public-conflict-rejects-distinct-payment`), and so did a row under its new ID (`public-csv-conflict-cannot-be-reissued`). The memo alone now binds only a transaction, before protocol 3,
and only if the journal does not show another customer. Test: `TestPublicConflictBindsNoOtherPaymentWithItsMemo`.

A third independent test, by a model, then paid it with a later `CreDtTm` (`public-conflict-paid-with-later-time`), on the machine of the other payment
(`public-conflict-paid-on-machine-of-other-payment`), and as a row (`public-conflict-paid-as-csv-row`). Both earlier rules had judged by the creation time, which says nothing about the `TxId`.

The present rule asks only which `TxId` the conflict had: the precondition shows it, or else the journal of the machine that sent it. If neither does, the memo binds for 6 days.
Cost: before protocol 3, on another machine, a distinct payment without a `UETR` that has its terms and memo gets `conflict` for that time. Test: `TestPublicConflictBindsEveryFormWithItsTransactionID`.
`TestKnownIssuePublicConflictOfProtocolV2RejectsAnotherPaymentOnAnotherMachine` shows that cost.
