package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/chain"
	"github.com/wickerline/wickerline/internal/governance"
	"github.com/wickerline/wickerline/internal/wire"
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

func TestValidatorFromASnapshotFollowsTheProposerSchedule(t *testing.T) {
	t.Parallel()
	for offset := uint64(0); offset <= chain.DefaultPipelineDepth+1; offset++ {
		t.Run(fmt.Sprintf("%d heights after the change", offset), func(t *testing.T) {
			config := newConfig(offset, 5, 1)
			config.stakes, config.options.SnapshotGap, config.diskAuditRate = []uint64{2, 3, 4, 5, 4}, 4, 0
			s := startScenario(t, config)
			// Every seventh height needs a second round.
			s.hide(func(_ *machine, vote chain.Vote) bool {
				return vote.Step == chain.StepPropose && vote.Round == 0 && vote.Height%7 == 0
			})
			change := s.commitChange(governance.Action{Kind: governance.SetStake, Name: getFirmName(1), Stake: 6})
			snapshotHeight := change.position.Height + offset
			undo := s.hide(func(_ *machine, vote chain.Vote) bool {
				return vote.Step == chain.StepPrecommit && vote.Height > snapshotHeight
			})
			s.runFor(3 * time.Second)
			restored := s.machines[0]
			allowBlocks := s.dropMessages(wire.TypeSyncResponse, func(_, to *machine) bool { return to == restored })
			restored.wipeDisk()
			restored.start()
			s.waitUntil("it is level", recoveryTimeout, func() bool { return restored.getHeight() == snapshotHeight })
			base, _ := restored.process.replica.GetStore().GetRange()
			require.Equal(t, snapshotHeight+1, base)
			allowBlocks()
			undo()
			heightCount := uint64(100)
			if offset == chain.DefaultPipelineDepth {
				heightCount = 1000
			}
			s.waitForBlocks(heightCount, 10*time.Minute)
			// The schedule passes over a proposer for 20 s after one of its rounds has failed.
			s.waitUntil("its own proposal commits", time.Minute, func() bool {
				return slices.ContainsFunc(s.history.blocks[snapshotHeight:], func(block *chain.CommittedBlock) bool { return block.Header.Proposer == restored.firm })
			})
			require.Zero(t, s.coverage["log: peer message rejected"]+s.coverage["log: invalid block"], "validators disagree on a proposer")
		})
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
