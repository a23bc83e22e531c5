package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

const signingCount = 100

// countBatchIDs signs one operation signingCount times with the key of config, and returns the number of distinct IDs.
func countBatchIDs(t *testing.T, config Config) int {
	var err error
	config.Verifier, err = NewVerifier(ledgertest.NewGenesis(4, 4))
	require.NoError(t, err)
	batchIDs := map[Hash]bool{}
	config.Signer = "firm-000"
	config.Endpoints = []string{"localhost:1"}
	c, err := New(config)
	require.NoError(t, err)
	defer c.Close()
	operations := []Operation{NewTransfer("firm-000/EUR", "firm-001/EUR", 1, "EUR")}
	deadline := time.Now().Add(time.Hour)
	for range signingCount {
		batch, err := c.key.signBatch(&c.config, deadline.UnixMilli(), operations, true)
		require.NoError(t, err)
		batchIDs[batch.ID] = true
	}
	return len(batchIDs)
}

func TestOverlappingCommandsNeverSignTheSameBatch(t *testing.T) {
	key := chain.GeneratePrivateKey()
	require.Equal(t, signingCount, countBatchIDs(t, Config{Key: key}))
	require.Equal(t, signingCount, countBatchIDs(t, Config{KeySigner: credential.ConvertKey(key)}))
}
