package blocksync

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

const startTime = time.Second

var (
	nearSource = Source{Peer: "near", BaseHeight: 1, Height: 1000, RoundTrip: time.Millisecond}
	farSource  = Source{Peer: "far", BaseHeight: 1, Height: 1000, RoundTrip: 100 * time.Millisecond}
)

func planOneRequest(t *testing.T, s *Syncer, now time.Duration, height uint64, sources ...Source) Request {
	t.Helper()
	requests := s.PlanRequests(now, height, sources)
	require.Len(t, requests, 1)
	return requests[0]
}

func buildResponse(height uint64, blockCount int, block []byte) *wire.BlocksResponse {
	return &wire.BlocksResponse{Height: height, Blocks: slices.Repeat([]wire.EncodedBlock{{Block: block}}, blockCount)}
}

// answerRequest responds as an honest peer whose blocks all equal block.
func answerRequest(s *Syncer, now time.Duration, height uint64, request Request, block []byte) {
	blockCount := min(request.Message.Count, (ResponseBytes+len(block)-1)/len(block))
	s.HandleResponse(now, height, request.Peer, buildResponse(request.Message.Height, blockCount, block))
}

func takeBlocks(s *Syncer, height uint64) uint64 {
	for hasBlock(s, height+1) {
		height++
		s.RemoveBlock(height)
	}
	return height
}

func TestEachBlockIsRequestedOnceInGrowingRanges(t *testing.T) {
	s, height, roundCount, requestedCount := New(0), uint64(0), 0, 0
	for ; height < nearSource.Height; roundCount++ {
		require.Less(t, roundCount, 20)
		for _, request := range s.PlanRequests(startTime, height, []Source{nearSource, farSource}) {
			require.LessOrEqual(t, request.Message.Count, maxRequestBlocks)
			requestedCount += request.Message.Count
			answerRequest(s, startTime, height, request, make([]byte, 100))
		}
		height = takeBlocks(s, height)
	}
	require.EqualValues(t, nearSource.Height, requestedCount)
	require.Zero(t, s.bufferedBytes)
	require.Empty(t, s.PlanRequests(startTime, height, []Source{nearSource, farSource}))
}

func TestNearestSourceThatHoldsTheBlockIsChosen(t *testing.T) {
	pruned, behind := Source{Peer: "pruned", BaseHeight: 12, Height: math.MaxUint64}, Source{Peer: "behind", Height: 10}
	for rotation := range 4 {
		request := planOneRequest(t, New(rotation), startTime, 10, farSource, pruned, nearSource, behind)
		require.Equal(t, Request{"near", wire.BlocksRequest{Height: 11, Count: 1}}, request)
	}
	require.Empty(t, New(0).PlanRequests(startTime, 10, []Source{pruned, behind}))
}

func TestFailedSourceIsReplacedEvenAfterItsPenaltyEnds(t *testing.T) {
	block := make([]byte, 100)
	for name, failRequest := range map[string]func(s *Syncer){
		"timeout":         func(*Syncer) {},
		"disconnection":   func(s *Syncer) { s.ForgetPeer(startTime, "near") },
		"empty response":  func(s *Syncer) { s.HandleResponse(startTime, 0, "near", buildResponse(1, 0, block)) },
		"too many blocks": func(s *Syncer) { s.HandleResponse(startTime, 0, "near", buildResponse(1, 2, block)) },
		"invalid block": func(s *Syncer) {
			s.HandleResponse(startTime, 0, "near", buildResponse(1, 1, block))
			s.Reject(startTime, "near")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := New(0)
			require.Equal(t, "near", planOneRequest(t, s, startTime, 0, nearSource, farSource).Peer)
			failRequest(s)
			require.False(t, hasBlock(s, 1))
			request := s.PlanRequests(time.Minute, 0, []Source{nearSource, farSource})[0]
			require.Equal(t, "far", request.Peer)
			require.EqualValues(t, 1, request.Message.Height)
		})
	}
}

func TestOverdueResponseIsStillAcceptedButUnrequestedOnesAreNot(t *testing.T) {
	s, block := New(0), make([]byte, 100)
	request := planOneRequest(t, s, startTime, 0, nearSource)
	s.HandleResponse(startTime, 0, "far", buildResponse(1, 1, block))
	s.HandleResponse(startTime, 0, "near", buildResponse(2, 1, block))
	require.Zero(t, s.bufferedBytes)

	overdueAt := startTime + 2*baseTimeout
	require.Empty(t, s.PlanRequests(overdueAt, 0, []Source{nearSource}))
	answerRequest(s, overdueAt, 0, request, block)
	require.True(t, hasBlock(s, 1))
}

func TestBufferIsBoundedWhileNoBlockIsTaken(t *testing.T) {
	s, block := New(0), make([]byte, 8<<20)
	for range 100 {
		for _, request := range s.PlanRequests(startTime, 0, []Source{nearSource, farSource}) {
			answerRequest(s, startTime, 0, request, block)
		}
	}
	require.GreaterOrEqual(t, s.bufferedBytes, maxBufferedBytes)
	require.LessOrEqual(t, s.bufferedBytes, maxBufferedBytes+2*len(block))
}

// The chain grows by ten blocks a second, and the near peer yields two without ever causing a timeout.
func TestNearPeerThatSendsOneBlockPerResponseDoesNotThrottleCatchUp(t *testing.T) {
	s, block, height, near, far := New(0), make([]byte, 100), uint64(0), nearSource, farSource
	for now := startTime; height < near.Height; now += baseTimeout - time.Millisecond {
		require.Less(t, now, 20*time.Second, "height %d of %d", height, near.Height)
		near.Height, far.Height = near.Height+5, far.Height+5
		for _, request := range s.PlanRequests(now, height, []Source{near, far}) {
			if request.Peer == "near" {
				request.Message.Count = 1
			}
			answerRequest(s, now, height, request, block)
		}
		height = takeBlocks(s, height)
	}
}

func hasBlock(s *Syncer, height uint64) bool {
	_, found := s.GetBlock(height)
	return found
}

func TestRequestForBlocksThatConsensusHasDecidedDelaysNoOther(t *testing.T) {
	s := New(0)
	require.Equal(t, "near", planOneRequest(t, s, startTime, 0, nearSource, farSource).Peer)
	require.Equal(t, "far", planOneRequest(t, s, startTime, 1, nearSource, farSource).Peer)
}

func TestLateRequestForTheNextBlockIsRepeatedToALimitedNumberOfSources(t *testing.T) {
	s := New(0)
	sources := slices.Repeat([]Source{nearSource}, 2*maxRequests)
	for index := range sources {
		sources[index].Peer += strconv.Itoa(index)
	}
	planOneRequest(t, s, startTime, 0, sources...)
	require.Empty(t, s.PlanHedge(startTime+hedgeDelay, 0, sources))
	var hedges []Request
	for now := startTime; now < startTime+baseTimeout; now += time.Millisecond {
		hedges = append(hedges, s.PlanHedge(now, 0, sources)...)
	}
	require.Len(t, hedges, maxRequests/2-1)
	answerRequest(s, startTime+baseTimeout, 0, hedges[1], []byte{1})
	require.True(t, hasBlock(s, 1))
}

func TestHedgeWaitsForTheSlowStartOfALargeBlock(t *testing.T) {
	s, other := New(0), farSource
	other.Peer = "other"
	s.TipBytes = 4 * bytesPerRoundTrip
	planOneRequest(t, s, startTime, 0, farSource)
	hedgeAt := startTime + hedgeDelay + 6*farSource.RoundTrip
	require.Empty(t, s.PlanHedge(hedgeAt-1, 0, []Source{other}))
	require.Len(t, s.PlanHedge(hedgeAt, 0, []Source{other}), 1)
}

func TestOneRequestAtATimeCrossesSlowLinks(t *testing.T) {
	s := New(0)
	slowSources := slices.Repeat([]Source{{BaseHeight: 1, Height: 1000, RoundTrip: time.Second, IsSlow: true}}, 3)
	for index := range slowSources {
		slowSources[index].Peer = strconv.Itoa(index)
	}
	first := planOneRequest(t, s, startTime, 0, slowSources...)
	now := startTime + 5*time.Second
	require.Empty(t, s.PlanHedge(now, 0, slowSources))
	require.Empty(t, s.PlanRequests(now, 1, slowSources), "consensus has decided height 1, but its response is on the link")
	require.Equal(t, nearSource.Peer, planOneRequest(t, s, now, 1, append(slowSources, nearSource)...).Peer)

	answerRequest(s, now, 2, first, []byte{1})
	planOneRequest(t, s, now, 2, slowSources...)
	require.Len(t, s.PlanHedge(now, 2, []Source{farSource}), 1, "a source on a healthy link is asked at once")
}

func TestOnlySourceIsAskedAgainAfterALostRequest(t *testing.T) {
	s := New(0)
	planOneRequest(t, s, startTime, 0, nearSource)
	overdueAt := startTime + 2*baseTimeout
	require.Empty(t, s.PlanRequests(overdueAt, 0, []Source{nearSource}))
	answerRequest(s, overdueAt+RetryDelay, 0, planOneRequest(t, s, overdueAt+RetryDelay, 0, nearSource), []byte{1})
	require.True(t, hasBlock(s, 1))
	require.Empty(t, s.pending)
}

func TestSourcesOfOneSiteTakeTurnsWithinTheRequestLimit(t *testing.T) {
	s := New(0)
	sources := slices.Repeat([]Source{nearSource}, 2*maxRequests)
	for index := range sources {
		sources[index].Peer += strconv.Itoa(index)
	}
	requestCounts := map[string]int{}
	for height := uint64(0); height < nearSource.Height; height = takeBlocks(s, height) {
		requests := s.PlanRequests(startTime, height, slices.Clone(sources))
		require.LessOrEqual(t, len(requests), maxRequests)
		for _, request := range requests {
			requestCounts[request.Peer]++
			answerRequest(s, startTime, height, request, make([]byte, ResponseBytes/8))
		}
	}
	require.Len(t, requestCounts, len(sources))
}

func TestRequestOverALinkThatHasRecoveredIsRepeatedAtOnce(t *testing.T) {
	s, slowSource := New(0), farSource
	slowSource.RoundTrip = 1600 * time.Millisecond
	planOneRequest(t, s, startTime, 0, slowSource)
	require.Empty(t, s.PlanRequests(startTime+time.Second, 0, []Source{slowSource}))
	require.EqualValues(t, 1, planOneRequest(t, s, startTime+time.Second, 0, farSource).Message.Height)
}
