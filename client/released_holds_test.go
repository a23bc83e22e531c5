package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

func TestReceiptOfAReleasedHoldDoesNotSaySettled(t *testing.T) {
	p := startHoldParties(t, chain.LatestProtocolVersion)
	rejected := p.openHold("rejected", time.Hour)
	accepted := p.openHold("accepted", time.Hour)
	expired := p.openHold("expired", time.Minute)
	open := p.openHold("open", time.Hour)
	p.answer(client.NewReject(rejected))
	p.answer(client.NewAccept(accepted))
	p.passTime(2 * time.Minute)
	for hold, expected := range map[client.Operation]client.Outcome{
		rejected: client.OutcomeReleased, expired: client.OutcomeReleased,
		accepted: client.OutcomeSettled, open: client.OutcomeSettled,
	} {
		retry, err := p.payer.Submit(t.Context(), hold)
		require.NoError(t, err)
		lookup, err := p.payer.GetOperationStatus(t.Context(), client.LookupKey{Signer: payerFirm, ID: hold.ID})
		require.NoError(t, err)
		cancel, err := p.payer.Cancel(t.Context(), hold.ID, hold.CreatedAtMs)
		require.NoError(t, err)
		verifier, err := client.NewVerifier(p.network.Genesis)
		require.NoError(t, err)
		for _, receipt := range []*client.Receipt{retry, lookup, cancel} {
			require.Equal(t, expected, receipt.Result.Outcome, "%s %s", receipt.Operation.Kind, hold.ID)
			file, err := verifier.ExportReceipt(receipt)
			require.NoError(t, err)
			imported, err := verifier.ImportReceipt(file)
			require.NoError(t, err)
			require.Equal(t, client.OutcomeSettled, imported.Result.Outcome)
		}
		require.Len(t, client.DecryptEntries(retry, payerFirm, nil), 1)
	}
}

func TestRetryOfAHoldWhoseEndIsNotRecordedHasAnUnknownOutcome(t *testing.T) {
	p := startHoldParties(t, chain.ProtocolV2)
	hold := p.openHold("expired", time.Minute)
	p.passTime(2 * time.Minute)
	_, err := p.payer.Submit(t.Context(), hold)
	var unknown *client.HoldStateError
	require.ErrorAs(t, err, &unknown)
	require.Equal(t, hold.ID, unknown.Receipt.Operation.ID)
}
