package importer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

func TestAcceptedHoldIsReturnedAfterItsOpeningIsPruned(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 4096}})
		f.options.IsHeld = true
		f.options.HoldLifetime = 20 * day
		require.Equal(t, "held", f.importText(buildCreditTransfer(time.Now(), transactionID, "")))
		f.options.IsHeld = false
		hold, err := f.config.Client.GetPayment(t.Context(), "firm-000", "1")
		require.NoError(t, err)
		f.passTime(10 * day)
		for range 50 {
			f.CommitBlock()
		}
		f.useClient(1, nil)
		f.runIndex()
		for _, validator := range f.Validators {
			require.NoError(t, validator.Store.Prune(f.config.Client.GetVerifiedHeight()-10))
		}
		refund := buildReturn(f.GetTime().Add(-time.Minute), "<OrgnlTxId>1</OrgnlTxId>", "0.25")
		require.Contains(t, f.importText(refund), "is an open hold")
		accept, err := chain.BuildAccept("accept", f.GetTime().UnixMilli(), hold)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeSettled, f.commitOperation(1, accept).Outcome)
		require.Equal(t, "settled", f.importText(refund))
		require.Equal(t, "settled earlier", f.importText(refund))
		f.requireCredited(0)
	})
}

func TestReturnOfAReusedIDIsAnotherPayment(t *testing.T) {
	for name, returnDelay := range map[string]time.Duration{"forgotten return": 0, "remembered return": 6 * day} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			f := startXMLFixture(t)
			importReturn := func(returnID, customer string) string {
				f.useClient(1, nil)
				return f.importText(buildReturn(f.GetTime().Add(-time.Minute),
					returnID+"<OrgnlEndToEndId>"+customer+"</OrgnlEndToEndId>", "1"))
			}
			require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
			f.passTime(returnDelay)
			require.Equal(t, "settled", importReturn("", "a"))
			f.passTime(9*day - returnDelay)
			reuse := f.buildKeylessPayment(f.buildPayment("b", transactionID, "1"), false)
			require.True(t, f.commitOperation(0, reuse).IsApplied())
			require.Equal(t, possibleDuplicateText, importReturn("", "b"))
			require.Equal(t, "settled", importReturn("<RtrId>r2</RtrId>", "b"))
			f.requireCredited(0)
		})
	}
}
