package importer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/store"
)

func TestAcceptedHoldIsReturnedAfterItsOpeningIsPruned(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{Store: store.Options{SegmentBytes: 4096}})
	f.options.IsHeld = true
	f.options.HoldLifetime = 20 * day
	require.Equal(t, "held", f.importText(buildCreditTransfer(time.Now(), transactionID, "")))
	f.options.IsHeld = false
	hold, err := f.options.Client.GetPayment(t.Context(), "firm-000", "1")
	require.NoError(t, err)
	f.passTime(10 * day)
	for range 50 {
		f.CommitBlock()
	}
	f.useClient(1, nil)
	f.runIndex()
	for _, validator := range f.Validators {
		require.NoError(t, validator.Store.Prune(f.options.Client.GetVerifiedHeight()-10))
	}
	refund := buildReturn(f.getTime().Add(-time.Minute), "<OrgnlTxId>1</OrgnlTxId>", "0.25")
	require.Contains(t, f.importText(refund), "is an open hold")
	accept, err := chain.BuildAccept("accept", f.getTime().UnixMilli(), hold)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeSettled, f.commitOperation(1, accept).Outcome)
	require.Equal(t, "settled", f.importText(refund))
	require.Equal(t, "settled earlier", f.importText(refund))
	f.requireCredited(0)
}

func TestReturnOfAReusedIDIsAnotherPayment(t *testing.T) {
	for name, expected := range map[string]struct {
		returnDelay time.Duration
		outcome     string
	}{"forgotten return": {0, "settled"}, "remembered return": {6 * day, "conflict"}} {
		t.Run(name, func(t *testing.T) {
			f := startXMLFixture(t)
			importReturn := func(returnID, customer string) string {
				f.useClient(1, nil)
				return f.importText(buildReturn(f.getTime().Add(-time.Minute),
					returnID+"<OrgnlEndToEndId>"+customer+"</OrgnlEndToEndId>", "1"))
			}
			require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
			f.passTime(expected.returnDelay)
			require.Equal(t, "settled", importReturn("", "a"))
			f.passTime(9*day - expected.returnDelay)
			require.Equal(t, "settled", f.importText(f.buildPayment("b", transactionID, "1")))
			require.Equal(t, expected.outcome, importReturn("", "b"))
			if expected.outcome == "conflict" {
				require.Equal(t, "settled", importReturn("<RtrId>r2</RtrId>", "b"))
			}
			f.requireCredited(0)
		})
	}
}

func TestReturnIsInvalidUnderProtocolV1(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV1})
	f.publishMemos()
	require.Equal(t, "settled", f.importText(buildCreditTransfer(time.Now(), transactionID, "")))
	f.useClient(1, func(config *client.Config) { config.PublicMemos = true })
	require.Contains(t, f.importText(buildReturn(time.Now(), "<OrgnlTxId>1</OrgnlTxId>", "0.25")), "has no returns")
}
