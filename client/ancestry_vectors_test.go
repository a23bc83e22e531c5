package client_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// FuzzReceiptWithAncestryProof also checks the receipt files that the TypeScript client reads.
func FuzzReceiptWithAncestryProof(f *testing.F) {
	data, err := os.ReadFile("../chain/testdata/ancestry_receipts.json")
	require.NoError(f, err)
	var vectors struct {
		Genesis       *client.Genesis `json:"genesis"`
		ByPath        json.RawMessage `json:"by_path"`
		ByHeaders     json.RawMessage `json:"by_headers"`
		ByRetiredKeys json.RawMessage `json:"by_retired_keys"`
	}
	require.NoError(f, json.Unmarshal(data, &vectors))
	verifier, err := client.NewVerifier(vectors.Genesis)
	require.NoError(f, err)
	genuineHashes := map[chain.Hash]bool{}
	for _, file := range [][]byte{vectors.ByRetiredKeys, vectors.ByPath, vectors.ByHeaders} {
		receipt, err := verifier.ImportReceipt(file)
		require.NoError(f, err)
		genuineHashes[receipt.Commit.Header.ComputeHash()] = true
		f.Add(codec.Encode(receipt))
	}
	_, err = verifier.ImportReceipt(vectors.ByRetiredKeys)
	require.ErrorIs(f, err, client.ErrRetiredKeys)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if receipt, err := codec.Decode(encoded, chain.ReadReceipt); err == nil && verifier.VerifyReceipt(receipt) == nil {
			require.True(t, genuineHashes[receipt.Commit.Header.ComputeHash()])
		}
	})
}
