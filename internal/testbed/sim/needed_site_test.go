package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// neededSiteScenario has twelve validators in four sites. One of another site is down, so every quorum needs site 0,
// which is behind slow links. inboundBytes counts what has crossed into that site, by type of message.
type neededSiteScenario struct {
	scenario
	stopped      *machine
	inboundBytes map[wire.Type]int
}

func startNeededSite(t *testing.T, config config) neededSiteScenario {
	t.Parallel()
	s := neededSiteScenario{scenario: startScenario(t, config), inboundBytes: map[wire.Type]int{}}
	s.stopped = s.machines[11]
	s.stopped.isKeptDown = true
	s.stopped.kill()
	s.runFor(time.Second)
	s.addLinkFault(linkFault{selects: crossesSlowLink, delay: 500 * time.Millisecond})
	s.runFor(3 * time.Second)
	s.rewriteInbound(func(_ *machine, message wire.Message) wire.Message {
		s.inboundBytes[getContent(message).GetType()] += len(wire.EncodeMessage(message))
		return message
	})
	return s
}

func newNeededSiteConfig() config { return newConfig(1, 12, 4) }

func (s neededSiteScenario) rewriteInbound(rewrite func(from *machine, message wire.Message) wire.Message) {
	s.addLinkFault(linkFault{
		selects: func(from, to *machine) bool { return from.site != 0 && to.site == 0 },
		rewrite: func(from, _ *machine, message wire.Message) wire.Message { return rewrite(from, message) },
	})
}

// commitLargeBatch submits about 200 KB at the validator of firm, and returns their size once a block holds them.
func (s neededSiteScenario) commitLargeBatch(firm int, timeout time.Duration) int {
	batch := s.clients.buildLargeBatch(0, 300)
	require.NoError(s.t, s.machines[firm].submit(batch))
	s.waitUntil("the batch commits", timeout, func() bool {
		return slices.ContainsFunc(s.history.blocks, func(block *chain.CommittedBlock) bool {
			return slices.Contains(block.BatchIDs, batch.ID)
		})
	})
	return len(batch.Encoded)
}

func (s neededSiteScenario) countFailedRounds(fromHeight uint64) (roundCount int) {
	for _, block := range s.history.blocks[fromHeight:] {
		roundCount += int(block.Certificate.Round)
	}
	return roundCount
}

func TestEachByteOfABlockEntersANeededSiteOnce(t *testing.T) {
	s := startNeededSite(t, newNeededSiteConfig())
	s.waitForBlocks(chain.DefaultPipelineDepth, 10*time.Second)
	s.clients.stopLoad()
	s.runFor(10 * time.Second)
	clear(s.inboundBytes)
	height := s.history.getHeight()
	byteCount := s.commitLargeBatch(1, 8*time.Second)
	require.InEpsilon(t, byteCount, s.inboundBytes[wire.TypeStripe], 0.05)
	require.Zero(t, s.inboundBytes[wire.TypeBatches]+s.inboundBytes[wire.TypeBlocksResponse])
	require.Zero(t, s.countFailedRounds(height))
}

func TestLargeBatchOfANeededSiteLeavesItAndDoesNotReturn(t *testing.T) {
	s := startNeededSite(t, newNeededSiteConfig())
	byteCount := s.commitLargeBatch(0, 12*time.Second)
	require.Less(t, s.inboundBytes[wire.TypeStripe], byteCount/2)
}

func TestFalseStripesOnlyDelayABlock(t *testing.T) {
	s := startNeededSite(t, newNeededSiteConfig())
	var alteredCount int
	s.rewriteInbound(func(from *machine, message wire.Message) wire.Message {
		if stripe, isStripe := message.(*wire.Stripe); isStripe && from.firm == 1 && len(stripe.Data) > 0 {
			alteredCount++
			stripe.Data = s.changeOneByte(stripe.Data)
		}
		return message
	})
	s.commitLargeBatch(2, 20*time.Second)
	require.Positive(t, alteredCount)
}

func TestAnotherMemberReplacesAFetcherThatDeliversNothing(t *testing.T) {
	s := startNeededSite(t, newNeededSiteConfig())
	var fetcher *machine
	s.addLinkFault(linkFault{selects: selectAllLinks, rewrite: func(from, _ *machine, message wire.Message) wire.Message {
		if fetcher == nil && message.GetType() == wire.TypeStripeRequest {
			fetcher = from
		}
		if from == fetcher && message.GetType() == wire.TypeStripeRequest {
			return nil
		}
		return message
	}})
	s.runFor(2 * time.Second)
	require.NotNil(t, fetcher)
	height := s.history.getHeight()
	s.commitLargeBatch(1, 12*time.Second)
	require.Zero(t, s.countFailedRounds(height))
}

func TestFetcherKeepsItsRoleWhenItDeclaresALag(t *testing.T) {
	s := startNeededSite(t, newNeededSiteConfig())
	var fetchers []*machine
	s.addLinkFault(linkFault{selects: selectAllLinks, rewrite: func(from, _ *machine, message wire.Message) wire.Message {
		if message.GetType() == wire.TypeStripeRequest && !slices.Contains(fetchers, from) {
			fetchers = append(fetchers, from)
		}
		if message.GetType() == wire.TypeLag && slices.Contains(fetchers, from) {
			return &wire.Lag{Current: 25 * time.Millisecond, Declared: 25 * time.Millisecond}
		}
		return message
	}})
	s.runFor(5 * time.Second)
	s.commitLargeBatch(1, 12*time.Second)
	require.Len(t, fetchers, 1)
}

func TestNeededSiteFetchesWholeBatchesFromPeersThatKnowNoStripes(t *testing.T) {
	config := newNeededSiteConfig()
	config.peerProtocol = wire.StripePeerProtocol - 1
	s := startNeededSite(t, config)
	s.commitLargeBatch(1, 12*time.Second)
	require.Zero(t, s.inboundBytes[wire.TypeStripe])
}

func TestChainThatNeedsASlowSiteChangesItsEpoch(t *testing.T) {
	s := startNeededSite(t, newNeededSiteConfig())
	// The removal changes the indexes of the later validators, and leaves the slow site needed.
	change := s.commitChange(governance.Action{Kind: governance.RemoveFirm, Name: getFirmName(5)})
	require.Equal(t, chain.OutcomeSettled, change.outcome)
	for range 3 * chain.DefaultPipelineDepth {
		s.waitForBlocks(1, 8*time.Second)
	}
	clear(s.inboundBytes)
	require.Less(t, s.commitLargeBatch(2, 8*time.Second), s.inboundBytes[wire.TypeStripe])
}

func TestChainLeavesASlowSiteBehindOnceAStoppedValidatorReturns(t *testing.T) {
	s := startNeededSite(t, newNeededSiteConfig())
	s.waitForBlocks(chain.DefaultPipelineDepth, 10*time.Second)
	s.stopped.isKeptDown = false
	s.stopped.start()
	s.waitUntil("the slow site forwards", 20*time.Second, func() bool {
		return s.machines[0].process.replica.GetCredits().IsForwarding
	})
	s.waitForBlocks(20, 5*time.Second)
}

// The other sites hold a quorum, so the slow one counts as needed only because the chain has stopped.
func TestSlowSiteThatNoQuorumNeedsLimitsNoBlockInAStall(t *testing.T) {
	s := startCrawl(t)
	s.runFor(3 * time.Second)
	undo := s.dropStep(chain.StepPrecommit)
	s.runFor(4 * time.Second)
	require.Less(t, s.machines[1].process.replica.GetStatus().Estimates.BlockInterval, 200*time.Millisecond)
	undo()
	s.waitForBlocks(20, 5*time.Second)
}

// Blocks that were proposed before the verdict have their full size. Expected: no gap between blocks exceeds 8 s.
func TestKnownIssueLargeBlocksAtTheOnsetStallAChainThatNeedsTheSlowSite(t *testing.T) {
	t.Parallel()
	var gaps []time.Duration
	for seed := range uint64(3) {
		s := startScenario(t, newConfig(seed+1, 4, 4))
		s.machines[3].isKeptDown = true
		s.machines[3].kill()
		s.runFor(time.Second)
		for index := range 12 {
			_ = s.machines[1+index%2].submit(s.clients.buildLargeBatch(index%2, 400))
		}
		s.addLinkFault(linkFault{selects: crossesSlowLink, delay: 500 * time.Millisecond, bytesPerSecond: 125_000})
		var longestGap time.Duration
		for endAt := s.now + 40*time.Second; s.now < endAt; {
			startedAt, height := s.now, s.history.getHeight()
			s.waitUntil("a block commits", time.Minute, func() bool { return s.history.getHeight() > height })
			longestGap = max(longestGap, s.now-startedAt)
		}
		gaps = append(gaps, longestGap)
	}
	slices.Sort(gaps)
	t.Log(gaps)
	require.Greater(t, gaps[1], 8*time.Second)
}
