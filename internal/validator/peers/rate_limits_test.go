package peers

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/event"
)

func TestServedBytesAreLimitedToTheRateAndSurviveAReconnection(t *testing.T) {
	const answerBytes, duration, servedBurst = 1 << 20, 10 * time.Second, 300 * time.Millisecond
	f := componenttest.New(t, 1, 4)
	table := connectAll(f)
	p, servedBytes := table.ListPeers()[0], 0
	for end := f.View.Now + duration; f.View.Now < end; f.View.Now += time.Millisecond {
		if p.TryServe(f.View.Now, answerBytes) {
			servedBytes += answerBytes
		}
		table.RemovePeer(p)
		p = table.AddPeer(f.View, p.Name)
	}
	require.InDelta(t, servedBytesPerSecond*(duration+servedBurst).Seconds(), servedBytes, 2*answerBytes)
	require.True(t, table.ListPeers()[1].TryServe(f.View.Now, answerBytes), "each peer has its own budget")
}

func TestInvalidRelayedSignaturesLeaveFirstHandMessagesUnaffected(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	p, now := connectAll(f).ListPeers()[0], f.View.Now
	relayed, firstHand := Source{Peer: p}, Source{Peer: p, IsFirstHand: true}
	relayed.ChargeFailedChecks(now, 1)
	require.False(t, relayed.IsRateLimited(now))
	relayed.ChargeFailedChecks(now, 100)
	require.True(t, relayed.IsRateLimited(now))
	require.False(t, firstHand.IsRateLimited(now))
	require.Empty(t, componenttest.ListEvents[event.PeerFaulty](f))
}

func TestOneInvalidFirstHandSignatureLimitsItsSenderForThePenalty(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	source, now := Source{Peer: connectAll(f).ListPeers()[0], IsFirstHand: true}, f.View.Now
	source.ChargeFailedChecks(now, 1)
	require.Equal(t, []event.PeerFaulty{{Peer: source.Name}}, componenttest.ListEvents[event.PeerFaulty](f))
	require.True(t, source.IsRateLimited(now+component.MaxBudgetDebt/2))
	require.False(t, source.IsRateLimited(now+component.MaxBudgetDebt))
}

func TestOnlyOneRejectionOfAPeerIsLoggedInEachTick(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	p := connectAll(f).ListPeers()[0]
	var throttled []bool
	for _, delay := range []time.Duration{0, component.TickInterval - 1, component.TickInterval} {
		p.RejectMessage(f.View.Now+delay, errors.New("malformed"))
	}
	for _, rejection := range componenttest.ListEvents[event.MessageRejected](f) {
		throttled = append(throttled, rejection.IsThrottled)
	}
	require.Equal(t, []bool{false, true, false}, throttled)
}
