package event_test

import (
	"errors"
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/event"
)

func TestEventsAddUpToTheCounters(t *testing.T) {
	var counters event.Counters
	for _, reported := range []event.Event{
		event.HeightDecided{
			Round: 2, SplitRoundCount: 1, Arrived: 1000, Assembled: 2000, Executed: 3000,
			Precommitted: 6000, Decided: 10_000,
		},
		event.HeightDecided{
			Arrived: -time.Second, Assembled: -time.Second,
			Executed: -time.Second, Precommitted: -time.Second, Decided: -time.Second,
		},
		event.VoteSigned{Ballot: chain.Ballot{Step: chain.StepPrevote}},
		event.VoteSigned{Ballot: chain.Ballot{Step: chain.StepPrevote, BlockHash: chain.Hash{1}}},
		event.VoteSigned{Ballot: chain.Ballot{Step: chain.StepPrecommit}},
		event.VoteSent{},
		event.MessageRejected{IsThrottled: true},
		event.DownloadRejected{},
		event.BatchesFetched{Count: 5},
	} {
		counters.CountEvent(reported)
	}
	require.Equal(t, event.Counters{
		HeightsDecided: 2, RoundsDecided: 4, SplitRounds: 1, VotesSigned: 3, NilPrevotes: 1, RejectedFrames: 2,
		BatchesFetched: 5, ProposalMicros: 1, ExecutionMicros: 2, PrecommitMicros: 3, DecisionMicros: 4,
		BatchWaitMicros: 1,
	}, counters, "a block time that is ahead of the clock must not wrap a counter")
}

func TestOnlyWhatNeedsAnOperatorIsLoggedAboveInfo(t *testing.T) {
	for _, test := range []struct {
		reported event.Event
		expected string // The level of the line; empty if there is none.
	}{
		{event.ForkDetected{}, "level=ERROR"},
		{event.DuplicateInstance{}, "level=ERROR"},
		{event.Equivocation{}, "level=ERROR"},
		{event.SigningLogLost{}, "level=WARN"},
		{event.MessageRejected{}, "level=WARN"},
		{event.MessageRejected{IsThrottled: true}, ""},
		{event.HeightDecided{Round: 1}, "level=INFO"},
		{event.HeightDecided{}, ""},
		{event.BlockLogSynced{}, ""},
	} {
		var output strings.Builder
		event.Log(slog.New(slog.NewTextHandler(&output, nil)), test.reported)
		require.Equal(t, test.expected, regexp.MustCompile(`level=\w+`).FindString(output.String()), "%#v",
			test.reported)
	}
}

func TestTextFromAPeerCannotForgeALogLine(t *testing.T) {
	var output strings.Builder
	forged := "x\nlevel=ERROR msg=forged"
	event.Log(slog.New(slog.NewTextHandler(&output, nil)), event.MessageRejected{Peer: forged, Err: errors.New(forged)})
	require.Equal(t, 1, strings.Count(output.String(), "\n"))
}
