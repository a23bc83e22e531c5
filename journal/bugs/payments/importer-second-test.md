# A second test of the importer

An independent test of the importer's fixes, by a model, found these on real processes. Tests are in
`internal/backoffice/importer`, unless another package is named. The first, second and fifth case were regressions of
[final results](final-results.md) and [references](references-must-agree.md).

## `named-agent-selects-other-payer`

Two firms used one `TxId`. A return or accept that named the first firm's agent reached the second, whose details stated that agent.
Agreement with a payer's own details excluded a payment without details; `OrgnlMsgId` and `OrgnlInstrId` did the same.

Agreement now removes only the payments that contradict, so such a file "fits 2 payments". If the amount or the accounts remove every
payment that agreed, the file is invalid. A return's `InstdAgt` must be the payment's `InstgAgt`, if that has one. An answer's `DbtrAgt`
is still not mapped through `--agents`: for a forwarded hold it rightly names another firm than the payer.

Cost: such a file needs `--agents`, `OrgnlClrSysRef` or the hold reference. Tests: `TestDetailsOfOnePayerDoNotExcludeAPaymentWithoutDetails`,
`TestInstructedAgentOfAReturnIsNotTheDebtorAgentOfAForwardedPayment`.

## `public-memo-settled-uetr-paid-again`

A payment was paid under its `TxId`, got `ACSC` with an added `UETR`, and was paid again under that `UETR` alone. Only a copy links the
two, and none was sent with public memos or by `--prepare`.

A preparation now sends the copy. With public memos, the copy's memo names the `UETR`, and every index finds it there; the `UETR` alone
is then a possible duplicate. A link in the journal would have protected only one machine. A refused copy was also ignored; its payment
is now `pending`, except one that was paid with a public memo under its own ID.

Cost: one copy, which publishes that `UETR`. A file that adds a `TxId` to a paid `UETR` is `pending` once it is too old for a copy.
Tests: `TestUETRAddedToAPublicPaymentIsNotPaidAgain`, `TestPreparationRecordsTheUETROfAPaidPayment`, `TestPaidPaymentIsPendingWhileItsCopyIsRefused`.

## `withdraw-reports-paid-as-cancelled`

`prepared withdraw` exited with 0 for a payment that was paid under another ID. It relied on the precondition, which protocol 2 lacks.
It now compares each payment without one with the index, after its cancel and copy.

Cost: it needs the index for such a payment with a chosen ID, or `--accept-incomplete-history`. Test, in `cmd/wickerline`:
`TestWithdrawalWithoutAPreconditionFindsAPaidForm`.

## `upgraded-index-lacks-conflicts`

An index that an earlier release had advanced lacked the copies of conflicts, so its machine paid a rejected payment. The index had only
a permanent mark of completeness. It now stores the height through which it has them, which an earlier release does not advance, and an
import reads the blocks above that again.

Cost: the first import after the upgrade reads the retained blocks once, on every chain. For those that are pruned by then, see [pruned rejections](pruned-rejections.md).
Test, in `internal/backoffice/history`: `TestConflictInABlockThatAnEarlierReleaseIndexedIsRestored`.

## `prepared-return-counter-refused`

`prepared submit` refused a return whose `RtrId` a forgotten return had used, since only a `TxId` marked a payment as imported. An `RtrId`
or a precondition now does too. Under protocol 2 a prepared CSV row has neither, and still needs a new ID. A generated ID needs no
complete index. Tests: `TestPreparedReturnReusesAForgottenReturnID`, `TestPreparedRowReusesAForgottenID`.

## `send-date-column-ignored`

A future date under `date_to_send` was paid at once, because "send" passed for the end of a period. "End" must now be a word of the name.
Dates with a zone and `awaiting approval` are refused too. Further forms are in [misread files](misread-csv-files.md).
Test, in `internal/backoffice/paymentfile`: `TestColumnsThatSayWhenOrWhetherToPayAreRefused`.

## `final-conflict-becomes-pending`

`RJCT AM05` became `PDNG` once the payment was reissued under a new `UETR`, since the reissue outranked the conflict. A conflict that a
block records now stays, as a rejection does. Test: `TestConflictStaysFinalAfterItsReissue`.

## A group of an earlier release

It has another ID than the same file has now. After that file had settled, `prepared submit` sent the group, which the ledger rejects for
its used legs. It now sends nothing, and names the paid leg. Test: `TestPreparedGroupIsNotRejectedForLegsThatAnotherGroupHasPaid`.

## Why an import does not cancel earlier forms under protocol 3

`TestPreparedPaymentCannotSettleAfterAChangedCopyHas` once showed that the ledger rejects a group without its precondition. That rested
on a cancel from the same journal, so it never held across machines, and the cancel makes `status` say `cancelled` for an identifier
of a paid payment. No command removes a precondition, and only a holder of the firm's payment key could, who can pay anyway.

A file from before the activation has none. `prepared submit` compares it with the index and adds one, so the client covers the time
before that check and the ledger the time after it: `TestGroupFromBeforeTheActivationCannotSettleAfterAChangedCopy`.

A form that the journal has without a precondition is the exception: see [forms before an activation](forms-before-an-activation.md).
