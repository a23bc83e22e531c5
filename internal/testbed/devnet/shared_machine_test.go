package devnet

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/home"
)

func TestSettingsForSharedCoresApplyOnlyOnOneMachineAndYieldToOverrides(t *testing.T) {
	buildConsensusConfig := func(options Options) home.ConsensusConfig {
		options.Sites = []string{defaultSite}
		_, config, err := options.buildMember(0, []int{7400, 7401, 7402})
		require.NoError(t, err)
		return config.Consensus
	}
	shared := Options{ValidatorCount: minPinnedValidators * runtime.NumCPU()}
	require.Equal(t, sharedBlockPace, buildConsensusConfig(shared).BlockPace.Duration)
	require.Equal(t, sharedBatchGap, buildConsensusConfig(shared).BatchGap.Duration)

	separate := Options{ValidatorCount: shared.ValidatorCount, Hosts: []string{"alpha.example"}}
	for _, options := range []Options{{ValidatorCount: 4}, separate} {
		require.Zero(t, buildConsensusConfig(options))
	}

	shared.ConfigOverrides = []string{`consensus.block_pace = "70ms"`}
	config := buildConsensusConfig(shared)
	require.Equal(t, 70*time.Millisecond, config.BlockPace.Duration)
	require.Equal(t, sharedBundleInterval, config.BundleInterval.Duration)
	require.EqualValues(t, sharedCreditTargetBytes, config.MaxCreditTargetBytes)

	shared.Parameters.MinBlockIntervalMs = 2000
	require.Zero(t, buildConsensusConfig(shared).MaxCreditTargetBytes)
}
