package ledger

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

func TestPreparedBatchHoldsTheSlotsOfCommittedAccounts(t *testing.T) {
	h := newSmallHarness(t, Options{})
	batch := buildBatch(firmA, h.buildTransfer("transfer", 1))
	h.PrepareBatch(batch)
	hints := make([]prepared.SlotHints, 1)
	prepared.CopySlotHints(hints, batch)
	debitSlot, _ := h.names.findSlot(accountA)
	creditSlot, _ := h.names.findSlot(accountB)
	require.Equal(t, prepared.SlotHints{uint32(debitSlot + 1), uint32(creditSlot + 1)}, hints[0])
}

func TestWrongSlotHintsChangeNoResult(t *testing.T) {
	h := newSmallHarness(t, Options{})
	executeBatch := func(batch *chain.Batch) *Execution {
		execution, err := h.Execute(nil, Input{Height: 1, TimeMs: h.timeMs, Batches: []*chain.Batch{batch}})
		require.NoError(t, err)
		return execution
	}
	expected := executeBatch(buildBatch(firmA, h.buildTransfer("transfer", 1)))
	require.Equal(t, chain.OutcomeSettled, expected.Results[0].Outcome)
	for _, wrongHints := range []prepared.SlotHints{{2, 1}, {1, 1}, {5, 6}, {0, 9}, {math.MaxInt32, 0}} {
		batch := buildBatch(firmA, h.buildTransfer("transfer", 1))
		prepared.PrepareBatch(batch, func(hints []prepared.SlotHints) { hints[0] = wrongHints })
		require.Equal(t, expected.StateHash, executeBatch(batch).StateHash, "hints %v", wrongHints)
	}
}
