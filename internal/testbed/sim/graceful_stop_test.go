package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/rehearsal"
)

// No process is paused here, so only a stop or a start can fail a round. The stops fall on all phases of the schedule.
func TestGracefulStopAtAnyTimeFailsNoRound(t *testing.T) {
	t.Parallel()
	const stopCount = 8
	for seed, siteCount := range []int{1, 1, 2, 4} {
		t.Run(fmt.Sprintf("seed %d, %d sites", seed, siteCount), func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, newConfig(uint64(seed), 4, siteCount))
			s.startAll()
			s.clients.startLoad(40 * time.Millisecond)
			s.waitForBlocks(30, time.Minute)
			firstHeight := s.history.getHeight()
			for stopIndex := range stopCount {
				s.runFor(s.drawDuration(0, time.Second))
				index := []int{0, 2, 3}[stopIndex%3]
				if stopIndex%4 == 3 {
					status, _ := s.rehearseStop(index)
					require.Equal(t, rehearsal.StatePassed, status.State, status.Detail)
				}
				m, stopped := s.machines[index], s.machines[index].process
				stopped.deliverInput(stopped.replica.BeginStop)
				require.True(t, s.runUntil(time.Minute, func() bool {
					return m.process != stopped && m.isReady() && m.process.replica.GetStatus().Signing
				}), "validator %d does not sign again", index)
				s.waitForBlocks(20, time.Minute)
			}
			for _, block := range s.history.blocks[firstHeight:] {
				require.Zero(t, block.Certificate.Round, "the round of height %d", block.Header.Height)
			}
		})
	}
}
