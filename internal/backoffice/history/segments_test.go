package history

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/sdk/proof"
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

// readVerifiedRecords verifies the commit of each proof, and omits its signatures: a block's own precommits and an
// ancestry proof are equivalent.
func (f *fixture) readVerifiedRecords(index *Index) map[string]string {
	records := readAllRecords(f.t, index)
	for key, value := range records {
		if key[0] == prefixProof {
			excerpt, err := codec.Decode([]byte(value), proof.ReadExcerpt)
			require.NoError(f.t, err)
			require.NoError(f.t, f.verifier.VerifyCommit(excerpt.Commit))
			excerpt.OmitSignatures()
			records[key] = string(codec.Encode(excerpt))
		}
	}
	return records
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
				require.Equal(t, f.readVerifiedRecords(fromBlocks), f.readVerifiedRecords(index))
			}
		}
	})
}

// The blocks have the size that 4,000 transfers per second give them. Their proofs fill several responses.
func TestBlockWithOneTransferCostsAtMost1KBOfHistoryWith120Validators(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const blockCount, foreignCount = 160, 220
		options := prunableOptions
		options.FirmCount = 120
		f := startFixtureWith(t, options)
		for range blockCount {
			foreign := make([]client.Operation, foreignCount)
			for index := range foreign {
				foreign[index] = client.NewTransfer("firm-002/account-0", otherAccount, 1, "EUR")
			}
			f.CommitBlock(f.SignBatch(0, client.NewTransfer(mainAccount, otherAccount, 1, "EUR")), f.SignBatch(2, foreign...))
		}
		lastHeight := f.commitEmptyBlocks(12)
		f.PruneWithHistory(lastHeight - 10)
		bytesPerBlock := f.Validators[0].History.GetStatus(f.Validators[0].Store).Bytes / blockCount
		t.Logf("%d bytes of history per block", bytesPerBlock)
		require.LessOrEqual(t, bytesPerBlock, int64(1000))
		index := f.openIndex()
		require.NoError(t, f.catchUpTo(index, lastHeight))
		require.EqualValues(t, blockCount, index.GetState().ActiveBlockCount)
	})
}

func TestHistoryOfProtocol5KeepsTheSignaturesThatRelease040Needs(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		options := prunableOptions
		options.ProtocolVersion = chain.ProtocolV5
		f := startFixtureWith(t, options)
		f.commitEmptyBlocks(30)
		f.PruneWithHistory(10)
		segment, err := f.Validators[0].History.ReadSegment(ownFirm, 1)
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(segment.Excerpts, (*proof.Excerpt).LacksSignatures))
	})
}

// A segment has no excerpt of a block without the firm's operations, so an index could not end at such a block.
func TestIndexReadsStoredBlocksAlthoughTheHistoryHasThem(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWith(t, prunableOptions)
		f.commitEmptyBlocks(40)
		f.Validators[0].History.SaveBlocks(t.Context(), f.Validators[0].Store, 30)
		f.PruneWithHistory(10)
		index := f.openIndex()
		require.NoError(t, f.catchUpTo(index, 20))
		require.EqualValues(t, 20, index.GetState().Height)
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
		history := firmhistory.Open(disk.NewMemory(), firmhistory.Options{Firm: ownFirm})
		f.Validators[1].Stop()
		f.Validators[1].History = history
		f.Validators[1].Start()
		require.NoError(t, f.Validators[0].Store.Prune(10))
		f.PruneWithHistory(10)
		require.ErrorContains(t, f.catchUpTo(f.openIndex(), lastHeight), "is not the validator of "+ownFirm)
	})
}

func TestMemberWithoutASponsorAcceptsHistoryOnlyFromItsFirstEndpoint(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for keeperIndex := range 2 {
			options := prunableOptions
			options.Config = api.Config{RequireTLS: true}
			f := startFixtureWith(t, options)
			f.commitEmptyBlocks(20)
			keeper := f.Validators[keeperIndex]
			keeper.Stop()
			keeper.History = firmhistory.Open(disk.NewMemory(), firmhistory.Options{Firm: "removed"})
			keeper.Start()
			f.PruneWithHistory(10)
			_, err := client.FirmReader{Client: f.reader, Firm: "removed"}.FindHistoryCommit(t.Context(), 1)
			if keeperIndex == 0 {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "is not the validator of the first endpoint")
			}
		}
	})
}

// The ledger of a validator that is catching up can still have a key that the chain has revoked.
func TestHistoryIsServedOnlyByAValidatorThatHasCaughtUp(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWith(t, prunableOptions)
		f.commitEmptyBlocks(20)
		f.PruneWithHistory(10)
		reader := client.FirmReader{Client: f.reader, Firm: ownFirm}
		f.Validators[0].IsNotReady.Store(true)
		_, err := reader.FindHistoryCommit(t.Context(), 1)
		require.ErrorContains(t, err, "is not ready")
		f.Validators[0].ReportsStall.Store(true)
		_, err = reader.FindHistoryCommit(t.Context(), 1)
		require.NoError(t, err)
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

func TestIndexWhoseProofsDependOnAnOrphanedBlockIsRefused(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWith(t, prunableOptions)
		f.commit(0, client.NewTransfer(mainAccount, otherAccount, 1, "EUR"))
		lastHeight := f.commitEmptyBlocks(40)
		f.PruneWithHistory(10)
		index := f.openIndex()
		require.NoError(t, f.catchUpTo(index, 20))
		require.NoError(t, index.Close())
		index = f.openIndex()
		checkForkAfter := func(commonHeight uint64) error {
			record := &chain.RestartRecord{Previous: f.ChainID, CommonHeight: commonHeight}
			return index.CheckIncarnation(chain.Incarnation{ChainID: f.ChainID, Restarts: []*chain.RestartRecord{record}})
		}
		require.ErrorContains(t, checkForkAfter(lastHeight-1), "proofs depend on block")
		require.NoError(t, checkForkAfter(lastHeight))
	})
}
