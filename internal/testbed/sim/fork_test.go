package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// runDespiteViolations runs a network that is beyond the fault limit.
func (s scenario) runDespiteViolations(duration time.Duration) {
	for deadline := s.now + duration; s.runNextTask(deadline); {
		s.violation = nil
	}
	s.violation = nil
}

// buildFork leaves machine 2 stopped with blocks that the others, of which two were rolled back, have replaced.
// Those blocks commit holderActions.
func buildFork(
	t *testing.T,
	config config,
	holderDuration, majorityDuration time.Duration,
	holderActions ...governance.Action,
) (s scenario, holder *machine) {
	s = startScenario(t, config)
	holder = s.machines[2]
	s.killAll()
	s.machines[0].takeBackup()
	s.machines[1].takeBackup()
	for _, m := range s.machines[:3] {
		m.start()
	}
	if len(holderActions) > 0 {
		require.Equal(t, chain.OutcomeSettled, s.commitChange(holderActions...).outcome)
	}
	s.runFor(holderDuration)
	s.clients.stopLoad()
	s.killAll()
	s.machines[0].restoreBackup()
	s.machines[1].restoreBackup()
	for _, m := range s.machines {
		if m != holder {
			m.start()
		}
	}
	s.runDespiteViolations(majorityDuration)
	return s, holder
}

func (s scenario) requireStoppedByFork(m *machine) {
	status := m.process.replica.GetStatus()
	require.NotNil(s.t, status.Fork, m.name)
	require.False(s.t, status.Ready || status.Signing)
	require.NoError(s.t, m.exitError)
	log, err := fork.Open(m.buildCrashImage(), m.genesis.GetIncarnation(s.chainID))
	require.NoError(s.t, err)
	require.Equal(s.t, status.Fork.BlockHashes, log.GetSummary().BlockHashes)

	votes := recordVotes(m)
	s.runDespiteViolations(10 * time.Second)
	require.Empty(s.t, *votes)
	require.Equal(s.t, status.Height, m.getHeight())
}

// findFirstDifference returns the resolution that keeps the branch of kept, through the lower of both tips.
func (s scenario) findFirstDifference(abandoned, kept *machine) wire.Resolution {
	for height := uint64(1); ; height++ {
		abandonedCertificate, err := abandoned.process.replica.GetStore().ReadCertificate(height)
		require.NoError(s.t, err)
		keptCertificate, err := kept.process.replica.GetStore().ReadCertificate(height)
		require.NoError(s.t, err)
		if keptCertificate.BlockHash != abandonedCertificate.BlockHash {
			return wire.Resolution{
				Height: height, BlockHash: keptCertificate.BlockHash,
				ThroughHeight: min(abandoned.getHeight(), kept.getHeight()),
			}
		}
	}
}

func (s scenario) requireFirstDifference(m, first, second *machine) {
	summary := m.process.replica.GetStatus().Fork
	require.NotNil(s.t, summary, m.name)
	require.Equal(s.t, s.findFirstDifference(first, second).Height, summary.Height, m.name)
	require.True(s.t, summary.IsFirstDifference, m.name)
}

func TestForkStopsEveryValidatorAndSurvivesRestarts(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		holderDuration, majorityDuration time.Duration
		droppedType                      wire.Type
	}{
		"holder is behind":           {5 * time.Second, 2 * time.Minute, 0},
		"holder is ahead":            {20 * time.Second, 10 * time.Second, 0},
		"found by the next block":    {5 * time.Second, 2 * time.Minute, wire.TypeTip},
		"found without any download": {20 * time.Second, 10 * time.Second, wire.TypeBlocksResponse},
	} {
		t.Run(name, func(t *testing.T) {
			s, holder := buildFork(t, newConfig(1, 4, 2), test.holderDuration, test.majorityDuration)
			s.dropMessages(test.droppedType, selectAllLinks)
			holder.start()
			height := holder.getHeight()
			s.runDespiteViolations(3 * time.Second)
			for _, m := range s.machines {
				require.NotNil(t, m.process.replica.GetStatus().Fork, m.name)
			}
			s.runDespiteViolations(5 * time.Second)
			for _, m := range s.machines {
				s.requireStoppedByFork(m)
				if test.droppedType != wire.TypeTip {
					s.requireFirstDifference(m, holder, s.machines[0])
				}
			}
			holder.cutPower()
			holder.start()
			s.requireStoppedByFork(holder)
			require.Equal(t, height, holder.getHeight())
		})
	}
}

func TestForkUnderProtocol1StopsTheValidatorThatFindsIt(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.parameters.ProtocolVersion = 1
	s, holder := buildFork(t, config, 3*time.Second, 2*time.Minute)
	holder.start()
	s.runDespiteViolations(3 * time.Second)
	require.NotNil(t, holder.process.replica.GetStatus().Fork)
	s.runDespiteViolations(5 * time.Second)
	s.requireStoppedByFork(holder)
	s.requireFirstDifference(holder, holder, s.machines[0])
}

func TestFaultyThirdCannotForgeAFork(t *testing.T) {
	t.Parallel()
	config := newConfig(2, 4, 1)
	config.behaviors[3] = staysSilent
	s := startScenario(t, config)
	faulty, block := s.machines[3], s.history.blocks[5]
	real, header := chain.Commit{Header: block.Header, Certificate: block.Certificate}, *block.Header
	header.TimeMs++
	ballot := block.Certificate.Ballot
	ballot.BlockHash = header.ComputeHash()
	signedAlone := chain.Commit{Header: &header, Certificate: wire.NewSingleVote(faulty.signBallot(ballot)).Certificate}
	copiedSignatures := chain.Commit{Header: &header, Certificate: &chain.Certificate{
		Ballot: ballot, Signers: block.Certificate.Signers, Signatures: slices.Clone(block.Certificate.Signatures),
	}}
	for firm, other := range []chain.Commit{real, signedAlone, copiedSignatures} {
		faulty.process.injectMessages(
			firm,
			&wire.ConflictingCommit{Commit: other},
			&wire.Fork{First: real, Second: other},
		)
	}
	s.requireRecovery()
	require.Zero(t, s.countEvents(event.ForkDetected{}))
}
