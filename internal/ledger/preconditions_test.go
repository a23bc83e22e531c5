package ledger

import (
	"fmt"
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
		genesis.Parameters.ProtocolVersion = chain.ProtocolV4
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

func TestPreconditionFailsIfALaterIDIsForgotten(t *testing.T) {
	for _, openingVersion := range []uint32{chain.ProtocolV3, chain.ProtocolV4} {
		h := newShortRetentionHarness(t, openingVersion)
		retentionMs := h.genesis.Parameters.IDRetentionMs
		h.advanceTime(0)
		comparedHeight := h.GetHeight()
		h.requireReason(chain.ReasonNone, firmA, h.buildHold("TX-17", 1, 10*retentionMs))
		if openingVersion == chain.ProtocolV3 {
			h.activateProtocol(chain.ProtocolV4)
		}
		submitAt := func(height uint64) chain.Result {
			secondKey := chain.ComputeIDKey(firmA, "TX-17")
			transfer := h.buildConditionalTransfer(firmA, "UETR-17", secondKey)
			require.NoError(t, transfer.SetPrecondition(chain.Precondition{Height: height, SecondKeys: []string{secondKey}}))
			return h.submit(firmA, transfer)
		}
		refusal := chain.Result{Outcome: chain.OutcomeRefused, Reason: chain.ReasonPreconditionFailed}
		var recentHeights []uint64
		for step := range 12 {
			require.Equal(t, refusal, submitAt(comparedHeight), "step %d", step)
			h.requireReason(chain.ReasonNone, firmA, h.buildTransfer(fmt.Sprint(step), 1))
			recentHeights = append(recentHeights, h.GetHeight())
			h.advanceTime(retentionMs / 4)
		}
		h.writeCheckpoint()
		h.restart()
		require.Len(t, h.ListRecords(idHeightPrefix, idHeightPrefix+"\xff", 100), len(h.state.logs[idLog].Sealed)+1)
		require.True(t, submitAt(recentHeights[len(recentHeights)-3]).IsApplied())
	}
}

func TestPreconditionSeesAFormWhoseSecondIDIsThePaymentsID(t *testing.T) {
	for version, expected := range map[uint32]chain.Reason{
		chain.ProtocolV3: chain.ReasonNone, chain.ProtocolV4: chain.ReasonPreconditionFailed,
	} {
		h := startHarnessOfProtocol(t, version)
		h.requireReason(chain.ReasonNone, firmA, h.buildConditionalTransfer(firmA, "A", chain.ComputeIDKey(firmA, "a")))
		h.requireReason(expected, firmA, h.buildConditionalTransfer(firmA, "a", chain.ComputeIDKey(firmA, "tx")))
	}
}
