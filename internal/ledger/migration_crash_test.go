package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// An activation converts the state: the name tree, the quota usage, the digest of the sealed segments and the cancels.
// The replay after each power loss compares every state hash with that of the uninterrupted ledger.
func TestPowerLossAtEveryWriteOfAnActivationLosesNothing(t *testing.T) {
	for version := uint32(chain.ProtocolV1); version < chain.LatestProtocolVersion; version++ {
		original := newShortRetentionHarness(t, version)
		original.commitTransfers(2)
		original.submit(firmA, chain.Operation{Kind: chain.KindCancel, ID: "cancelled", CreatedAtMs: original.timeMs})
		original.writeCheckpoint()
		before, beforeHeight := original.fs.(*disk.Memory).Clone(), original.GetHeight()
		original.activateProtocol(chain.LatestProtocolVersion)
		activationHeight := original.GetHeight()
		original.advanceTime(2 * shortRetentionMs)

		for writeCount, isInterrupted := 0, true; isInterrupted; writeCount++ {
			memory := before.Clone()
			h := newShortRetentionHarness(t, version)
			h.fs, h.blocks = memory, original.blocks[:beforeHeight]
			h.restart()
			memory.FailAfter(writeCount)
			for _, block := range original.blocks[beforeHeight:] {
				if h.replayBlock(block) == nil && h.GetHeight() >= activationHeight-1 {
					h.StartCheckpoint()
					h.runJobs()
				}
				if isInterrupted = h.failure.Load() != nil; isInterrupted {
					break
				}
			}
			memory.Crash(rand.New(rand.NewPCG(uint64(writeCount), 0)))
			h.blocks, h.timeMs = slices.Clip(original.blocks), original.timeMs
			h.restart()
			description := fmt.Sprintf("protocol %d, power loss after %d writes", version, writeCount)
			require.Equal(t, original.getBalance(accountA), h.getBalance(accountA), description)
			require.Equal(t, chain.OutcomeCancelled, h.submit(firmA, h.buildTransfer("cancelled", 1)).Outcome, description)
			require.True(t, isInterrupted || writeCount > 0, description)
		}
	}
}
