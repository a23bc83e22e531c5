package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/readbarrier"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

var readSeedCount = flag.Uint64("sim.read-seeds", 25, "the number of random runs with reads")

// waitForRead returns the result of read, which startRead has checked.
func waitForRead(s scenario, read *barrierRead) *readbarrier.Result {
	s.t.Helper()
	s.waitUntil("the barrier ends", 2*readbarrier.Timeout, func() bool { return read.result != nil })
	return read.result
}

// requireFreshnessProof checks a read on m without the cluster's history, which a fork has made ambiguous.
func (s scenario) requireFreshnessProof(m *machine) {
	var result readbarrier.Result
	nonce := chain.Hash{1}
	m.process.deliverInput(func() {
		m.process.replica.ReadBarrier.RequestProof("", nonce, func(answer readbarrier.Result) { result = answer })
	})
	s.runDespiteViolations(readbarrier.Timeout)
	incarnationID := m.genesis.GetIncarnation(s.chainID).GetID()
	epoch := m.process.replica.GetStatus().Epoch
	require.NoError(s.t, result.Proof.Verify(incarnationID, nonce, result.Height, epoch, fakeVerifier{}))
}

func TestReadAfterAShortPauseIncludesTheMissedBlocks(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	paused := s.machines[3]
	s.waitUntil("it is ready", recoveryTimeout, paused.isReady)
	resume := pauseProcess(paused)
	read := s.startRead(paused) // It precedes the queued frames.
	s.runFor(1500 * time.Millisecond)
	missedHeight := s.history.getHeight()
	require.Greater(t, missedHeight, paused.getHeight())
	resume()
	require.GreaterOrEqual(t, waitForRead(s, read).Height, missedHeight)
}

// commitOnlyOn returns a height that no machine but m can commit.
func commitOnlyOn(s scenario, m *machine) uint64 {
	s.waitForBlocks(10, recoveryTimeout)
	height := s.history.getHeight() + uint64(s.config.pipelineDepth) + 1
	s.dropVotes(func(receiver *machine, vote chain.Vote) bool {
		return vote.Step == chain.StepPrecommit && vote.Height >= height && receiver != m
	})
	s.dropMessages(wire.TypeBlocksResponse, selectAllLinks)
	s.waitUntil("one validator commits the block", recoveryTimeout, func() bool { return m.getHeight() >= height })
	return height
}

func TestReadFailsInAStallWithoutABlockOfDeadPeers(t *testing.T) {
	t.Parallel()
	for _, survivorCount := range []int{2, 3} { // Three are a quorum, all of whose tips are below the block.
		s := startScenario(t, newConfig(1, 4, 2))
		height := commitOnlyOn(s, s.machines[3])
		for _, m := range s.machines[survivorCount:] {
			m.kill()
		}
		for _, m := range s.machines[:survivorCount] {
			require.ErrorIs(t, waitForRead(s, s.startRead(m)).Err, readbarrier.ErrNoQuorum)
			require.Less(t, m.getHeight(), height)
		}
	}
}

func TestReadOfAnIdleChainNeedsNoBlock(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.remoteSignerFirms = []int{0, 1, 2}
	s := startScenario(t, config)
	s.waitUntilIdle()
	height := s.history.getHeight()
	require.Equal(t, height, waitForRead(s, s.startRead(s.machines[0])).Height)
}

// The hub's own statement answers its relay, and must not count against the bundle that its collector expects.
func TestHealthyNetworkNeedsNoRetryWhicheverValidatorIsTheHub(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 1))
	s.waitUntilIdle()
	for _, m := range s.machines {
		read := s.startRead(m)
		require.NoError(t, waitForRead(s, read).Err)
		require.Less(t, read.duration, 100*time.Millisecond, m.name)
	}
}

func TestObserverReadsThroughAnyValidatorOfItsSite(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 5, 1)
	config.stakes[4] = 0
	config.observers = []int{4}
	s := startScenario(t, config)
	(&randomRun{cluster: s.cluster}).admitObservers()
	observer := s.machines[4]
	s.waitUntil("the observer is current", recoveryTimeout, observer.isReady)
	for _, silent := range s.machines[:4] {
		undo := s.dropMessages(wire.TypeBarrierResponse, func(from, _ *machine) bool { return from == silent })
		require.NoError(t, waitForRead(s, s.startRead(observer)).Err)
		undo()
	}
}

func TestFaultyRelayCannotPreventOrFalsifyARead(t *testing.T) {
	t.Parallel()
	for name, corruptGroup := range map[string]func(*chain.ReadStatementGroup){
		"invalid signatures": func(group *chain.ReadStatementGroup) {
			for index := range group.Statements {
				group.Statements[index].Height = 0
			}
		},
		"omitted statements": func(group *chain.ReadStatementGroup) { group.Statements = group.Statements[:1] },
		"repeated statements": func(group *chain.ReadStatementGroup) {
			group.Statements = append(group.Statements, group.Statements...)
		},
		"long path": func(group *chain.ReadStatementGroup) { group.Path = make([]chain.Hash, chain.MaxNoncePathLength) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, newConfig(1, 4, 1))
			s.addLinkFault(linkFault{
				selects: func(from, _ *machine) bool { return from.firm == 3 },
				rewrite: func(_, _ *machine, message wire.Message) wire.Message {
					if response, isResponse := message.(*wire.BarrierResponse); isResponse {
						corruptGroup(&response.Proof[0])
						s.coverage[fmt.Sprint("corrupt responses of scope ", response.Request.Scope)]++
					}
					return message
				},
			})
			for range 30 {
				require.NoError(t, waitForRead(s, s.startRead(s.machines[0])).Err)
				s.runFor(300 * time.Millisecond)
			}
			require.Positive(t, s.coverage[fmt.Sprint("corrupt responses of scope ", wire.ScopeSite)])
		})
	}
}

func TestConcurrentReadsShareOneRoundAndTheExcessIsRefused(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	s.waitUntilIdle()
	m := s.machines[0]
	checkCount := m.process.checkCount
	var reads []*barrierRead
	for index := range 5000 {
		reads = append(reads, s.startReadAs(fmt.Sprint("member-", index%20), m))
	}
	require.ErrorIs(t, reads[len(reads)-1].result.Err, readbarrier.ErrOverloaded)
	for _, read := range reads[:3000] {
		require.NoError(t, waitForRead(s, read).Err)
	}
	require.LessOrEqual(t, m.process.checkCount-checkCount, len(s.machines))
}

func TestOneMemberCannotFillTheQueueOfTheBarrier(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	s.waitUntilIdle()
	for range 5000 {
		s.startReadAs("flooding", s.machines[0])
	}
	require.NoError(t, waitForRead(s, s.startReadAs("other", s.machines[0])).Err)
}

func TestReadsAreFreshInRandomRuns(t *testing.T) {
	t.Parallel()
	passedCount := 0
	for seed := range *readSeedCount {
		c := newCluster(drawConfig(seed))
		c.startReadLoad(20 * time.Millisecond)
		result := runRandomFaults(c)
		require.NoError(t, result.Violation, "seed %d", seed)
		passedCount += result.Coverage["reads that pass the barrier"]
	}
	t.Logf("%d reads have passed the barrier", passedCount)
	require.Positive(t, passedCount)
}
