package history

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
)

var prunableOptions = apitest.Options{Store: blocklog.Options{SegmentBytes: 1}}

func (f *fixture) commitEmptyBlocks(blockCount int) (lastHeight uint64) {
	for range blockCount {
		lastHeight = f.CommitBlock().Header.Height
	}
	return lastHeight
}

func (f *fixture) catchUpTo(index *Index, lastHeight uint64) error {
	return index.CatchUp(f.t.Context(), Source{Client: f.reader, Verifier: f.verifier, Genesis: f.Genesis}, lastHeight)
}

// commitKeyedDuplicate commits a payment with an idempotency key, and a duplicate of it.
func (f *fixture) commitKeyedDuplicate() {
	var payments []client.Operation
	for range 2 {
		payment := client.NewTransfer(mainAccount, otherAccount, 5, "EUR")
		payment.Keys[0], payment.CheckedThroughMs = "invoice-1", f.CommitBlock().Header.TimeMs
		payments = append(payments, payment)
	}
	batch, err := chain.SignBatchV2(f.ChainID, ownFirm, ledgertest.GetPaymentKey(ownFirm),
		time.Now().Add(time.Minute).UnixMilli(), chain.BatchNonce{1}, payments)
	require.NoError(f.t, err)
	require.Equal(f.t, chain.OutcomeDuplicate, f.CommitBlock(batch).Results[1].Outcome)
}

func readAllRecords(t *testing.T, index *Index) map[string]string {
	records := map[string]string{}
	require.NoError(t, index.tree.Ascend(nil, nil, func(key, value []byte) (bool, error) {
		records[string(key)] = string(value)
		return true, nil
	}))
	return records
}

func TestIndexFromHistorySegmentsEqualsIndexFromBlocks(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for _, requiresTLS := range []bool{false, true} {
			options := prunableOptions
			options.Config = api.Config{RequireTLS: requiresTLS}
			f := startFixtureWith(t, options)
			for foreignCount := range 9 {
				incoming := []client.Operation{client.NewTransfer(otherAccount, mainAccount, 3, "EUR")}
				for range foreignCount {
					incoming = append(incoming, client.NewTransfer(otherAccount, "firm-002/account-0", 1, "EUR"))
				}
				payment := client.NewTransfer(mainAccount, otherAccount, 2, "EUR")
				rejected := client.NewTransfer(mainAccount, otherAccount, 1<<40, "EUR")
				foreign := client.NewTransfer("firm-002/account-0", otherAccount, 1, "EUR")
				f.CommitBlock(f.SignBatch(1, incoming...), f.SignBatch(0, payment, rejected, payment),
					f.SignBatch(2, foreign))
				f.commit(1, client.NewTransfer(otherAccount, mainAccount, 1, "EUR"))
				f.commitEmptyBlocks(2)
			}
			f.commitKeyedDuplicate()
			lastHeight := f.commitEmptyBlocks(10)
			fromBlocks := f.openIndex()
			require.NoError(t, f.catchUpTo(fromBlocks, lastHeight))
			require.EqualValues(t, 19, fromBlocks.GetState().ActiveBlockCount)
			f.path = filepath.Join(t.TempDir(), "resumed")
			resumed := f.openIndex()
			require.NoError(t, f.catchUpTo(resumed, 7))
			f.PruneWithHistory(13)
			f.PruneWithHistory(lastHeight - 2)
			f.path = filepath.Join(t.TempDir(), "new")
			for _, index := range []*Index{f.openIndex(), resumed} {
				require.NoError(t, f.catchUpTo(index, lastHeight))
				require.Equal(t, readAllRecords(t, fromBlocks), readAllRecords(t, index))
			}
		}
	})
}

func TestIndexStopsAtAGapInTheHistory(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWith(t, prunableOptions)
		lastHeight := f.commitEmptyBlocks(30)
		f.PruneWithHistory(10)
		require.NoError(t, f.Validators[0].Store.Prune(15))
		f.PruneWithHistory(20)
		index := f.openIndex()
		require.ErrorIs(t, f.catchUpTo(index, lastHeight), client.ErrPruned)
		require.EqualValues(t, 9, index.GetState().Height)
	})
}

func TestHistoryFromAnotherFirmsValidatorIsRefused(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		options := prunableOptions
		options.Config = api.Config{RequireTLS: true}
		f := startFixtureWith(t, options)
		lastHeight := f.commitEmptyBlocks(20)
		history, err := firmhistory.Open(disk.NewMemory(), firmhistory.Options{Firm: ownFirm})
		require.NoError(t, err)
		f.Validators[1].Stop()
		f.Validators[1].History = history
		f.Validators[1].Start()
		require.NoError(t, f.Validators[0].Store.Prune(10))
		f.PruneWithHistory(10)
		require.ErrorContains(t, f.catchUpTo(f.openIndex(), lastHeight), "is not the validator of "+ownFirm)
	})
}

func TestIndexOfAnAbandonedBranchDoesNotContinueFromHistory(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		abandoned := startFixture(t)
		options := prunableOptions
		options.Genesis = abandoned.Genesis
		kept := startFixtureWith(t, options)
		abandoned.commit(1, client.NewTransfer(otherAccount, mainAccount, 1, "EUR"))
		index := abandoned.openIndex()
		abandoned.catchUp(index)
		lastHeight := kept.commitEmptyBlocks(20)
		kept.PruneWithHistory(10)
		require.ErrorIs(t, kept.catchUpTo(index, lastHeight), client.ErrOtherBranch)
	})
}
