package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// A block of largeBlockBytes is written in three parts, of which a power loss may keep any.
func TestPowerLossOfAllValidatorsAtEachWriteOfALargeBlockLosesNoReceipt(t *testing.T) {
	t.Parallel()
	const largeBlockBytes, lastWriteCount = 256 << 10, 24
	config := newConfig(7, 4, 2)
	config.diskAuditRate = 0
	s := newScenario(t, config)
	s.startAll()
	for writeCount := 1; writeCount <= lastWriteCount; writeCount++ {
		s.waitUntil("all are ready", recoveryTimeout, func() bool {
			return !slices.ContainsFunc(s.machines, func(m *machine) bool { return !m.isReady() })
		})
		batches := []*chain.Batch{s.clients.buildLargeBatch(0, 280), s.clients.buildLargeBatch(1, 280)}
		for _, batch := range batches {
			require.NoError(t, s.machines[0].submit(batch))
		}
		s.runUntilPowerCut(s.machines[0], writeCount)
		for _, m := range s.machines {
			m.cutPower()
		}
		s.startAll()
		s.waitUntil("it is ready", recoveryTimeout, s.machines[0].isReady)
		for _, batch := range slices.DeleteFunc(slices.Clone(batches), s.hasOutcome) {
			require.NoError(t, s.machines[0].submit(batch))
		}
		s.waitUntilFinal(batches, recoveryTimeout)
	}
	s.requireRecovery()
	largeBlockCount := 0
	for _, block := range s.history.blocks {
		if len(codec.Encode(block.Block)) >= largeBlockBytes {
			largeBlockCount++
		}
	}
	require.Greater(t, largeBlockCount, lastWriteCount/2)
}
