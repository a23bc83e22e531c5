package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/validator/event"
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

func TestBlocksCommitHoweverSlowEverySyncIs(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{12 * time.Second, 30 * time.Second, time.Minute} {
		t.Run(fmt.Sprint(syncTime), func(t *testing.T) {
			s := startScenario(t, newConfig(1, 4, 2))
			s.waitUntilIdle()
			for _, m := range s.machines {
				m.syncTime = syncTime
			}
			s.runFor(8 * syncTime) // Heights that began earlier may still commit.
			s.waitForBlocks(3, 60*syncTime)

			for _, m := range s.machines {
				m.syncTime = 0
			}
			s.runFor(syncTime) // The running syncs end.
			s.machines[3].isKeptDown = true
			s.machines[3].kill()
			s.requireRecovery()
		})
	}
}

// delaySignatures adds delay to each call in which the remote signer of m signs, and to no other background job.
func delaySignatures(m *machine, delay time.Duration) {
	host := m.signerHost
	key := observedKey{listConsensusKeys(m.name)[0], func(message []byte, signature chain.Signature) {
		holder := host.holder
		holder.recordSignature(message, signature)
		holder.syncCount++
		holder.syncTime = delay
		m.cluster.scheduleAfter(0, func() { holder.syncTime = 0 })
	}}
	host.rules = remotesigner.NewLocalSession(m.cluster.chainID, host.log, []chain.SigningKey{key})
}

func TestHeightsDecideInTheFirstRoundsIfEveryRemoteSignerIsSlow(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.remoteSignerFirms = []int{0, 1, 2, 3}
	s := startScenario(t, config)
	s.waitUntilIdle()
	for _, firm := range config.remoteSignerFirms {
		delaySignatures(s.machines[firm], 1800*time.Millisecond)
	}
	s.waitForBlocks(2*uint64(s.config.pipelineDepth), 10*time.Minute)
	first := len(s.history.blocks)
	s.waitForBlocks(8, 10*time.Minute)
	for _, block := range s.history.blocks[first:] {
		require.LessOrEqual(t, block.Certificate.Round, int32(1), "height %d", block.Header.Height)
	}
}

// The sync of a proposal ends at about the time of the substitute's proposal, in some of 100 stalls.
func TestProposalThatIsSkippedDuringItsSyncRarelyFailsARound(t *testing.T) {
	t.Parallel()
	const usualSyncTime = 30 * time.Millisecond
	s := startScenario(t, newConfig(1, 4, 1))
	for _, m := range s.machines {
		m.syncTime = usualSyncTime
	}
	s.clients.startLoad(40 * time.Millisecond)
	s.waitForBlocks(30, time.Minute)
	first := len(s.history.blocks)
	for syncTime := 100 * time.Millisecond; syncTime < 500*time.Millisecond; syncTime += 4 * time.Millisecond {
		m := drawElement(s.random, s.machines...)
		m.syncTime = syncTime
		s.runFor(syncTime)
		m.syncTime = usualSyncTime
		s.runFor(500 * time.Millisecond)
	}
	require.Positive(t, s.coverage[getCoverageName(event.ProposerSkipped{})])
	// A failed round also fails that round of the heights in flight above it, which counts as one failure.
	var failureCount int32
	for index := first; index < len(s.history.blocks); index++ {
		failureCount += max(0, s.history.blocks[index].Certificate.Round-s.history.blocks[index-1].Certificate.Round)
	}
	require.LessOrEqual(t, failureCount, int32(1), "without Pipeline.WithdrawProposal there are several")
}
