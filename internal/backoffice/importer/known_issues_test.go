package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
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

func TestWeeklySeriesWithOneTransactionIDIsPaidIfTransactionIDsMayRepeat(t *testing.T) {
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

// Expected: the first machine gives the corrected export no other result. With an unchanged CreDtTm, the second machine
// cannot tell it from the first file, so no block shows that import.
func TestKnownIssueFirstMachineSubmitsPublicPaymentCorrectedWithoutANewCreationTime(t *testing.T) {
	for _, c := range correctedExportCases {
		f := startXMLFixture(t)
		f.publishMemos()
		f.importCorrectedExport(c.amount, c.firstResult, 0)
		require.Equal(t, c.firstResult, f.importText(changeCustomer(buildExport(f.getTime(), c.identifiers, c.amount))))
	}
}

// Expected: the row is paid, as under protocol 4. Nothing records that its conflict had no TxId.
func TestKnownIssueCorrectedPublicRowKeepsItsConflictUnderANewIDBeforeProtocolV3(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV1, chain.ProtocolV2}, func(f *fixture) {
		require.Equal(f.t, "conflict", f.reissueCorrectedRow(time.Hour))
		f.requireCredited(0)
		const otherUUID = "3f2b8c1e-5a4d-4e7f-9b6a-0c1d2e3f4a5b"
		require.Equal(f.t, "settled", f.importText(buildRentRow(otherUUID, f.getTime().Add(-time.Hour))))
		f.requireCredited(100)
	})
}

// Expected: the answer accepts the open hold. It could also be a repeated answer to the hold that has ended.
func TestKnownIssueFirstAnswerWithAnEarlyCreationTimeIsRefusedIfAnEndedHoldFitsIt(t *testing.T) {
	f := startXMLFixture(t)
	f.options.IsHeld = true
	require.Equal(t, "held", f.importText(f.buildPayment("a", firstSeriesPayment, "1")))
	f.advanceTime(2 * time.Hour)
	f.advanceTimeAsPayee(time.Minute)
	require.Equal(t, "held", f.importAsOtherPayer(f.buildPayment("a", secondSeriesPayment, "7")))
	answer := buildAnswersAt(f.getTime().Add(-zonelessError), secondReferences+"<TxSts>ACCP</TxSts>")
	require.Contains(t, f.importText(answer), "fits 2 payments")
	f.requireCredited(0)
}

// Expected: the third import is a final conflict. It adopts the journaled future creation time instead.
func TestKnownIssueConflictStaysPendingAfterAnExportWithAFutureCreationTime(t *testing.T) {
	f := startXMLFixture(t)
	now := f.getTime()
	importExport := func(offset time.Duration, amount string) string {
		return f.importText(buildExport(now.Add(offset), transactionID+firstUETR, amount))
	}
	require.Equal(t, "settled", importExport(-time.Hour, "1"))
	require.Equal(t, "pending conflict", importExport(2*time.Hour, "2"))
	require.Equal(t, "pending conflict", importExport(-time.Minute, "2"))
	f.advanceTime(3 * time.Hour)
	require.Equal(t, "conflict", importExport(-time.Minute, "2"))
	f.requireCredited(100)
}
