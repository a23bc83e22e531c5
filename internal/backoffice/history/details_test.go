package history

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

var undecryptableDetails = strings.Repeat("x", 4*encryption.Overhead)

func TestQueryKeepsStoredDetailsThatItsKeysCannotRead(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		payment := client.NewTransfer(mainAccount, otherAccount, 5, "EUR")
		payment.EncryptedDetails = undecryptableDetails
		f.commit(0, payment)
		refund, err := client.NewReturn(payment, 5)
		require.NoError(t, err)
		refund.Memo = "account is closed"
		refund, err = apitest.NewClient(t, f.GetClientConfig(1)).EncryptDetails(t.Context(), refund)
		require.NoError(t, err)
		f.commit(1, refund)
		index := f.openIndex()
		f.catchUp(index)
		index.UseKeyring(apitest.NewClient(t, f.GetClientConfig(2)).GetKeyring())
		entries, _, err := index.ListEntries(mainAccount, nil, 1)
		require.NoError(t, err)
		require.Equal(t, "account is closed", entries[0].Memo)
		require.True(t, entries[0].HasUnreadableDetails)
	})
}

func TestUnreadableHoldsCostOneProofPerBlockInAnyOrder(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const blockCount, holdsPerBlock = 2, 400
		f, createdAtMs := startFixture(t), time.Now().UnixMilli()
		for blockIndex := range blockCount {
			holds := make([]client.Operation, holdsPerBlock)
			for index := range holds { // The order of expiry alternates between the blocks.
				holds[index] = client.NewHold(otherAccount, mainAccount, 1, "EUR", time.Hour)
				holds[index].ExpiresAtMs = createdAtMs + time.Hour.Milliseconds() + int64(index*blockCount+blockIndex)
				holds[index].EncryptedDetails = undecryptableDetails
			}
			f.commit(1, holds...)
		}
		index := f.openIndex()
		f.catchUp(index)
		countReadBytes := func(keyring *client.Keyring) int {
			storage := &countingStorage{Storage: index.file}
			var err error
			index.tree, err = btree.Open(storage)
			require.NoError(t, err)
			index.UseKeyring(keyring)
			statement, err := index.BuildStatement(t.Context(), mainAccount, Period{})
			require.NoError(t, err)
			require.Equal(t, blockCount*holdsPerBlock, statement.IncomingHolds.Count)
			require.NoError(t, statement.ReadOpenHolds(func(hold *Entry) (err error) {
				if keyring != nil {
					_, err = index.GetReceipt(hold.Cursor) // An import of answers does this.
				}
				return err
			}))
			return storage.byteCount
		}
		info, err := index.file.Stat()
		require.NoError(t, err)
		require.Less(t, countReadBytes(f.reader.GetKeyring())-countReadBytes(nil), 2*int(info.Size()))
	})
}
