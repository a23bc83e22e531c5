package api_test

import (
	"crypto/tls"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// addSecondKey gives firm-001 another payment key.
func addSecondKey(t *testing.T, network *apitest.Network) *chain.PrivateKey {
	key := chain.GeneratePrivateKey()
	change, err := ledgertest.BuildGovernance(network.ChainID, "add", time.Now().UnixMilli(), 4,
		[]*chain.PrivateKey{key}, governance.Action{
			Kind: governance.SetPaymentKeys, Name: "firm-001",
			PaymentKeys: []chain.PublicKey{ledgertest.GetPaymentKey("firm-001").GetPublicKey(), key.GetPublicKey()},
		})
	require.NoError(t, err)
	network.CommitBlock(network.SignBatch(0, change))
	return key
}

func TestOneKeyCannotExhaustTheLimitsOfItsFirmsOtherKeys(t *testing.T) {
	t.Parallel()
	// Each attempt opens a connection, and leaves it and its call open.
	type attempt func(t *testing.T, network *apitest.Network, key *chain.PrivateKey) error
	connect := func(t *testing.T, network *apitest.Network, key *chain.PrivateKey) apiv1.SettlementServiceClient {
		return newService(t, network.Validators[0], "firm-001", key)
	}
	read := func(t *testing.T, network *apitest.Network, key *chain.PrivateKey) error {
		return readStatus(t, connect(t, network, key))
	}
	submit := func(t *testing.T, network *apitest.Network, key *chain.PrivateKey) error {
		batch, err := chain.SignBatch(network.ChainID, "firm-001", key, time.Now().Add(time.Hour).UnixMilli(),
			[]chain.Operation{apitest.NewTransfer(1, 1)})
		require.NoError(t, err)
		pendingCount, ended := network.GetPendingCount(), make(chan error, 1)
		service := connect(t, network, key)
		go func() {
			_, err := service.Submit(t.Context(), &apiv1.SubmitRequest{Batch: batch.Encoded, WaitMs: 60_000})
			ended <- err
		}()
		apitest.WaitUntil(t, func() bool { return len(ended) > 0 || network.GetPendingCount() > pendingCount })
		if len(ended) > 0 {
			return <-ended
		}
		return nil
	}
	subscribe := func(t *testing.T, network *apitest.Network, key *chain.PrivateKey) error {
		stream, err := connect(t, network, key).StreamBlocks(t.Context(), &apiv1.StreamBlocksRequest{FromHeight: 1})
		require.NoError(t, err)
		stream.Receive()
		return stream.Err()
	}
	for name, test := range map[string]struct {
		limits  api.Limits
		attempt attempt
	}{
		"connections":         {api.Limits{Connections: 8}, read},
		"requests per second": {api.Limits{RequestsPerSecond: 1}, read},
		"concurrent requests": {api.Limits{ConcurrentRequests: 8}, submit},
		"waiting batches":     {api.Limits{WaitingBatches: 8}, submit},
		"subscriptions":       {api.Limits{Subscriptions: 8}, subscribe},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			apitest.RunInVirtualTime(t, func(t *testing.T) {
				network := startTLSNetwork(t, test.limits)
				secondKey := addSecondKey(t, network)
				var err error
				for attemptCount := 0; err == nil && attemptCount < 100; attemptCount++ {
					err = test.attempt(t, network, secondKey)
				}
				require.Error(t, err)
				require.NoError(t, test.attempt(t, network, ledgertest.GetPaymentKey("firm-001")))
			})
		})
	}
}

func TestRemoteHolderOfTheOnlyPaymentKeyCannotLockOutTheValidatorsMachine(t *testing.T) {
	t.Parallel()
	for name, limits := range map[string]api.Limits{"connections": {Connections: 8}, "requests": {RequestsPerSecond: 1}} {
		t.Run(name, func(t *testing.T) {
			apitest.RunInVirtualTime(t, func(t *testing.T) {
				network := startTLSNetwork(t, limits)
				var err error
				for attemptCount := 0; err == nil && attemptCount < 100; attemptCount++ {
					err = readStatus(t, newRemoteService(t, network, "firm-001"))
				}
				require.Error(t, err)
				request := &apiv1.SubmitRequest{Batch: network.SignBatch(1, apitest.NewTransfer(1, 1)).Encoded, NoWait: true}
				_, err = newFirmService(t, network, 1).Submit(t.Context(), request)
				require.NoError(t, err)
			})
		})
	}
}

// newRemoteService is newFirmService for a client on another machine than the validator's.
func newRemoteService(t *testing.T, network *apitest.Network, firm string) apiv1.SettlementServiceClient {
	certificate, err := credential.BuildCertificate(firm, ledgertest.GetPaymentKey(firm))
	require.NoError(t, err)
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true}
	httpClient := apitest.NewHTTPClient(t, &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: config})
	address := strings.Replace(network.Validators[0].GetAddress(), "127.0.0.1", apitest.RemoteClientHost, 1)
	return apiv1.NewSettlementServiceClient(httpClient, "https://"+address)
}

// Expected: the firm can connect from any machine, whatever another holder of its only payment key does.
func TestKnownIssueHolderOfTheOnlyPaymentKeyCanTakeEveryConnection(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const connectionLimit = 8
		network := startTLSNetwork(t, api.Limits{Connections: connectionLimit})
		readAs := func(firm string) error { return readStatus(t, newRemoteService(t, network, firm)) }
		for range connectionLimit {
			require.NoError(t, readAs("firm-001"))
		}
		require.Error(t, readAs("firm-001"))
		require.NoError(t, readAs("firm-002"))
	})
}

func TestOneKeyCannotExhaustTheCallMemoryOfItsFirmsOtherKeys(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{})
		certificate, err := credential.BuildCertificate("firm-001", addSecondKey(t, network))
		require.NoError(t, err)
		config := &tls.Config{Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true}
		// An open reflection stream is charged about 1 MiB.
		httpClient := apitest.NewHTTPClient(t, &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: config})
		for err == nil {
			err = openReflectionStream(t, httpClient, network.Validators[0])
		}
		require.ErrorContains(t, err, "bytes for calls in progress")

		large := apitest.NewTransfer(1, 1)
		large.Memo = strings.Repeat("m", chain.MaxMemoBytes)
		request := &apiv1.SubmitRequest{Batch: signRepeated(network, 1, large, 400).Encoded, NoWait: true}
		_, err = newFirmService(t, network, 1).Submit(t.Context(), request)
		require.NoError(t, err)
	})
}

func TestBatchesThatAnotherKeySendsDoNotUseTheReserveOfTheKeyThatSignedThem(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{WaitingBatches: 4})
		relay := newService(t, network.Validators[0], "firm-001", addSecondKey(t, network))
		buildRequest := func() *apiv1.SubmitRequest {
			return &apiv1.SubmitRequest{Batch: network.SignBatch(1, apitest.NewTransfer(1, 1)).Encoded, WaitMs: 60_000}
		}
		for waitingCount := range 4 {
			request := buildRequest()
			go func() { _, _ = relay.Submit(t.Context(), request) }()
			apitest.WaitUntil(t, func() bool { return network.GetPendingCount() > waitingCount })
		}
		request := buildRequest()
		request.NoWait = true
		_, err := relay.Submit(t.Context(), request)
		require.ErrorContains(t, err, "waiting batches")
		_, err = newFirmService(t, network, 1).Submit(t.Context(), request)
		require.NoError(t, err)
	})
}
