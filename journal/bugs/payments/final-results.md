# Final results of an import

Independent tests of the importer, by models, ran these on real processes. Tests are in `internal/backoffice/importer`, unless
another package is named.

## How they showed

| Case | What happened | Test |
|---|---|---|
| `conflict-uetr-depends-on-machine` | One file was `RJCT` on one machine and paid on another | `TestNewUETRAfterAConflictPaysOnEveryMachine` |
| `conflict-paid-after-retention` | A conflict was paid once the other payment's ID was forgotten | `TestConflictOutlivesThePaymentThatCausedIt` |
| `cancelled-txid-rejects-others` | A cancelled `TxId` gave `RJCT` to other payments, which a repeat paid | `TestCancelOfAnUnknownPaymentDecidesNothingUnderAnotherID` |
| `settled-uetr-paid-again` | A `UETR` with `ACSC` from its `TxId` was paid again | `TestResultBindsEveryIdentifierOfItsFile` |
| `withdrawn-group-paid-later` | A withdrawn payment was paid without its `UETR` | `TestWithdrawalBindsEveryFormAndNoOtherPayment`; in `cmd/wickerline`, `TestWithdrawalBindsThePaymentsOtherIdentifiers` |
| `exit-4-is-not-final` | A possible duplicate gave exit status 4, and was paid later | In `cmd/wickerline`, `TestPossibleDuplicateIsNotFinal` |
| `uppercase-uuid-paid-twice` | A UUID in upper case had no precondition and no check | `TestUUIDInUpperCaseIsTheSameUETR` |
| `prepared-skips-duplicate-check` | An old payment with the same ID switched off the check of `prepared submit` | `TestPreparedCheckIsNotSkippedForAForgottenID` |
| `prepared-ignores-uetr`, `prepared-uetr-skips-index` | That check never searched for a `UETR` | `TestDiscardedPreparationHidesNoUETRFromThePreparedCheck` |
| `prepared-pays-rejected-group-leg` | Under protocol 2 it paid a leg of a rejected group | `TestPreparedLegOfARejectedGroupIsNotPaid` |
| `prepared-public-memo-pays-twice`, `prepared-without-encryption-key-pays-twice` | It took hidden identifiers for absent ones | `TestPreparedPaymentWithHiddenIdentifiersIsPaidOnce` |
| `public-memo-new-uetr-pays-twice`, `public-memo-repeat-hides-txid` | The `TxId` behind a public memo was not considered for a payment with a `UETR`, or was assumed to be in the journal | `TestPublicMemoHidesNoTransactionID` |
| `public-memo-other-customer-reported-paid` | The start of a settlement date passed for the time of one file | `TestSettlementDateProvesNothingAboutAPublicPayment` |
| `prepared-repeat-reported-conflict` | `prepared submit` said `conflict` for a paid payment | `TestPreparedPaymentThatWasPaidWithAnotherTimeIsNoConflict` |
| `return-repeat-refused` | The age of its original was checked before a return's own outcome | `TestSettledReturnIsRepeatedAfterItsOriginalIsOld` |
| `upgraded-index-forgets-rejections` | An index of 0.2.0 lacked rejections, and counted as complete | `TestReleasedIndexLearnsTheFailedPaymentsThatItLacks` |
| `incomplete-history-flag-persists` | One override applied to every later file | `TestAcceptedHistoryAppliesToOneImport` |
| `longer-retention-pays-failed-group` | The import's horizon moved back, and the ledger's did not | `TestFailedGroupStaysFailedAfterTheRetentionIsLengthened` |
| `reexport-on-next-day-pays-twice`, `distinct-payment-reported-paid` | Two doubtful payments got a certain answer | `TestSecondFileWithASharedIdentifier` |
| `paid-payment-checked-as-new` | A payment that was paid under another ID had to pass the checks of a new one | `TestPaidPaymentIsNotCheckedAsANewOne` |
| `pruned-cancel-blocks-file`, `long-hold-never-reported` | An outcome was unreadable once its block was pruned, and stopped the file | `TestOutcomesOutliveTheirBlocks` |

## Cause

A result that came from another operation was only the inference of one import. The ledger had no record of it, so another machine,
a later day or another form of the payment could infer something else. Three shortcuts made that worse: a payment took the ID of an
earlier form from the journal, the import cancelled earlier forms, and `prepared submit` had a weaker comparison of its own.

## Fix

**A block has the payment, with all its identifiers, before its result is final.** If the operation that answers lacks one, or is
another payment, the import first sends a copy that cannot move money, and every index records it, also when the ledger answers
`conflict`. The copy is a hold that has expired. For a failure it has the payment's own ID and a precondition, so it consumes that
ID and refuses the forms in flight. For a success it has the ID that is paid. `prepared withdraw` sends the cancelled payments
themselves. What has no such record is `possible_duplicate` or `pending`, with exit status 3.

**A payment has the ID of its file, and always a precondition.** Only a chain without preconditions still takes the ID from the
journal, if that ID is unused, and cancels earlier forms. A UUID in upper case has the lower case as its second ID. Protocol 4
also reads the alias of a payment's own ID, which closes the race with a form that has both identifiers.

**`prepared submit` runs the import's comparison,** and asks the ledger whether an ID is used. A payment whose identifiers it cannot read keeps
the precondition of its preparation. Without one, any other payment of the same accounts and amount since its creation refuses it.

**A public memo may hide any `TxId`,** unless the journal has recorded that `TxId`, or details that show another payment.
Without a `UETR`, only the time of its file or the journal of the machine that sent it shows that it is the same.

**Doubt is doubt.** The same `TxId` and content under another `UETR` are a possible duplicate for 6 days: more than a weekend with two
holidays, less than a weekly series. Without an `EndToEndId`, only the exact creation time shows that two payments are one.

**The index answers for pruned blocks.** It has the proof of a hold, and shows whether a consumed `TxId` belongs to another payment. The
result of a copy proves an old cancel. An import first reads the blocks that an earlier release has indexed and that an
endpoint still has, for their failed payments.

## The model

`TestModelWithVariations` adds counters that restart, changed `TxId`s, both cases of a UUID, discarded and withdrawn prepared files,
changes of the retention and protocol 4. It takes a conflict for a failure after which the firm has paid again. On the earlier code, 21 of
the seeds 1 to 150 failed: 8 paid twice, 12 paid or held a payment that was reported as failed, and 1 consumed the ID of a return.

In seeds 10000 to 11199 it found two faults of the new code, and its suite keeps their seeds. An index that was stuck at a pruned block
reported an accepted hold as `held`. A copy that met another machine's copy, under a key that this one lacked, ended an all-or-nothing
import with an error. Five further seeds timed out, because the model's new steps left its block producer waiting. After the fixes, seeds
20000 to 21049 passed, and 30000 to 30749 of `TestModel`.

Six of the seeds 8200000 to 8202999 timed out. The model's block producer waited for the pool to grow after a crash, but with the chain's time
ahead, the next import signed the same batch as the crashed one. It now waits for a submission, and the suite keeps seed 8200702.

`TestOrdinaryMonthNeedsNoOverride` guards against refusals of ordinary use.

## Rejected options

| Option | Objection |
|---|---|
| Cancel the unused identifier of a paid payment | `status` and `cancel` would say `cancelled` for the `UETR` of a paid payment. A cancelled `TxId` is lost for a counter, permanently. |
| Send the payment itself as the copy | It executes if the ledger forgets the ID after the lookup: outside its group, or before its date. A return and a chain of protocol 1 have no hold, so their copy has a creation time that is refused from then on. |
| Never call a conflict final | The firm pays under a new ID in any case, and the old file is still paid once the ID is forgotten |
| Let a conflict of a `TxId` bind the payment with an added `UETR` | The manual has always named a new `UETR` as the way to pay after a conflict. So it is a [reissue](conflict-and-reissue.md). |
| Send a UUID in lower case | `cancel` with the ID of the file would say `cancelled` for a paid payment |
| Count the pruned part of an index of 0.2.0 as a gap | Every such firm would need an override permanently, for rejections that are older than the retention period. They stay unknown. |
| Keep an accepted gap in the journal for a limited time | The operator has checked one file. A firm whose index starts late passes `--accept-incomplete-history-until`, which stores nothing and hides no later gap. |

## Cost

A copy costs the load of a hold, and the volume of a failure. It is sent once for each changed form, and never for a new payment or an
unchanged repeat. A payment with only a `UETR` now has a precondition, and `prepared submit` opens the index for it. A CSV row or a
transaction without an `EndToEndId` that returns with another creation time is `PDNG`, where it was `ACSC`. A daily series needs a
reference that changes, such as its `TxId`, `EndToEndId` or remittance text.

The faults that remained are in [public payments](public-payments.md), [pruned rejections](pruned-rejections.md) and
[forms before an activation](forms-before-an-activation.md).
