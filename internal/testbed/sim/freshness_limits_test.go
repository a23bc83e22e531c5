package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// Expected: the validator is not ready, so that a caller without min_height gets no balance from before the pause.
func TestKnownIssueValidatorIsReadyAfterAPauseOfUnderTwoSeconds(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	paused := s.machines[3]
	s.waitUntil("it is ready", recoveryTimeout, paused.isReady)
	s.waitForBlocks(5, recoveryTimeout)
	status := paused.process.replica.GetStatus()
	defer pauseProcess(paused)()
	s.runFor(1500 * time.Millisecond)
	status.ApplyExpiry(paused.process.GetMonotonic())
	require.Greater(t, s.history.getHeight(), paused.getHeight())
	require.True(t, status.Ready)
}

// Expected: the survivors are not ready, since they lack a block for which a client may hold a receipt.
func TestKnownIssueValidatorsInAStallAreReadyWithoutABlockOfDeadPeers(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newConfig(1, 4, 2))
	s.waitForBlocks(10, recoveryTimeout)
	height := s.history.getHeight() + uint64(s.config.pipelineDepth) + 1
	survivors := s.machines[:2]
	s.dropVotes(func(receiver *machine, vote chain.Vote) bool {
		return vote.Step == chain.StepPrecommit && vote.Height >= height && receiver != s.machines[3]
	})
	s.waitUntil("one validator commits the block", recoveryTimeout, func() bool {
		return s.machines[3].getHeight() >= height
	})
	s.machines[2].kill()
	s.machines[3].kill()
	s.runFor(5 * time.Second)
	for _, m := range survivors {
		require.Less(t, m.getHeight(), height)
		require.True(t, m.isReady())
	}
}
