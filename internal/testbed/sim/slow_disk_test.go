package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeightsDecideInTheFirstRoundsIfEverySyncIsSlow(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{time.Second, 4 * time.Second, 7 * time.Second} {
		t.Run(fmt.Sprint(syncTime), func(t *testing.T) {
			s := startScenario(t, newConfig(1, 4, 2))
			s.waitUntilIdle()
			for _, m := range s.machines {
				m.syncTime = syncTime
			}
			s.waitForBlocks(2*uint64(s.config.pipelineDepth), 20*time.Minute) // Some began under the short timeouts.
			first := len(s.history.blocks)
			s.waitForBlocks(8, 10*time.Minute)
			for _, block := range s.history.blocks[first:] {
				require.LessOrEqual(t, block.Certificate.Round, int32(1), "height %d", block.Header.Height)
			}

			for _, m := range s.machines {
				m.syncTime = 0
			}
			s.machines[3].isKeptDown = true
			s.machines[3].kill()
			s.requireRecovery()
		})
	}
}
