package client_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func buildHoldWithMemo(memo string, lifetime time.Duration) client.Operation {
	hold := buildTransferWithMemo(memo)
	hold.Kind = client.KindHold
	hold.ExpiresAtMs = hold.CreatedAtMs + lifetime.Milliseconds()
	return hold
}

func countSubmissions(network *apitest.Network) (count int64) {
	for _, validator := range network.Validators {
		count += validator.SubmitCount.Load()
	}
	return count
}

func TestAnswerNeverPublishesThePrivateMemoOfItsOriginal(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		stored, unsent := buildHoldWithMemo("secret", time.Hour), buildHoldWithMemo("secret", time.Hour)
		_, err := apitest.NewClient(t, network.GetClientConfig(0)).Submit(t.Context(), stored)
		require.NoError(t, err)
		submissionCount := countSubmissions(network)
		buildReturn := func(original client.Operation) (client.Operation, error) { return client.NewReturn(original, 1) }
		for _, hasPublicMemos := range []bool{false, true} {
			config := network.GetClientConfig(1)
			config.PublicMemos = hasPublicMemos
			payee := apitest.NewClient(t, config)
			for _, buildAnswer := range []func(client.Operation) (client.Operation, error){
				client.NewAccept, client.NewReject, buildReturn,
			} {
				for _, original := range []client.Operation{stored, unsent} {
					answer, err := buildAnswer(original)
					require.NoError(t, err)
					_, err = payee.Submit(t.Context(), answer)
					require.ErrorIs(t, err, client.ErrUnpublishedMemo)
					_, err = payee.EncryptDetails(t.Context(), answer)
					require.ErrorIs(t, err, client.ErrUnpublishedMemo)
				}
			}
		}
		require.Equal(t, submissionCount, countSubmissions(network))
	})
}

func TestPaymentWithAPublicMemoCanBeAnswered(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		config := network.GetClientConfig(0)
		config.PublicMemos = true
		hold := buildHoldWithMemo("notice", time.Hour)
		receipt, err := apitest.NewClient(t, config).Submit(t.Context(), hold)
		require.NoError(t, err)
		accept, err := client.NewAccept(hold)
		require.NoError(t, err)
		requireSettled(t, startSubmission(t, apitest.NewClient(t, network.GetClientConfig(1)), accept))

		config = network.GetClientConfig(1)
		config.Endpoints = []string{"localhost:9"} // The test's dialer refuses it.
		require.NoError(t, config.Verifier.VerifyReceipt(receipt))
		_, err = apitest.NewClient(t, config).EncryptDetails(t.Context(), accept)
		require.NoError(t, err, "a verified receipt replaces the lookup")
	})
}

func TestApprovalOfAnUnknownKeyConsumesNoID(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		config := network.GetClientConfig(0)
		c, transfer := apitest.NewClient(t, config), apitest.NewTransfer(0, 1)
		config.Key = chain.GeneratePrivateKey()
		approved, err := apitest.NewClient(t, config).Approve(config.Signer, transfer)
		require.NoError(t, err)
		_, err = c.Submit(t.Context(), approved)
		require.ErrorIs(t, err, client.ErrKeyCannotSign)
		_, err = client.NewGroup(time.Hour, approved)
		require.ErrorContains(t, err, "could settle outside the group")
		requireSettled(t, startSubmission(t, c, transfer))
	})
}

func TestRepeatedAcceptAfterTheExpiryNeverReadsAsExpired(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{chain.ProtocolV2, chain.ProtocolV3} {
		apitest.RunSubtest(t, fmt.Sprint("protocol ", version), func(t *testing.T) {
			network := startCommittingNetwork(t, apitest.Options{ProtocolVersion: version})
			payee := apitest.NewClient(t, network.GetClientConfig(1))
			hold := buildHoldWithMemo("", 2*time.Second)
			network.CommitBlock(network.SignBatch(0, hold))
			submitAccept := func() (*client.Receipt, error) {
				accept, err := client.NewAccept(hold)
				require.NoError(t, err)
				return payee.Submit(t.Context(), accept)
			}
			first, err := submitAccept()
			require.NoError(t, err)
			require.Equal(t, client.OutcomeSettled, first.Result.Outcome)
			_, err = payee.WaitForBlockTime(t.Context(), time.UnixMilli(hold.ExpiresAtMs))
			require.NoError(t, err)
			second, err := submitAccept()
			if version == chain.ProtocolV2 {
				var ended *client.HoldEndedError
				require.ErrorAs(t, err, &ended)
				require.Equal(t, first.GetPosition(), ended.State.Answer.GetPosition())
				return
			}
			require.NoError(t, err)
			require.Equal(t, chain.ReasonHoldAccepted, second.Result.Reason)
		})
	}
}

func TestMemosOfSimilarLengthHaveEqualSizeOnTheChain(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		c := apitest.NewClient(t, startCommittingNetwork(t, apitest.Options{}).GetClientConfig(0))
		short := requireSettled(t, startSubmission(t, c, buildTransferWithMemo("yes")))
		long := requireSettled(t, startSubmission(t, c, buildTransferWithMemo(strings.Repeat("no", 30))))
		require.Len(t, short.Operation.EncryptedDetails, len(long.Operation.EncryptedDetails))
	})
}
