package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/store"
)

// Expected: the second import fails its precondition, as it does under protocol 4. The fixture builds blocks without a
// ledger.Selection, which would leave it out.
func TestKnownIssueUUIDInUpperCaseIsPaidTwiceByAnEarlierReleasesProposerOfProtocolV3(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV3})
	row := csvHeader + buildRow(strings.ToUpper(firstUETRText), time.Now(), debitAccount, creditAccount, "0.25,EUR")
	concurrent := f.validate(buildCreditTransfer(time.Now(), transactionID+firstUETR, ""))
	f.moveToAnotherMachine()
	require.Equal(t, "settled", f.importText(row))
	_, results := f.submit(t.Context(), concurrent)
	require.Equal(t, "settled", results[0].Outcome)
	f.requireCredited(50)
}

// Expected: the payment is not paid again. No block has its TxId, and every later payment of its amount could be it.
func TestKnownIssuePublicPaymentOfProtocolV2IsPaidAgainAWeekLaterWithAnotherMemoAndNoUETR(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV2})
	f.publishMemos()
	require.Equal(t, "settled", f.importText(buildCreditTransfer(f.getTime(), transactionID+firstUETR, "")))
	f.passTime(7 * day)
	f.publishMemos()
	f.moveToAnotherMachine()
	require.Equal(t, "settled", f.importText(changeMemo(buildCreditTransfer(f.getTime(), transactionID, ""))))
	f.requireCredited(50)
}

// Expected: a leg of the group that release 0.2.0 reported as rejected is not paid with a later date either.
func TestKnownIssuePrunedRejectionOfAReleasedIndexIsPaidWithALaterDate(t *testing.T) {
	f, header, row := startPrunedReleasedFixture(t)
	cells := strings.Split(row, ",")
	cells[1] = f.getTime().Format(time.RFC3339)
	require.Equal(t, "settled", f.importText(header+strings.Join(cells, ",")))
}

// Expected: the second customer's payment is a possible duplicate. An earlier release sent the first with the creation
// time of its file, so the block is the same whichever of the two it has paid.
func TestKnownIssuePublicPaymentOfAnEarlierReleaseAnswersForAnotherCustomer(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV1})
	f.publishMemos()
	text := buildCreditTransfer(time.Now(), transactionID, "")
	instructions, err := f.validate(text).listInstructions()
	require.NoError(t, err)
	operation := instructions[0].Operation
	operation.Details = nil
	require.Equal(t, chain.OutcomeSettled, f.commitOperation(0, operation).Outcome)
	for _, text := range []string{text, changeCustomer(text)} {
		f.moveToAnotherMachine()
		require.Equal(t, "settled earlier", f.importText(text))
	}
	f.requireCredited(25)
}

// Expected: the form in flight fails its precondition, as from protocol 3 on.
func TestKnownIssueTwoMachinesPayTwoFormsInFlightUnderProtocolV2(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV2})
	now := time.Now()
	concurrent := f.validate(buildCreditTransfer(now, transactionID+firstUETR, ""))
	f.moveToAnotherMachine()
	require.Equal(t, "settled", f.importText(buildCreditTransfer(now, transactionID, "")))
	_, results := f.submit(t.Context(), concurrent)
	require.Equal(t, "settled", results[0].Outcome)
	f.requireCredited(50)
}

// Expected: a new export of a paid payment is not paid. The next payment of a weekly series has the same bytes.
func TestKnownIssueExportWithANewUETRAndDateIsPaidAgainAfterSixDays(t *testing.T) {
	f := startXMLFixture(t)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
	f.passTime(6*day + time.Hour)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID+secondUETR, "1")))
	f.requireCredited(200)
}

// Expected: the other customer's payment settles, as on the first machine. No block has the TxId of the conflict.
func TestKnownIssuePublicConflictOfProtocolV2RejectsAnotherPaymentOnAnotherMachine(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV2}, func(f *fixture) {
		require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "3")))
		text := f.buildPayment("customer-b", secondTransactionID+firstUETR, "2")
		require.Equal(f.t, "conflict", f.importText(text))
		f.moveToAnotherMachine()
		other := strings.NewReplacer(secondTransactionID+firstUETR, "<TxId>3</TxId>", "customer-b", "customer-c")
		require.Equal(f.t, "conflict", strings.TrimSuffix(f.importText(other.Replace(text)), " earlier"))
	})
}

// Expected: the repeated file is settled. Nothing in the block depends on its MsgId, so another message's return would
// be reported as settled too.
func TestKnownIssuePublicPartialReturnOfAnEarlierReleaseIsAPossibleDuplicateOfItself(t *testing.T) {
	f, text := commitPublicReturnWithoutOffset(t)
	require.Equal(t, possibleDuplicate, f.importText(text))
}

// Expected: the first machine gives the corrected export no other result. Its journal has another EndToEndId, as it
// would for another customer's payment, and no block shows the import on the second machine.
func TestKnownIssueFirstMachineSubmitsCorrectedPublicPaymentWithANewUETROrAfterARejection(t *testing.T) {
	for _, c := range []struct{ amount, identifiers, outcome string }{
		{"1", transactionID + secondUETR, "settled"},
		{"20000", transactionID, "rejected insufficient_funds"},
	} {
		f := startXMLFixture(t)
		f.publishMemos()
		require.Equal(t, c.outcome, f.importText(f.buildPayment("a", transactionID+firstUETR, c.amount)))
		firstMachine := f.machine
		f.moveToAnotherMachine()
		require.Equal(t, c.outcome+" earlier", f.importText(f.buildPayment("b", transactionID+firstUETR, c.amount)))
		f.machine = firstMachine
		require.Equal(t, c.outcome, f.importText(f.buildPayment("b", c.identifiers, c.amount)))
	}
}

// Expected: the atomic import has the result "pending pruned" instead of an error, as the import without IsAtomic has.
func TestKnownIssueRejectedAtomicFileHasNoResultsAfterPruning(t *testing.T) {
	for _, isAtomic := range []bool{false, true} {
		f := startXMLFixtureWith(t, apitest.Options{Store: store.Options{SegmentBytes: 4096}})
		f.options.IsAtomic = isAtomic
		text := csvHeader + buildRow("large", time.Now(), debitAccount, creditAccount, "20000,EUR")
		if isAtomic {
			text += buildRow("small", time.Now(), debitAccount, creditAccount, "0.25,EUR")
		}
		require.Contains(t, f.importText(text), "rejected insufficient_funds")
		f.passTime(10 * day)
		for range 50 {
			f.CommitBlock()
		}
		f.useClient(0, nil)
		f.runIndex()
		for _, validator := range f.Validators {
			require.NoError(t, validator.Store.Prune(f.options.Client.GetVerifiedHeight()-10))
		}
		f.isPruned = true
		if isAtomic {
			resultCount := 0
			_, err := f.validate(text).Submit(t.Context(), f.options.Client, func(*Result) error {
				resultCount++
				return nil
			})
			require.ErrorIs(t, err, client.ErrPruned)
			require.Zero(t, resultCount)
		} else {
			require.Equal(t, "pending pruned", f.importText(text))
		}
		f.requireCredited(0)
	}
}
