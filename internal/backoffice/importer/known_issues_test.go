package importer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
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

// Expected: the second payment is a possible duplicate, as it is once the index has any such TxId.
func TestKnownIssueFirstBlindedDigitsMissAnOverlappingUETR(t *testing.T) {
	runWithFixture(t, "first TxId", func(f *fixture) {
		digits := "<TxId>" + strings.ReplaceAll(firstUETRText, "-", "") + "</TxId>"
		concurrent := f.validate(f.buildPayment("a", digits+secondUETR, "1"))
		require.Equal(f.t, "settled", f.importID(firstUETRText))
		require.Equal(f.t, "settled", f.submitFile(concurrent))
	})
}
