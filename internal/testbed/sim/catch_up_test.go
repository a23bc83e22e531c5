package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// interceptRanges calls intercept with each range of blocks that is sent to receiver. It may change the range.
func (s scenario) interceptRanges(receiver *machine, intercept func(*wire.BlocksResponse)) {
	s.addLinkFault(linkFault{
		selects: func(_, to *machine) bool { return to == receiver },
		rewrite: func(_, _ *machine, message wire.Message) wire.Message {
			if response, isResponse := message.(*wire.BlocksResponse); isResponse {
				intercept(response)
			}
			return message
		},
	})
}

// With one height in flight, blocks are checked ahead of the block that announces their epoch.
func TestDownloadedRangeCrossesAnEpochChange(t *testing.T) {
	t.Parallel()
	for _, pipelineDepth := range []int{1, chain.DefaultPipelineDepth} {
		// The epoch may start just where a range does, but not at two consecutive heights.
		// Consecutive block counts may give one start height, since the change waits for its block.
		hasCrossed := false
		for blockCount := uint64(40); blockCount < 42 || blockCount < 48 && !hasCrossed; blockCount++ {
			hasCrossed = downloadAcrossEpochs(t, pipelineDepth, blockCount) || hasCrossed
		}
		require.True(t, hasCrossed, "no range holds blocks of both epochs")
	}
}

// downloadAcrossEpochs lets a validator miss blockCount blocks, an epoch change and further blocks, and then catch up.
func downloadAcrossEpochs(t *testing.T, pipelineDepth int, blockCount uint64) (hasCrossed bool) {
	config := newConfig(1, 6, 2)
	config.pipelineDepth = pipelineDepth
	s := startScenario(t, config)
	laggard := s.machines[0]
	laggard.kill()
	s.waitForBlocks(blockCount, time.Minute)
	// The removal changes the last validator's index. The money checker needs the payers to stay.
	removal := s.commitChange(governance.Action{Kind: governance.RemoveFirm, Name: getFirmName(payerCount)})
	require.Equal(t, chain.OutcomeSettled, removal.outcome)
	s.waitForBlocks(40, time.Minute)

	startHeight := removal.position.Height + uint64(pipelineDepth)
	s.interceptRanges(laggard, func(response *wire.BlocksResponse) {
		hasCrossed = hasCrossed ||
			response.Height < startHeight && response.Height+uint64(len(response.Blocks)) > startHeight
	})
	targetHeight := s.history.getHeight()
	laggard.start()
	s.waitUntil("it has caught up", recoveryTimeout, func() bool { return laggard.getHeight() >= targetHeight })
	require.Equal(t, startHeight, laggard.process.replica.GetStatus().Epoch.StartHeight)
	require.Zero(t, s.countEvents(event.DownloadRejected{}))
	s.requireRecovery()
	return hasCrossed
}

func TestInvalidBlockInTheMiddleOfARangeIsDownloadedAgain(t *testing.T) {
	t.Parallel()
	for name, corruptBlock := range map[string]func(s scenario, blocks []wire.EncodedBlock, index int){
		"other header": func(s scenario, blocks []wire.EncodedBlock, index int) {
			blocks[index] = s.forgeBlock(blocks[index])
		},
		"other height": func(_ scenario, blocks []wire.EncodedBlock, index int) { blocks[index] = blocks[index+1] },
		"truncated block": func(_ scenario, blocks []wire.EncodedBlock, index int) {
			blocks[index].Block = blocks[index].Block[:9]
		},
		"other certificate": func(_ scenario, blocks []wire.EncodedBlock, index int) {
			blocks[index].Certificate = blocks[index-1].Certificate
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t, newConfig(2, 4, 2))
			laggard := s.machines[0]
			laggard.kill()
			s.waitForBlocks(100, time.Minute)
			isCorrupted := false
			s.interceptRanges(laggard, func(response *wire.BlocksResponse) {
				// The range spans several verification jobs.
				if !isCorrupted && len(response.Blocks) >= 12 {
					corruptBlock(s, response.Blocks, len(response.Blocks)/2)
					isCorrupted = true
				}
			})
			targetHeight := s.history.getHeight()
			laggard.start()
			s.waitUntil("it has caught up", recoveryTimeout, func() bool { return laggard.getHeight() >= targetHeight })
			require.Equal(t, 1, s.countEvents(event.DownloadRejected{}))
			s.requireRecovery()
		})
	}
}

// The certificates of a large network are several times the size of its empty blocks.
func TestServedCertificatesCountInThePeersBudget(t *testing.T) {
	t.Parallel()
	const validatorCount, blockCount, servedBytesPerSecond = 40, 255, 32 << 20
	config := newConfig(3, validatorCount, 1)
	config.diskAuditRate = 0
	s := newScenario(t, config)
	s.startAll()
	s.waitForBlocks(blockCount+1, time.Hour)
	server, requester, servedBytes := s.machines[0], s.machines[1], 0
	s.interceptRanges(requester, func(response *wire.BlocksResponse) {
		servedBytes += len(wire.EncodeMessage(response))
	})
	for range 400 {
		requester.process.injectMessages(server.firm, &wire.BlocksRequest{Height: 1, Count: blockCount})
		s.runFor(5 * time.Millisecond)
	}
	require.Greater(t, servedBytes, servedBytesPerSecond)
	require.Less(t, servedBytes, servedBytesPerSecond*5/2, "in 2 s, with a burst of 300 ms")
}
