package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// smallestBlockLimit keeps full blocks cheap to simulate.
const smallestBlockLimit = 2 * chain.MaxBatchBytes

func (s scenario) waitUntilFinal(batches []*chain.Batch, timeout time.Duration) {
	s.waitUntil("every accepted batch is final", timeout, func() bool {
		return !slices.ContainsFunc(batches, func(batch *chain.Batch) bool {
			_, isFinal := s.money.outcomes[operationKey{batch.Signer, batch.Operations[0].ID}]
			return !isFinal
		})
	})
}

func TestFullBlocksCommitOverSlowLinksWith120Validators(t *testing.T) {
	t.Parallel()
	commitFullBlockOverSlowLinks(t, chain.ProtocolV4)
}

func TestFullBlocksCommitOverSlowLinksUnderTheLatestProtocol(t *testing.T) {
	t.Parallel()
	commitFullBlockOverSlowLinks(t, chain.LatestProtocolVersion)
}

func commitFullBlockOverSlowLinks(t *testing.T, protocolVersion uint32) {
	config := newConfig(1, 120, 6)
	config.parameters.ProtocolVersion = protocolVersion
	config.parameters.MaxBlockBytes, config.parameters.MinBlockIntervalMs = smallestBlockLimit, 2000
	config.options.ProposeTimeout, config.diskAuditRate = 500*time.Millisecond, 0
	for firm := 120 - chain.MaxBlockEvidence; firm < 120; firm++ {
		config.behaviors[firm] = withholdsData
	}
	s := newScenario(t, config)
	// Only the fetches of a proposal's batches remain to repair their late delivery.
	for _, messageType := range []wire.Type{wire.TypeInventory, wire.TypePull, wire.TypeDirectRequest, wire.TypeOrder} {
		s.dropMessages(messageType, selectAllLinks)
	}
	s.startAll()
	s.waitForBlocks(1, recoveryTimeout)
	for _, faulty := range s.selectMachines(func(m *machine) bool { return !m.isHonest() }) {
		ballot := chain.Ballot{Step: chain.StepPrevote, Height: 1}
		evidence := chain.Evidence{
			Key: listConsensusKeys(faulty.name)[0].GetPublicKey(), First: faulty.signBallot(ballot),
		}
		ballot.BlockHash[0]++
		evidence.Second = faulty.signBallot(ballot)
		for firm := range config.stakes {
			faulty.process.injectMessages(firm, &wire.Evidence{Evidence: evidence})
		}
	}
	s.runFor(700 * time.Millisecond) // Whoever proposes next then has the evidence.
	s.addLinkFault(linkFault{selects: func(from, to *machine) bool {
		return from.site != to.site
	}, bytesPerSecond: 20_000})
	// Each site gets a block's worth of batches, which reach the others long after its proposal.
	inventory := new(wire.Inventory)
	for index := range 6 * 110 {
		batch := s.clients.buildLargeBatch(index%payerCount, 8)
		require.NoError(t, s.machines[index%6].submit(batch))
		inventory.ShortIDs = append(inventory.ShortIDs, batch.GetShortID())
	}
	// Without false reports, no block would name batches that the other sites lack.
	frame := wire.EncodeFrame(0, inventory)
	for _, m := range s.machines {
		m.process.deliverInput(func() {
			for _, reporter := range s.selectMachines(func(other *machine) bool { return other.site != m.site }) {
				m.process.replica.HandleFrame(reporter.name, frame)
			}
		})
	}
	s.waitForBlocks(1, recoveryTimeout)
	full := s.history.blocks[1]
	require.Len(t, full.Evidence, chain.MaxBlockEvidence)
	require.Greater(t, len(codec.Encode(full.Block)), smallestBlockLimit-8<<10)
	require.Zero(t, s.countEvents(event.BlockInvalid{}))
	require.Positive(t, full.Certificate.Round, "the slow links must fail round 0")
}

func TestAcceptedBatchesReachAnOutcomeAfterTheirFirstForwardingIsLost(t *testing.T) {
	t.Parallel()
	config := newConfig(2, 4, 2)
	config.parameters.MaxBlockBytes = smallestBlockLimit
	s := startIdleScenario(t, config)
	origin := s.machines[0]
	// The origin never gets a proposal through, so only forwarding can commit its batches.
	s.dropVotes(func(_ *machine, vote chain.Vote) bool {
		return vote.Step == chain.StepPropose && vote.Validator == origin.firm
	})
	undo := s.dropMessages(wire.TypeBatches, selectAllLinks)
	accepted := s.submitUntilFull(origin)
	s.runFor(500 * time.Millisecond)
	undo()
	s.waitUntilFinal(accepted, time.Minute)
	require.NoError(t, origin.submit(s.clients.buildLargeBatch(0, 8)))
}
