package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

// Expected: every signing of one operation has its own batch ID, so that only one of two overlapping commands reports
// that it has executed the operation. A batch has no nonce, and its deadline has a limited number of values.
func TestKnownIssueOverlappingCommandsCanSignTheSameBatch(t *testing.T) {
	verifier, err := NewVerifier(ledgertest.NewGenesis(4, 4))
	require.NoError(t, err)
	batchIDs := map[Hash]bool{}
	c, err := New(Config{
		Verifier: verifier, Signer: "firm-000", Key: chain.GeneratePrivateKey(), Endpoints: []string{"localhost:1"},
		OnBatchSigned: func(batchID Hash) { batchIDs[batchID] = true },
	})
	require.NoError(t, err)
	defer c.Close()
	operations := []Operation{NewTransfer("firm-000/EUR", "firm-001/EUR", 1, "EUR")}
	deadline := time.Now().Add(time.Hour)
	const signingCount = 4000
	for range signingCount {
		_, err := c.submitter.SignBatch(deadline.UnixMilli(), operations, deadline)
		require.NoError(t, err)
	}
	require.Less(t, len(batchIDs), signingCount)
}
