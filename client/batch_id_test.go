package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/credential"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

const signingCount = 4000

// countBatchIDs signs one operation signingCount times with the key of config, and returns the number of distinct IDs.
func countBatchIDs(t *testing.T, config Config) int {
	var err error
	config.Verifier, err = NewVerifier(ledgertest.NewGenesis(4, 4))
	require.NoError(t, err)
	batchIDs := map[Hash]bool{}
	config.Signer = "firm-000"
	config.Endpoints = []string{"localhost:1"}
	config.OnBatchSigned = func(batchID Hash) { batchIDs[batchID] = true }
	c, err := New(config)
	require.NoError(t, err)
	defer c.Close()
	operations := []Operation{NewTransfer("firm-000/EUR", "firm-001/EUR", 1, "EUR")}
	deadline := time.Now().Add(time.Hour)
	for range signingCount {
		_, err := c.submitter.SignBatch(deadline.UnixMilli(), operations, deadline)
		require.NoError(t, err)
	}
	return len(batchIDs)
}

func TestOverlappingCommandsWithAKeyFileNeverSignTheSameBatch(t *testing.T) {
	require.Equal(t, signingCount, countBatchIDs(t, Config{Key: chain.GeneratePrivateKey()}))
}

// Expected: as with a key file, so that only one of two overlapping commands reports that it has executed the
// operation. A batch has no nonce, and its deadline has a limited number of values.
func TestKnownIssueOverlappingCommandsWithADeterministicTokenCanSignTheSameBatch(t *testing.T) {
	signer := credential.ConvertKey(chain.GeneratePrivateKey())
	require.Less(t, countBatchIDs(t, Config{KeySigner: signer}), signingCount)
}
