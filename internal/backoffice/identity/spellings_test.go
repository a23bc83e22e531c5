package identity

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
)

// The TypeScript client passes the same vectors.
func TestSDKAndImportConsumeTheKeyOfEachVector(t *testing.T) {
	text, err := os.ReadFile("../../../chain/testdata/reference_keys.json")
	require.NoError(t, err)
	var vectors struct {
		ChainID     chain.Hash `json:"chain_id"`
		Seed        chain.Hash
		Firm        string
		References  []struct{ Text, Key, Folded string }
		RandomUUIDs []struct{ Text, UUID string } `json:"random_uuids"`
	}
	require.NoError(t, json.Unmarshal(text, &vectors))
	key := chain.NewPrivateKey(vectors.Seed)
	keyring, err := encryption.NewKeyring(vectors.ChainID, key)
	require.NoError(t, err)
	scheme := Scheme{Firm: vectors.Firm, Declaration: chain.Declaration{BlindingKey: key.GetPublicKey()}}
	require.NoError(t, scheme.UseKeyring(keyring))
	require.NotEmpty(t, vectors.RandomUUIDs)
	for _, vector := range vectors.RandomUUIDs { // Only such a TxId is ever public beside a UETR.
		r := References{UETR: "8a562c67-ca16-48ba-b074-65581be6f011", TransactionID: vector.Text}
		identifiers, err := scheme.SelectIdentifiers(r)
		require.NoError(t, err)
		payment := chain.Operation{Kind: chain.KindTransfer, ID: identifiers.ID, Keys: identifiers.Keys}
		scheme.AddSpellings(&payment, r)
		require.Equal(t, vector.UUID, payment.Keys[1], "%q", vector.Text)
	}
	require.NotEmpty(t, vectors.References)
	for _, vector := range vectors.References {
		require.Equal(t, vector.Key, scheme.DeriveReferenceKey(vector.Text), "%q", vector.Text)
		require.Equal(t, vector.Folded, chain.FoldSpelling(vector.Text), "%q", vector.Text)

		identifiers, err := scheme.SelectIdentifiers(References{ID: vector.Text})
		require.NoError(t, err)
		payment := chain.Operation{
			Kind: chain.KindTransfer, ID: identifiers.ID, Keys: identifiers.Keys, CreatedAtMs: 1, Debit: "firm-a/a",
			Credit: "firm-b/b", Currency: "EUR", Amount: 1,
		}
		scheme.AddSpellings(&payment, References{ID: vector.Text})
		require.NoError(t, payment.Validate(), "%q", vector.Text)
		require.True(t, payment.HasIdentifier(vector.Key), "%q", vector.Text)

		storedKeys := append(ListStoredFoldedKeys(vector.Text), scheme.DeriveLookupKey(vector.Text))
		for _, other := range vectors.References {
			searchedKeys := append(scheme.ListFoldedKeys(other.Text), scheme.DeriveLookupKey(other.Text))
			isFound := slices.ContainsFunc(searchedKeys, func(key string) bool { return slices.Contains(storedKeys, key) })
			require.Equal(t, vector.Folded == other.Folded, isFound, "%q and %q", vector.Text, other.Text)
		}
	}
}
