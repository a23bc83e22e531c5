package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func startHarnessOfProtocol(t *testing.T, version uint32) *harness {
	genesis := ledgertest.NewGenesis(testFirmCount, 8)
	genesis.Parameters.ProtocolVersion = version
	return newHarness(t, disk.NewMemory(), genesis, Options{})
}

func (h *harness) buildConditionalTransfer(payer, id, secondKey string) chain.Operation {
	transfer := chain.Operation{
		Kind: chain.KindTransfer, ID: id, CreatedAtMs: h.timeMs, Debit: payer + "/account-0",
		Credit: payer + "/account-1", Currency: "EUR", Amount: 1,
	}
	require.NoError(h.t, transfer.SetPrecondition(chain.Precondition{SecondKeys: []string{secondKey}}))
	return transfer
}

func TestSecondKeyOfAnotherMemberRefusesNothing(t *testing.T) {
	h := startHarnessOfProtocol(t, chain.ProtocolV3)
	settled := chain.Result{Outcome: chain.OutcomeSettled}
	require.Equal(t, settled, h.submit(firmB, h.buildConditionalTransfer(firmB, "b", chain.ComputeIDKey(firmA, "a"))))
	require.Equal(t, settled, h.submit(firmA, h.buildConditionalTransfer(firmA, "a", "")))
}

func TestProtocol2AllowsNoPrecondition(t *testing.T) {
	h := startHarnessOfProtocol(t, chain.ProtocolV2)
	batch, err := chain.SignBatch(h.chainID, firmA, ledgertest.GetPaymentKey(firmA), h.timeMs+1000,
		[]chain.Operation{h.buildConditionalTransfer(firmA, "a", "")})
	require.NoError(t, err)
	require.EqualError(t, h.CheckPending(batch, quota.Cost{}), "batch has an operation that requires protocol 3")
	_, err = h.Execute(nil, Input{Height: 1, TimeMs: h.timeMs, Batches: []*chain.Batch{batch}, IsProposal: true})
	require.ErrorIs(t, err, ErrInvalidBlock)
	require.ErrorIs(t, err, ErrRequiresLaterProtocol)
}

func TestPreconditionSeesTheLatestUseOfASecondID(t *testing.T) {
	for _, segmentRecords := range []int{1, 4, 1000} {
		genesis := ledgertest.NewGenesis(testFirmCount, 8)
		h := newHarness(t, disk.NewMemory(), genesis, Options{SegmentRecords: segmentRecords, CheckpointOperations: 1})
		submitAt := func(height uint64, id, secondKey string) chain.Reason {
			transfer := h.buildConditionalTransfer(firmA, id, secondKey)
			require.NoError(t, transfer.SetPrecondition(chain.Precondition{Height: height,
				SecondKeys: []string{secondKey}}))
			defer h.runJobs()
			return h.submit(firmA, transfer).Reason
		}
		for _, id := range []string{"a", "b", "c", "d", "e"} {
			height := h.GetHeight()
			require.Equal(t, chain.ReasonNone, submitAt(height, id, chain.ComputeIDKey(firmA, "shared")))
			require.Equal(t, chain.ReasonPreconditionFailed, submitAt(height, "shared", ""))
		}
		require.Equal(t, chain.ReasonNone, submitAt(h.GetHeight(), "shared", ""))
	}
}
