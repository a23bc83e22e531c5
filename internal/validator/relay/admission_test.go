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
	const receiver, neighbor, remote = 0, 1, siteSize
	m := newMesh(t)
	small := wire.NewBatches([]*chain.Batch{m.buildBatch(remote, 200)})
	proposal := &wire.Proposal{CompactBlock: &wire.CompactBlock{Header: new(chain.Header)}}
	for name, request := range map[string]struct {
		sender  int
		hop     wire.Hop
		content wire.Message
	}{
		"collection for another site":   {remote, wire.HopCollect, small},
		"distribution for another site": {remote, wire.HopDistribute, small},
		"vote of another site":          {remote, wire.HopCollect, wire.NewSingleVote(buildPrevote(remote, 0))},
		"proposal without a route":      {neighbor, wire.HopCollect, proposal},
	} {
		m.handleRequest(request.sender, receiver, wire.Relayed{Hop: request.hop, Content: request.content})
		m.runFor(300 * time.Millisecond)
		require.Zero(t, m.countReceived(), name)
	}
}

func TestBudgetBoundsAFloodOfProposalsAndRecovers(t *testing.T) {
	const faulty = siteSize
	m := newMesh(t)
	var height uint64
	countAdmitted := func(attemptCount int) (admittedCount int) {
		for range attemptCount {
			height++
			proposal := &wire.Proposal{
				Vote:         chain.Vote{Ballot: chain.Ballot{Height: height}},
				CompactBlock: &wire.CompactBlock{Header: new(chain.Header), ShortIDs: make([]chain.ShortID, wire.MaxBlockBatches)},
			}
			request := &wire.Relayed{Hop: wire.HopCross, OriginSite: 1, Route: []byte{1, wire.NoSite, 1}, Content: proposal}
			if m.routers[0].requests.admitRequest(m.getName(faulty), request) {
				admittedCount++
			}
		}
		return admittedCount
	}
	require.Equal(t, 3, countAdmitted(20))
	m.now += time.Second
	require.Equal(t, 1, countAdmitted(1))
}
