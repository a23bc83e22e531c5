package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestLaterRoundsDoNotReturnToOneProposer(t *testing.T) {
	t.Parallel()
	for validatorCount := 4; validatorCount <= 8; validatorCount++ {
		for siteCount := 1; siteCount <= 6; siteCount++ {
			config := newConfig(1, validatorCount, siteCount)
			epoch, err := config.buildGenesis().BuildEpoch()
			require.NoError(t, err)
			for height := uint64(1); height <= 50; height++ {
				schedule := consensus.NewSchedule(height, epoch, nil)
				for round := int32(consensus.FilteredRoundCount); round < 30; round++ {
					require.NotEqual(t, schedule.GetProposer(round), schedule.GetProposer(round+1))
				}
			}
		}
	}
}

func TestValidatorRejoinsAlthoughAVotingPeerNeverAnswers(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(2, 4, 2))
	s.dropMessages(wire.TypeRoundAnswer, func(from, _ *machine) bool { return from.firm == 3 })
	s.machines[0].kill()
	s.waitForBlocks(5, 10*time.Second)
	s.machines[0].start()
	s.requireRecovery()
}

// Retransmission alone is too slow: faulty votes in later rounds start the prevote timeout, which then
// expires before the next retransmission, in every round.
func TestLateRoundsDoNotDependOnRelays(t *testing.T) {
	t.Parallel()
	config := newConfig(3, 7, 2)
	// At height 1 these are both relays of firm 1, which the quorum needs.
	config.behaviors[3], config.behaviors[5] = staysSilent, staysSilent
	s := newScenario(t, config)
	s.dropVotes(func(_ *machine, vote chain.Vote) bool {
		return vote.Step == chain.StepPropose && vote.Round < consensus.FilteredRoundCount
	})
	hasProposal := false
	for _, m := range s.listHonestMembers() {
		m.onVoteSent = func(vote ownVote) {
			hasProposal = hasProposal || vote.Step == chain.StepPropose && vote.Round >= consensus.FilteredRoundCount
		}
	}
	s.startAll()
	s.waitUntil("a late round has a proposal", time.Minute, func() bool { return hasProposal })
	s.waitForBlocks(1, 4*config.oneWayDelays[0][1])
}

func TestProposerIsScheduledAgainAfterItsRoundFailsUnderProtocol1(t *testing.T) {
	t.Parallel()
	config := newConfig(5, 7, 3)
	config.parameters.ProtocolVersion = chain.ProtocolV1
	s := startScenario(t, config)
	undo := s.dropVotes(func(_ *machine, vote chain.Vote) bool {
		return vote.Step == chain.StepPropose && vote.Validator == 0
	})
	getLastHeader := func() *chain.Header { return s.history.blocks[len(s.history.blocks)-1].Header }
	s.waitUntil("it is reported ineligible", recoveryTimeout, func() bool { return getLastHeader().Absent.Has(0) })
	undo()
	s.waitForBlocks(10, recoveryTimeout)
	first := len(s.history.blocks)
	s.waitUntil("it proposes a block", 25*time.Second, func() bool {
		return slices.ContainsFunc(s.history.blocks[first:], func(block *chain.CommittedBlock) bool {
			return block.Header.Proposer == 0
		})
	})
}

// Unanswered probes raise the estimated round trip without bound, and a request's timeout followed it.
func TestSnapshotRequestLostInALongPartitionIsRepeatedSoon(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newPruningConfig(4, 4))
	joiner := s.machines[0]
	joiner.wipeDisk()
	s.waitForPruning(10)
	s.clients.stopLoad()
	allowOffers := s.dropMessages(wire.TypeSnapshotOffer, selectAllLinks)
	joiner.start()
	s.waitUntil("it needs a snapshot", recoveryTimeout, func() bool {
		return s.countEvents(event.SnapshotNeeded{}) > 0
	})
	heal := s.addLinkFault(linkFault{selects: func(_, to *machine) bool { return to == joiner }, lossRate: 1})
	s.runFor(time.Minute)
	allowOffers()
	heal()
	s.waitUntil("it is ready", recoveryTimeout, joiner.isReady)
}

// The validators that hold the block may all be faulty, and the chain may need those that lack it.
func TestInstalledSnapshotIsOfferedBeforeAnyFurtherBlock(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newPruningConfig(1, 7))
	s.waitForPruning(3)
	s.requireRecovery()
	undo := s.dropStep(chain.StepPrecommit)
	s.runFor(5 * time.Second)
	height, first, second := s.history.getHeight(), s.machines[0], s.machines[1]
	s.dropMessages(wire.TypeSnapshotOffer, func(from, to *machine) bool { return to == second && from != first })
	for _, joiner := range []*machine{first, second} {
		joiner.wipeDisk()
		joiner.start()
		s.waitUntil("it has installed a snapshot", 2*time.Minute, func() bool { return joiner.getHeight() == height })
		joiner.cutPower()
		joiner.start()
	}
	undo()
	s.requireRecovery()
}
