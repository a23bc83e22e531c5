package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// runWithPayer submits a batch at the origin twice a second, which pauses its download, until duration has passed or the
// origin no longer forwards.
func (s crawlScenario) runWithPayer(duration time.Duration) {
	for deadline := s.now + duration; s.now < deadline && s.isForwarding(); {
		_ = s.origin.submit(s.clients.buildLargeBatch(0, 1))
		s.runFor(500 * time.Millisecond)
	}
}

func TestSiteBesideAnEarlierReleaseReturnsAfterAShortCrawl(t *testing.T) {
	config := newConfig(1, 8, 4)
	config.remotePeerProtocol = wire.SlowLinksPeerProtocol - 1
	s := startCrawlWithConfig(t, config)
	s.runWithPayer(2 * time.Second)
	s.heal()
	s.runWithPayer(15 * time.Second)
	require.False(t, s.isForwarding())
}

func TestSlowSiteReturnsAfterAVoteHasMovedAFirmIntoIt(t *testing.T) {
	s := startCrawl(t)
	s.runWithPayer(time.Second)
	action := governance.Action{Kind: governance.SetSite, Name: getFirmName(1), Site: s.history.epochs[0].Validators[0].Site}
	s.clients.submitUntilFinal(0, s.clients.buildChange(action), nil)
	s.runWithPayer(3 * time.Second)
	require.Len(t, s.history.epochs, 2)
	s.heal()
	s.runWithPayer(15 * time.Second)
	require.False(t, s.isForwarding())
}

func TestSlowSiteReturnsOnALongerRoute(t *testing.T) {
	s := startCrawl(t)
	s.runWithPayer(4 * time.Second)
	s.heal()
	s.addLinkFault(linkFault{selects: crossesSlowLink, delay: 40 * time.Millisecond})
	s.runWithPayer(15 * time.Second)
	require.False(t, s.isForwarding())
}

// A client that knows the next epoch refuses the retired key, so no forwarded commit could show that epoch.
func TestSlowSiteWithoutClientsLearnsTheNextEpoch(t *testing.T) {
	s := startCrawl(t)
	s.clients.isPaused = true
	s.addLinkFault(linkFault{selects: crossesSlowLink, rewrite: func(_, _ *machine, message wire.Message) wire.Message {
		if message.GetType() == wire.TypeBlocksResponse {
			return new(wire.Forward) // It has no effect. On a real slow link the download is far behind.
		}
		return message
	}})
	for height := s.history.getHeight(); s.history.getHeight() < height+160; { // The commits that the site has requested in advance arrive.
		require.NoError(t, s.machines[1].submit(s.clients.buildLargeBatch(1, 1)))
		s.runFor(100 * time.Millisecond)
	}
	batch := s.clients.signBatch(1, s.clients.buildChange(governance.Action{
		Kind: governance.SetConsensusKey, Name: s.origin.name, ConsensusKey: listConsensusKeys(s.origin.name)[1].GetPublicKey(),
	}))
	require.NoError(t, s.machines[1].submit(batch))
	s.waitUntil("the origin has the epoch", 15*time.Second, func() bool {
		return len(s.origin.process.replica.ForwardedReads.ListEpochChanges()) == 1
	})
}

func TestReportOfABypassedSiteNamesItsLinksAndNoPeer(t *testing.T) {
	t.Parallel()
	s := startStatusPoller(t, newConfig(1, 8, 4))
	crawl := crawlScenario{scenario: s.scenario, origin: s.machines[0]}
	s.addLinkFault(linkFault{selects: crossesSlowLink, delay: 500 * time.Millisecond})
	s.waitUntil("the origin forwards", 3*time.Second, crawl.isForwarding)
	for range 10 {
		crawl.runWithPayer(2 * time.Second)
		findings := s.fetchReport(crawl.origin.process).Findings
		require.Len(t, findings, 1)
		require.Equal(t, "slow_site", findings[0].Code)
	}
}
