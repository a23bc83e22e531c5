package history

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// openSharedWith calls onWait, which may end the wait, if an update needs a lock that another index has.
func openSharedWith(t testing.TB, path string, chainID client.Hash, onWait func(cancel func())) *Index {
	index, err := OpenShared(path, chainID, ownFirm, func() (context.Context, func(), func()) {
		ctx, cancel := context.WithCancel(t.Context())
		return ctx, func() { onWait(cancel) }, cancel
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	return index
}

// openShared returns an index whose waits for the lock fail at once.
func openShared(t testing.TB, path string, chainID client.Hash) *Index {
	return openSharedWith(t, path, chainID, func(cancel func()) { cancel() })
}

func TestReaderAndBackupKeepTheirCommitBesideAWriter(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		f.commit(0, newKeyedPayment("first", 1))
		writer := f.openIndex()
		f.catchUp(writer)
		expected := readAllRecords(t, writer)
		reader := openShared(t, f.path, f.ChainID)
		for range 20 {
			f.commit(0, client.NewTransfer(mainAccount, otherAccount, 2, "EUR"))
			f.catchUp(writer)
		}
		require.Equal(t, expected, readAllRecords(t, reader))
		require.NoError(t, reader.RestoreUses(t.Context(), Source{}), "an update without work needs no lock")

		backup, err := os.Create(filepath.Join(t.TempDir(), "backup"))
		require.NoError(t, err)
		require.NoError(t, errors.Join(reader.WriteBackup(backup), backup.Close()))
		f.path = backup.Name()
		restored := f.openIndex()
		require.Equal(t, expected, readAllRecords(t, restored))
		f.catchUp(restored)
		require.Equal(t, readAllRecords(t, writer), readAllRecords(t, restored))
	})
}

func TestSharedIndexHasTheLockOnlyDuringItsUpdates(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		first := openShared(t, f.path, f.ChainID)
		second := openShared(t, f.path, f.ChainID)
		for index := range 6 {
			f.commit(0, newKeyedPayment("paid", int64(1+index)))
			updated := []*Index{first, second}[index%2]
			f.catchUp(updated)
			require.Len(t, describeUses(t, updated, "paid"), 1+index)
		}
		require.NoError(t, errors.Join(first.Verify(), second.Verify()))
		require.Len(t, describeUses(t, first, "paid"), 5)
	})
}

func TestSharedUpdateEndsOnceTheHolderOfTheLockHasDoneItsWork(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		writer := f.openIndex()
		f.catchUp(writer)
		cancelled := openShared(t, f.path, f.ChainID)
		waiting := openSharedWith(t, f.path, f.ChainID, func(func()) { f.catchUp(writer) })
		f.commit(0, newKeyedPayment("paid", 1))
		source := Source{Client: f.reader, Verifier: f.verifier, Genesis: f.Genesis}
		require.ErrorIs(t, cancelled.CatchUp(t.Context(), source, writer.GetState().Height+1), context.Canceled)
		f.catchUp(waiting)
		require.Equal(t, writer.GetState(), waiting.GetState())
		require.Len(t, describeUses(t, waiting, "paid"), 1)
	})
}
