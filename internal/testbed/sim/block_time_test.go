package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A faulty proposer of round 1 can commit a block whose time is up to 4 s ahead. With a minimum interval, every
// later block must then be as far ahead as that one.
func TestBlockTimeAheadFailsNoHonestProposerAndReturnsToTheClock(t *testing.T) {
	t.Parallel()
	const lead = 3800 * time.Millisecond
	config := newConfig(1, 7, 3)
	config.parameters.MinBlockIntervalMs = 2000
	s := newScenario(t, config)
	s.startAll()
	s.waitForBlocks(uint64(3*config.pipelineDepth), 2*time.Minute)
	setClocks := func(offset time.Duration) {
		for _, m := range s.machines {
			m.clockOffset = offset
		}
	}
	setClocks(lead)
	s.waitForBlocks(1, recoveryTimeout)
	setClocks(0)
	first := len(s.history.blocks)
	s.waitForBlocks(12, 2*time.Minute)
	for _, block := range s.history.blocks[first:] {
		require.Zero(t, block.Certificate.Round, "height %d", block.Header.Height)
	}
	require.Less(t, s.history.blocks[len(s.history.blocks)-1].Header.TimeMs-s.getTimeMs(), int64(1500))
}
