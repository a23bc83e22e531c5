package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/component"
)

// The standby has missed the resolution, and takes over while every quorum needs its firm.
func TestStandbyOnTheAbandonedBranchReturnsAUsableSigner(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isLonger, isPruned, isEarlierSigner bool }{
		"abandoned branch is shorter": {},
		"abandoned branch is longer":  {isLonger: true},
		"standby has pruned the fork": {isLonger: true, isPruned: true},
		"signer of protocol 1":        {isLonger: true, isEarlierSigner: true},
	} {
		t.Run(name, func(t *testing.T) {
			abandonedDuration := 5 * time.Second
			if test.isLonger {
				abandonedDuration = time.Minute
			}
			s, standby := buildFork(t, newPrunableConfig(), abandonedDuration, 30*time.Second)
			standby.takeBackup()
			resolution := s.resolveFork(standby, s.machines[:2]...)
			s.killAll()
			standby.restoreBackup() // Removes the evidence.
			standby.start()
			abandonedHeight := standby.getHeight()
			if test.isPruned {
				s.pruneAboveFork(standby, resolution.Height)
			}
			standby.kill()
			s.addStandby(standby)
			standby.signerHost.dropsLockHeaders = test.isEarlierSigner
			for _, m := range s.selectMachines(func(m *machine) bool { return m != standby }) {
				m.start()
			}
			s.requireKeptBranchCommits(standby)
			validator := standby.partner
			s.machines[3].kill()
			keptHeight := validator.getHeight()
			require.Equal(t, test.isLonger, abandonedHeight > keptHeight+20, "%d and %d", abandonedHeight, keptHeight)

			validator.kill()
			standby.start()
			validator.start()
			s.runDespiteViolations(30 * time.Second)
			require.ErrorIs(t, standby.exitError, component.ErrSignerInUse)
			require.NotNil(t, validator.process)
			require.True(t, validator.process.replica.GetStatus().Signing)
			require.Greater(t, validator.getHeight(), keptHeight+uint64(s.config.pipelineDepth))
		})
	}
}

// The standby may lack the evidence, and would then sign.
func TestUnresolvedForkCausesNoFailover(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newConfig(1, 4, 2), 5*time.Second, 30*time.Second)
	s.addStandby(holder)
	holder.start()
	holder.partner.start()
	s.runDespiteViolations(time.Minute)
	s.requireStoppedByFork(holder)
}
