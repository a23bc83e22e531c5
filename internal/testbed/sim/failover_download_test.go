package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

// startSlowDownloadScenario returns a network whose quorum needs the firm of validator. Its standby is empty, and
// needs more than the failover timeout to download the blocks from two honest peers.
func startSlowDownloadScenario(t *testing.T) (s scenario, validator *machine) {
	config := newConfig(1, 4, 1)
	config.remoteSignerFirms = []int{3}
	config.options.SnapshotGap = 10_000
	s = startScenario(t, config)
	validator = s.machines[3]
	s.waitForBlocks(150, 5*time.Minute)
	s.clients.stopLoad()
	s.waitUntilIdle()
	s.machines[0].isKeptDown = true
	s.machines[0].kill()
	s.addLinkFault(linkFault{
		selects: func(_, to *machine) bool { return to.firm == validator.firm },
		delay:   300 * time.Millisecond,
		rewrite: func(_, _ *machine, message wire.Message) wire.Message {
			if response, isResponse := message.(*wire.BlocksResponse); isResponse {
				response.Blocks = response.Blocks[:min(1, len(response.Blocks))]
			}
			return message
		},
	})
	s.clients.startLoad(time.Second)
	return s, validator
}

func TestEmptyStandbyReturnsTheSignerDuringAnHonestDownloadIfTheChainStalls(t *testing.T) {
	t.Parallel()
	s, validator := startSlowDownloadScenario(t)
	validator.restart()
	s.waitForBlocks(2, recoveryTimeout)
	require.Positive(t, s.coverage["requested failovers"])
}

func TestEmptyStandbyDoesNotInterruptAnHonestDownloadWhileTheChainStalls(t *testing.T) {
	t.Parallel()
	s, validator := startSlowDownloadScenario(t)
	validator.wipeDisk()
	validator.restart()
	s.waitForBlocks(2, 10*time.Minute)
	require.Zero(t, s.coverage["requested failovers"])
}

// The standby may have better links.
func TestEmptyStandbyReplacesAValidatorWhoseDownloadHasStopped(t *testing.T) {
	t.Parallel()
	s, validator := startSlowDownloadScenario(t)
	validator.wipeDisk()
	validator.restart()
	s.runFor(10 * time.Second)
	holder := validator.signerHost.holder.machine
	require.Positive(t, holder.getHeight())
	s.dropMessages(wire.TypeBlocksResponse, func(_, to *machine) bool { return to == holder })
	s.waitForBlocks(2, 10*time.Minute)
	require.Equal(t, 1, s.coverage["requested failovers"])
}
