package history

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/codec"
)

func TestIndexGivesTheReceiptOfEveryEntry(t *testing.T) {
	f, random := startFixture(t), rand.New(rand.NewPCG(1, 1))
	expected := make(map[client.Cursor][]byte)
	for operationCount := 1; operationCount < 70; operationCount += 1 + operationCount/8 {
		var batches []*client.Batch
		ownShare := random.Float64()
		for range operationCount {
			payee := "firm-002/account-0"
			if random.Float64() < ownShare {
				payee = mainAccount
			}
			batches = append(batches, f.SignBatch(1, client.NewTransfer(otherAccount, payee, 1, "EUR")))
		}
		block := f.CommitBlock(batches...)
		for _, entry := range client.ListEntries(block, ownFirm) {
			expected[entry.Cursor] = codec.Encode(block.BuildReceipt(entry.Cursor.Index))
		}
	}
	index := f.openIndex()
	f.catchUp(index)
	require.NotEmpty(t, expected)
	for cursor, encoded := range expected {
		receipt, err := index.GetReceipt(cursor)
		require.NoError(t, err)
		require.Equal(t, encoded, codec.Encode(receipt), cursor)
	}
}
