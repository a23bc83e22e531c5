package client_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/validator/forwarding"
)

// announceConsensusKey commits a new key of the validator at index, whose epoch has not started on return.
func announceConsensusKey(t testing.TB, network *apitest.Network, index int) *chain.PrivateKey {
	key, validator := chain.GeneratePrivateKey(), network.Validators[index]
	validator.StageKey(key)
	action := governance.Action{
		Kind:         governance.SetConsensusKey,
		Name:         validator.Name,
		ConsensusKey: key.GetPublicKey(),
	}
	operation, err := ledgertest.BuildGovernance(
		network.ChainID,
		"rotate-"+validator.Name,
		time.Now().UnixMilli(),
		4,
		[]*chain.PrivateKey{key},
		action,
	)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeSettled, network.CommitBlock(network.SignBatch(0, operation)).Results[0].Outcome)
	return key
}

func rotateConsensusKey(t testing.TB, network *apitest.Network, index int) {
	announceConsensusKey(t, network, index)
	for range network.Genesis.PipelineDepth {
		network.CommitBlock()
	}
	network.Validators[index].Stop()
	network.Validators[index].Start()
}

func TestReceiptsAndTLSKeysVerifyFromGenesisAcrossEpochs(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Config: api.Config{RequireTLS: true}})
		rotateConsensusKey(t, network, 0)
		config := network.GetClientConfig(0)
		config.Endpoints = config.Endpoints[:1]
		c := apitest.NewClient(t, config)
		requireDebited(t, c, 0) // The server's TLS key is of epoch 1.
		rotateConsensusKey(t, network, 1)
		network.CommitContinuously(blockInterval)
		receipt := requireSettled(t, startSubmission(t, c, apitest.NewTransfer(0, 1)))
		require.Equal(t, uint64(2), config.Verifier.GetLatestEpoch().Number)

		saved, err := config.Verifier.ExportReceipt(receipt)
		require.NoError(t, err)
		offline := network.GetClientConfig(0).Verifier
		require.ErrorIs(t, offline.VerifyReceipt(receipt), chain.ErrUnknownEpoch)
		imported, err := offline.ImportReceipt(saved)
		require.NoError(t, err)
		require.Equal(t, codec.Encode(receipt), codec.Encode(imported))

		foreign, err := client.NewVerifier(ledgertest.NewGenesis(5, 0))
		require.NoError(t, err)
		_, err = foreign.ImportReceipt(saved)
		require.ErrorContains(t, err, "belongs to chain")
	})
}

func TestEveryAlteredByteOfASavedReceiptIsDetected(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		receipt := network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 1), apitest.NewTransfer(0, 2))).
			BuildReceipt(1)
		verifier := network.GetClientConfig(0).Verifier
		require.NoError(t, verifier.VerifyReceipt(receipt)) // The signature cache must not vouch for altered copies.
		encoded := codec.Encode(receipt)
		for offset := range encoded {
			altered := bytes.Clone(encoded)
			altered[offset] ^= 1
			file, err := json.Marshal(map[string]any{"version": 1, "receipt": altered})
			require.NoError(t, err)
			_, err = verifier.ImportReceipt(file)
			require.Error(t, err, "byte %d", offset)
		}
	})
}

func FuzzImportReceipt(f *testing.F) {
	network := apitest.Start(f, apitest.Options{})
	expected := network.CommitBlock(network.SignBatch(0, apitest.NewTransfer(0, 1))).BuildReceipt(0)
	verifier := network.GetClientConfig(0).Verifier
	seed, err := verifier.ExportReceipt(expected)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if receipt, err := verifier.ImportReceipt(data); err == nil {
			require.Equal(t, expected.Operation, receipt.Operation)
		}
	})
}

func TestASharedVerifierChecksEachCertificateOfOneBlock(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		commit, verifier := network.CommitBlock().GetCommit(), network.GetClientConfig(0).Verifier
		forged := *commit.Certificate
		forged.Signatures = slices.Clone(forged.Signatures)
		forged.Signatures[2] = forged.Signatures[1]
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() { assert.NoError(t, verifier.VerifyCommit(commit)) })
			group.Go(func() {
				assert.Error(t, verifier.VerifyCommit(client.Commit{Header: commit.Header, Certificate: &forged}))
			})
		}
		group.Wait()
	})
}

func TestValidatorPresentsItsKeyOfAForwardedEpoch(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{Config: api.Config{RequireTLS: true}})
		forwarder := network.Validators[0]
		forwarder.IsCutOff.Store(true)
		rotateConsensusKey(t, network, 0)
		network.CommitBlock()
		forwarder.ForwardedEpochs.Store(new(network.Validators[1].Store.ListEpochChanges(0)))
		forwarder.IsNotReady.Store(true)
		forwarder.Credits.Store(forwarding.Credits)
		config := network.GetClientConfig(0)
		config.DisableFallback = true
		for _, endpoint := range slices.Backward(config.Endpoints[:2]) { // The other validator shows the epoch first.
			config.Endpoints = []string{endpoint}
			_, _, err := apitest.NewClient(t, config).GetAccount(t.Context(), "firm-000/account-0")
			require.NoError(t, err)
		}
	})
}
