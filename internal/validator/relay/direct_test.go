package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestDirectExchangeIsRenewedBeforeItEnds(t *testing.T) {
	const requester, voter = 0, siteSize
	m := newMesh(t)
	for range 2 {
		m.routers[requester].HandleTurn(component.Turn{AreVotesLost: true})
		m.runFor(time.Millisecond)
		m.now += directDuration * 3 / 4
	}
	clear(m.received)
	m.routers[voter].sendDirectCopies(wire.NewSingleVote(buildPrevote(voter, 0)))
	m.runFor(time.Millisecond)
	require.Len(t, m.received[requester], 1)
}
