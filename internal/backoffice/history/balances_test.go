package history

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
)

// replaceOwnHistory restarts the firm's validator with an empty history that starts at firstHeight.
func (f *fixture) replaceOwnHistory(firstHeight uint64) *firmhistory.History {
	keeper := f.Validators[0]
	keeper.Stop()
	keeper.History = firmhistory.Open(disk.NewMemory(), firmhistory.Options{Firm: ownFirm, FirstHeight: firstHeight})
	keeper.Start()
	return keeper.History
}

// pruneWithOmissions prunes all but the last blocks, and leaves the blocks at omittedHeights out of the firm's history.
func (f *fixture) pruneWithOmissions(omittedHeights ...uint64) (lastHeight uint64) {
	lastHeight = f.commitEmptyBlocks(20)
	store := f.Validators[0].Store
	writer := f.replaceOwnHistory(1).NewWriter(store)
	for height := uint64(1); height < lastHeight-5; height++ {
		block, err := store.ReadBlock(height)
		require.NoError(f.t, err)
		if len(omittedHeights) > 0 && height == omittedHeights[0] {
			// The writer takes no operation of a block whose batches it does not see.
			block = &chain.CommittedBlock{
				Block: &chain.Block{Manifest: block.Manifest}, Certificate: block.Certificate, Results: block.Results,
				Tree: block.GetTree(),
			}
			omittedHeights = omittedHeights[1:]
		}
		writer.AddBlock(block)
	}
	writer.Flush()
	f.PruneWithHistory(lastHeight - 5)
	return lastHeight
}

func (f *fixture) commitTransfer(firmIndex int, debit, credit string, amount int64) (height uint64) {
	return f.CommitBlock(f.SignBatch(firmIndex, client.NewTransfer(debit, credit, amount, "EUR"))).Header.Height
}

// followTo runs Follow until the index has checked lastHeight, and returns the error of that wait.
func (f *fixture) followTo(index *Index, lastHeight uint64) error {
	ctx, cancel := context.WithCancel(f.t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = index.Follow(ctx, Source{Client: f.reader, Verifier: f.verifier, Genesis: f.Genesis},
			func(*client.CommittedBlock, []client.Entry) {})
	}()
	defer func() { cancel(); <-done }()
	return index.WaitForHeight(ctx, lastHeight)
}

func TestIndexRefusesAHistoryThatOmitsAnEntry(t *testing.T) {
	updates := map[string]func(*fixture, *Index, uint64) error{
		"CatchUp": (*fixture).catchUpTo, "Follow": (*fixture).followTo,
	}
	for name, update := range updates {
		// The last is an omitted payment between two of the firm's accounts.
		for omittedIndex := -1; omittedIndex < 3; omittedIndex++ {
			apitest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixtureWith(t, prunableOptions)
				earlierMs := f.commit(0, newAccountOperation(client.KindOpenAccount, extraAccount, "EUR"))
				index := f.openIndex()
				f.catchUp(index)
				require.NoError(t, os.WriteFile(f.path+".backup", readBytes(t, f.path), 0o600))
				heights := []uint64{
					f.commitTransfer(0, mainAccount, otherAccount, 100), f.commitTransfer(1, otherAccount, mainAccount, 7),
					f.commitTransfer(0, mainAccount, extraAccount, 3),
				}
				lastHeight := f.pruneWithOmissions(heights[max(omittedIndex, 0) : omittedIndex+1]...)
				f.commitTransfer(0, mainAccount, otherAccount, 1) // The proven balance is ahead of the index.
				err := update(f, index, lastHeight)
				if omittedIndex < 0 {
					require.NoError(t, err, name)
					require.Zero(t, index.GetState().UncheckedFromMs, name)
					return
				}
				require.ErrorIs(t, err, ErrOmittedEntries, name)
				require.NotErrorIs(t, err, client.ErrPruned)
				require.ErrorContains(t, index.CheckBackupTarget(f.path+".backup"), "proven balances")
				require.NoError(t, index.Close())
				index = f.openIndex()
				require.ErrorIs(t, update(f, index, 1), ErrOmittedEntries, name)
				_, err = index.BuildStatement(t.Context(), mainAccount, Period{})
				require.ErrorIs(t, err, ErrOmittedEntries)
				require.Equal(t, "EUR 1000000 = 1000000", f.describeStatement(index, mainAccount, Period{ToMs: earlierMs + 1}))
			})
		}
	}
}

func TestEntriesBeforeAGapInTheHistoryAreNotFinal(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWith(t, prunableOptions)
		paidMs := f.commit(0, client.NewTransfer(mainAccount, otherAccount, 1, "EUR"))
		lastHeight := f.commitEmptyBlocks(30)
		f.PruneWithHistory(10)
		require.NoError(t, f.Validators[0].Store.Prune(15))
		f.PruneWithHistory(20)
		index := f.openIndex()
		require.ErrorIs(t, f.catchUpTo(index, lastHeight), client.ErrPruned)
		require.False(t, index.HoldsPeriod(Period{ToMs: paidMs + 1}))
	})
}

func TestIndexRefusesAHistoryWhoseOmissionsLeaveEachBalanceEqual(t *testing.T) {
	commitOperation := func(firmIndex int, operation client.Operation) func(*fixture) []uint64 {
		return func(f *fixture) []uint64 {
			return []uint64{f.CommitBlock(f.SignBatch(firmIndex, operation)).Header.Height}
		}
	}
	for _, name := range []string{"payment and credit", "cancel", "rejection", "received hold"} {
		for _, isOmitted := range []bool{false, true} {
			apitest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixtureWith(t, prunableOptions)
				f.CommitBlock()
				hold := client.NewTransfer(otherAccount, mainAccount, 1, "EUR")
				hold.Kind = client.KindHold
				hold.ExpiresAtMs = hold.CreatedAtMs + 60_000
				heights := map[string]func(*fixture) []uint64{
					"payment and credit": func(f *fixture) []uint64 {
						return []uint64{
							f.commitTransfer(0, mainAccount, otherAccount, 100), f.commitTransfer(1, otherAccount, mainAccount, 100),
						}
					},
					"cancel":        commitOperation(0, client.Operation{Kind: client.KindCancel, ID: hold.ID, CreatedAtMs: hold.CreatedAtMs}),
					"rejection":     commitOperation(0, client.NewTransfer(mainAccount, otherAccount, 1<<60, "EUR")),
					"received hold": commitOperation(1, hold),
				}[name](f)
				if !isOmitted {
					heights = nil
				}
				lastHeight := f.pruneWithOmissions(heights...)
				f.commitTransfer(1, otherAccount, mainAccount, 1) // The proven count is ahead of the index.
				index := f.openIndex()
				if err := f.catchUpTo(index, lastHeight); !isOmitted {
					require.NoError(t, err, name)
					require.Positive(t, index.GetState().OperationCount, name)
				} else {
					require.ErrorIs(t, err, ErrOmittedEntries, name)
					require.False(t, index.HoldsPeriod(Period{ToMs: f.GetTime().UnixMilli()}), name)
				}
			})
		}
	}
}

// Release 0.4.0 follows protocol 6 without counting, and drops the fields that it does not know.
func TestIndexAdoptsTheProvenCountOfBlocksThatItHasNotCounted(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWith(t, prunableOptions)
		f.commitTransfer(0, mainAccount, otherAccount, 1)
		index := f.openIndex()
		f.catchUp(index)
		index.state.OperationCount = 0
		index.state.CountedFromHeight = 0
		f.commitTransfer(0, mainAccount, otherAccount, 1)
		require.NoError(t, f.catchUpTo(index, f.pruneWithOmissions()))
		require.EqualValues(t, 2, index.GetState().OperationCount)
	})
}

// Expected: ErrOmittedEntries, as under protocol 6.
func TestKnownIssueOmittedEntriesThatCancelOutGoUnnoticedUnderProtocolV5(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		options := prunableOptions
		options.ProtocolVersion = chain.ProtocolV5
		f := startFixtureWith(t, options)
		f.CommitBlock()
		lastHeight := f.pruneWithOmissions(f.commitTransfer(0, mainAccount, otherAccount, 100),
			f.commitTransfer(1, otherAccount, mainAccount, 100))
		require.NoError(t, f.catchUpTo(f.openIndex(), lastHeight))
	})
}

func TestNewIndexOfAnUpgradedChainStartsWhereTheHistoryDoes(t *testing.T) {
	const closedAccount = ownFirm + "/closed"
	for _, version := range []uint32{chain.ProtocolV4, chain.LatestProtocolVersion} {
		apitest.RunInVirtualTime(t, func(t *testing.T) {
			options := prunableOptions
			options.ProtocolVersion = version
			f := startFixtureWith(t, options)
			f.commit(0, newAccountOperation(client.KindOpenAccount, extraAccount, "EUR"),
				newAccountOperation(client.KindOpenAccount, closedAccount, "EUR"),
				client.NewTransfer(mainAccount, extraAccount, 40, "EUR"))
			f.replaceOwnHistory(f.commitEmptyBlocks(10))
			f.commitTransfer(1, otherAccount, mainAccount, 777)
			f.commit(0, client.NewTransfer(extraAccount, mainAccount, 40, "EUR"),
				newAccountOperation(client.KindCloseAccount, extraAccount, ""),
				newAccountOperation(client.KindCloseAccount, closedAccount, ""))
			f.PruneWithHistory(f.commitEmptyBlocks(30) - 10)
			lastHeight := f.commitTransfer(0, mainAccount, otherAccount, 5)
			f.commitTransfer(0, mainAccount, otherAccount, 6)
			f.path = filepath.Join(t.TempDir(), "new")
			index := f.openIndex()
			err := f.catchUpTo(index, lastHeight)
			if version != chain.ProtocolV4 { // Its history should be complete, so the operator must repair that.
				require.ErrorIs(t, err, client.ErrPruned)
				return
			}
			require.NoError(t, err)
			require.False(t, index.GetState().StartsAtGenesis)
			require.Equal(t, "EUR 999960 +777 +40 -5 = 1000772", f.describeStatement(index, mainAccount, Period{}))
			require.Equal(t, "EUR 40 -40 = 0", f.describeStatement(index, extraAccount, Period{}))
		})
	}
}
