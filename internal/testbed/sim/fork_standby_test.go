package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// The standby has missed the resolution, and takes over while every quorum needs its firm.
func TestStandbyOnTheAbandonedBranchReturnsAUsableSigner(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isLonger, isPruned, isEarlierSigner, hasOnePeer bool }{
		"abandoned branch is shorter": {},
		"abandoned branch is longer":  {isLonger: true},
		"standby has pruned the fork": {isLonger: true, isPruned: true},
		"signer of protocol 1":        {isLonger: true, isEarlierSigner: true},
		// As after key changes of the other firms, the standby has too few peers to adopt the resolution.
		"one peer, shorter branch": {hasOnePeer: true},
		"one peer, longer branch":  {hasOnePeer: true, isLonger: true},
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

			if test.hasOnePeer {
				s.addLinkFault(linkFault{isCut: true, selects: func(from, to *machine) bool {
					return from == standby && to == s.machines[0] || from == s.machines[0] && to == standby
				}})
			}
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

func TestFalseResolutionOfOnePeerCausesNoFailoverOfAProcessThatHasStoredBlocks(t *testing.T) {
	t.Parallel()
	s, holder := buildFork(t, newConfig(1, 4, 2), 5*time.Second, 30*time.Second)
	validator := s.machines[3]
	height := validator.getHeight()
	validator.kill()
	s.addStandby(validator)
	validator.signerHost.log.RecordAppliedHeight(height) // An unused log would count as lost.
	validator.start()
	validator.partner.start()
	s.runDespiteViolations(30 * time.Second)
	require.Greater(t, validator.getHeight(), height)
	holder.start()
	s.runDespiteViolations(8 * time.Second)
	resolution := s.findFirstDifference(validator, holder)
	for range 30 {
		deliverMessages(holder, validator, &wire.Resolutions{List: []wire.Resolution{resolution}})
		s.runDespiteViolations(time.Second)
		require.NoError(t, validator.exitError)
	}
	s.requireStoppedByFork(validator)
}

// Expected: the standby passes the signer on. It stores the evidence, and as after key changes of all other firms it
// has no connection on which to learn of the resolution.
func TestKnownIssueStandbyWithForkEvidenceAndNoFollowerOfTheResolutionKeepsTheSigner(t *testing.T) {
	t.Parallel()
	s, standby := buildFork(t, newConfig(1, 4, 2), 5*time.Second, 30*time.Second)
	s.resolveFork(standby, s.machines[:2]...)
	s.killAll()
	s.addStandby(standby)
	for _, m := range s.selectMachines(func(m *machine) bool { return m != standby }) {
		m.start()
	}
	s.requireKeptBranchCommits(standby)
	restoreLinks := s.addLinkFault(linkFault{isCut: true, selects: func(from, to *machine) bool {
		return from == standby || to == standby
	}})
	standby.partner.kill()
	standby.start()
	standby.partner.start()
	s.runDespiteViolations(2 * time.Minute)
	require.NoError(t, standby.exitError, "the bug is fixed; require the failover")
	s.requireStoppedByFork(standby)
	require.Nil(t, standby.partner.process)

	restoreLinks()
	s.runDespiteViolations(30 * time.Second)
	require.ErrorIs(t, standby.exitError, component.ErrSignerInUse)
}
