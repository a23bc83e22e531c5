package sim

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// crawlScenario has eight validators in four sites. Those of site 0, with origin, are behind slow links until heal.
type crawlScenario struct {
	scenario
	origin *machine
	heal   func()
}

func crossesSlowLink(from, to *machine) bool { return (from.site == 0) != (to.site == 0) }

// countForwardedBytes returns the bytes of the batches in a message from the slow site, or in all of its fragments.
func countForwardedBytes(message wire.Message) int {
	switch message := message.(type) {
	case *wire.Forward:
		return message.CountBytes()
	case *wire.Fragment:
		if message.Offset == 0 { // A request of several packets holds one batch.
			return int(message.TotalBytes) - len(wire.EncodeMessage(&wire.Forward{Batches: wire.Batches{Encoded: [][]byte{nil}}}))
		}
	}
	return 0
}

func startCrawl(t *testing.T) crawlScenario { return startCrawlWithConfig(t, newConfig(1, 8, 4)) }

func startCrawlWithConfig(t *testing.T, config config) crawlScenario {
	t.Parallel()
	s := crawlScenario{scenario: startScenario(t, config)}
	s.origin = s.machines[0]
	s.heal = s.addLinkFault(linkFault{selects: crossesSlowLink, delay: 500 * time.Millisecond})
	s.waitUntil("the origin forwards", 2*time.Second, s.isForwarding)
	return s
}

func (s crawlScenario) isForwarding() bool { return s.origin.process.replica.GetCredits().IsForwarding }

// requireForwardedResult submits batch at the origin, and waits until that has a result from the batch's block or later.
func (s crawlScenario) requireForwardedResult(batch *chain.Batch, timeout time.Duration) {
	resultCount := s.coverage["forwarded results"]
	require.NoError(s.t, s.origin.submit(batch))
	s.waitUntil("the batch has a forwarded result", timeout, func() bool {
		index := slices.IndexFunc(s.history.blocks, func(block *chain.CommittedBlock) bool {
			return slices.Contains(block.BatchIDs, batch.ID)
		})
		return index >= 0 && s.origin.process.forwardedHeight > uint64(index) && s.coverage["forwarded results"] > resultCount
	})
}

func TestCrawlingSiteGetsResultsAndNoBlocksUntilItsLinksRecover(t *testing.T) {
	s := startCrawl(t)
	s.runFor(3 * time.Second)
	var crossedTypes []wire.Type
	s.addLinkFault(linkFault{selects: crossesSlowLink, rewrite: func(_, _ *machine, message wire.Message) wire.Message {
		if fragment, isFragment := message.(*wire.Fragment); !isFragment {
			crossedTypes = append(crossedTypes, message.GetType())
		} else if fragment.Offset == 0 { // An encoded message starts with its type.
			crossedTypes = append(crossedTypes, wire.Type(fragment.Data[0]))
		}
		return message
	}})
	for range 5 {
		s.requireForwardedResult(s.clients.buildLargeBatch(0, 2), 3*time.Second)
	}
	require.False(t, s.origin.isReady())
	require.Subset(t, []wire.Type{
		wire.TypeProbe, wire.TypeTip, wire.TypeForward, wire.TypeForwardResults, wire.TypeCommitRequest,
		wire.TypeCommitResponse, wire.TypeTiming, wire.TypeAncestors, wire.TypeSlowLinks,
	}, crossedTypes)
	s.heal()
	s.waitUntil("the origin has caught up", 5*time.Second, func() bool { return s.origin.isReady() && !s.isForwarding() })
	s.requireRecovery()
}

// Each validator of the site would start to download the whole state at the heal, beside the blocks.
func TestPausedDownloadIsNoReasonForASnapshot(t *testing.T) {
	s := startCrawl(t)
	for range 12 {
		s.requireForwardedResult(s.clients.buildLargeBatch(0, 1), 5*time.Second)
	}
	require.Greater(t, s.now, 12*time.Second)
	s.heal()
	s.requireRecovery()
	require.Zero(t, s.countEvents(event.SnapshotNeeded{}))
}

func TestForwardedBatchThatHasCommittedGetsItsResultAgain(t *testing.T) {
	s := startCrawl(t)
	batch := s.clients.buildLargeBatch(0, 2)
	s.requireForwardedResult(batch, 3*time.Second)
	s.clients.stopLoad()
	s.runFor(5 * time.Second)
	s.origin.process.forwardedHeight = 0
	s.requireForwardedResult(batch, 3*time.Second)
}

func TestAlteredForwardedResultsReachNoClient(t *testing.T) {
	s := startCrawl(t)
	isHonest := func(m *machine) bool { return m.firm >= 4 }
	s.addLinkFault(linkFault{selects: crossesSlowLink, rewrite: func(from, _ *machine, message wire.Message) wire.Message {
		if results, isResults := message.(*wire.ForwardResults); isResults && !isHonest(from) && from.site == 1 {
			results.Results[0].Results = s.changeOneByte(results.Results[0].Results)
		} else if commit, isCommit := message.(*wire.CommitResponse); isCommit && !isHonest(from) {
			commit.Header.StateHash[0]++
			commit.Certificate.BlockHash = commit.Header.ComputeHash()
		}
		return message
	}})
	for range 6 {
		s.requireForwardedResult(s.clients.buildLargeBatch(0, 2), 10*time.Second)
	}
	require.Positive(t, s.countEvents(event.MessageRejected{}))
}

func TestThrottleIsLiftedOnceTheChainNeedsTheCrawlingSite(t *testing.T) {
	s := startCrawl(t)
	s.runFor(10 * time.Second)
	// These answer probes, so only the missing commits show that the slow site is needed.
	s.dropVotes(func(_ *machine, vote chain.Vote) bool { return vote.Validator == 1 })
	s.runFor(2 * time.Second)
	s.waitForBlocks(3, time.Minute)
}

func TestCrawlingSiteGetsResultsAcrossEpochChanges(t *testing.T) {
	s := startCrawl(t)
	s.requireForwardedResult(s.clients.buildLargeBatch(0, 1), 3*time.Second)
	for stake := uint64(2); stake <= 3; stake++ {
		change := s.commitChange(governance.Action{Kind: governance.SetStake, Name: getFirmName(1), Stake: stake})
		require.Equal(t, chain.OutcomeSettled, change.outcome)
		for range 3 {
			s.requireForwardedResult(s.clients.buildLargeBatch(0, 1), 5*time.Second)
		}
	}
	require.Len(t, s.origin.process.replica.ForwardedReads.ListEpochChanges(), 2)
	s.heal()
	s.requireRecovery()
}

// startCrawlWithoutEpochs returns a crawl in which the site forwards, and so downloads no blocks, and in which no server
// answers a request for an epoch.
func startCrawlWithoutEpochs(t *testing.T) crawlScenario {
	s := startCrawl(t)
	s.addLinkFault(linkFault{selects: crossesSlowLink, rewrite: func(_, _ *machine, message wire.Message) wire.Message {
		if request, isRequest := message.(*wire.EpochRequest); isRequest {
			request.AfterNumber++
		}
		return message
	}})
	s.requireForwardedResult(s.clients.buildLargeBatch(0, 1), 3*time.Second)
	return s
}

func TestCrawlingSiteAcceptsOnlyTheEpochThatAQuorumHasAnnounced(t *testing.T) {
	s := startCrawlWithoutEpochs(t)
	s.commitChange(governance.Action{Kind: governance.SetStake, Name: getFirmName(1), Stake: 2})
	server, reads := s.machines[1].process, s.origin.process.replica.ForwardedReads
	s.waitUntil("the server has the change", time.Second, func() bool {
		return len(server.replica.GetStore().ListEpochChanges(0)) > 0
	})
	change := server.replica.GetStore().ListEpochChanges(0)[0]
	forgedEpoch, forgedHeader := *change.Epoch, *change.Commit.Header
	forgedEpoch.StartHeight++
	forgedHeader.StateHash[0]++
	server.injectMessages(s.origin.firm,
		&wire.EpochResponse{EpochChange: chain.EpochChange{Commit: change.Commit, Epoch: &forgedEpoch}},
		&wire.EpochResponse{EpochChange: chain.EpochChange{
			Commit: chain.Commit{Header: &forgedHeader, Certificate: change.Commit.Certificate}, Epoch: change.Epoch,
		}})
	s.runFor(time.Second)
	require.Empty(t, reads.ListEpochChanges())
	s.machines[2].process.injectMessages(s.origin.firm, &wire.EpochResponse{EpochChange: change})
	s.waitUntil("the origin has the epoch", time.Second, func() bool { return len(reads.ListEpochChanges()) == 1 })
}

func TestValidatorThatGetsNoNextEpochStopsForwardingAndCatchesUp(t *testing.T) {
	s := startCrawlWithoutEpochs(t)
	change := s.commitChange(governance.Action{Kind: governance.SetStake, Name: getFirmName(1), Stake: 2})
	require.Equal(t, chain.OutcomeSettled, change.outcome)
	s.waitUntil("the origin has a result of the next epoch", 2*time.Minute, func() bool {
		_ = s.origin.submit(s.clients.buildLargeBatch(0, 1))
		s.runFor(time.Second)
		latest := s.history.epochs[len(s.history.epochs)-1]
		return latest.Number > 0 && s.origin.process.forwardedHeight >= latest.StartHeight
	})
}

func TestValidatorWhoseNeighborsHaveWorkingLinksDoesNotForward(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 12, 4))
	s.addLinkFault(linkFault{delay: 500 * time.Millisecond, selects: func(from, to *machine) bool {
		return crossesSlowLink(from, to) && (from.firm == 0 || to.firm == 0)
	}})
	s.runFor(10 * time.Second)
	require.Zero(t, s.countEvents(event.ForwardingChanged{}))
	require.True(t, s.machines[0].isReady())
}

func TestForwardsOfASiteWithWorkingLinksAreIgnored(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 8, 4))
	batch := s.clients.buildLargeBatch(0, 1)
	s.machines[0].process.injectMessages(1, &wire.Forward{Batches: *wire.NewBatches([]*chain.Batch{batch})})
	s.runFor(3 * time.Second)
	require.False(t, s.hasOutcome(batch))
}

func TestFewRequestsAreRepeatedWhileNoneIsAnswered(t *testing.T) {
	s := startCrawl(t)
	var forwardedBytes, submittedBytes int
	s.addLinkFault(linkFault{selects: crossesSlowLink, rewrite: func(from, _ *machine, message wire.Message) wire.Message {
		if byteCount := countForwardedBytes(message); byteCount > 0 && from == s.origin {
			forwardedBytes += byteCount
			return new(wire.Forward)
		}
		return message
	}})
	for range 20 {
		batch := s.clients.buildLargeBatch(0, 20)
		submittedBytes += len(batch.Encoded)
		require.NoError(t, s.origin.submit(batch))
	}
	s.runFor(9 * time.Second)
	require.Positive(t, s.countEvents(event.ForwardTimedOut{}))
	require.Less(t, forwardedBytes, submittedBytes*3/2)
}

func TestOneRequestGetsResultsFromManyEarlierBlocks(t *testing.T) {
	s := startCrawl(t)
	s.clients.stopLoad()
	var batches []*chain.Batch
	for range 12 {
		batch := s.clients.buildLargeBatch(0, 1)
		require.NoError(t, s.machines[1].submit(batch))
		s.waitUntil("the batch commits", 5*time.Second, func() bool { return s.hasOutcome(batch) })
		batches = append(batches, batch)
	}
	resultCount := s.coverage["forwarded results"]
	for _, batch := range batches {
		require.NoError(t, s.origin.submit(batch))
	}
	s.runFor(2400 * time.Millisecond)
	require.GreaterOrEqual(t, s.coverage["forwarded results"]-resultCount, len(batches))
}

func TestSignerBeyondTheWindowDelaysNoOtherSigner(t *testing.T) {
	s := startCrawl(t)
	s.clients.stopLoad()
	for range 150 {
		require.NoError(t, s.origin.submit(s.clients.buildLargeBatch(0, 20)))
	}
	small := s.clients.buildLargeBatch(1, 1)
	s.runFor(100 * time.Millisecond)
	require.NoError(t, s.origin.submit(small))
	s.waitUntil("the small signer's batch commits", 2500*time.Millisecond, func() bool { return s.hasOutcome(small) })
}

func TestSilenceOfLinksThatAreKnownToBeSlowDoesNotEndForwarding(t *testing.T) {
	s := startCrawl(t)
	s.runFor(3 * time.Second)
	s.addLinkFault(linkFault{selects: crossesSlowLink, delay: 4 * time.Second})
	for range 12 {
		s.runFor(500 * time.Millisecond)
		require.True(t, s.isForwarding())
	}
}

func TestSessionsThatEndAtTheOnsetDoNotEndForwarding(t *testing.T) {
	s := startCrawl(t)
	s.addLinkFault(linkFault{selects: crossesSlowLink, delay: 2 * time.Second})
	s.addLinkFault(linkFault{isCut: true, selects: func(from, to *machine) bool {
		return crossesSlowLink(from, to) && from.site != 1 && to.site != 1
	}})
	eventCount := 0
	s.origin.process.onEvent = func(reported event.Event) {
		if changed, isChange := reported.(event.SiteStateChanged); isChange && changed.State == "needed" {
			eventCount++
		}
	}
	s.runFor(8 * time.Second)
	require.Zero(t, eventCount)
}

func TestNewConnectionOfASlowSiteDeclaresInItsFirstFrame(t *testing.T) {
	s := startCrawl(t)
	s.runFor(4 * time.Second)
	server := s.machines[1]
	reconnect := s.addLinkFault(linkFault{isCut: true, selects: func(from, to *machine) bool {
		return from == s.origin && to == server || from == server && to == s.origin
	}})
	s.runFor(2 * time.Second)
	firstSentAt := map[wire.Type]time.Duration{}
	s.addLinkFault(linkFault{
		selects: func(from, to *machine) bool { return from == s.origin && to == server },
		rewrite: func(_, _ *machine, message wire.Message) wire.Message {
			firstSentAt[message.GetType()] = cmp.Or(firstSentAt[message.GetType()], s.now)
			return message
		},
	})
	reconnect()
	s.waitUntil("the origin has sent a probe", 10*time.Second, func() bool { return firstSentAt[wire.TypeProbe] > 0 })
	require.Equal(t, firstSentAt[wire.TypeProbe], firstSentAt[wire.TypeSlowLinks])
}

func TestSiteThatIsDownIsNotNeededInAStall(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 8, 4))
	s.addLinkFault(linkFault{selects: crossesSlowLink, isCut: true})
	s.runFor(10 * time.Second)
	s.dropVotes(func(_ *machine, vote chain.Vote) bool { return vote.Validator == 1 })
	changeCount := s.countEvents(event.SiteStateChanged{})
	s.runFor(10 * time.Second)
	require.Equal(t, changeCount, s.countEvents(event.SiteStateChanged{}))
}

func TestEachCommitCrossesTheSlowLinksOnce(t *testing.T) {
	s := startCrawl(t)
	s.requireForwardedResult(s.clients.buildLargeBatch(0, 1), 3*time.Second)
	countsByHeight := map[uint64]int{}
	s.addLinkFault(linkFault{selects: crossesSlowLink, rewrite: func(_, _ *machine, message wire.Message) wire.Message {
		if commit, isCommit := message.(*wire.CommitResponse); isCommit {
			countsByHeight[commit.Header.Height]++
		}
		return message
	}})
	neighbor := s.machines[4]
	require.Equal(t, s.origin.site, neighbor.site)
	for range 10 {
		require.NoError(t, neighbor.submit(s.clients.buildLargeBatch(4, 1)))
		s.requireForwardedResult(s.clients.buildLargeBatch(0, 1), 1500*time.Millisecond)
	}
	require.NotZero(t, neighbor.process.forwardedHeight)
	require.Equal(t, 1, slices.Max(slices.Collect(maps.Values(countsByHeight))))
}

func TestResultsArriveWhileANeighborWithholdsItsCommits(t *testing.T) {
	s := startCrawl(t)
	isFromNeighbor := func(from, to *machine) bool { return from.site == 0 && to == s.origin }
	s.addLinkFault(linkFault{selects: isFromNeighbor, rewrite: func(_, _ *machine, message wire.Message) wire.Message {
		if commit, isCommit := message.(*wire.CommitResponse); isCommit {
			return &wire.CommitRequest{Height: commit.Header.Height}
		}
		return message
	}})
	for range 10 {
		s.requireForwardedResult(s.clients.buildLargeBatch(0, 1), 5500*time.Millisecond)
	}
}

func TestBusyValidatorSharesItsBatchesWithItsNeighbor(t *testing.T) {
	s := startCrawl(t)
	s.clients.stopLoad()
	s.runFor(3 * time.Second)
	bytesBySender := map[*machine]int{}
	s.addLinkFault(linkFault{selects: crossesSlowLink, rewrite: func(from, _ *machine, message wire.Message) wire.Message {
		bytesBySender[from] += countForwardedBytes(message)
		return message
	}})
	const batchCount = 40
	resultCount, submittedBytes := s.coverage["forwarded results"], 0
	for range batchCount {
		batch := s.clients.buildLargeBatch(0, 10)
		submittedBytes += len(batch.Encoded)
		require.NoError(t, s.origin.submit(batch))
	}
	s.runFor(2400 * time.Millisecond)
	delegatedBytes := bytesBySender[s.machines[4]]
	require.Greater(t, delegatedBytes, submittedBytes/5)
	require.Equal(t, submittedBytes, bytesBySender[s.origin]+delegatedBytes)
	// The neighbor and the origin each count a delegated batch.
	require.InDelta(t, batchCount+batchCount*delegatedBytes/submittedBytes, s.coverage["forwarded results"]-resultCount, 1)
}
