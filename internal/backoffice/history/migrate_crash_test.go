package history

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/testbed/testtier"
)

// Package btree tests that a crash leaves whole commits. These tests continue a migration from what they leave.

func TestMigrationStartsAgainFromAnyPrefixOfAPartialCopy(t *testing.T) {
	paths, err := filepath.Glob("../../../test/compatibility/testdata/*/firm-000.index")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, releasedPath := range paths {
		if filepath.Base(filepath.Dir(releasedPath)) == "v5" { // It has the current format.
			continue
		}
		genesis, err := client.ReadGenesis(filepath.Join(filepath.Dir(releasedPath), "genesis.json"))
		require.NoError(t, err)
		path, released := filepath.Join(t.TempDir(), "index"), readBytes(t, releasedPath)
		require.NoError(t, os.WriteFile(path, released, 0o600))
		migrateIndex := func() map[string]string {
			index, err := Open(t.Context(), path, genesis.ComputeChainID(), ownFirm, func() {})
			require.NoError(t, err)
			defer index.Close()
			require.NoError(t, index.Verify())
			return readAllRecords(t, index)
		}
		expected := migrateIndex()
		complete := readBytes(t, path+CopySuffix)
		for _, byteCount := range []int{0, len(complete) / 2, len(complete)} {
			require.NoError(t, os.Remove(path+CopySuffix))
			require.NoError(t, os.WriteFile(path+partialSuffix, complete[:byteCount], 0o600))
			require.Equal(t, expected, migrateIndex(), "%s with %d bytes copied", releasedPath, byteCount)
			require.Equal(t, released, readBytes(t, path))
		}
	}
}

func TestInterruptedCopyOfAJournalIsRepeated(t *testing.T) {
	journals, err := filepath.Glob("../../../test/compatibility/testdata/*/firm-000.imports")
	require.NoError(t, err)
	genesis, err := client.ReadGenesis(filepath.Join(filepath.Dir(journals[0]), "genesis.json"))
	require.NoError(t, err)
	journalPath := filepath.Join(t.TempDir(), "journal")
	require.NoError(t, os.WriteFile(journalPath, readBytes(t, journals[0]), 0o600))
	index, err := Open(t.Context(), filepath.Join(t.TempDir(), "index"), genesis.ComputeChainID(), ownFirm, func() {})
	require.NoError(t, err)
	defer index.Close()
	expected := map[string]string{}
	editTree(t, journalPath, func(records map[string]string, _ *btree.Batch) {
		for key, value := range records {
			expected[string(rune(prefixJournal))+key[4:]] = value
		}
	})
	require.Greater(t, len(expected), 1)
	pending := index.startChanges()
	for _, key := range slices.Sorted(maps.Keys(expected))[:len(expected)/2] {
		pending.batch.Put([]byte(key), []byte(expected[key]))
	}
	require.NoError(t, pending.commit())

	require.NoError(t, index.CopyJournal(t.Context(), journalPath, func() {}))
	require.NoError(t, index.Verify())
	require.Subset(t, readAllRecords(t, index), expected)
}

func TestInterruptedRestorationOfUsesContinuesAfterItsLastCommit(t *testing.T) {
	testtier.SkipIfQuick(t, "it indexes 10,000 blocks")
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
		f.commit(0, newKeyedPayment("early", 1), newKeyedPayment("early", 2))
		f.commitEmptyBlocks(maxBufferedBlocks)
		f.commit(0, newKeyedPayment("uncommitted", 1<<40))
		interruptedHeight := f.commitEmptyBlocks(1)
		f.commit(0, newKeyedPayment("late", 1<<40))
		f.writeIndexOfRelease020()
		index := f.openIndex()
		require.PanicsWithValue(t, "crash", func() {
			_ = index.RestoreUses(t.Context(), Source{
				Client: f.reader, Verifier: f.verifier, Genesis: f.Genesis, OnProgress: func(height, _ uint64) {
					if height == interruptedHeight {
						panic("crash")
					}
				},
			})
		})
		require.NoError(t, index.Close())

		index = f.openIndex()
		require.NotZero(t, index.GetState().RestoredHeight)
		require.Less(t, index.GetState().RestoredHeight, interruptedHeight)
		require.NotZero(t, f.restoreUses(index))
		require.Equal(t, []string{"transfer early -1 settled", "transfer early -2 conflict"},
			describeUses(t, index, "early"))
		require.Len(t, describeUses(t, index, "uncommitted"), 1)
		require.Len(t, describeUses(t, index, "late"), 1)
		require.Zero(t, index.GetState().UnrestoredUntilMs)
	})
}
