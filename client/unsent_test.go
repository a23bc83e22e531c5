package client_test

import (
	"crypto"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestSentOperationOfAClosedClientDoesNotMatchErrClosed(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		c := apitest.NewClient(t, network.GetClientConfig(0))
		result := startSubmission(t, c, apitest.NewTransfer(0, 1))
		waitForPendingBatches(t, network, 1)
		c.Close()
		err := (<-result).err
		require.ErrorAs(t, err, new(*client.PendingError))
		require.NotErrorIs(t, err, client.ErrClosed)
	})
}

var errTokenRemoved = errors.New("token removed")

type removableSigner struct {
	crypto.Signer
	isRemoved atomic.Bool
}

func (s *removableSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if s.isRemoved.Load() {
		return nil, errTokenRemoved
	}
	return s.Signer.Sign(random, message, options)
}

func TestSigningFailureAfterARefusalIsPending(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(blockInterval)
		config := network.GetClientConfig(0)
		signer := &removableSigner{Signer: credential.ConvertKey(config.Key)}
		server := &scriptedServer{heightSource: network.Validators[0]}
		server.buildResponse = func(batch *chain.Batch) *apiv1.SubmitStreamResponse {
			signer.isRemoved.Store(true)
			refusal := &apiv1.Refusal{Code: apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, Retryable: true}
			return &apiv1.SubmitStreamResponse{Refusals: []*apiv1.BatchRefusal{{BatchId: batch.ID[:], Refusal: refusal}}}
		}
		config.Endpoints = []string{startMockService(t, server)}
		config.DialContext = apitest.DialContext
		config.BatchLifetime = 300 * time.Millisecond
		config.KeySigner = signer
		config.Key = nil
		_, err := apitest.NewClient(t, config).Submit(t.Context(), apitest.NewTransfer(0, 1))
		require.ErrorAs(t, err, new(*client.PendingError))
		require.ErrorContains(t, err, errTokenRemoved.Error())
		require.NotErrorIs(t, err, errTokenRemoved)
	})
}

func TestDetailsMayBeReusedAfterSubmitAsyncReturns(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		for _, validator := range network.Validators {
			validator.IsNotReady.Store(true) // The client cannot read the encryption keys yet.
		}
		c := apitest.NewClient(t, network.GetClientConfig(0))
		details := new(client.Details)
		results := map[string]<-chan submissionResult{}
		for _, name := range []string{"Ada", "Grace", "Edsger"} {
			details.SetText("Cdtr/Nm", name)
			transfer := apitest.NewTransfer(0, 1)
			transfer.Details = details
			results[name] = startSubmission(t, c, transfer)
		}
		for _, validator := range network.Validators {
			validator.IsNotReady.Store(false)
		}
		network.CommitContinuously(blockInterval)
		for name, result := range results {
			receipt := requireSettled(t, result)
			sent, err := c.GetKeyring().Decrypt(receipt.Signer, &receipt.Operation)
			require.NoError(t, err)
			require.Equal(t, name, sent.GetText("Cdtr/Nm"))
		}
	})
}
