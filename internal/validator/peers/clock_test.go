package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestAnswerAfterAPauseShowsNoClockOffset(t *testing.T) {
	s := newDetectorFixture(t)
	peer := s.getPeer(neighbor)
	for _, delay := range []time.Duration{time.Millisecond, 5 * time.Second} {
		sent := s.table.checkPeer(s.View, peer)
		s.View.Now += delay
		s.table.HandleProbe(s.View, peer, &wire.Probe{ReplyID: sent.id, ClockMs: s.Env.GetWallMs()})
		require.True(t, sent.isAnswered)
		require.Less(t, peer.ClockOffset.Abs(), 2*time.Millisecond, "delay %v", delay)
	}
}
