package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

// dropCommits withholds the commits of the odd heights from the slow site.
func (s crawlScenario) dropCommits() {
	s.addLinkFault(linkFault{selects: crossesSlowLink, rewrite: func(_, _ *machine, message wire.Message) wire.Message {
		if commit, isCommit := message.(*wire.CommitResponse); isCommit && commit.Header.Height%2 == 1 {
			return nil
		}
		return message
	}})
}

func TestLaterCommitProvesResultsWhoseCommitIsMissing(t *testing.T) {
	s := startCrawl(t)
	s.requireForwardedResult(s.clients.buildLargeBatch(0, 1), 3*time.Second)
	s.dropCommits()
	for range 6 {
		s.requireForwardedResult(s.clients.buildLargeBatch(0, 1), 2*time.Second)
	}
}

func TestForgedAncestorsProveNothing(t *testing.T) {
	s := startCrawl(t)
	s.dropCommits()
	s.addLinkFault(linkFault{selects: crossesSlowLink, rewrite: func(_, _ *machine, message wire.Message) wire.Message {
		if ancestors, isAncestors := message.(*wire.Ancestors); isAncestors {
			ancestors.Headers[0].StateHash[0]++
		}
		return message
	}})
	for range 20 {
		require.NoError(t, s.origin.submit(s.clients.buildLargeBatch(0, 1)))
		s.runFor(200 * time.Millisecond) // It fails on a result with a header that is not the chain's.
	}
	require.Positive(t, s.coverage["forwarded results"])
}

func TestBatchesThatNeighborsDelegateToEachOtherAreForwarded(t *testing.T) {
	s := startCrawl(t)
	s.clients.stopLoad()
	s.runFor(3 * time.Second)
	var isCommitted []func() bool
	for range 3 {
		batch := s.clients.buildLargeBatch(0, 10)
		require.NoError(t, s.origin.submit(batch))
		require.NoError(t, s.machines[4].submit(batch))
		isCommitted = append(isCommitted, func() bool { return s.hasOutcome(batch) })
	}
	s.runFor(2 * time.Second)
	for index, check := range isCommitted {
		require.True(t, check(), "batch %d", index)
	}
}

func TestBatchesThatANeighborRefusesLeaveWithoutATimeout(t *testing.T) {
	s := startCrawl(t)
	s.clients.stopLoad()
	s.runFor(3 * time.Second)
	neighbor, refusedCount := s.machines[4], 0
	isToNeighbor := func(from, to *machine) bool { return from == s.origin && to == neighbor }
	s.addLinkFault(linkFault{selects: isToNeighbor, rewrite: func(_, _ *machine, message wire.Message) wire.Message {
		if countForwardedBytes(message) == 0 {
			return message
		}
		refusedCount++
		s.scheduleAfter(time.Millisecond, func() {
			neighbor.process.injectMessages(s.origin.firm, &wire.ForwardAcknowledgement{IsRefused: true})
		})
		return nil
	}})
	resultCount := s.coverage["forwarded results"]
	const batchCount = 12
	for range batchCount {
		require.NoError(t, s.origin.submit(s.clients.buildLargeBatch(0, 10)))
	}
	s.runFor(2400 * time.Millisecond)
	require.Positive(t, refusedCount)
	require.Equal(t, batchCount, s.coverage["forwarded results"]-resultCount)
}
