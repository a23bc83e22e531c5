package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/consensus"
	"github.com/wickerline/wickerline/internal/wire"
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
	s.dropMessages(wire.TypeRejoinAnswer, func(from, _ *machine) bool { return from.firm == 3 })
	s.machines[0].kill()
	s.waitForBlocks(5, 10*time.Second)
	s.machines[0].start()
	s.requireRecovery()
}
