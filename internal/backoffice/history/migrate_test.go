package history

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/sdk/proof"
)

func readBytes(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

// editTree calls edit with the records of the tree at path, and commits what it adds to batch.
func editTree(t *testing.T, path string, edit func(records map[string]string, batch *btree.Batch)) {
	file, err := btree.LockFile(t.Context(), path, func() {})
	require.NoError(t, err)
	defer file.Close()
	index := new(Index)
	index.tree, err = btree.Open(file)
	require.NoError(t, err)
	var batch btree.Batch
	edit(readAllRecords(t, index), &batch)
	require.NoError(t, index.tree.Commit(&batch))
}

func isChangedByMigration(key, _ string) bool { return !slices.Contains(unchangedPrefixes, key[0]) }

func TestReleasedIndexesAndJournalsAreMigratedInACopy(t *testing.T) {
	journals, err := filepath.Glob("../../../test/compatibility/testdata/*/firm-000.imports")
	require.NoError(t, err)
	require.NotEmpty(t, journals)
	for _, journal := range journals {
		directory := filepath.Dir(journal)
		t.Run(filepath.Base(directory), func(t *testing.T) { checkReleasedIndex(t, directory) })
	}
}

func checkReleasedIndex(t *testing.T, releasedDirectory string) {
	genesis, err := client.ReadGenesis(filepath.Join(releasedDirectory, "genesis.json"))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "index")
	journalPath := filepath.Join(t.TempDir(), "journal")
	released := readBytes(t, filepath.Join(releasedDirectory, "firm-000.index"))
	journal := readBytes(t, filepath.Join(releasedDirectory, "firm-000.imports"))
	require.NoError(t, os.WriteFile(path, released, 0o600))
	require.NoError(t, os.WriteFile(journalPath, journal, 0o600))
	require.NoError(t, os.WriteFile(path+partialSuffix, released[:len(released)/2], 0o600), "as after a crash")

	index, err := Open(t.Context(), path, genesis.ComputeChainID(), ownFirm, func() {})
	require.NoError(t, err)
	defer index.Close()
	require.NoError(t, index.CopyJournal(t.Context(), journalPath, func() {}))
	require.NoError(t, index.Verify())
	require.Equal(t, released, readBytes(t, path))
	require.Equal(t, journal, readBytes(t, journalPath))
	require.FileExists(t, path+CopySuffix)
	require.NoFileExists(t, path+partialSuffix)

	migrated := readAllRecords(t, index)
	editTree(t, journalPath, func(records map[string]string, _ *btree.Batch) {
		require.NotEmpty(t, records)
		for key, value := range records {
			require.Equal(t, value, migrated[string(rune(prefixJournal))+key[4:]])
		}
	})
	maps.DeleteFunc(migrated, isChangedByMigration)
	editTree(t, path, func(records map[string]string, _ *btree.Batch) {
		maps.DeleteFunc(records, isChangedByMigration)
		require.Equal(t, records, migrated)
	})
	var paymentCount int
	var bookedCursors []client.Cursor
	for _, account := range []string{"firm-000/EUR", "firm-000/USD"} {
		entries, _, err := index.ListEntries(account, nil, 1000)
		require.NoError(t, err)
		for _, entry := range entries {
			if entry.Amount != 0 {
				bookedCursors = append(bookedCursors, entry.Cursor)
			}
			if !isPaymentKind(entry.Kind) || entry.Cursor.Side != client.SideDebit {
				continue
			}
			paymentCount++
			for _, key := range ownScheme.ListPossibleKeys(identity.ReadReferences(entry.ID, entry.Details)) {
				uses, err := index.FindUses(key)
				require.NoError(t, err)
				require.True(t, slices.ContainsFunc(uses, func(use *Use) bool {
					return use.Cursor == entry.Cursor && use.CreatedAtMs != 0
				}), entry.ID)
			}
		}
	}
	require.NotZero(t, paymentCount)
	require.Subset(t, listEventEntries(t, index, EventCursor{}), bookedCursors)
}

// writeIndexOfRelease020 indexes the chain at f.path with the records that release 0.2.0 kept: no failed payments.
func (f *fixture) writeIndexOfRelease020() {
	require.NoError(f.t, os.RemoveAll(f.path))
	index := f.openIndex()
	f.catchUp(index)
	state := index.GetState()
	records := readAllRecords(f.t, index)
	require.NoError(f.t, index.Close())
	require.NoError(f.t, os.Remove(f.path))
	editTree(f.t, f.path, func(_ map[string]string, batch *btree.Batch) {
		for key, value := range records {
			if !isChangedByMigration(key, value) {
				batch.Put([]byte(key), []byte(value))
			}
		}
		state.Version = 2
		state.HasProtocol5Block = false
		encoded, err := json.Marshal(state)
		require.NoError(f.t, err)
		batch.Put([]byte{prefixState}, encoded)
	})
}

func (f *fixture) restoreUses(index *Index) (readCount int) {
	require.NoError(f.t, index.RestoreUses(f.t.Context(), Source{
		Client: f.reader, Verifier: f.verifier, Genesis: f.Genesis, OnProgress: func(_, _ uint64) { readCount++ },
	}))
	return readCount
}

func TestCopyFollowsTheOldIndexUntilProtocol5AndThenReplacesIt(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		for _, id := range []string{"first", "second"} {
			f.commit(0, newKeyedPayment(id, 1))
			f.writeIndexOfRelease020()
			index := f.openIndex()
			require.Len(t, describeUses(t, index, id), 1)
			require.NoError(t, index.Close())
		}
		released := readBytes(t, f.path)
		f.CommitBlock()
		index := f.openIndex()
		f.catchUp(index)
		state := index.GetState()
		require.NoError(t, index.Close())
		require.Equal(t, released, readBytes(t, f.path))

		for range 2 {
			index = f.openIndex()
			require.Equal(t, state, index.GetState())
			require.NoFileExists(t, f.path+CopySuffix)
			require.NoError(t, index.Close())
		}
	})
}

func TestUsesThatAnEarlierReleaseDidNotIndexAreRestoredOnceUnlessPruned(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		options := prunableOptions
		options.ProtocolVersion = chain.ProtocolV4
		f := startFixtureWith(t, options)
		f.commit(0, newKeyedPayment("pruned", 1<<40))
		firstKeptHeight := f.commitEmptyBlocks(5)
		cancel := client.Operation{Kind: chain.KindCancel, ID: "cancelled", CreatedAtMs: f.CommitBlock().Header.TimeMs}
		last := f.CommitBlock(f.SignBatch(0, newKeyedPayment("paid", 1), newKeyedPayment("paid", 2), cancel))
		lastMs := last.Header.TimeMs
		f.writeIndexOfRelease020()
		editTree(t, f.path, func(_ map[string]string, batch *btree.Batch) { // That release proved only entries.
			batch.Put(buildNumberKey(prefixProof, last.Header.Height), codec.Encode(proof.BuildExcerpt(last, []int{0}, true)))
		})
		for _, validator := range f.Validators {
			require.NoError(t, validator.Store.Prune(firstKeptHeight))
		}
		index := f.openIndex()
		require.NotZero(t, f.restoreUses(index))
		require.Zero(t, f.restoreUses(index))
		require.Equal(t, []string{"transfer paid -1 settled", "transfer paid -2 conflict"},
			describeUses(t, index, "paid"))
		require.Equal(t, []string{"cancel cancelled 0 cancelled"}, describeUses(t, index, "cancelled"))
		require.Empty(t, describeUses(t, index, "pruned"))
		for _, id := range []string{"paid", "cancelled"} {
			uses, err := index.FindUses(ownScheme.DeriveLookupKey(id))
			require.NoError(t, err)
			receipt, err := index.GetReceipt(uses[0].Cursor)
			require.NoError(t, err)
			require.NoError(t, f.verifier.VerifyReceipt(receipt))
		}
		require.NotZero(t, index.GetState().UnrestoredUntilMs)
		require.Less(t, index.GetState().UnrestoredUntilMs, lastMs)
		require.False(t, index.GetState().HasAllIssues())
	})
}

func TestLookupsRunBesideAnUpdate(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWith(t, apitest.Options{})
		index := f.openIndex()
		for range 20 {
			f.commit(0, newKeyedPayment("paid", 1))
			f.commit(1, client.NewTransfer(otherAccount, mainAccount, 1, "EUR"))
			done := make(chan struct{}, 1)
			go func() {
				defer func() { done <- struct{}{} }()
				f.catchUp(index)
			}()
			// The loop is bounded, since it stops the virtual clock, for which the update may wait.
			for lookupCount := 0; len(done) == 0 && lookupCount < 100_000; lookupCount++ {
				hasUse := index.GetState().HasBalances
				require.Equal(t, hasUse, hasUse && len(describeUses(t, index, "paid")) > 0)
				require.NoError(t, index.ReadOpaquePayments(t.Context(), "", 0, new(paymentCollector)))
			}
			<-done
		}
	})
}

// editState changes the state of the index at path.
func editState(t *testing.T, path string, edit func(*State)) {
	editTree(t, path, func(records map[string]string, batch *btree.Batch) {
		var state State
		require.NoError(t, json.Unmarshal([]byte(records[string(rune(prefixState))]), &state))
		edit(&state)
		encoded, err := json.Marshal(state)
		require.NoError(t, err)
		batch.Put([]byte{prefixState}, encoded)
	})
}

func startAtLastBlock(state *State) { state.StartsAtGenesis, state.StartMs = false, state.TimeMs+1 }

func TestMigrationKeepsACopyThatStartsBeforeTheOldIndex(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		f.commit(0, newKeyedPayment("first", 1))
		f.writeIndexOfRelease020()
		require.NoError(t, f.openIndex().Close())
		f.CommitBlock()
		f.writeIndexOfRelease020()
		editState(t, f.path, startAtLastBlock)
		index := f.openIndex()
		require.True(t, index.GetState().StartsAtGenesis)
		require.Contains(t, index.Notice, "has blocks that")
	})
}

func TestMigrationKeepsAnOldIndexThatStartsBeforeItsCopy(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		f.commit(0, newKeyedPayment("first", 1))
		f.writeIndexOfRelease020()
		released := readBytes(t, f.path)
		f.CommitBlock()
		index := f.openIndex()
		f.catchUp(index)
		require.NoError(t, index.Close())
		editState(t, f.path+CopySuffix, startAtLastBlock)
		index = f.openIndex()
		keptPaths, err := filepath.Glob(f.path + ".*")
		require.NoError(t, err)
		require.Len(t, keptPaths, 1)
		require.Equal(t, released, readBytes(t, keptPaths[0]))
		require.Contains(t, index.Notice, filepath.Base(keptPaths[0]))
	})
}

func TestBackupReplacesOnlyAnIndexThatItCovers(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		f.commitEmptyBlocks(3)
		index, backupPath := f.openIndex(), f.path+".backup"
		f.catchUp(index)
		complete := readBytes(t, f.path)
		require.NoError(t, index.Close())
		editState(t, f.path, startAtLastBlock)
		index = f.openIndex()
		for expectedError, edit := range map[string]func(*State){
			"":                 startAtLastBlock,
			"from":             func(*State) {},
			"through height 9": func(state *State) { startAtLastBlock(state); state.Height = 9 },
			"belongs to other": func(state *State) { startAtLastBlock(state); state.Firm = "other" },
		} {
			require.NoError(t, os.WriteFile(backupPath, complete, 0o600))
			editState(t, backupPath, edit)
			if err := index.CheckBackupTarget(backupPath); expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, expectedError)
			}
		}
	})
}
