package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
	"github.com/wickerline/wickerline/test/e2e/faultyvalidator"
)

// startEpochWithStake gives the last firm stake, and returns the first block of that epoch.
func startEpochWithStake(t *testing.T, network *apitest.Network, stake uint64) (first *chain.CommittedBlock) {
	action := governance.Action{Kind: governance.SetStake, Name: ledgertest.GetFirmName(3), Stake: stake}
	timeMs := network.CommitBlock().Header.TimeMs
	operation, err := ledgertest.BuildGovernance(network.ChainID, action.Name, timeMs, 4, nil, action)
	require.NoError(t, err)
	require.Equal(t, chain.OutcomeSettled, network.CommitBlock(network.SignBatch(0, operation)).Results[0].Outcome)
	for range network.Genesis.PipelineDepth {
		first = network.CommitBlock()
	}
	return first
}

// retireGenesisKeys leaves the signers of the earlier blocks less than one third of the stake.
func retireGenesisKeys(t *testing.T, network *apitest.Network) *chain.CommittedBlock {
	return startEpochWithStake(t, network, 1000*network.Genesis.Firms[0].Stake)
}

func newCurrentClient(t *testing.T, config client.Config) *client.Client {
	c := apitest.NewClient(t, config)
	_, err := c.GetCommit(client.WithMinHeight(t.Context(), 1), 0)
	require.NoError(t, err)
	return c
}

func TestVerifierThatHasSeenAnEpochEndRefusesItsForgedReceipt(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		faulty := faultyvalidator.Start(t, "ended epoch misstates an older operation in a lookup")
		config := faulty.GetClientConfig(faulty.HonestEndpoint)
		c := newCurrentClient(t, config)
		response, err := newServiceClient(t, faulty.FaultyEndpoint).
			GetOperationStatus(t.Context(), new(apiv1.GetOperationStatusRequest))
		require.NoError(t, err)
		forged, err := codec.Decode(response.GetReceipt(), chain.ReadReceipt)
		require.NoError(t, err)
		require.ErrorIs(t, config.Verifier.VerifyReceipt(forged), client.ErrRetiredKeys)
		_, err = client.ConfirmReceipt(t.Context(), c, forged)
		require.ErrorContains(t, err, "is not in the chain")

		// The stated limit: without a later block, those keys are the only root of trust. A new client asks for one.
		config = faulty.GetClientConfig(faulty.HonestEndpoint)
		require.NoError(t, config.Verifier.VerifyReceipt(forged))
		_, err = client.ConfirmReceipt(t.Context(), apitest.NewClient(t, config), forged)
		require.ErrorContains(t, err, "is not in the chain")
	})
}

func TestReceiptOfAnAbandonedBranchIsNotConfirmed(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for _, version := range []uint32{4, chain.LatestProtocolVersion} {
			network := apitest.Start(t, apitest.Options{ProtocolVersion: version})
			kept := network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 1))).BuildReceipt(0)
			network.CommitBlock()
			config := network.GetClientConfig(0)
			header, abandoned := *kept.Commit.Header, *kept
			header.TimeMs++
			abandoned.Commit = chain.Commit{
				Header: &header, Certificate: network.CertifyHeader(&header, config.Verifier.GetLatestEpoch()),
			}
			require.NoError(t, config.Verifier.VerifyReceipt(&abandoned))
			c := apitest.NewClient(t, config)
			_, err := client.ConfirmReceipt(t.Context(), c, &abandoned)
			require.ErrorContains(t, err, "at height 2")
			_, err = client.ConfirmReceipt(t.Context(), c, kept)
			require.NoError(t, err)
		}
	})
}

func TestReceiptOfRetiredKeysIsConfirmedAfterEveryValidatorHasPrunedItsBlock(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 1}})
		stored := network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 1))).BuildReceipt(0)
		height := retireGenesisKeys(t, network).Header.Height
		for _, validator := range network.Validators {
			validator.PruneBlocks(height)
		}
		config := network.GetClientConfig(0)
		c := newCurrentClient(t, config)
		_, err := c.GetCommit(t.Context(), stored.Commit.Header.Height)
		require.ErrorIs(t, err, client.ErrPruned)

		file, err := config.Verifier.ExportReceipt(stored)
		require.NoError(t, err)
		_, err = config.Verifier.ImportReceipt(file)
		var retired *client.RetiredKeysError
		require.ErrorAs(t, err, &retired)
		confirmed, err := client.ConfirmReceipt(t.Context(), c, retired.Unconfirmed)
		require.NoError(t, err)
		require.EqualValues(t, 2, codec.Encode(confirmed)[0])
		file, err = config.Verifier.ExportReceipt(confirmed)
		require.NoError(t, err)
		for _, verifier := range []*client.Verifier{config.Verifier, network.GetClientConfig(0).Verifier} {
			imported, err := verifier.ImportReceipt(file)
			require.NoError(t, err)
			require.Equal(t, stored.Commit.Header, imported.Commit.Header)
		}

		encoded := codec.Encode(confirmed)
		for index := range encoded {
			encoded[index] ^= 1
			if altered, err := codec.Decode(encoded, chain.ReadReceipt); err == nil {
				require.Error(t, config.Verifier.VerifyReceipt(altered), "byte %d", index)
			}
			encoded[index] ^= 1
		}
	})
}

func TestReceiptStaysValidOfflineWhileItsSignersKeepTheirStake(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		receipt := network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 1))).BuildReceipt(0)
		startEpochWithStake(t, network, network.Genesis.Firms[0].Stake+1)
		config := network.GetClientConfig(0)
		newCurrentClient(t, config)
		require.NoError(t, config.Verifier.VerifyReceipt(receipt))
	})
}

// proofCountingServer is a blockFailingServer that forwards and counts the requests for ancestry proofs.
type proofCountingServer struct {
	blockFailingServer
	proofCount atomic.Int64
}

func (s *proofCountingServer) GetAncestryProof(
	ctx context.Context, request *apiv1.GetAncestryProofRequest,
) (*apiv1.GetAncestryProofResponse, error) {
	s.proofCount.Add(1)
	return s.source.GetAncestryProof(ctx, request)
}

func TestBlocksOfRetiredKeysNeedNoEpochStartAndOneProofPerWindow(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		for range 300 {
			network.CommitBlock()
		}
		server := new(proofCountingServer)
		server.source = newServiceClient(t, network.Validators[0].GetAddress())
		server.failingHeight = retireGenesisKeys(t, network).Header.Height
		network.CommitBlock()
		config := getConfigWithEndpoints(network, startMockService(t, server))
		c := newCurrentClient(t, config)
		for height := uint64(1); height < server.failingHeight; height++ {
			commit, err := c.GetCommit(t.Context(), height)
			require.NoError(t, err)
			require.NoError(t, config.Verifier.VerifyCommit(commit))
		}
		const windowCount, headerProofCount = 2, chain.MountainRangeLag - 2
		require.EqualValues(t, windowCount+headerProofCount, server.proofCount.Load())
	})
}
