package pipeline

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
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

	f.receiver.HandleBatches(f.View, neighbor, wire.NewBatches([]*chain.Batch{batch}))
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
