package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/store"
)

const day = 24 * time.Hour

var firstUETRText = strings.TrimSuffix(strings.TrimPrefix(firstUETR, "<UETR>"), "</UETR>")

// buildPayment returns a message of the chain's present time with one payment of customer.
func (f *fixture) buildPayment(customer, identifiers, amount string) string {
	text := buildCreditTransfer(f.getTime().Add(-time.Minute), identifiers, "")
	return strings.NewReplacer("customer-a", customer, "0.25", amount).Replace(text)
}

// passTime advances the chain's time, and replaces the client by one whose batches are valid then.
func (f *fixture) passTime(duration time.Duration) {
	f.advanceTime(duration)
	f.useClient(0, nil)
}

func (f *fixture) setRetention(retention time.Duration) {
	result := f.commitChange(nil, governance.Action{
		Kind: governance.SetParameter, Name: "id_retention_ms", Value: uint64(retention.Milliseconds()),
	})
	require.Equal(f.t, client.OutcomeSettled, result.Outcome)
	for range 10 { // The next epoch starts.
		f.CommitBlock()
	}
}

// withdrawPrepared is `wickerline prepared withdraw`. It reports whether every cancel and copy was cancelled.
func (f *fixture) withdrawPrepared(operations []client.Operation) (isCancelled bool) {
	isCancelled = true
	for _, operation := range operations {
		payments, err := ListOwnPayments(f.options.Signer, &operation)
		require.NoError(f.t, err)
		for _, payment := range payments {
			cancel := client.Operation{Kind: chain.KindCancel, ID: payment.ID, CreatedAtMs: payment.CreatedAtMs}
			isCancelled = f.commitOperation(0, cancel).Outcome == client.OutcomeCancelled &&
				f.commitOperation(0, payment).Outcome == client.OutcomeCancelled && isCancelled
		}
	}
	return isCancelled
}

func TestNewUETRAfterAConflictPaysOnEveryMachine(t *testing.T) {
	runForEachProtocol(t, "conflict", func(f *fixture) {
		require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
		require.Equal(f.t, "conflict", f.importText(f.buildPayment("b", transactionID, "2")))
		reissued := f.buildPayment("b", transactionID+firstUETR, "2")
		require.Equal(f.t, "settled", f.importText(reissued))
		f.moveToAnotherMachine()
		require.Equal(f.t, "settled earlier", f.importText(reissued))
		f.requireCredited(300)
	})
}

func TestConflictOfATransactionIDIsFinalAfterItsReissue(t *testing.T) {
	for _, variant := range []string{"paid", "rejected", "corrected", "atomic"} {
		runForEachProtocol(t, variant, func(f *fixture) {
			f.options.IsAtomic = variant == "atomic"
			amount := "2"
			expected := "settled"
			if variant == "rejected" {
				amount = "20000"
				expected = "rejected insufficient_funds"
			}
			require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
			text := f.buildPayment("b", transactionID, amount)
			require.Equal(f.t, "conflict", f.importText(text))
			reissued := f.buildPayment("b", transactionID+firstUETR, amount)
			if variant == "corrected" {
				reissued = changeMemo(reissued)
			}
			require.Equal(f.t, expected, f.importText(reissued))
			for range 2 {
				require.Equal(f.t, "conflict", f.importText(text))
				require.Equal(f.t, expected+" earlier", f.importText(reissued))
				f.moveToAnotherMachine()
			}
		})
	}
}

func TestConflictOfAReturnIDIsFinalAfterItsReissue(t *testing.T) {
	f := startXMLFixture(t)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
	f.useClient(1, nil)
	createdAt := time.Now()
	importReturn := func(returnID, amount string) string {
		return f.importText(buildReturn(createdAt, returnID+"<OrgnlTxId>1</OrgnlTxId>", amount))
	}
	const returnID = "<RtrId>r</RtrId>"
	require.Equal(t, "settled", importReturn(returnID, "0.05"))
	require.Equal(t, "conflict", importReturn(returnID, "0.07"))
	require.Equal(t, "settled", importReturn("", "0.07"))
	require.Equal(t, "conflict", importReturn(returnID, "0.07"))
	f.requireCredited(88)
}

func TestUsedTransactionIDGetsTheResultOfAnEarlierFormWithAUETR(t *testing.T) {
	for amount, expected := range map[string]string{"2": "settled", "20000": "rejected insufficient_funds"} {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
		require.Equal(t, expected, f.importText(f.buildPayment("b", transactionID+firstUETR, amount)))
		text := f.buildPayment("b", transactionID, amount)
		for range 2 {
			require.Equal(t, expected+" earlier", f.importText(text))
			f.moveToAnotherMachine()
		}
	}
}

func TestConflictOutlivesThePaymentThatCausedIt(t *testing.T) {
	for _, isAtomic := range []bool{false, true} {
		runForEachProtocol(t, fmt.Sprint("atomic ", isAtomic), func(f *fixture) {
			f.options.IsAtomic = isAtomic
			require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
			f.passTime(6 * day)
			text := f.buildPayment("b", transactionID, "1")
			require.Equal(f.t, "conflict", f.importText(text))
			f.passTime(3 * day)
			f.moveToAnotherMachine()
			require.Equal(f.t, "conflict", f.importText(text))
			f.passTime(month)
			f.moveToAnotherMachine()
			require.Contains(f.t, f.importText(f.buildPayment("b", transactionID, "1")), "was already imported")
			f.requireCredited(100)
		})
	}
}

func TestConflictOfAUETRBindsThePaymentWithoutIt(t *testing.T) {
	f := startXMLFixture(t)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", firstUETR, "1")))
	require.Equal(t, "conflict", f.importText(f.buildPayment("b", transactionID+firstUETR, "2")))
	f.moveToAnotherMachine()
	require.Equal(t, "conflict", f.importText(f.buildPayment("b", transactionID, "2")))
	f.requireCredited(100)
}

func TestResultBindsEveryIdentifierOfItsFile(t *testing.T) {
	const otherID = "<TxId>2</TxId>"
	for amount, expected := range map[string]string{"1": "settled", "20000": "(rejected|conflict)"} {
		for _, forms := range [][]string{
			{transactionID, transactionID + firstUETR, otherID + firstUETR, otherID},
			{transactionID, transactionID + firstUETR, firstUETR},
			{firstUETR, transactionID + firstUETR, transactionID},
		} {
			runForEachProtocol(t, fmt.Sprint(amount, forms), func(f *fixture) {
				for _, form := range forms {
					f.moveToAnotherMachine()
					result := f.importText(f.buildPayment("a", form, amount))
					require.Regexp(f.t, "^"+expected, result)
					require.Equal(f.t, form != forms[0], strings.HasSuffix(result, "earlier") || result == "conflict")
				}
			})
		}
	}
}

func TestSettledUETRWithAnotherAmountIsNotPaidUnderAnotherID(t *testing.T) {
	f := startXMLFixture(t)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
	require.Equal(t, "settled earlier", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
	f.moveToAnotherMachine()
	require.Equal(t, "conflict possible_duplicate", f.importText(f.buildPayment("a", firstUETR, "2")))
	positions, err := f.options.Client.FindConsumedIDs(t.Context(), "firm-000", []string{firstUETRText})
	require.NoError(t, err)
	require.Zero(t, positions[0], "a lookup of the UETR of a paid payment must not show a failure")
}

func TestCancelOfAnUnknownPaymentDecidesNothingUnderAnotherID(t *testing.T) {
	f := startXMLFixture(t)
	f.cancelID("1")
	other := f.buildPayment("b", transactionID+firstUETR, "2")
	_, results := f.submit(t.Context(), f.validate(other))
	require.Equal(t, ReasonPossibleDuplicate, results[0].Reason)
	require.False(t, results[0].IsFinal())
	require.Equal(t, "cancelled earlier", f.importText(f.buildPayment("a", transactionID, "1")))
	require.Equal(t, "settled", f.importText(other))
}

func TestWithdrawalBindsEveryFormAndNoOtherPayment(t *testing.T) {
	for _, isAtomic := range []bool{false, true} {
		runForEachProtocol(t, fmt.Sprint("atomic ", isAtomic), func(f *fixture) {
			f.options.IsAtomic = isAtomic
			for _, identifiers := range []string{transactionID + firstUETR, "<TxId>2</TxId>"} {
				require.True(f.t, f.withdrawPrepared(f.prepareText(f.buildPayment("a", identifiers, "1"))))
			}
			f.moveToAnotherMachine()
			require.Equal(f.t, "cancelled earlier", f.importText(f.buildPayment("a", transactionID, "1")))
			require.Equal(f.t, "settled", f.importText(f.buildPayment("b", "<TxId>2</TxId>"+secondUETR, "2")))
			f.requireCredited(200)
		})
	}
}

func TestUUIDInUpperCaseIsTheSameUETR(t *testing.T) {
	row := csvHeader + buildRow(strings.ToUpper(firstUETRText), time.Now(), debitAccount, creditAccount, "0.25,EUR")
	message := buildCreditTransfer(time.Now(), firstUETR, "")
	withTransactionID := buildCreditTransfer(time.Now(), transactionID+firstUETR, "")
	for _, forms := range [][2]string{
		{row, message}, {message, row}, {row, withTransactionID}, {withTransactionID, row},
	} {
		f := startXMLFixture(t)
		prepared := f.prepareText(forms[1])
		f.moveToAnotherMachine()
		concurrent := f.validate(forms[1])
		f.moveToAnotherMachine()
		require.Equal(t, "settled", f.importText(forms[0]))
		require.ErrorContains(t, f.checkPrepared(prepared), "may be the one")
		f.requirePreconditionFailure(concurrent)
	}
}

func TestPreparedCheckIsNotSkippedForAForgottenID(t *testing.T) {
	runForEachProtocol(t, "rent", func(f *fixture) {
		require.Equal(f.t, "settled", f.importText(f.buildPayment("december", transactionID, "1")))
		f.passTime(month)
		prepared := f.prepareText(f.buildPayment("january", transactionID, "1"))
		require.NoError(f.t, f.checkPrepared(prepared))
		f.moveToAnotherMachine()
		require.Equal(f.t, "settled", f.importText(f.buildPayment("january", transactionID+firstUETR, "1")))
		require.ErrorContains(f.t, f.checkPrepared(prepared), "may be the one")
	})
}

func TestDiscardedPreparationHidesNoUETRFromThePreparedCheck(t *testing.T) {
	for _, forms := range [][2]string{{transactionID + firstUETR, firstUETR}, {firstUETR, transactionID + firstUETR}} {
		runForEachProtocol(t, fmt.Sprint(forms), func(f *fixture) {
			discardPreparation := func(form string) {
				if form != firstUETR {
					f.prepareText(f.buildPayment("a", transactionID, "1"))
				}
			}
			discardPreparation(forms[0])
			prepared := f.prepareText(f.buildPayment("a", forms[0], "1"))
			f.moveToAnotherMachine()
			discardPreparation(forms[1])
			require.Equal(f.t, "settled", f.importText(f.buildPayment("a", forms[1], "1")))
			if err := f.checkPrepared(prepared); err != nil {
				require.ErrorContains(f.t, err, "may be the one")
			} else {
				f.commitOperation(0, prepared[0])
			}
			f.requireCredited(100)
		})
	}
}

func TestPreparedPaymentThatWasPaidWithAnotherTimeIsNoConflict(t *testing.T) {
	f := startXMLFixture(t)
	prepared := f.prepareText(buildCreditTransfer(time.Now().Add(-time.Hour), firstUETR, ""))
	f.moveToAnotherMachine()
	require.Equal(t, "settled", f.importText(buildCreditTransfer(time.Now(), firstUETR, "")))
	require.ErrorContains(t, f.checkPrepared(prepared), "may be the one")
}

func TestFailedGroupStaysFailedAfterTheRetentionIsLengthened(t *testing.T) {
	runForEachProtocol(t, "group", func(f *fixture) {
		buildRows := func(amount string) string {
			now := f.getTime().Add(-time.Minute)
			return csvHeader + buildRow("a", now, debitAccount, creditAccount, "1,EUR") +
				buildRow("b", now, debitAccount, creditAccount, amount)
		}
		f.options.IsAtomic = true
		require.Regexp(f.t, "^rejected", f.importText(buildRows("20000,EUR")))
		f.passTime(10 * day)
		f.setRetention(month)
		f.options.IsAtomic = false
		f.moveToAnotherMachine()
		require.NotContains(f.t, f.importText(buildRows("1,EUR")), "settled,")
	})
}

func TestPaidPaymentIsNotCheckedAsANewOne(t *testing.T) {
	f := startXMLFixture(t)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
	f.moveToAnotherMachine()
	f.options.KeyRole.Limits = []chain.KeyLimit{{Currency: "EUR", ApprovalThreshold: 1, DailyAmount: 1}}
	require.Equal(t, "settled earlier", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
}

func TestOutcomesOutliveTheirBlocks(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{Store: store.Options{SegmentBytes: 4096}})
	f.cancelID("1")
	require.Equal(t, "cancelled earlier", f.importText(f.buildPayment("a", transactionID, "1")))
	f.cancelID("2")
	f.options.IsHeld = true
	f.options.HoldLifetime = 20 * day
	held := f.buildPayment("b", "<TxId>3</TxId>", "1")
	require.Equal(t, "held", f.importText(held))
	hold, err := f.options.Client.GetPayment(t.Context(), "firm-000", "3")
	require.NoError(t, err)
	f.options.IsHeld = false
	f.passTime(10 * day)
	for range 50 {
		f.CommitBlock()
	}
	f.runIndex()
	for _, validator := range f.Validators {
		require.NoError(t, validator.Store.Prune(f.CommitBlock().Header.Height-30))
	}
	f.useClient(0, nil)

	require.Equal(t, "settled", f.importText(f.buildPayment("c", transactionID+firstUETR, "2")))
	require.Equal(t, "settled", f.importText(f.buildPayment("d", "<TxId>2</TxId>"+secondUETR, "2")))
	require.Equal(t, "cancelled earlier", f.importText(f.buildPayment("e", transactionID, "3")))
	require.Equal(t, "held earlier", f.importText(held))
	accept, err := chain.BuildAccept("accept", f.getTime().UnixMilli(), hold)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeSettled, f.commitOperation(1, accept).Outcome)
	require.Equal(t, "settled earlier", f.importText(held))
}

func TestRedatedGroupSettlesAfterALegWasTooOld(t *testing.T) {
	runForEachProtocol(t, "group", func(f *fixture) {
		buildRows := func(age time.Duration) string {
			return csvHeader + buildRow("a", f.getTime().Add(-age), debitAccount, creditAccount, "1,EUR") +
				buildRow("b", f.getTime().Add(-time.Minute), debitAccount, creditAccount, "1,EUR")
		}
		f.options.IsAtomic = true
		group := f.prepareText(buildRows(6 * day))[0]
		f.passTime(2 * day)
		require.Equal(f.t, chain.ReasonLegTooOld, f.commitOperation(0, group).Reason)
		f.moveToAnotherMachine()
		require.Equal(f.t, "settled, settled", f.importText(buildRows(time.Minute)))
	})
}

func TestGroupIDDependsOnTheSigner(t *testing.T) {
	first := File{options: Options{Signer: "firm-000"}, legIDs: []string{"1", "2"}}
	second := File{options: Options{Signer: "firm-001"}, legIDs: first.legIDs}
	require.NotEqual(t, first.deriveGroupID(0), second.deriveGroupID(0))
}

func TestScreenedAccountGetsAHoldWithoutNetworkChecks(t *testing.T) {
	f := startXMLFixture(t)
	requirement := client.NewOperation(chain.KindRequireHolds)
	requirement.Credit = creditAccount
	f.commitOperation(1, requirement)
	f.options.SkipsAccounts = true
	require.Equal(t, "held", f.importText(buildFile(1)))
}

func TestPaymentIsNotSentWhileItsFundingIsUndecided(t *testing.T) {
	const emptyAccount = "firm-000/empty"
	f := startXMLFixture(t)
	opening := client.NewOperation(client.KindOpenAccount)
	opening.Credit = emptyAccount
	opening.Currency = "EUR"
	f.commitOperation(0, opening)
	f.options.SkipsAccounts = true
	buildRows := func(fundingAge time.Duration) string {
		return csvHeader + buildRow("funding", time.Now().Add(-fundingAge), debitAccount, emptyAccount, "5,EUR") +
			buildRow("funded", time.Now().Truncate(time.Hour), emptyAccount, creditAccount, "5,EUR")
	}
	require.Equal(t, "refused created_too_long_ago, not_submitted funding_pending", f.importText(buildRows(month)))
	f.moveToAnotherMachine()
	require.Equal(t, "settled, settled", f.importText(buildRows(0)))
}

func TestAcceptedHistoryAppliesToOneImport(t *testing.T) {
	f := startXMLFixture(t)
	f.publishEncryptionKey(0, encryptionKey)
	f.useClient(0, addEncryptionKey)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
	f.moveToAnotherMachine()
	f.useClient(0, nil) // The payment is unreadable from now on.
	importRow := func(id string) string {
		return f.importText(csvHeader + buildRow(id, f.getTime(), debitAccount, creditAccount, "1,EUR"))
	}
	f.options.AcceptsIncompleteHistory = true
	require.Equal(t, "settled", importRow("unrelated"))
	f.options.AcceptsIncompleteHistory = false
	require.Contains(t, importRow("1"), "details that no configured key decrypts")
	f.options.AcceptedUntilMs = f.getTime().UnixMilli()
	require.Equal(t, "settled", importRow("other"))
}

func TestSettledReturnIsRepeatedAfterItsOriginalIsOld(t *testing.T) {
	f := startXMLFixture(t)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
	f.passTime(6 * day)
	f.useClient(1, nil)
	text := buildReturn(f.getTime().Add(-time.Minute), "<RtrId>r</RtrId><OrgnlTxId>1</OrgnlTxId>", "0.05")
	require.Equal(t, "settled", f.importText(text))
	for _, duration := range []time.Duration{25 * time.Hour, 3 * day} { // The ledger then forgets the original.
		f.advanceTime(duration)
		f.useClient(1, nil)
		require.Equal(t, "settled earlier", f.importText(text))
		require.Contains(t, f.importText(strings.Replace(text, ">r<", ">s<", 1)), "is older than")
	}
}

func TestHoldsAboveTheLimitAreFoundBeforeTheyConsumeTheirIDs(t *testing.T) {
	const holdLimit = 20_000
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV2})
	f.options.IsHeld = true
	require.Equal(t, "held", f.importText(f.buildPayment("a", transactionID, "1")))
	require.Contains(t, f.importText(buildFile(holdLimit)), "would have 20001 open holds")
	require.Empty(t, f.validate(buildFile(holdLimit-1)).Problems)
}

func TestProtocol1RefusesHoldsAndGroupsAtValidation(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV1})
	for _, option := range []*bool{&f.options.IsHeld, &f.options.IsAtomic} {
		*option = true
		require.Contains(t, f.importText(buildFile(1)), "has no holds, groups or approvals")
		*option = false
	}
}
