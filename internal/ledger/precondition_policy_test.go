package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

func (h *harness) buildForm(id, secondID string, height uint64) chain.Operation {
	transfer := h.buildConditionalTransfer(firmA, id, "")
	secondKeys := []string{chain.ComputeIDKey(firmA, secondID)}
	require.NoError(h.t, transfer.SetPrecondition(chain.Precondition{Height: height, SecondKeys: secondKeys}))
	return transfer
}

func TestProposerOfProtocolV3LeavesOutAPaymentWhoseIDIsAnotherFormsSecondID(t *testing.T) {
	for _, isSameBlock := range []bool{false, true} {
		h := startHarnessOfProtocol(t, chain.ProtocolV3)
		signForm := func(id, secondID string, height uint64) *chain.Batch {
			return h.prepareBatch(firmA, h.buildForm(id, secondID, height))
		}
		upperCase := signForm("A", "a", 0)
		lowerCase := signForm("a", "tx", 0)
		unrelated := signForm("b", "tx-b", 0)
		if isSameBlock {
			require.Equal(t, []*chain.Batch{upperCase, unrelated}, h.proposeBlock(upperCase, lowerCase, unrelated))
		} else {
			require.Len(t, h.proposeBlock(upperCase), 1)
			require.Equal(t, []*chain.Batch{unrelated}, h.proposeBlock(lowerCase, unrelated))
		}
		for range 2 {
			require.Empty(t, h.proposeBlock(lowerCase))
		}
		require.NoError(t, h.checkProposal(lowerCase), "the validity of protocol 3 is frozen")
		require.Len(t, h.proposeBlock(signForm("a", "tx", h.GetHeight())), 1, "its sender has compared it")
	}
}

func TestBatchWithTwoFormsIsNeitherAdmittedNorProposedUnderProtocolV3(t *testing.T) {
	h := startHarnessOfProtocol(t, chain.ProtocolV3)
	first := h.buildForm("b", "a", 0)
	second := h.buildForm("a", "tx", 0)
	batch := h.prepareBatch(firmA, first, second)
	require.ErrorIs(t, h.CheckPending(batch, quota.Cost{}), ErrUnacceptableBatch)
	require.Empty(t, h.proposeBlock(batch))
	require.NoError(t, h.checkProposal(batch), "the validity of protocol 3 is frozen")

	require.Len(t, h.proposeBlock(h.prepareBatch(firmA, first)), 1)
	compared := h.prepareBatch(firmA, first, h.buildForm("a", "tx", h.GetHeight()))
	require.NoError(t, h.CheckPending(compared, quota.Cost{}), "a repeat records no alias")
	require.Len(t, h.proposeBlock(compared), 1)

	reversed := h.prepareBatch(firmA, h.buildForm("c", "tx-c", 0), h.buildForm("d", "c", 0))
	require.NoError(t, h.CheckPending(reversed, quota.Cost{}), "protocol 3 compares these itself")
	require.Len(t, h.proposeBlock(reversed), 1)
	require.Equal(t, chain.ReasonPreconditionFailed, h.blocks[len(h.blocks)-1].results[1].Reason)
}

func TestProposerOfProtocolV3IncludesTheRetryOfAPaymentWithAnOutcome(t *testing.T) {
	h := startHarnessOfProtocol(t, chain.ProtocolV3)
	settled := h.buildForm("a", "tx", 0)
	require.True(t, h.submit(firmA, settled).IsApplied())
	original := chain.Position{Height: h.GetHeight()}
	later := h.buildForm("b", "a", h.GetHeight())
	require.True(t, h.submit(firmA, later).IsApplied())
	for _, retry := range [][]chain.Operation{{settled}, {later, settled}} {
		batch := h.prepareBatch(firmA, retry...)
		require.NoError(t, h.CheckPending(batch, quota.Cost{}))
		require.Len(t, h.proposeBlock(batch), 1)
		result := h.blocks[len(h.blocks)-1].results[len(retry)-1]
		require.Equal(t, chain.Result{Outcome: chain.OutcomeSettled, Original: original}, result)
	}

	h.cancelID(firmA, "c")
	require.True(t, h.submit(firmA, h.buildForm("d", "c", 0)).IsApplied())
	require.Empty(t, h.proposeBlock(h.prepareBatch(firmA, h.buildForm("c", "tx-c", 0))), "cancelled would deny a payment")
}
