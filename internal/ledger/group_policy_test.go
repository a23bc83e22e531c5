package ledger

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

func (h *harness) prepareBatch(signer string, operations ...chain.Operation) *chain.Batch {
	batch := h.signBatch(signer, len(operations), func(index int) chain.Operation { return operations[index] })
	h.PrepareBatch(batch)
	return batch
}

func TestProposerOfProtocolV3LeavesOutAPooledGroupOnceAnApproverUsesItsID(t *testing.T) {
	for _, isLeg := range []bool{false, true} {
		for _, location := range []string{"committed block", "uncommitted block", "same block"} {
			h := newSmallHarnessAt(t, chain.ProtocolV3)
			group, _, _ := h.buildTrade("17", 2)
			pooled := h.prepareBatch(firmA, group)
			require.NoError(t, h.CheckPending(pooled, quota.Cost{}))
			operation := h.buildOwnTransfer(firmB, "17", math.MaxInt64)
			if isLeg {
				operation = h.buildGroup("own group", operation)
			}
			own := h.prepareBatch(firmB, operation)
			switch location {
			case "committed block":
				require.Len(t, h.proposeBlock(own), 1)
			case "same block":
				unrelated, _, _ := h.buildTrade("18", 2)
				other := h.prepareBatch(firmA, unrelated)
				require.Equal(t, []*chain.Batch{own, other}, h.proposeBlock(own, pooled, other))
			default:
				input := Input{Height: 1, TimeMs: h.timeMs, Batches: []*chain.Batch{own}}
				parent, err := h.Execute(nil, input)
				require.NoError(t, err)
				selection, err := h.BeginSelection(parent, Input{Height: 2, TimeMs: h.timeMs, Proposer: firmB})
				require.NoError(t, err)
				require.Error(t, selection.Add(pooled))
				h.commitExecution(input, parent)
			}
			require.Equal(t, chain.OutcomeRejected, h.submitCancel(firmB, "17", group.CreatedAtMs).Outcome)
			for range 2 {
				require.Empty(t, h.proposeBlock(pooled), location)
			}
			require.ErrorIs(t, h.CheckPending(pooled, quota.Cost{}), ErrUnacceptableBatch)
			require.NoError(t, h.checkProposal(pooled), "the validity of protocol 3 is frozen")
		}
	}
}

func TestProposerOfProtocolV3IncludesAGroupThatCannotSettleAgain(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV3)
	requireOutcome := func(expected chain.Outcome, group chain.Operation) {
		batch := h.prepareBatch(firmA, group)
		require.NoError(t, h.CheckPending(batch, quota.Cost{}))
		require.Len(t, h.proposeBlock(batch), 1)
		require.Equal(t, expected, h.blocks[len(h.blocks)-1].results[0].Outcome)
	}
	repeated, _, _ := h.buildTrade("repeated", 2)
	requireOutcome(chain.OutcomeSettled, repeated)
	requireOutcome(chain.OutcomeSettled, repeated)

	withdrawn, _, _ := h.buildTrade("withdrawn", 2)
	h.cancelID(firmB, withdrawn.ID)
	requireOutcome(chain.OutcomeRejected, withdrawn)

	cancelled, _, _ := h.buildTrade("cancelled", 2)
	h.submit(firmB, h.buildOwnTransfer(firmB, cancelled.ID, 1))
	h.cancelID(firmA, cancelled.ID)
	requireOutcome(chain.OutcomeCancelled, cancelled)
}

func TestGroupThatProtocolV3LeftOutDoesNotSettleAfterTheActivation(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV3)
	cancelled, _, _ := h.buildTrade("cancelled", 2)
	usedByPayee, _, _ := h.buildTrade("used by the payee", 2)
	usedLater, _, _ := h.buildTrade("used later", 2)
	h.submit(firmC, h.buildOwnTransfer(firmC, usedByPayee.ID, 1))
	for _, id := range []string{cancelled.ID, "created later"} {
		h.requireReason(chain.ReasonInsufficientFunds, firmB, h.buildOwnTransfer(firmB, id, math.MaxInt64))
	}
	require.Equal(t, chain.OutcomeRejected, h.submitCancel(firmB, cancelled.ID, cancelled.CreatedAtMs).Outcome)
	h.activateProtocol(chain.ProtocolV4)
	h.requireReason(chain.ReasonWithdrawn, firmA, cancelled)

	h.requireReason(chain.ReasonNone, firmA, usedByPayee)
	h.submit(firmB, h.buildOwnTransfer(firmB, usedLater.ID, 1))
	h.requireReason(chain.ReasonNone, firmA, usedLater)
	h.advanceTime(MaxClockSkewMs)
	createdLater, _, _ := h.buildTrade("created later", 2)
	h.requireReason(chain.ReasonNone, firmA, createdLater)
}

func TestCancelUnderProtocolV3RenewsThePayersIDForTheLifetimeOfTheGroup(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV3)
	stepMs := h.genesis.Parameters.IDRetentionMs * 9 / 10
	h.requireReason(chain.ReasonInsufficientFunds, firmB, h.buildOwnTransfer(firmB, "17", math.MaxInt64))
	h.advanceTime(stepMs)
	group, _, _ := h.buildTrade("17", 2)
	require.Equal(t, chain.OutcomeRejected, h.submitCancel(firmB, group.ID, group.CreatedAtMs).Outcome)
	h.activateProtocol(chain.ProtocolV4)
	h.advanceTime(stepMs)
	h.submit(firmC, h.buildOwnTransfer(firmC, "unrelated", 1))
	h.requireReason(chain.ReasonWithdrawn, firmA, group)
}
