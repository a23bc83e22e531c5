package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestCancelledTransferThatIsDatedAheadNeverSettles(t *testing.T) {
	h := newSmallHarness(t, Options{})
	transfer := h.buildTransfer("payment", 5)
	transfer.CreatedAtMs += 400 * dayMs
	require.Equal(t, chain.ReasonCreatedInFuture, h.submit(firmA, transfer).Reason)
	require.Equal(
		t,
		chain.OutcomeCancelled,
		h.submit(firmA, chain.Operation{Kind: chain.KindCancel, ID: "payment"}).Outcome,
	)
	h.timeMs += 400 * dayMs
	h.commitInput(Input{})
	h.writeCheckpoint()
	h.restart()
	expected := buildRepeat(chain.KindCancel, chain.OutcomeCancelled, chain.Position{Height: 2})
	require.Equal(t, expected, h.submit(firmA, transfer))
	position, _, err := h.LookUpID(firmA, "payment")
	require.NoError(t, err)
	require.Equal(t, expected.Original, position)
}

func TestCancelOfProtocolV1BecomesPermanentWhenRepeatedAfterTheUpgrade(t *testing.T) {
	h := newHarness(t, disk.NewMemory(), newGenesisV1(8), Options{})
	cancel := chain.Operation{Kind: chain.KindCancel, ID: "payment"}
	expected := chain.Result{Outcome: h.submit(firmA, cancel).Outcome, Original: chain.Position{Height: 1}}
	h.commitUntil(h.voteForProtocolV2())
	require.Equal(t, expected, h.submit(firmA, cancel))
	h.timeMs += 400 * dayMs
	require.Equal(t, expected, h.submit(firmA, h.buildTransfer("payment", 5)))
}

// A few operations share one ID and have different creation times. Each is sent again and again while
// time passes and the retention changes.
func TestOperationKeepsItsFirstFinalResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		genesis := ledgertest.NewGenesis(testFirmCount, 8)
		genesis.Parameters.IDRetentionMs = 20_000
		options := Options{SegmentRecords: rapid.IntRange(1, 3).Draw(t, "segment"), CheckpointBlocks: 5}
		h := newHarness(t, disk.NewMemory(), genesis, options)
		operations := make([]chain.Operation, 5)
		for index := range operations {
			operations[index] = h.buildTransfer("payment", rapid.SampledFrom([]int64{1, 1 << 40}).Draw(t, "amount"))
			if rapid.IntRange(0, 4).Draw(t, "kind") == 4 {
				operations[index] = chain.Operation{Kind: chain.KindCancel, ID: "payment"}
			}
			operations[index].CreatedAtMs = h.timeMs + int64(index)*12_000
		}
		firstResults := map[chain.Operation]chain.Result{}
		for step := range 40 {
			h.timeMs += rapid.Int64Range(0, 6000).Draw(t, "delay")
			switch rapid.IntRange(0, 15).Draw(t, "event") {
			case 14:
				value := rapid.Uint64Range(1000, 60_000).Draw(t, "retention")
				action := governance.Action{
					Kind:  governance.SetParameter,
					Name:  governance.ParameterIDRetentionMs,
					Value: value,
				}
				h.submit(firmB, h.buildGovernance(string(rune('A'+step)), nil, action))
			case 15:
				h.runJobs()
				h.restart()
			}
			operation := operations[rapid.IntRange(0, min(step/4, 4)).Draw(t, "operation")]
			result := h.submit(firmA, operation)
			if result.Outcome == chain.OutcomeRefused {
				continue
			}
			result = chain.Result{Outcome: result.Outcome, Reason: result.Reason, Original: result.Original}
			if !result.IsRepeat() {
				result.Original = chain.Position{Height: h.GetHeight()}
			}
			if first, found := firstResults[operation]; found {
				require.Equal(t, first, result)
			}
			firstResults[operation] = result
		}
	})
}
