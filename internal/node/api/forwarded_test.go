package api_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/sdk/proof/resultrange"
	"github.com/wickerline/wickerline/internal/validator/forwarding"
	"github.com/wickerline/wickerline/internal/validator/wire"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func newPrivateTransfer() chain.Operation {
	transfer := apitest.NewTransfer(0, 1)
	transfer.Memo = "invoice"
	return transfer
}

// startForwardingNetwork returns a network whose first validator forwards, and a client with only that endpoint.
func startForwardingNetwork(t *testing.T) (*apitest.Network, *client.Client) {
	forwarded := make(chan *chain.Batch, 16)
	interceptBatch := func(_ *apitest.Validator, batch *chain.Batch) (bool, error) {
		forwarded <- batch
		return true, nil
	}
	network := apitest.Start(t, apitest.Options{InterceptBatch: interceptBatch})
	validator, config := network.Validators[0], network.GetClientConfig(0)
	config.Endpoints = config.Endpoints[:1]
	config.DisableFallback = true
	sdk := apitest.NewClient(t, config)
	_, err := sdk.EncryptDetails(t.Context(), newPrivateTransfer()) // It reads the members' keys.
	require.NoError(t, err)
	validator.IsCutOff.Store(true)
	validator.IsNotReady.Store(true)
	validator.Credits.Store(forwarding.Credits)
	go func() {
		for {
			select {
			case batch := <-forwarded:
				for range 20 { // The client's min_height then exceeds the validator's height by far.
					network.CommitBlock()
				}
				block := network.CommitBlock(batch)
				resultRange := resultrange.Build(block, 0, len(batch.Operations))
				result := wire.BatchResult{BatchID: batch.ID, Range: resultRange}
				validator.GetForwarded().PublishResults(block.GetCommit(), []wire.BatchResult{result})
			case <-t.Context().Done():
				return
			}
		}
	}()
	return network, sdk
}

func TestValidatorThatForwardsAnswersSubmissionsWithoutTheirBlocks(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, sdk := startForwardingNetwork(t)
		service := newService(t, network.Validators[0], "", nil)
		for range 2 {
			receipt, err := sdk.Submit(t.Context(), apitest.NewTransfer(0, 1))
			require.NoError(t, err)
			require.Equal(t, chain.OutcomeSettled, receipt.Result.Outcome)
		}
		batch := network.SignBatch(0, apitest.NewTransfer(0, 1))
		response, err := service.Submit(t.Context(), &apiv1.SubmitRequest{Batch: batch.Encoded})
		require.NoError(t, err)
		require.Equal(t, apiv1.State_STATE_COMMITTED, response.GetState())
		require.Equal(t, "settled", response.GetOperations()[0].GetOutcome())
		_, err = service.GetAccount(t.Context(), &apiv1.GetAccountRequest{Name: "firm-000/account-0"})
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
	})
}

func TestForwardedResultWithAnAncestryProofReachesOnlyCallersThatVerifyOne(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		var network *apitest.Network
		var ownCommits atomic.Bool
		interceptBatch := func(validator *apitest.Validator, batch *chain.Batch) (bool, error) {
			go func() {
				block, child := network.CommitBlock(batch), network.CommitBlock()
				results := []wire.BatchResult{{BatchID: batch.ID, Range: resultrange.Build(block, 0, 1)}}
				certificate := chain.CertifyByHeaders(block.Header.Height, []*chain.Header{child.Header}, child.Certificate)
				validator.GetForwarded().PublishResults(chain.Commit{Header: block.Header, Certificate: certificate}, results)
				if ownCommits.Load() {
					validator.GetForwarded().PublishResults(block.GetCommit(), results)
				}
			}()
			return true, nil
		}
		network = apitest.Start(t, apitest.Options{InterceptBatch: interceptBatch})
		validator, config := network.Validators[0], network.GetClientConfig(0)
		config.Endpoints = config.Endpoints[:1]
		config.DisableFallback = true
		validator.IsCutOff.Store(true)
		validator.Credits.Store(forwarding.Credits)
		receipt, err := apitest.NewClient(t, config).Submit(t.Context(), apitest.NewTransfer(0, 1))
		require.NoError(t, err)
		require.NotNil(t, receipt.Commit.Certificate.Ancestry)

		ownCommits.Store(true)
		batch := network.SignBatch(0, apitest.NewTransfer(0, 1))
		response, err := newService(t, validator, "", nil).Submit(t.Context(), &apiv1.SubmitRequest{Batch: batch.Encoded})
		require.NoError(t, err)
		commit, err := codec.Decode(response.GetCommits()[0], chain.ReadCommit)
		require.NoError(t, err)
		require.Nil(t, commit.Certificate.Ancestry)
	})
}
