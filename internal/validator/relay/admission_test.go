package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func (m *mesh) countReceived() (count int) {
	for _, messages := range m.received {
		count += len(messages)
	}
	return count
}

func TestRequestsThatNoHonestPeerMakesAreNotRelayed(t *testing.T) {
	const receiver, neighbour, remote = 0, 1, siteSize
	small := &wire.Batches{Encoded: [][]byte{make([]byte, 200)}}
	proposal := &wire.Proposal{CompactBlock: &wire.CompactBlock{Header: new(chain.Header)}}
	for name, request := range map[string]struct {
		sender  int
		hop     wire.Hop
		content wire.Message
	}{
		"collection for another site":   {remote, wire.HopCollect, small},
		"distribution for another site": {remote, wire.HopDistribute, small},
		"vote of another site":          {remote, wire.HopCollect, wire.NewSingleVote(buildPrevote(remote, 0))},
		"oversized bundle": {
			neighbour, wire.HopCollect, &wire.Batches{Encoded: [][]byte{make([]byte, 8<<20)}},
		},
		"proposal without a route": {neighbour, wire.HopCollect, proposal},
	} {
		m := newMesh(t)
		m.routers[receiver].Handle(m.epoch.Validators[request.sender].Name,
			&wire.Relayed{Hop: request.hop, Content: request.content})
		m.runFor(300 * time.Millisecond)
		require.Zero(t, m.countReceived(), name)
	}
}

func TestBudgetAdmitsPeakLoadFromOnePeerAndBoundsAFlood(t *testing.T) {
	const bundleBytes, peakBytesPerSecond = 12_000, 30_000_000
	m := newMesh(t)
	router, bundle := m.routers[0], &wire.Batches{Encoded: [][]byte{make([]byte, bundleBytes)}}
	for range 20 * peakBytesPerSecond / bundleBytes {
		m.now += time.Second * bundleBytes / peakBytesPerSecond
		require.True(t, router.requests.takeBudget("honest", bundle))
	}
	for range 20_000_000 / bundleBytes {
		require.True(t, router.requests.takeBudget("honest", bundle), "a stalled connection delivers its queue at once")
	}

	proposal := &wire.Proposal{
		CompactBlock: &wire.CompactBlock{
			Header: new(chain.Header), ShortIDs: make([]chain.ShortID, wire.MaxBlockBatches),
		},
	}
	countAdmitted := func(content wire.Message, attemptCount int) (count int) {
		for range attemptCount {
			if router.requests.takeBudget("faulty", content) {
				count++
			}
		}
		return count
	}
	require.LessOrEqual(t, countAdmitted(proposal, 20), 3)
	require.Less(t, countAdmitted(bundle, 10_000)*bundleBytes, dataBytesPerSecond+bundleBytes)
	router.SetConnected("faulty", false)
	router.SetConnected("faulty", true)
	require.Zero(t, countAdmitted(bundle, 1))
	m.now += time.Second
	require.Equal(t, 1, countAdmitted(bundle, 1))
}
