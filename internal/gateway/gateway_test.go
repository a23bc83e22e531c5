package gateway

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestDescriptionHasExactlyTheRoutes(t *testing.T) {
	description, err := loadDescription()
	require.NoError(t, err)
	require.NoError(t, description.Validate(t.Context()))
	operationCount := 0
	for _, item := range description.Paths.Map() {
		operationCount += len(item.Operations())
	}
	require.Len(t, routes, operationCount)
	for _, r := range routes {
		method, path, _ := strings.Cut(r.pattern, " ")
		operation := description.Paths.Value(path).GetOperation(method)
		var parameters []string
		for _, parameter := range operation.Parameters {
			if parameter.Value.In == "query" {
				parameters = append(parameters, parameter.Value.Name)
			}
		}
		require.ElementsMatch(t, r.parameters, parameters, r.pattern)
		require.Equal(t, r.rights == 0, operation.Security != nil, r.pattern)
		require.Equal(t, r.rights == rightPay, strings.Contains(operation.Summary, `right "pay"`), r.pattern)
	}
}

func TestEveryOperationNeedsItsOwnRight(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		body := formatJSON(t, buildInput("a", "1"))
		for _, r := range routes {
			method, path, _ := strings.Cut(strings.NewReplacer("{id}", "a", "{reference}", "a").Replace(r.pattern), " ")
			if !strings.HasPrefix(path, "/v1/") && path != "/metrics" {
				require.Less(t, i.sendRequest(method, path, "", "").statusCode, http.StatusMultipleChoices)
				continue
			}
			otherToken := readToken
			if method == http.MethodGet || path == "/v1/status-requests" {
				otherToken = payToken
			}
			require.Equal(t, http.StatusUnauthorized, i.sendRequest(method, path, "", body).statusCode)
			require.Equal(t, http.StatusUnauthorized, i.sendRequest(method, path, payToken+"x", body).statusCode)
			require.Equal(t, http.StatusForbidden, i.sendRequest(method, path, otherToken, body).statusCode)
		}
		i.requireCredited(0)
	})
}

func TestFirstLoadCreatesPrivateTokens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens")
	created, err := LoadTokens(path)
	require.NoError(t, err)
	require.Len(t, created, 2)
	require.ErrorIs(t, createTokenFile(path), os.ErrExist, "as for an instance that starts at the same time")
	loaded, err := LoadTokens(path)
	require.NoError(t, err)
	require.Equal(t, created, loaded)
	require.NoError(t, os.Chmod(path, 0o644))
	_, err = LoadTokens(path)
	require.ErrorContains(t, err, path)
	for _, text := range []string{"", "# comment", "pay short", "admin " + payToken, payToken} {
		_, err = parseTokens(text)
		require.Error(t, err, text)
		require.NotContains(t, err.Error(), payToken)
	}
}

func TestGatewayWithoutAQuorumIsNotReady(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		network.HasNoQuorum.Store(true)
		i := launchInstance(t, network, 0)
		require.Equal(t, http.StatusOK, i.sendRequest("GET", "/healthz", "", "").statusCode)
		require.Equal(t, http.StatusServiceUnavailable, i.sendRequest("GET", "/readyz", "", "").statusCode)
		require.Equal(t, http.StatusServiceUnavailable, i.sendPayment(buildInput("a", "1"), "").statusCode)
		network.HasNoQuorum.Store(false)
		apitest.WaitUntil(t, func() bool { return i.sendRequest("GET", "/readyz", "", "").statusCode == http.StatusOK })
		i.requireCredited(0)
	})
}

func TestOverloadIsRefusedBeforeTheSubmission(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		// Leaves too little beside the body.
		const reservedBytes = memoryBudgetBytes - requestCostBytes - paymentCostBytes
		require.True(t, i.memory.TryAcquire(reservedBytes))
		require.Equal(t, http.StatusServiceUnavailable, i.sendPayment(buildInput("a", "1"), "").statusCode)
		i.memory.Release(reservedBytes)
		decodeResponse[resultView](t, i.sendPayment(buildInput("a", "2"), ""), http.StatusOK)
		i.requireCredited(200)
		apitest.WaitUntil(t, func() bool { return i.memory.TryAcquire(memoryBudgetBytes) })
		require.Equal(t, http.StatusOK, i.sendRequest("GET", "/readyz", "", "").statusCode)
	})
}

func TestGatewayAsksForARestartOnceTheEncryptionKeyIsReplaced(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, key := startNetwork(t), ledgertest.DeriveKey("encryption")
		i := startInstance(t, network, 0)
		network.CommitVote(t, []*chain.PrivateKey{key, ledgertest.GetPaymentKey("firm-000")},
			governance.Action{Kind: governance.SetEncryptionKey, Name: "firm-000", Key: key.GetPublicKey()})
		apitest.WaitUntil(t, func() bool { return i.sendRequest("GET", "/readyz", "", "").statusCode != http.StatusOK })
		for _, received := range []response{i.sendPayment(buildInput("a", "1"), ""), i.requestEvents("", "wait=0s")} {
			refusal := decodeResponse[requestError](t, received, http.StatusServiceUnavailable)
			require.Contains(t, refusal.Message, "restart the gateway with the firm's present")
		}
		restarted := launchInstance(t, network, 0)
		apitest.WaitUntil(t, func() bool {
			return strings.Contains(string(restarted.sendRequest("GET", "/readyz", "", "").body), "encryption key")
		})
		startInstance(t, network, 0, func(config *Config) { // One with a read-only key serves reads.
			config.FindKeyRole = func(context.Context, chain.Member) (chain.KeyRole, error) {
				return chain.KeyRole{IsReadOnly: true}, nil
			}
		})
	})
}
