package client_test

import (
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func startCommittingNetwork(t *testing.T, options apitest.Options) *apitest.Network {
	network := apitest.Start(t, options)
	network.CommitContinuously(2 * time.Millisecond)
	return network
}

func buildTransferWithMemo(memo string) client.Operation {
	transfer := apitest.NewTransfer(0, 1)
	transfer.Memo = memo
	return transfer
}

func TestOperationsKeepTheirOrderWhileKeysAreRead(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		c := apitest.NewClient(t, startCommittingNetwork(t, apitest.Options{}).GetClientConfig(0))
		var results []<-chan submissionResult
		for _, memo := range []string{"a", "", "b", ""} {
			results = append(results, startSubmission(t, c, buildTransferWithMemo(memo)))
		}
		var previous client.Cursor
		for _, result := range results {
			receipt := requireSettled(t, result)
			cursor := client.Cursor{Height: receipt.GetPosition().Height, Index: receipt.Index, Side: client.SideDebit}
			require.True(t, cursor.IsAfter(previous))
			previous = cursor
		}
	})
}

func TestMemoReachesAMemberThatJoinedAfterTheKeysWereRead(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		c, key := apitest.NewClient(t, network.GetClientConfig(0)), chain.GeneratePrivateKey()
		require.NoError(t, c.WaitUntilReady(t.Context()))
		keyring, err := encryption.NewKeyring(network.ChainID, key)
		require.NoError(t, err)
		sendAndDecrypt := func() (*client.Details, error) {
			transfer := buildTransferWithMemo("secret")
			transfer.Credit = "newcomer/main"
			receipt, err := c.Submit(t.Context(), transfer)
			require.NoError(t, err)
			require.Empty(t, receipt.Operation.Memo)
			return keyring.Decrypt(receipt.Signer, &receipt.Operation)
		}
		_, err = sendAndDecrypt()
		require.ErrorIs(t, err, encryption.ErrUnreadable)

		admission, err := ledgertest.BuildGovernance(
			network.ChainID,
			"admit",
			time.Now().UnixMilli(),
			4,
			[]*chain.PrivateKey{key},
			governance.Action{
				Kind: governance.SetIssuer, Name: "newcomer", Currencies: []string{"EUR"},
				PaymentKeys: []chain.PublicKey{key.GetPublicKey()},
			},
		)
		require.NoError(t, err)
		requireSettled(t, startSubmission(t, c, admission))
		details, err := sendAndDecrypt()
		require.NoError(t, err)
		require.Equal(t, "secret", details.Memo)
	})
}

func TestMemoWithoutAnyValidatorEndsPending(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		config := network.GetClientConfig(0)
		config.Endpoints, config.Timeout = []string{"localhost:9"}, 50*time.Millisecond // The test's dialer refuses it.
		_, err := apitest.NewClient(t, config).Submit(t.Context(), buildTransferWithMemo("secret"))
		_, isPending := errors.AsType[*client.PendingError](err)
		require.True(t, isPending, err)
	})
}

func TestPublicMemosRefuseElements(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		config := startCommittingNetwork(t, apitest.Options{}).GetClientConfig(0)
		config.PublicMemos = true
		transfer := buildTransferWithMemo("public")
		transfer.Details = &client.Details{Elements: []client.Element{{Name: "Dbtr", Text: "secret"}}}
		public := apitest.NewClient(t, config)
		_, err := public.Submit(t.Context(), transfer)
		require.ErrorContains(t, err, "always private")
		transfer.Details = nil
		require.Equal(t, transfer, requireSettled(t, startSubmission(t, public, transfer)).Operation)
	})
}

func TestRetryOfAPublicMemoIsTheSameOperation(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		config := startCommittingNetwork(t, apitest.Options{}).GetClientConfig(0)
		private, transfer := apitest.NewClient(t, config), buildTransferWithMemo("invoice 17")
		config.PublicMemos = true
		original := requireSettled(t, startSubmission(t, apitest.NewClient(t, config), transfer))
		require.Equal(t, original.GetPosition(), requireSettled(t, startSubmission(t, private, transfer)).GetPosition())
		transfer.Memo = "invoice 18"
		receipt, err := private.Submit(t.Context(), transfer)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeConflict, receipt.Result.Outcome)
	})
}

func TestPreparedFileWithAForgedApprovalIsRefused(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		c := apitest.NewClient(t, startCommittingNetwork(t, apitest.Options{}).GetClientConfig(0))
		submitter := ledgertest.GetFirmName(0)
		approved, err := c.Approve(submitter, apitest.NewTransfer(0, 1))
		require.NoError(t, err)
		exportAndImport := func(operation client.Operation) error {
			data, err := c.ExportPrepared(client.PreparedOperation{Submitter: submitter, Operation: operation})
			require.NoError(t, err)
			_, err = c.ImportPrepared(data)
			return err
		}
		require.NoError(t, exportAndImport(approved))
		approved.Amount++
		require.ErrorContains(t, exportAndImport(approved), "does not sign this operation")
	})
}

func TestExternalPaymentKeyNeedsTheFirmsEncryptionKey(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		config := network.GetClientConfig(0)
		key, seed := config.Key, config.Key.GetSeed()
		config.Key, config.KeySigner = nil, ed25519.NewKeyFromSeed(seed[:])
		_, err := apitest.NewClient(t, config).Submit(t.Context(), buildTransferWithMemo("secret"))
		require.ErrorContains(t, err, "lacks the encryption key of firm-000")

		config.EncryptionKeys = []*client.PrivateKey{key}
		receipt := requireSettled(t, startSubmission(t, apitest.NewClient(t, config), buildTransferWithMemo("secret")))
		payee := apitest.NewClient(t, network.GetClientConfig(1))
		require.Equal(t, "secret", client.DecryptEntries(receipt, ledgertest.GetFirmName(1), payee.GetKeyring())[0].Memo)
		_, err = apitest.NewClient(t, network.GetClientConfig(2)).GetKeyring().Decrypt(receipt.Signer, &receipt.Operation)
		require.ErrorIs(t, err, encryption.ErrUnreadable)
	})
}

func publishEncryptionKey(t *testing.T, network *apitest.Network, key *chain.PrivateKey) {
	config := network.GetClientConfig(0)
	change, err := ledgertest.BuildGovernance(network.ChainID, "rotate", time.Now().UnixMilli(), 4,
		[]*chain.PrivateKey{key},
		governance.Action{Kind: governance.SetEncryptionKey, Name: config.Signer, Key: key.GetPublicKey()})
	require.NoError(t, err)
	requireSettled(t, startSubmission(t, apitest.NewClient(t, config), change))
}

func TestDetailsAreEncryptedOnlyWithTheFirmsCurrentEncryptionKey(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		config, firmKey := network.GetClientConfig(0), chain.GeneratePrivateKey()
		earlier := buildTransferWithMemo("invoice 17")
		original := requireSettled(t, startSubmission(t, apitest.NewClient(t, config), earlier))
		publishEncryptionKey(t, network, firmKey)

		keyless, later := apitest.NewClient(t, config), buildTransferWithMemo("invoice 18")
		for _, transfer := range []client.Operation{earlier, later} {
			_, err := keyless.Submit(t.Context(), transfer)
			require.ErrorIs(t, err, client.ErrNoEncryptionKey)
			require.ErrorContains(t, err, firmKey.GetPublicKey().String())
		}
		requireSettled(t, startSubmission(t, keyless, buildTransferWithMemo("")))

		config.EncryptionKeys = []*client.PrivateKey{firmKey}
		c := apitest.NewClient(t, config)
		require.Equal(t, original.GetPosition(), requireSettled(t, startSubmission(t, c, earlier)).GetPosition())
		receipt := requireSettled(t, startSubmission(t, c, later))
		firmKeyring, err := encryption.NewKeyring(network.ChainID, firmKey)
		require.NoError(t, err)
		details, err := firmKeyring.Decrypt(receipt.Signer, &receipt.Operation)
		require.NoError(t, err)
		require.Equal(t, "invoice 18", details.Memo)
	})
}

func TestKeysAreReadAgainBeforeARefusal(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		config, firmKey := network.GetClientConfig(0), chain.GeneratePrivateKey()
		seed := config.Key.GetSeed()
		config.Key, config.KeySigner = nil, ed25519.NewKeyFromSeed(seed[:])
		config.EncryptionKeys = []*client.PrivateKey{firmKey}
		c := apitest.NewClient(t, config)
		_, err := c.Submit(t.Context(), buildTransferWithMemo("secret"))
		require.ErrorIs(t, err, client.ErrNoEncryptionKey)

		publishEncryptionKey(t, network, firmKey)
		requireSettled(t, startSubmission(t, c, buildTransferWithMemo("secret")))
	})
}

func TestPlaintextIsRefusedInALegAndBeforeAnApproval(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		c := apitest.NewClient(t, network.GetClientConfig(0))
		group, err := client.NewGroup(time.Minute, buildTransferWithMemo("secret"))
		require.NoError(t, err)
		_, err = c.Submit(t.Context(), group)
		require.ErrorContains(t, err, "has a plaintext memo")
		_, err = c.Approve("firm-000", buildTransferWithMemo("secret"))
		require.ErrorContains(t, err, "call EncryptDetails first")
		require.Zero(t, network.Validators[0].SubmitCount.Load())
	})
}

func TestAnotherPayersPublicMemoDoesNotPreventAWithdraw(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startCommittingNetwork(t, apitest.Options{})
		group, err := client.NewGroup(time.Minute, buildTransferWithMemo("trade 17"))
		require.NoError(t, err)
		_, err = apitest.NewClient(t, network.GetClientConfig(0)).Withdraw(t.Context(), "firm-000", group)
		require.ErrorContains(t, err, "PublicMemos", "the payer has not chosen to publish its memo")
		receipt, err := apitest.NewClient(t, network.GetClientConfig(1)).Withdraw(t.Context(), "firm-000", group)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeCancelled, receipt.Result.Outcome)
	})
}
