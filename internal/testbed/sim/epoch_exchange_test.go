package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// Two admitted firms are the quorum, and one of them starts for the first time after every firm of the genesis file
// has stopped.
func TestJoinerThatKnowsNoRunningFirmCatchesUpAndVotes(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 6, 2)
	config.stakes = []uint64{1, 1, 1, 1, 0, 0}
	s := newScenario(t, config)
	founders, member, joiner := s.machines[:4], s.machines[4], s.machines[5]
	joiner.isKeptDown = true
	s.startAll()
	s.waitForBlocks(8, recoveryTimeout)
	for _, m := range []*machine{member, joiner} {
		firm := config.buildFirm(m.firm, 5)
		outcome := s.commitChange(governance.Action{
			Kind: governance.AdmitFirm, Name: firm.Name, Site: firm.Site, Stake: firm.Stake,
			ConsensusKey: firm.ConsensusKey, PeerAddress: firm.PeerAddress, PaymentKeys: firm.PaymentKeys,
		})
		require.Equal(t, chain.OutcomeSettled, outcome.outcome)
		lastHeight := outcome.position.Height + chain.DefaultPipelineDepth - 1
		s.waitUntil("the old epoch has ended", recoveryTimeout, func() bool { return member.getHeight() >= lastHeight })
	}
	for _, m := range founders {
		m.kill()
	}
	joiner.isKeptDown = false
	joiner.start()
	s.waitForBlocks(3, recoveryTimeout)
}
