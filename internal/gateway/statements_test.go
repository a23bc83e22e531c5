package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestAmountThatCamt053CannotHoldGetsAnErrorResponse(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const account = "firm-000/token"
		network := startNetwork(t)
		key := ledgertest.GetPaymentKey(ledgertest.Issuer)
		network.CommitVote(t, []*chain.PrivateKey{key},
			governance.Action{Kind: governance.AddCurrency, Name: "XTK", Value: 6},
			governance.Action{
				Kind: governance.SetIssuer, Name: ledgertest.Issuer, Currencies: []string{"EUR", "XTK"},
				PaymentKeys: []chain.PublicKey{key.GetPublicKey()},
			})
		issueAmount := func(amount int64) {
			issue := client.NewOperation(client.KindIssue)
			issue.Credit, issue.Currency, issue.Amount = account, "XTK", amount
			batch, err := ledgertest.SignLatestBatch(network.ChainID, ledgertest.Issuer, key,
				time.Now().Add(time.Minute).UnixMilli(), []chain.Operation{issue})
			require.NoError(t, err)
			require.True(t, network.CommitBlock(batch).Results[0].IsApplied())
		}
		i := startInstance(t, network, 0)
		path := "/v1/statements?account=" + account
		opening := client.NewOperation(client.KindOpenAccount)
		opening.Credit, opening.Currency = account, "XTK"
		require.True(t, network.CommitBlock(network.SignBatch(0, opening)).Results[0].IsApplied())
		issueAmount(10)
		require.Equal(t, http.StatusAccepted, i.sendRequest("GET", path, readToken, "", "Accept", mediaTypeXML).statusCode)
		issueAmount(1)
		refusal := i.sendRequest("GET", path, readToken, "", "Accept", mediaTypeXML)
		require.Equal(t, http.StatusNotAcceptable, refusal.statusCode)
		require.Contains(t, string(refusal.body), "use CSV")
		require.Contains(t, string(i.sendRequest("GET", path, readToken, "").body), "0.000011")
	})
}

func TestStatementThatFailsBeforeItsFirstBytesGetsAStatusCode(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		d := startWithDependencies(t)
		require.Equal(t, http.StatusOK, d.sendPayment(buildInput("a", "1"), "").statusCode)
		require.NoError(t, d.index.WaitForHeight(t.Context(), d.client.GetVerifiedHeight()))
		ctx, cancel := context.WithCancel(t.Context())
		statement, err := d.index.BuildStatement(ctx, debitAccount, history.Period{})
		require.NoError(t, err)
		cancel() // The reading of its entries now fails.
		for _, mediaType := range []string{"text/csv", mediaTypeXML} {
			recorder, request := streamRecorder{httptest.NewRecorder()}, httptest.NewRequestWithContext(ctx, "GET", "/", nil)
			request.Header.Set("Accept", mediaType)
			err := d.writeStatement(&call{writer: recorder, request: request}, statement, report.StatementFormat{Zone: time.UTC})
			require.ErrorIs(t, err, context.Canceled)
			writeError(recorder, convertError(err))
			require.Equal(t, http.StatusServiceUnavailable, recorder.Code)
		}
	})
}
