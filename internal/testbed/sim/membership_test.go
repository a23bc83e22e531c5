package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/consensus"
)

// commitChange returns the outcome of one change with actions as soon as a block holds it.
func (s scenario) commitChange(actions ...governance.Action) firstOutcome {
	operation := s.clients.buildChange(actions...)
	s.clients.submitUntilFinal(0, operation, nil)
	for deadline := s.now + recoveryTimeout; ; {
		if outcome, isFinal := s.money.outcomes[operationKey{getFirmName(0), operation.ID}]; isFinal {
			return outcome
		}
		require.True(s.t, s.runNextTask(deadline), "change %s did not commit", operation.ID)
	}
}

func TestInvalidChangesFailAndARemovalSurvivesARestartOfAll(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 6, 2))
	for _, action := range []governance.Action{
		{Kind: governance.RemoveFirm, Name: "unknown"},
		{
			Kind: governance.SetConsensusKey, Name: getFirmName(0),
			ConsensusKey: listConsensusKeys(getFirmName(1))[0].GetPublicKey(),
		},
		{Kind: governance.SetStake, Name: getFirmName(0), Stake: chain.MaxTotalStake},
	} {
		require.Equal(t, chain.OutcomeRejected, s.commitChange(action).outcome)
	}
	var removeAll []governance.Action
	for _, m := range s.machines {
		removeAll = append(removeAll, governance.Action{Kind: governance.RemoveFirm, Name: m.name})
	}
	require.Equal(t, chain.OutcomeRejected, s.commitChange(removeAll...).outcome)
	removal := s.commitChange(removeAll[5])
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

// All validators lose power between the block that holds the removal and the first of the new epoch.
func TestRemovalOfTheNextProposerTakesEffectAtOneHeightEverywhere(t *testing.T) {
	t.Parallel()
	const firm = 4
	for offset := range uint64(chain.DefaultPipelineDepth + 1) {
		t.Run(fmt.Sprintf("power loss %d blocks after the change", offset), func(t *testing.T) {
			// The change is delayed block by block until the new epoch starts at the firm's turn.
			for blockCount := range uint64(50) {
				s := startScenario(t, newConfig(2, firm+1, 2))
				s.waitForBlocks(blockCount, recoveryTimeout)
				removal := s.commitChange(governance.Action{Kind: governance.RemoveFirm, Name: getFirmName(firm)})
				require.Equal(t, chain.OutcomeSettled, removal.outcome)
				startHeight := removal.position.Height + chain.DefaultPipelineDepth
				if consensus.NewSchedule(startHeight, s.history.epochs[0], nil).GetProposer(0) == firm {
					s.requireEpochAfterPowerLoss(removal.position.Height+offset, startHeight, s.machines[firm])
					return
				}
			}
			t.Fatal("no run removed the proposer of the new epoch's first height")
		})
	}
}

func (s scenario) requireEpochAfterPowerLoss(lossHeight, startHeight uint64, removed *machine) {
	for deadline := s.now + recoveryTimeout; s.history.getHeight() < lossHeight; {
		require.True(s.t, s.runNextTask(deadline))
	}
	for _, m := range s.machines {
		m.cutPower()
	}
	removedVotes := recordVotes(removed)
	s.startAll()
	s.waitForBlocks(2*chain.DefaultPipelineDepth, recoveryTimeout)
	s.requireRecovery()
	for _, ballot := range *removedVotes {
		require.Less(s.t, ballot.Height, startHeight)
	}
	require.Len(s.t, s.listHonestMembers(), len(s.machines)-1)
	for _, m := range s.listHonestMembers() {
		epoch := m.process.replica.GetStatus().Epoch
		require.Equal(s.t, startHeight, epoch.StartHeight)
		require.Equal(s.t, epoch.GetHash(), s.history.blocks[startHeight-1].Header.EpochHash)
	}
}
