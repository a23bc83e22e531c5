package sim

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// runAtFirstUnfencedHeights runs check under each protocol, at a height in whose round 0 every validator votes. Under
// protocol 2, the first heights are below the fence of the start.
func runAtFirstUnfencedHeights(t *testing.T, check func(t *testing.T, protocolVersion uint32, height uint64)) {
	t.Parallel()
	t.Run("protocol 1", func(t *testing.T) { check(t, chain.ProtocolV1, 1) })
	t.Run("protocol 2", func(t *testing.T) { check(t, chain.ProtocolV2, 4) })
}

func TestQuorumThatOnlyOneValidatorSawReachesTheOthers(t *testing.T) {
	runAtFirstUnfencedHeights(t, checkQuorumThatOnlyOneValidatorSawReachesTheOthers)
}

func checkQuorumThatOnlyOneValidatorSawReachesTheOthers(t *testing.T, protocolVersion uint32, height uint64) {
	config := newConfig(1, 4, 1)
	config.pipelineDepth = 1
	config.parameters.ProtocolVersion = protocolVersion
	lockedFirm := getProposer(t, config, height, 0)
	blindFirm, faultyFirm := (lockedFirm+1)%4, (lockedFirm+2)%4
	config.behaviors[faultyFirm] = staysSilent
	s := newScenario(t, config)
	faulty, votes := s.machines[faultyFirm], recordVotes(s.machines[lockedFirm])
	s.dropVotes(func(to *machine, vote chain.Vote) bool {
		return vote.Step == chain.StepPropose && vote.Height == height && vote.Round == 0 && to.firm == blindFirm
	})
	s.startAll()
	s.waitUntil("the block is proposed", recoveryTimeout, func() bool {
		*votes = slices.DeleteFunc(*votes, func(vote chain.Ballot) bool { return vote.Height < height })
		return len(*votes) > 0
	})
	require.Equal(t, chain.StepPropose, (*votes)[0].Step)
	prevote := chain.Ballot{Step: chain.StepPrevote, Height: height, BlockHash: (*votes)[0].BlockHash}
	for firm := range config.stakes {
		ballot := prevote
		if firm != lockedFirm {
			ballot.BlockHash = chain.Hash{}
		}
		faulty.process.injectMessages(firm, wire.NewSingleVote(faulty.signBallot(ballot)))
	}
	s.waitUntil("the height commits", recoveryTimeout, func() bool { return s.history.getHeight() >= height })
	require.Equal(t, prevote.BlockHash, s.history.hashes[height-1],
		"the faulty firm is silent, so only the locked block can commit")
	s.waitUntil("the conflict is recorded", recoveryTimeout, func() bool {
		return s.machines[blindFirm].process.replica.GetLedger().HasEvidence(
			listConsensusKeys(faulty.name)[0].GetPublicKey())
	})
}

func getHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// It measures the heap, so it does not run in parallel.
func TestMillionFutureVotesLeaveStateBounded(t *testing.T) {
	const frameCount, votesPerFrame = 1000, 1000
	config := newConfig(2, 4, 1)
	config.behaviors[3] = staysSilent
	s := startIdleScenario(t, config)
	faulty, victim := s.machines[3], s.machines[0]
	s.dropStep(chain.StepPrecommit)
	// Every height in flight gets its idle block first, which the victim writes to its disk.
	s.runFor(time.Duration(config.pipelineDepth+1) * chain.IdleBlockIntervalMs * time.Millisecond)
	height := victim.getHeight()
	round := getRound(victim)
	heapBytes := getHeapBytes()
	diskBytes := victim.disk.GetUsedBytes()
	for frame := range frameCount {
		var messages []wire.Message
		for index := range votesPerFrame {
			number := frame*votesPerFrame + index
			ballot := chain.Ballot{
				Step: chain.StepPrevote, Height: height + 1 + uint64(number%2*(number%1024/2)),
				Round: round + 2 + int32(number),
			}
			messages = append(messages, wire.NewSingleVote(faulty.signBallot(ballot)))
		}
		victim.process.deliverInput(func() {
			victim.process.receiveFrame(faulty, wire.EncodeFrame(height, messages...))
		})
		s.runFor(time.Millisecond)
	}
	require.Equal(t, round, getRound(victim))
	require.Less(t, getHeapBytes()-heapBytes, int64(8<<20))
	require.Less(t, victim.disk.GetUsedBytes()-diskBytes, int64(4<<10))
	s.network.faults = nil
	s.requireRecovery()
}

func TestEachBehaviorAloneBreaksNoPromise(t *testing.T) {
	t.Parallel()
	for index, name := range behaviorNames {
		t.Run(name, func(t *testing.T) {
			config := newConfig(uint64(index), 7, 3)
			config.behaviors[1], config.behaviors[5] = 1<<index, 1<<index
			s := newScenario(t, config)
			s.startAll()
			s.clients.startLoad(200 * time.Millisecond)
			s.waitForBlocks(20, 2*time.Minute)
			s.requireRecovery()
		})
	}
}

// With half of the stake faulty the adversary can certify two blocks, and the checker must say so.
func TestCheckerReportsAForkBeyondTheFaultLimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		config := newConfig(seed, 4, 1)
		config.behaviors[2], config.behaviors[3] = equivocates|forgetsLocks, equivocates|forgetsLocks
		c := newCluster(config)
		c.startAll()
		c.clients.startLoad(time.Second)
		if c.runFor(20 * time.Second); c.violation != nil {
			require.ErrorContains(t, c.violation, promiseAgreement)
			return
		}
	}
	t.Fatal("no run reported a fork")
}

// Each honest validator forms a quorum with its own copies of two twins, so every seed must fork.
func TestCheckerReportsAForkByTwinsBeyondTheFaultLimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		config := newConfig(seed, 4, 1)
		config.behaviors[2], config.behaviors[3] = runsTwin, runsTwin
		c := newCluster(config)
		c.addLinkFault(linkFault{selects: func(from, to *machine) bool {
			return from.isHonest() && to.isHonest()
		}, isCut: true})
		var twinSeed uint64
		for _, m := range []*machine{c.machines[1], c.machines[2].twin, c.machines[3].twin} {
			twinSeed |= getTwinMask(m, 2) | getTwinMask(m, 3)
		}
		c.startAll()
		for c.violation == nil && c.runNextTask(recoveryTimeout) {
			c.network.twinSeed = twinSeed
		}
		require.ErrorContains(t, c.violation, promiseAgreement, "seed %d", seed)
	}
}

// The checks of votes end a run before a second block commits, so this one needs a block of another run.
func TestCheckerReportsTwoCommittedBlocksAtOneHeight(t *testing.T) {
	t.Parallel()
	first, second := startScenario(t, newConfig(1, 4, 1)), startScenario(t, newConfig(2, 4, 1))
	first.machines[0].process.checkCommit(second.history.blocks[4])
	require.ErrorContains(t, first.violation, "at height 5; another validator committed")
	first.violation = nil
}
