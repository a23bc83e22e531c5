# Payments with a public memo on two machines

The author of [final results](final-results.md), a model, found the first two faults by reading, and another model the third. Tests are in
`internal/backoffice/importer/public_test.go`.

## Paid again with another memo and no `UETR`

A transaction with a `UETR` and a `TxId` was paid with a public memo. It returned without the `UETR` and with another remittance text,
and a second machine paid it. The chain has the `UETR` as its ID, and the index found the payment only by that and by its memo.

From protocol 3 the block does have the link: the precondition holds the hash of the `TxId`. Entries and receipts omit it, so the index
now records it when it reads the block, also on the reread after an upgrade. A payment with that ID and amount is a possible duplicate,
at any later time. That covers a CSV row too.

Before protocol 3 no block has the link. A new transaction without a `UETR` is a possible duplicate of a paid or held one with its
accounts and amount for 6 days, unless the journal shows the other's `TxId` or another customer. A payment that the index already
has keeps its result, so that a later payment cannot turn a failure into `PDNG`.

What remains before protocol 3 is a repeat with another memo after those 6 days, or as a CSV row, on a machine without the journal. Its bytes can equal
those of a new payment, so no comparison can tell them apart. Two ways around that were rejected without being built:

| Option | Objection |
|---|---|
| No time limit | The accounts are those of firms, and round amounts recur. A firm with both kinds of payment could never pay such an amount again. |
| A second operation that publishes the link | It doubles the load of every such file, and does nothing for the payments of earlier releases |

Cost: one key in the index for each payment with a `UETR` as its ID and no details. Before protocol 3, a firm that sends payments both
with and without a `UETR` from machines with separate journals gets `PDNG` where amounts coincide; a `UETR` or a shared journal ends that.

Tests: `TestPublicPaymentWithAnotherMemoAndNoUETRIsNotPaidAgain`, `TestPreconditionLinksAPublicPaymentWithItsTransactionID`,
`TestUnlinkedPublicPaymentLeavesAFailureFinal`, `TestOrdinaryMonthWithPublicMemosNeedsNoOverride`, and for the rest
`TestKnownIssuePublicPaymentOfProtocolV2IsPaidAgainAWeekLaterWithAnotherMemoAndNoUETR`.

## Two customers, one result

Two machines sent forward-dated payments of two customers with the same `TxId`, accounts, amount, memo and date. Both got `ACSC`, and one
was paid. All payments for a date had its start as their creation time, so the two were one operation, and each journal took it for its own.

A record in the journal of which machine won would be lost by a kill at the wrong moment. So the operations now differ: the creation
time is the start of the date plus up to an hour, by the digest of the details. The second gets a conflict, and is a possible duplicate.
Any machine can compute that time, so a repeat elsewhere is now `ACSC`, where it was `PDNG`.

Cost: two such payments share an offset with a chance of 1 in 3.6 million. With a `--time-zone` beyond UTC+13, the file can be
invalid for the first hour of its date. Test: `TestConcurrentPublicPaymentsOfTwoCustomersHaveTwoResults`.

## Two customers, one `CreDtTm`

The same happened without a later date, if both files had the same `CreDtTm`: in flight together, or one after the other on two machines.

Under protocol 1, where public memos are needed, an operation has no free field but its creation time. So that of every public transaction without a
`UETR` now depends on its details. It is up to a minute before `CreDtTm`: the ledger refuses a time that is over 5 s ahead, and a `cancel` with the
time of the file outlasts only a payment that is no later. A payment that would then have under a minute of the ID retention left keeps its time.

Cost: two such payments share an offset with a chance of 1 in 60,000. A CSV row with the ID and time of such a transaction is now a possible duplicate.

What remains is a payment without an offset, as earlier releases sent it. Its block is the same for either customer, so only the journal of its machine can tell.
Calling it doubtful elsewhere would turn every unchanged repeat from `ACSC` into `PDNG`.

Tests: `TestConcurrentPublicPaymentsOfTwoCustomersHaveTwoResults`, `TestContentOffsetMakesNoPublicPaymentTooOld`, and for the rest
`TestKnownIssuePublicPaymentOfAnEarlierReleaseAnswersForAnotherCustomer`.

## Two customers, one offset

`TestKnownIssuePublicPaymentsWithAnEqualTimeOffsetShareOneResult` searches for two such customers. The first machine's journal tells them apart; another machine
reports the second as settled. Both are one operation, byte for byte, so no comparison with the chain can differ between them. A wider offset would only lower the
chance, and shorten the time in which the ID is remembered. It was not built.

An earlier draft of that test never ended. It is lost, but one way to block is in the fixture: a valid file that is not submitted holds the journal's lock,
and the next validation on that machine waits for it, as a second import should. The colliding payments themselves block nothing.
