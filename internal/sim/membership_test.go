package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/chain"
	"github.com/wickerline/wickerline/internal/governance"
)

// commitChange returns the outcome of action as soon as a block holds it.
func (s scenario) commitChange(action governance.Action) firstOutcome {
	operation := s.buildChange(action)
	s.submitUntilFinal(0, operation, nil)
	for deadline := s.now + recoveryTimeout; ; {
		if outcome, isFinal := s.money.outcomes[operationKey{getFirmName(0), operation.ID}]; isFinal {
			return outcome
		}
		require.True(s.t, s.runNextEvent(deadline), "change %s did not commit", action.Kind)
	}
}

func TestInvalidChangesFailAndARemovalSurvivesARestartOfAll(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 6, 2))
	for _, action := range []governance.Action{
		{Kind: governance.RemoveFirm, Name: "unknown"},
		{Kind: governance.SetConsensusKey, Name: getFirmName(0), ConsensusKey: listConsensusKeys(getFirmName(1))[0].PublicKey()},
		{Kind: governance.SetStake, Name: getFirmName(0), Stake: chain.MaxTotalStake},
	} {
		require.Equal(t, chain.OutcomeRejected, s.commitChange(action).outcome)
	}
	removal := s.commitChange(governance.Action{Kind: governance.RemoveFirm, Name: getFirmName(5)})
	require.Equal(t, chain.OutcomeSettled, removal.outcome)
	for _, m := range s.machines {
		m.cutPower()
	}
	s.startAll()
	s.requireRecovery()
	for _, m := range s.machines[:5] {
		epoch := m.process.replica.GetStatus().Epoch
		require.Len(t, epoch.Validators, 5)
		require.Equal(t, removal.position.Height+chain.DefaultPipelineDepth, epoch.StartHeight)
	}
}

func TestAdmittedFirmThatIsNotVotingYetFailsNoRound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		s := startScenario(t, newConfig(seed, 6, 2))
		firm := s.genesis.Firms[5]
		s.commitChange(governance.Action{Kind: governance.RemoveFirm, Name: firm.Name})
		s.waitForBlocks(20+seed, recoveryTimeout)
		s.machines[5].kill()
		admission := s.commitChange(governance.Action{
			Kind: governance.AdmitFirm, Name: firm.Name, Site: firm.Site, Stake: firm.Stake,
			ConsensusKey: firm.ConsensusKey, PeerAddress: firm.PeerAddress, PaymentKeys: firm.PaymentKeys,
		})
		require.Equal(t, chain.OutcomeSettled, admission.outcome)
		s.waitForBlocks(30, recoveryTimeout)
		for _, block := range s.history.blocks[admission.position.Height:] {
			require.Zero(t, block.Certificate.Round, "seed %d, height %d", seed, block.Header.Height)
		}
		s.machines[5].start()
		s.requireRecovery()
	}
}
