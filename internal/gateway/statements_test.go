package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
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
