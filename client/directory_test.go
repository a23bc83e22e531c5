package client_test

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// getFallbackConfig lists only the first validator. The network's dialer reaches no peer port.
func getFallbackConfig(network *apitest.Network, cacheFile string) client.Config {
	config := network.GetClientConfig(0)
	config.Endpoints, config.DisableFallback, config.CacheFile = config.Endpoints[:1], false, cacheFile
	return config
}

func TestClientAndItsSuccessorFallBackOnPublishedAddresses(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, cacheFile := apitest.Start(t, apitest.Options{}), filepath.Join(t.TempDir(), "new", "cache.json")
		network.CommitContinuously(blockInterval)
		first := apitest.NewClient(t, getFallbackConfig(network, cacheFile))
		require.NoError(t, first.WaitUntilReady(t.Context()))
		network.Validators[0].Stop()
		requireSettled(t, startSubmission(t, first, apitest.NewTransfer(0, 1)))
		first.Close()

		second := apitest.NewClient(t, getFallbackConfig(network, cacheFile))
		requireSettled(t, startSubmission(t, second, apitest.NewTransfer(0, 1)))
		requireDebited(t, second, 2)
	})
}

func TestCacheTellsAnOfflineVerifierThatAnEpochHasEnded(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, cacheFile := apitest.Start(t, apitest.Options{}), filepath.Join(t.TempDir(), "cache.json")
		rotateConsensusKey(t, network, 1)
		c := apitest.NewClient(t, getFallbackConfig(network, cacheFile))
		requireDebited(t, c, 0)
		c.Close()

		verifier := network.GetClientConfig(0).Verifier
		genesisEpoch := verifier.GetLatestEpoch()
		header := &chain.Header{ChainID: network.ChainID, Height: 1000, EpochHash: genesisEpoch.GetHash()}
		verifier.LoadCache(cacheFile)
		require.Error(
			t,
			verifier.VerifyCommit(client.Commit{Header: header, Certificate: network.CertifyHeader(header, genesisEpoch)}),
		)
	})
}

type addressServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	addresses []*apiv1.ApiAddress
}

func (s *addressServer) ListApiAddresses(
	context.Context,
	*apiv1.ListApiAddressesRequest,
) (*apiv1.ListApiAddressesResponse, error) {
	return &apiv1.ListApiAddressesResponse{Addresses: s.addresses}, nil
}

func TestOnlyAnAddressSignedByTheFirmsConsensusKeyIsDialed(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, server := apitest.Start(t, apitest.Options{}), new(addressServer)
		publish := func(chainID chain.Hash, firm, keyOwner, url string) *chain.APIAddress {
			record, err := chain.SignAPIAddress(chainID, firm, url, 1, ledgertest.GetConsensusKey(keyOwner))
			require.NoError(t, err)
			return record
		}
		altered := publish(network.ChainID, "firm-000", "firm-000", "http://localhost:0")
		altered.URL = "http://localhost:100"
		for _, record := range []*chain.APIAddress{
			altered, publish(network.ChainID, "firm-002", "firm-003", "http://localhost:101"),
			publish(chain.Hash{1}, "firm-003", "firm-003", "http://localhost:102"),
			publish(network.ChainID, "non-member", "non-member", "http://localhost:103"),
			publish(network.ChainID, "firm-001", "firm-001", "http://localhost:1"),
		} {
			server.addresses = append(server.addresses, &apiv1.ApiAddress{Record: codec.Encode(record)})
		}
		config, url := getFallbackConfig(network, ""), startMockService(t, server)
		var dialed sync.Map
		dialValidator := config.DialContext
		config.Endpoints = []string{url}
		config.DialContext = func(ctx context.Context, networkName, address string) (net.Conn, error) {
			if "http://"+address == url {
				return apitest.DialContext(ctx, networkName, address)
			}
			dialed.Store(address, true)
			return dialValidator(ctx, networkName, address)
		}
		requireDebited(t, apitest.NewClient(t, config), 0)
		for address := range dialed.Range {
			require.NotRegexp(t, `^localhost:10\d$`, address)
		}
	})
}
