package pipeline

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestFirstFetchAsksAnotherSiteOnlyWhileTheLocalOneIsSilent(t *testing.T) {
	f := newFixtureWithSites(t, 2)
	mesh := f.table.Mesh
	f.table.UpdateRelays(f.View, chain.Bitmap{1}) // This validator is excluded, and so is not the first hub.
	neighbor, remote := mesh.FindMember(1), mesh.FindMember(2)
	isRemoteAsked := func() bool {
		sources := f.pipeline.fetcher.chooseSources(
			f.View, f.pipeline.heights.getActive(), 0, []*peers.Peer{remote}, maxSmallFetchBatches+1)
		return slices.Contains(sources, remote)
	}
	require.False(t, isRemoteAsked())

	batch := f.SignBatch(1, "transfer")
	f.receiveBlock(f.BuildChain(batch)[0])
	for range 2 {
		f.View.Now += maxFetchDelay
		f.advanceHeight(1)
	}
	requests, _ := componenttest.ListMessages[*wire.Fetch](f.TakeSent())
	require.NotEmpty(t, requests)
	require.True(t, isRemoteAsked())

	f.receiver.HandleBatches(f.View, neighbor, wire.NewBatches([]*chain.Batch{batch}), nil)
	f.receiver.Advance(f.View)
	require.False(t, isRemoteAsked())
}

func TestOnlyTheFirstHubFetchesManyBatchesAcrossASlowLink(t *testing.T) {
	f := newFixtureWithSites(t, 2)
	remote := f.table.Mesh.FindMember(2)
	f.table.Mesh.Links.ListRoundTrips()[1] = peers.SlowRoundTrip
	isRemoteAsked := func(attempt, missingCount int) bool {
		state := f.pipeline.heights.getActive()
		sources := f.pipeline.fetcher.chooseSources(f.View, state, attempt, []*peers.Peer{remote}, missingCount)
		return slices.Contains(sources, remote)
	}
	require.True(t, isRemoteAsked(2, maxSmallFetchBatches+1))

	f.table.UpdateRelays(f.View, chain.Bitmap{1}) // This validator is excluded, and so is not the first hub.
	require.False(t, isRemoteAsked(2, maxSmallFetchBatches+1))
	require.True(t, isRemoteAsked(2, maxSmallFetchBatches))
	require.True(t, isRemoteAsked(2*maxCompactFetches, maxSmallFetchBatches+1), "the hub may be faulty")
}

// buildProposedManifest returns the manifest of a block with batch at height 1, by the proposer of round 0.
func (f *fixture) buildProposedManifest(batch *chain.Batch) *chain.Manifest {
	block := f.BuildChain(batch)[0]
	block.Header.Proposer = f.getProposer(block)
	return block.Manifest
}

func (f *fixture) listServedBatches() (encoded [][]byte) {
	messages, _ := componenttest.ListMessages[*wire.Batches](f.TakeSent())
	for _, message := range messages {
		encoded = append(encoded, message.Encoded...)
	}
	return encoded
}

func TestWaiterIsServedEachBatchOnceAndOnlyOnItsArrival(t *testing.T) {
	f := newFixture(t)
	first, second := f.SignBatch(1, "first"), f.SignBatch(1, "second")
	manifest := f.buildProposedManifest(first)
	manifest.BatchIDs = []chain.Hash{first.ID, second.ID, {1}}
	f.receiveProposal(manifest)
	hash, requester := manifest.Header.ComputeHash(), f.table.ListPeers()[0]
	f.pipeline.AnswerFetch(f.View.Now, requester, &wire.Fetch{Height: 1, BlockHash: hash, Indexes: []uint32{0, 0, 1, 2}})
	receive := func(batch *chain.Batch) {
		f.receiver.HandleBatches(f.View, requester, wire.NewBatches([]*chain.Batch{batch}), nil)
		f.receiver.Advance(f.View)
	}
	receive(first)
	f.advanceHeight(1)
	require.Equal(t, [][]byte{first.Encoded}, f.listServedBatches())

	// A turn that scanned the requested indexes would find the second batch without its arrival.
	receive(second)
	f.pipeline.heights.getActive().findCandidate(hash).fetch.waiters[0].cursor++
	f.advanceHeight(1)
	require.Empty(t, f.listServedBatches())
}

func TestListOfMoreBatchesThanABlockHoldsIsNotFetched(t *testing.T) {
	f := newFixture(t)
	manifest := f.buildProposedManifest(nil)
	for index := range f.View.Epoch.Parameters.MaxBlockBytes/chain.MinBatchBytes + 1 {
		manifest.BatchIDs = append(manifest.BatchIDs, chain.ComputeHash("", fmt.Append(nil, index)))
	}
	f.receiveProposal(manifest)
	c := f.pipeline.heights.getActive().findCandidate(manifest.Header.ComputeHash())
	require.Zero(t, len(c.ListMissingIndexes()))
	f.pipeline.HandleManifest(f.View.Now, manifest)
	require.ErrorContains(t, c.Err, "more than a block")
}

func TestFalseListInALaterRoundDoesNotDisplaceThatOfTheBlocksProposer(t *testing.T) {
	f := newFixture(t)
	batch := f.SignBatch(1, "transfer")
	f.receiver.HandleBatches(f.View, f.table.ListPeers()[0], wire.NewBatches([]*chain.Batch{batch}), new(wire.Relayed))
	f.receiver.Advance(f.View)
	f.RunJobs()
	manifest, state := f.buildProposedManifest(batch), f.pipeline.heights.getActive()
	compact := &wire.CompactBlock{Header: manifest.Header, ShortIDs: []chain.ShortID{1}}
	ballot := chain.Ballot{
		Step: chain.StepPropose, Height: 1, Round: 1, BlockHash: manifest.Header.ComputeHash(), ValidRound: chain.NoRound,
	}
	proposer := state.schedule.GetCandidate(1, 0)
	signature := ledgertest.GetConsensusKey(state.getName(proposer)).Sign(compact.BuildMessage())
	_, err := f.pipeline.HandleProposal(f.View, f.getSource(), &wire.Proposal{
		Vote: f.SignVote(proposer, ballot), CompactBlock: compact, Authorization: &wire.Authorization{Signature: signature},
	}, f.Env.GetWallMs())
	require.NoError(t, err)
	f.receiveProposal(manifest)
	f.advanceHeight(1)
	require.NotNil(t, state.findCandidate(ballot.BlockHash).block)
}
