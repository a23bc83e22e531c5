package history

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestIndexGivesTheReceiptOfEveryEntry(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestStoredEpochsVerifyReceiptsAndNameCurrenciesOffline(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		change, err := ledgertest.BuildGovernance(f.ChainID, "add", time.Now().UnixMilli(), 4, nil,
			governance.Action{Kind: governance.AddCurrency, Name: "KWD", Value: 3})
		require.NoError(t, err)
		f.commit(0, change)
		for range 2 * chain.DefaultPipelineDepth {
			f.CommitBlock()
		}
		f.commit(0, client.NewTransfer(mainAccount, otherAccount, 1, "EUR"))
		index := f.openIndex()
		f.catchUp(index)
		entries, _, err := index.ListEntries(mainAccount, nil, 1)
		require.NoError(t, err)
		receipt, err := index.GetReceipt(entries[0].Cursor)
		require.NoError(t, err)

		verifier, err := client.NewVerifier(f.Genesis)
		require.NoError(t, err)
		require.ErrorIs(t, verifier.VerifyReceipt(receipt), chain.ErrUnknownEpoch)
		require.NoError(t, index.RestoreEpochs(verifier))
		require.NoError(t, verifier.VerifyReceipt(receipt))
		require.Contains(t, verifier.GetLatestEpoch().Currencies, client.Currency{Code: "KWD", Decimals: 3})
	})
}

// countingStorage counts the reads of a file.
type countingStorage struct {
	btree.Storage
	mutex                sync.Mutex
	readCount, byteCount int
}

func (s *countingStorage) ReadAt(buffer []byte, offset int64) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readCount++
	s.byteCount += len(buffer)
	return s.Storage.ReadAt(buffer, offset)
}

func TestQueriesDoNotReadEveryAccount(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		index := f.openIndex()
		f.catchUp(index)
		pending := index.startChanges()
		for number := range 100_000 {
			pending.addAccount(client.Account{Name: fmt.Sprint(ownFirm, "/customer-", number), Currency: "EUR"})
		}
		require.NoError(t, pending.commit())
		storage := &countingStorage{Storage: index.file}
		var err error
		index.tree, err = btree.Open(storage)
		require.NoError(t, err)
		positions, err := index.ListPositions(Period{})
		require.NoError(t, err)
		require.Empty(t, positions)
		_, err = index.BuildStatement(t.Context(), ownFirm+"/unknown", Period{})
		require.ErrorContains(t, err, "has no account")
		require.Less(t, storage.readCount, 12)
	})
}
