package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func startAliasNetwork(t *testing.T) (*apitest.Network, *client.Client) {
	network := apitest.Start(t, apitest.Options{})
	network.CommitContinuously(blockInterval)
	return network, apitest.NewClient(t, network.GetClientConfig(0))
}

func buildChosenTransfer(id string) client.Operation {
	transfer := buildKeyedTransfer("")
	transfer.ID = id
	return transfer
}

// buildImportedTransfer returns a transfer that has reference only as a key, like a TxId beside a UETR.
func buildImportedTransfer(t *testing.T, c *client.Client, reference string) client.Operation {
	key, err := c.DeriveReferenceKey(t.Context(), reference)
	require.NoError(t, err)
	transfer := buildKeyedTransfer(key)
	transfer.CheckedThroughMs = time.Now().Add(time.Minute).UnixMilli()
	return transfer
}

func TestChosenIDAndItsReferenceKeyPayOnceInEitherOrder(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		_, c := startAliasNetwork(t)
		const uuidSuffix = "B9F2D4E-1C3A-4E5F-8A7B-6C5D4E3F2A1B"
		for _, suffix := range []string{"-invoice", uuidSuffix, strings.ToLower("c" + uuidSuffix[1:])} {
			pairs := [][2]client.Operation{
				{buildChosenTransfer("1" + suffix), buildImportedTransfer(t, c, "1"+suffix)},
				{buildImportedTransfer(t, c, "2"+suffix), buildChosenTransfer("2" + suffix)},
			}
			for _, pair := range pairs {
				require.True(t, submitForResult(t, c, pair[0]).IsApplied())
				duplicate, err := c.Submit(t.Context(), pair[1])
				require.NoError(t, err)
				require.Equal(t, client.OutcomeDuplicate, duplicate.Result.Outcome, suffix)
				original, err := c.FetchOriginal(t.Context(), duplicate)
				require.NoError(t, err)
				require.Equal(t, pair[0].GetContent(), original.Operation.GetContent())
			}
		}
	})
}

func TestRetryWithOrWithoutTheAliasGetsTheOriginalResult(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, c := startAliasNetwork(t)
		config := network.GetClientConfig(0)
		commitWithoutAlias := func(transfer client.Operation) client.Result {
			batch, err := chain.SignBatch(network.ChainID, payerFirm, config.Key, time.Now().Add(time.Minute).UnixMilli(),
				[]client.Operation{transfer})
			require.NoError(t, err)
			return network.CommitBlock(batch).Results[0]
		}
		aliased := buildChosenTransfer("aliased")
		require.True(t, submitForResult(t, c, aliased).IsApplied())
		repeat := commitWithoutAlias(aliased)
		require.True(t, repeat.Outcome == client.OutcomeSettled && repeat.IsRepeat())

		plain := buildChosenTransfer("plain")
		require.True(t, network.CommitBlock(network.SignBatch(0, plain)).Results[0].IsApplied())
		imported := buildImportedTransfer(t, c, "plain")
		imported.Keys[1] = "plain" // Binds the reference key to the plain transfer.
		require.Equal(t, client.OutcomeDuplicate, submitForResult(t, c, imported).Outcome)
		require.Equal(t, client.OutcomeSettled, submitForResult(t, c, plain).Outcome)
	})
}

func TestLookupOfAnAliasReturnsItsPayment(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		_, c := startAliasNetwork(t)
		require.True(t, submitForResult(t, c, buildChosenTransfer("invoice")).IsApplied())
		key := buildImportedTransfer(t, c, "invoice").Keys[0]
		state, err := c.GetPaymentState(t.Context(), client.LookupKey{Signer: payerFirm, ID: key})
		require.NoError(t, err)
		require.Equal(t, chain.PaymentSettled, state.Status)
		require.Equal(t, "invoice", state.Operation.ID)
	})
}

func TestReceiptOfAFailedIDProvesNothingOfItsReferenceKey(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, c := startAliasNetwork(t)
		unfunded := buildChosenTransfer("invoice") // A machine without the firm's secret sends it without an alias.
		unfunded.Amount = 1 << 60
		require.Equal(t, client.OutcomeRejected, network.CommitBlock(network.SignBatch(0, unfunded)).Results[0].Outcome)
		honest := newServiceClient(t, network.Validators[0].GetAddress())
		status, err := honest.GetOperationStatus(t.Context(),
			&apiv1.GetOperationStatusRequest{Signer: payerFirm, Id: unfunded.ID})
		require.NoError(t, err)
		paid := buildImportedTransfer(t, c, unfunded.ID)
		require.True(t, submitForResult(t, c, paid).IsApplied())

		reader := newClientOfFaultyValidator(t, network, &replayedLookupServer{falseLookupServer{honest: honest}, nil, status})
		_, err = reader.GetOperationStatus(t.Context(), client.LookupKey{Signer: payerFirm, ID: paid.Keys[0]})
		require.ErrorIs(t, err, client.ErrPruned)

		_, err = c.Cancel(t.Context(), "cancelled", time.Now().UnixMilli())
		require.NoError(t, err)
		key := buildImportedTransfer(t, c, "cancelled").Keys[0]
		_, err = c.GetPaymentState(t.Context(), client.LookupKey{Signer: payerFirm, ID: key})
		require.ErrorIs(t, err, client.ErrPruned)
	})
}

func TestCancelLegAndGroupConsumeTheAliasesOfTheirIDs(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		_, c := startAliasNetwork(t)
		nowMs := time.Now().UnixMilli()
		_, err := c.Cancel(t.Context(), "cancelled", nowMs)
		require.NoError(t, err)
		leg, err := c.EncryptDetails(t.Context(), buildChosenTransfer("leg"))
		require.NoError(t, err)
		group, err := chain.BuildGroup("group", leg.CreatedAtMs, nowMs+60_000, []client.Operation{leg})
		require.NoError(t, err)
		require.True(t, submitForResult(t, c, group).IsApplied())
		for _, id := range []string{"cancelled", "leg", "group"} {
			require.Equal(t, client.OutcomeDuplicate, submitForResult(t, c, buildImportedTransfer(t, c, id)).Outcome, id)
		}
		require.Equal(t, client.OutcomeSettled, submitForResult(t, c, leg.GetContent()).Outcome)
	})
}

func TestClientReplacesAStaleAlias(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		_, c := startAliasNetwork(t)
		transfer, err := c.EncryptDetails(t.Context(), buildChosenTransfer("invoice"))
		require.NoError(t, err)
		transfer.Alias.Key = chain.DeriveKey(payerFirm, "under an earlier blinding key")
		transfer.Alias.BlindingKeyPrefix++
		require.True(t, submitForResult(t, c, transfer).IsApplied())
		require.Equal(t, client.OutcomeDuplicate, submitForResult(t, c, buildImportedTransfer(t, c, "invoice")).Outcome)
	})
}

func TestPaddedReferenceKeepsTheKeyOfAnEarlierReleaseOnceThatIsUsed(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, c := startAliasNetwork(t)
		const padded = "inv-1  "
		config := network.GetClientConfig(0)
		keyring, err := encryption.NewKeyring(config.Verifier.GetChainID(), config.Key)
		require.NoError(t, err)
		blinder, err := keyring.NewBlinder(config.Key.GetPublicKey())
		require.NoError(t, err)
		legacyKey := blinder.BlindKey(chain.DeriveKey(payerFirm, padded))
		require.Equal(t, buildImportedTransfer(t, c, "inv-1").Keys, buildImportedTransfer(t, c, padded).Keys)

		config.IDHistory = func(key client.LookupKey) (int64, error) { return map[string]int64{legacyKey: 1}[key.ID], nil }
		require.Equal(t, legacyKey, buildImportedTransfer(t, apitest.NewClient(t, config), padded).Keys[0])

		_, err = c.Submit(t.Context(), buildKeyedTransfer(legacyKey))
		require.NoError(t, err)
		receipt, err := c.Submit(t.Context(), buildImportedTransfer(t, c, padded))
		require.NoError(t, err)
		require.Equal(t, client.OutcomeDuplicate, receipt.Result.Outcome)
	})
}

func TestCancelledIDInTheFormOfALinkKeyIsFinal(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		c := apitest.NewClient(t, startCommittingNetwork(t, apitest.Options{}).GetClientConfig(0))
		id := chain.LinkKeyPrefix + strings.Repeat("a", 32)
		_, err := c.Cancel(t.Context(), id, time.Now().UnixMilli())
		require.NoError(t, err)
		state, err := c.GetPaymentState(t.Context(), client.LookupKey{Signer: payerFirm, ID: id})
		require.NoError(t, err)
		require.Equal(t, chain.PaymentCancelled, state.Status)
	})
}

func TestLookupOfAUUIDUnderProtocolV5AcceptsOnlyAnAliasThatEverySDKSets(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{ProtocolVersion: chain.ProtocolV5})
		c := apitest.NewClient(t, network.GetClientConfig(0))
		lookUpAlias := func(id, alias string) error {
			transfer := buildKeyedTransfer(chain.DeriveKey(payerFirm, id))
			transfer.ID, transfer.Alias.Key = id, alias
			_, err := c.Submit(t.Context(), transfer)
			require.NoError(t, err)
			_, err = c.GetPaymentState(t.Context(), client.LookupKey{Signer: payerFirm, ID: alias})
			return err
		}
		const firstUUID, secondUUID = "abcdef00-0000-7000-8000-000000000001", "abcdef00-0000-7000-8000-000000000002"
		require.NoError(t, lookUpAlias(strings.ToUpper(firstUUID), firstUUID))
		require.ErrorIs(t, lookUpAlias(strings.ReplaceAll(secondUUID, "-", ""), secondUUID), client.ErrPruned)
	})
}
