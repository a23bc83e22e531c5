package batches

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

type emptyBlockLog struct{}

func (emptyBlockLog) GetRange() (base, height uint64) { return 1, 0 }

// fixture is the pool of one validator at genesis.
type fixture struct {
	*componenttest.Fixture
	sender    *peers.Peer
	pool      *Pool
	admission *Admission
	receiver  *Receiver
	reporter  *Reporter
}

// newFixture has four sites, whose only validators are their hubs.
func newFixture(t *testing.T) *fixture { return newFixtureOfSites(t, 4, 1) }

func newFixtureOfSites(t testing.TB, siteCount, siteSize int) *fixture {
	f := &fixture{Fixture: componenttest.New(t, siteCount, siteSize)}
	table := peers.NewTable(f.Env, emptyBlockLog{})
	table.Participation.UpdateEpoch(f.View)
	table.UpdateRelays(f.View, nil)
	for _, validator := range f.View.Epoch.Validators[1:] {
		f.sender = table.AddPeer(f.View, validator.Name)
	}
	f.pool = NewPool(table, f.OpenLedger())
	f.admission, f.receiver = NewAdmission(f.Env, f.pool), NewReceiver(f.Env, f.pool)
	f.reporter = NewReporter(f.Env, f.pool)
	table.UpdateRelays(f.View, nil)
	f.TakeSent()
	return f
}

// receiveBatches passes encoded batches through decoding and verification.
func (f *fixture) receiveBatches(encoded ...[]byte) {
	f.receiver.HandleBatches(f.View, f.sender, &wire.Batches{Encoded: encoded}, nil)
	for range 2 {
		f.View.Now += verifyDelay
		f.receiver.Advance(f.View)
		f.RunJobs()
	}
}

// relayBatches passes message through decoding and verification as a request, and returns what may be passed on.
func (f *fixture) relayBatches(message *wire.Batches) (relayable []*chain.Batch) {
	f.receiver.HandleBatches(f.View, f.sender, message, &wire.Relayed{Content: message})
	for range 2 {
		for _, request := range f.receiver.Advance(f.View).Requests {
			relayable = append(relayable, request.Batches...)
		}
		f.RunJobs()
	}
	return relayable
}

func (f *fixture) submitBatch(batch *chain.Batch) (component.Broadcast, error) {
	return f.admission.Submit(f.View, PrepareBatches(f.pool.registry, batch)[0])
}

func (f *fixture) countPooled() int {
	batchCount, _ := f.pool.GetSize()
	return batchCount
}

// forgeBatch returns the encoding of batch with another ID for its operation, and so an invalid signature.
func forgeBatch(batch *chain.Batch) []byte {
	id := batch.Operations[0].ID
	return bytes.Replace(batch.Encoded, []byte(id), []byte(strings.ToUpper(id)), 1)
}

func TestAcceptedBatchIsSentAgainOnlyAfterABlockHasOmittedItAndUntilItIsCommitted(t *testing.T) {
	f := newFixture(t)
	batch := f.SignBatch(0, "transfer")
	broadcast, err := f.submitBatch(batch)
	require.NoError(t, err)
	require.Equal(t, component.Broadcast{Accepted: []*chain.Batch{batch}}, broadcast)

	f.View.Now += 2 * component.TickInterval
	require.Empty(t, f.admission.ResendBatches(f.View).Repeated, "the chain has not moved")
	f.pool.RecordProposal(f.View.Now, f.View.Now-2*component.TickInterval, 1)
	require.Empty(t, f.admission.ResendBatches(f.View).Repeated, "the block was proposed before the batch could arrive")
	f.pool.RecordProposal(f.View.Now, f.View.Now, 1)
	require.NotEmpty(t, f.admission.ResendBatches(f.View).Repeated)

	f.admission.RecordCommit(f.View, []*chain.Batch{batch}, 0)
	f.View.Now += confirmationTimeout
	f.pool.RecordProposal(f.View.Now, f.View.Now, 1)
	require.Empty(t, f.admission.ResendBatches(f.View).Repeated)
	f.receiveBatches(batch.Encoded)
	require.Zero(t, f.countPooled(), "a late copy of a committed batch is dropped")
}

func TestAcceptedBatchIsSentAgainLaterWhileMoreThanABlockIsPending(t *testing.T) {
	f := newFixture(t)
	f.poolBatches(f.signLargeBatches(t, 1, f.View.Epoch.Parameters.MaxBlockBytes/component.StripedBytes)...)
	_, err := f.submitBatch(f.SignBatch(0, "transfer"))
	require.NoError(t, err)
	for _, isResent := range []bool{false, true} {
		f.View.Now += confirmationTimeout / 2
		f.pool.RecordProposal(f.View.Now, f.View.Now, 1)
		require.Equal(t, isResent, len(f.admission.ResendBatches(f.View).Repeated) > 0)
	}
}

func TestBatchWithAnUnknownKeyOrAPastDeadlineIsRefused(t *testing.T) {
	f := newFixture(t)
	batch := f.SignBatch(0, "transfer")
	unknownKey, err := ledgertest.SignLatestBatch(batch.ChainID, batch.Signer, ledgertest.DeriveKey("unknown"),
		batch.DeadlineMs, batch.Operations)
	require.NoError(t, err)
	_, err = f.submitBatch(unknownKey)
	require.ErrorIs(t, err, mempool.ErrUnknownKey)
	f.View.TimeMs = batch.DeadlineMs + 1
	_, err = f.submitBatch(batch)
	require.ErrorIs(t, err, mempool.ErrExpired)
	f.receiveBatches(unknownKey.Encoded, batch.Encoded)
	require.Zero(t, f.countPooled())
}

func TestForgedBatchIsNeitherPooledNorRelayedAndDiscardsNoOther(t *testing.T) {
	for _, isRelay := range []bool{false, true} {
		f := newFixture(t)
		valid, forged := f.SignBatch(1, "valid"), forgeBatch(f.SignBatch(2, "forged"))
		if isRelay {
			message := &wire.Batches{Encoded: [][]byte{forged, valid.Encoded}}
			relayable := f.relayBatches(message)
			require.Equal(t, []chain.Hash{valid.ID}, chain.ListBatchIDs(relayable))
		} else {
			f.receiveBatches(forged, valid.Encoded)
		}
		require.Equal(t, 1, f.countPooled())
		require.NotNil(t, f.pool.mempool.Get(valid.ID))
		rejections := componenttest.ListEvents[event.MessageRejected](f.Fixture)
		require.Len(t, rejections, 1)
		require.Equal(t, f.sender.Name, rejections[0].Peer)
	}
}

func TestCompactBlockResolvesOnceItsBatchesArrive(t *testing.T) {
	f := newFixture(t)
	batch := f.SignBatch(1, "transfer")
	block, assembly := f.BuildChain(batch)[0], f.pool.OpenAssembly()
	require.True(t, assembly.SetCompactBlock(wire.NewCompactBlock(block.Manifest)))
	require.False(t, assembly.ResolveCompactBlock(false))
	require.Equal(t, []uint32{0}, assembly.ListMissingIndexes())
	f.receiveBatches(batch.Encoded)
	require.True(t, assembly.ResolveCompactBlock(false))
	require.Equal(t, block.BatchIDs, assembly.BuildBlock().BatchIDs)
}

func TestWrongShortIDsDoNotInvalidateTheBlock(t *testing.T) {
	f := newFixture(t)
	batch, other := f.SignBatch(1, "transfer"), f.SignBatch(2, "other")
	f.receiveBatches(batch.Encoded, other.Encoded)
	block, assembly := f.BuildChain(batch)[0], f.pool.OpenAssembly()
	compact := wire.NewCompactBlock(block.Manifest)
	compact.ShortIDs[0] = other.GetShortID()
	assembly.SetCompactBlock(compact)
	require.False(t, assembly.ResolveCompactBlock(false))
	require.NoError(t, assembly.Err)
	require.True(t, assembly.SetManifest(block.Manifest))
	require.Equal(t, block.BatchIDs, assembly.BuildBlock().BatchIDs)
}

func TestManifestThatNamesABatchTwiceIsInvalid(t *testing.T) {
	assembly := newFixture(t).pool.OpenAssembly()
	assembly.SetManifest(&chain.Manifest{BatchIDs: []chain.Hash{{1}, {1}}})
	require.ErrorContains(t, assembly.Err, "twice")
	require.Nil(t, assembly.BuildBlock())
}

func TestManifestMayNameTwoBatchesWithOneShortID(t *testing.T) {
	f := newFixture(t)
	first := f.SignBatch(1, "transfer")
	second := *first
	second.ID[len(second.ID)-1]++
	block := &chain.Block{Batches: []*chain.Batch{first, &second}}
	block.Manifest = &chain.Manifest{Header: new(chain.Header), BatchIDs: chain.ListBatchIDs(block.Batches)}
	assembly := f.pool.OpenAssembly()
	assembly.SetCompactBlock(wire.NewCompactBlock(block.Manifest))
	require.False(t, assembly.ResolveCompactBlock(false))
	require.True(t, assembly.SetBlock(block))
	require.Equal(t, block, assembly.BuildBlock())
}

// A faulty proposer could otherwise keep any batch out of its block's descendants.
func TestBatchThatOnlyAWrongCompactBlockNamesStaysEligible(t *testing.T) {
	f := newFixture(t)
	batch, other := f.SignBatch(1, "transfer"), f.SignBatch(2, "other")
	f.receiveBatches(batch.Encoded, other.Encoded)
	block, assembly := f.BuildChain(batch)[0], f.pool.OpenAssembly()
	compact := wire.NewCompactBlock(block.Manifest)
	compact.ShortIDs[0] = other.GetShortID()
	assembly.SetCompactBlock(compact)
	assembly.SetManifest(block.Manifest)
	selected := f.pool.SelectBatches(f.View, 2, chain.MaxBatchBytes, Eligibility{Ancestors: []*Assembly{assembly}}, acceptBatch)
	require.Equal(t, []chain.Hash{other.ID}, chain.ListBatchIDs(selected))
}

func TestCommittedBatchNeverEntersThePoolAgain(t *testing.T) {
	f := newFixture(t)
	batch := f.SignBatch(1, "transfer")
	outdated := PrepareBatches(f.pool.registry, batch)[0]
	block, state := f.BuildChain(batch)[0], f.pool.registry.(*ledger.Ledger)
	execution, err := state.Execute(nil, ledger.NewInput(block.Block, f.View.Epoch))
	require.NoError(t, err)
	require.NoError(t, state.Commit(execution, block.Header))
	f.View.Height = 1 // As after a restart, the pool has not seen that block.

	for _, prepared := range append(PrepareBatches(state, batch), outdated) {
		broadcast, err := f.admission.Submit(f.View, prepared)
		require.NoError(t, err)
		require.Empty(t, broadcast.Accepted)
	}
	f.receiveBatches(batch.Encoded)
	require.Empty(t, f.relayBatches(wire.NewBatches([]*chain.Batch{batch})))
	require.Zero(t, f.countPooled())
}

func TestCommittedIDsAreKeptUntilTheLedgerHasAppliedTheirBlock(t *testing.T) {
	var committed committedSet
	var view component.View
	addBlocks := func(blockCount int, isApplied bool) {
		for range blockCount {
			ids := make([]chain.Hash, committedGenerationSize)
			view.Height++
			for index := range ids {
				binary.BigEndian.PutUint64(ids[index][:], view.Height<<32|uint64(index))
			}
			if isApplied {
				view.AppliedHeight = view.Height - 1
			}
			committed.addBlock(view, ids)
			require.True(t, committed.Has(chain.ShortID((view.Height-committed.heightCount+1)<<32)))
			require.GreaterOrEqual(t, committed.heightCount, view.Height-view.AppliedHeight)
		}
	}
	addBlocks(3*lookupMarginHeights, false)
	addBlocks(2*lookupMarginHeights, true)
	require.False(t, committed.Has(1<<32))
}
