package importer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

// Expected: the SDK's transfer gets no final failure, since the UETR names a payment that has settled.
func TestKnownIssueSDKReportsANewIdentifierOfAForgottenPaymentAsCancelled(t *testing.T) {
	runWithFixture(t, "UETR", func(f *fixture) {
		require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
		f.passTime(month)
		require.Equal(f.t, possibleDuplicateText, f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
		transfer := client.NewTransfer(debitAccount, creditAccount, 100, "EUR")
		transfer.ID, transfer.CreatedAtMs = firstUETRText, f.GetTime().UnixMilli()
		receipt, err := f.config.Client.Submit(f.t.Context(), transfer)
		require.NoError(f.t, err)
		require.Equal(f.t, client.OutcomeCancelled, receipt.Result.OriginalOutcome)
		f.requireCredited(100)
	})
}

// Expected: the return is refused, as it is if SttlmAcct is the account of a third firm.
func TestKnownIssueReturnIgnoresAParticipantsSettlementAccount(t *testing.T) {
	runWithFixture(t, "without agents", func(f *fixture) {
		key := ledgertest.GetPaymentKey("corner")
		admission := f.commitChange([]*chain.PrivateKey{key},
			governance.Action{Kind: governance.SetQuota, Name: "disk_budget", Value: 1 << 50},
			governance.Action{
				Kind: governance.AdmitParticipant, Name: "corner", Member: "firm-002",
				PaymentKeys: []chain.PublicKey{key.GetPublicKey()},
			})
		require.Equal(f.t, client.OutcomeSettled, admission.Outcome)
		f.receivePayment()
		f.options.Agents = nil
		text := buildBareReturn(f.GetTime(), "<RtrId>r-1</RtrId>"+originalReference, "0.01")
		require.Equal(f.t, "settled", f.importText(strings.Replace(text, "</GrpHdr>",
			"<SttlmInf><SttlmAcct><Id><Othr><Id>corner/main</Id></Othr></Id></SttlmAcct></SttlmInf></GrpHdr>", 1)))
	})
}
