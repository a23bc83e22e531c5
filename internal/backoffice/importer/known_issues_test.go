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

// Expected: the lookup shows no failure, since the UETR names a payment that has settled.
func TestKnownIssueReceiptOfALinkedIdentifierSaysCancelled(t *testing.T) {
	runWithFixture(t, "UETR", func(f *fixture) {
		createdAt := f.GetTime()
		require.Equal(f.t, "settled", f.importText(buildCreditTransfer(createdAt, transactionID, "")))
		f.passTime(month)
		require.Equal(f.t, "settled earlier", f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
		receipt, err := f.config.Client.GetOperationStatus(f.t.Context(),
			client.LookupKey{Signer: f.config.Signer, ID: firstUETRText})
		require.NoError(f.t, err)
		require.Equal(f.t, client.OutcomeCancelled, receipt.Result.Outcome)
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

// Expected: the second payment is a possible duplicate, as it is once the index has any such TxId.
func TestKnownIssueFirstBlindedDigitsMissAnOverlappingUETR(t *testing.T) {
	runWithFixture(t, "first TxId", func(f *fixture) {
		digits := "<TxId>" + strings.ReplaceAll(firstUETRText, "-", "") + "</TxId>"
		concurrent := f.validate(f.buildPayment("a", digits+secondUETR, "1"))
		require.Equal(f.t, "settled", f.importID(firstUETRText))
		require.Equal(f.t, "settled", f.submitFile(concurrent))
	})
}
