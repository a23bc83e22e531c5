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

// Expected: the conflict of a TxId is final, so the first file keeps that result after the reissue under a UETR.
func TestKnownIssueConflictOfATransactionIDTurnsIntoItsReissuesResult(t *testing.T) {
	f := startXMLFixture(t)
	require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
	text := f.buildPayment("b", transactionID, "2")
	require.Equal(t, "conflict", f.importText(text))
	require.Equal(t, "settled", f.importText(f.buildPayment("b", transactionID+firstUETR, "2")))
	require.Equal(t, "settled earlier", f.importText(text))
	f.requireCredited(300)
}
