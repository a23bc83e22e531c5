package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

func (h *harness) buildGroup(id string, legs ...chain.Operation) chain.Operation {
	return mustBuild(chain.BuildGroup(id, h.timeMs, h.timeMs+5000, legs))
}

// buildTrade returns firmA's group with a leg of firmA to firmC, and an approved one of firmB to firmA.
func (h *harness) buildTrade(id string, amount int64) (group, legA, legB chain.Operation) {
	legA = h.buildTransfer(id+" a", 1)
	legA.Credit = accountC
	legB = h.buildTransfer(id+" b", amount)
	legB.Debit = accountB
	legB.Credit = accountA
	return addApproval(h.chainID, firmA, h.buildGroup(id, legA, legB), firmB, 0), legA, legB
}

func TestPayerOrPayeeWithdrawsByCancellingTheGroupID(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV3)
	for _, party := range []string{firmB, firmC} {
		group, _, _ := h.buildTrade(party, 2)
		require.Equal(t, chain.OutcomeCancelled, h.cancelID(party, group.ID))
		h.requireReason(chain.ReasonWithdrawn, firmA, group)
	}
	require.Equal(t, int64(ledgertest.OpeningBalance), h.getBalance(accountA))

	group, _, _ := h.buildTrade("settled", 2)
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(ledgertest.GetFirmName(3), group.ID))
	h.requireReason(chain.ReasonNone, firmA, group)
	require.Equal(t, chain.OutcomeSettled, h.cancelID(firmB, group.ID))
	require.Equal(t, chain.PaymentSettled, h.getPaymentState(firmB, group.ID).Status)
}

func (h *harness) submitCancel(signer, id string, createdAtMs int64) chain.Result {
	return h.submit(signer, chain.Operation{Kind: chain.KindCancel, ID: id, CreatedAtMs: createdAtMs})
}

// buildOwnTransfer returns a transfer of signer that is no part of a group.
func (h *harness) buildOwnTransfer(signer, id string, amount int64) chain.Operation {
	transfer := h.buildTransfer(id, amount)
	transfer.Debit = signer + "/account-0"
	transfer.Credit = signer + "/account-1"
	return transfer
}

func TestPartyWithdrawsWhetherOrNotItHasUsedTheGroupIDUnderProtocolV4(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	for _, party := range []string{firmB, firmC} {
		for ownAmount, expected := range map[int64]chain.Outcome{
			0: chain.OutcomeCancelled, 1: chain.OutcomeSettled, math.MaxInt64: chain.OutcomeRejected,
		} {
			id := fmt.Sprint(party, ownAmount)
			if ownAmount > 0 {
				h.submit(party, h.buildOwnTransfer(party, id, ownAmount))
			}
			group, _, _ := h.buildTrade(id, 2)
			require.Equal(t, expected, h.submitCancel(party, id, group.CreatedAtMs).Outcome)
			h.requireReason(chain.ReasonWithdrawn, firmA, group)
		}
	}
}

func TestSettledGroupLeavesTheIDsOfItsPartiesAloneUnderProtocolV4(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	undelivered := h.buildOwnTransfer(firmB, "17", 1)
	h.advanceTime(MaxClockSkewMs + 1)
	group, _, _ := h.buildTrade("17", 2)
	h.requireReason(chain.ReasonNone, firmA, group)
	receipt := h.buildReceipt(chain.Position{Height: h.GetHeight()})
	_, err := chain.NewPaymentState(h.getProtocolAt(h.GetHeight()), firmB, "17", receipt)
	require.ErrorContains(t, err, "not that of the operation that consumed")

	require.Equal(t, chain.OutcomeConflict, h.submitCancel(firmB, "17", undelivered.CreatedAtMs).Outcome)
	require.Equal(t, chain.OutcomeCancelled, h.submit(firmB, undelivered).Outcome)
	require.True(t, h.submit(firmC, h.buildOwnTransfer(firmC, "17", 1)).IsApplied())
}

func TestCancelThatCanMeanASettledGroupNeverSaysCancelled(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV4)
	for _, id := range []string{"other", "unused"} {
		group, _, _ := h.buildTrade(id, 2)
		h.requireReason(chain.ReasonNone, firmA, group)
		settled := chain.Result{Outcome: chain.OutcomeSettled, Original: chain.Position{Height: h.GetHeight()}}
		conflict := chain.Result{Outcome: chain.OutcomeConflict, Original: settled.Original}
		require.Equal(t, settled, h.submitCancel(firmB, id, group.CreatedAtMs))
		require.Equal(t, conflict, h.submitCancel(firmC, id, group.CreatedAtMs))
		require.Equal(t, chain.PaymentCancelled, h.getPaymentState(firmC, id).Status)
		require.Equal(t, chain.OutcomeCancelled, h.submit(firmC, h.buildOwnTransfer(firmC, id, 1)).Outcome)
	}

	// A cancel with a later creation time keeps its result until it is too old.
	retentionMs := h.genesis.Parameters.IDRetentionMs
	h.advanceTime(retentionMs / 2)
	for createdAtMs := h.timeMs; h.timeMs < createdAtMs+retentionMs; h.advanceTime(retentionMs / 8) {
		require.Equal(t, chain.OutcomeConflict, h.submitCancel(firmB, "unused", createdAtMs).Outcome)
	}
}

func TestCancelOfARejectedTransferBesideASettledGroupIsAConflictUnderProtocolV4(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	group, _, _ := h.buildTrade("trade", 2)
	h.requireReason(chain.ReasonInsufficientFunds, firmB, h.buildOwnTransfer(firmB, "trade", math.MaxInt64))
	h.requireReason(chain.ReasonNone, firmA, group)
	expected := chain.Result{
		Outcome: chain.OutcomeConflict, Reason: chain.ReasonInsufficientFunds,
		Original: chain.Position{Height: h.GetHeight()},
	}
	require.Equal(t, expected, h.submitCancel(firmB, "trade", group.CreatedAtMs))
	require.Equal(t, chain.PaymentRejected, h.getPaymentState(firmB, "trade").Status)
	receipt := h.buildReceipt(chain.Position{Height: h.GetHeight()})
	_, err := chain.NewPaymentState(h.getProtocolAt(h.GetHeight()), firmB, "trade", receipt)
	require.ErrorContains(t, err, "not that of the operation that consumed")
}

func TestCancelCoversOnlyTheGroupsThatItCanMean(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV4)
	retentionMs := h.genesis.Parameters.IDRetentionMs
	for index, test := range []struct {
		party    string
		delayMs  int64
		expected chain.Reason
	}{
		{firmC, MaxClockSkewMs, chain.ReasonWithdrawn},
		{firmC, MaxClockSkewMs + 1, chain.ReasonNone},
		{firmB, MaxClockSkewMs + retentionMs, chain.ReasonWithdrawn},
		{firmB, MaxClockSkewMs + retentionMs + 1, chain.ReasonNone},
	} {
		id := fmt.Sprint(index)
		createdAtMs := h.timeMs
		require.Equal(t, chain.OutcomeCancelled, h.submitCancel(test.party, id, createdAtMs).Outcome)
		h.timeMs = createdAtMs + test.delayMs
		group, _, _ := h.buildTrade(id, 2)
		h.requireReason(test.expected, firmA, group)
	}

	nowMs := h.timeMs
	h.timeMs += 2 * retentionMs
	scheduled, _, _ := h.buildTrade("scheduled", 2)
	h.timeMs = nowMs
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmC, scheduled.ComputeWithdrawalID(firmA)))
	h.timeMs = scheduled.CreatedAtMs
	h.requireReason(chain.ReasonWithdrawn, firmA, scheduled)
}

func TestCancelFromBeforeProtocolV4StillWithdrawsEveryGroup(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV3)
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmC, "17"))
	h.activateProtocol(chain.ProtocolV4)
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmC, "17"))
	h.advanceTime(dayMs)
	group, _, _ := h.buildTrade("17", 2)
	h.requireReason(chain.ReasonWithdrawn, firmA, group)
}

func TestRejectionOfAGroupIsFinalForTheSubmittersLegs(t *testing.T) {
	h := newSmallHarness(t, Options{})
	group, legA, legB := h.buildTrade("trade", 2*ledgertest.OpeningBalance)
	h.requireReason(chain.ReasonInsufficientFunds, firmA, group)
	original := chain.Position{Height: h.GetHeight()}
	expected := buildRepeat(chain.KindGroup, chain.OutcomeRejected, original)
	expected.Reason = chain.ReasonInsufficientFunds
	require.Equal(t, expected, h.submit(firmA, legA))
	h.requireStatus(chain.PaymentRejected, legA.ID)
	h.requireReason(chain.ReasonUnknownOriginal, firmC, h.buildReturn(legA, 1))

	// The other payer's leg stays unused, as does a leg beside a used one, and neither receipt claims otherwise.
	unusedLeg := h.buildTransfer("unused", 1)
	h.requireReason(chain.ReasonLegIDUsed, firmA, h.buildGroup("reordered", legB, unusedLeg, legA))
	protocol := h.getProtocolAt(original.Height)
	_, found := h.buildReceipt(original).FindConsumer(protocol, firmB, legB.ID)
	require.False(t, found)
	_, found = h.buildReceipt(chain.Position{Height: h.GetHeight()}).FindConsumer(protocol, firmA, unusedLeg.ID)
	require.False(t, found)
	h.requireReason(chain.ReasonNone, firmA, unusedLeg)
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmB, legB.ID))
}

func TestRejectedGroupOfProtocolV2ConsumesNoLeg(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV2)
	group, legA, _ := h.buildTrade("trade", 2*ledgertest.OpeningBalance)
	h.requireReason(chain.ReasonInsufficientFunds, firmA, group)
	_, found := h.buildReceipt(chain.Position{Height: 1}).FindConsumer(h.getProtocolAt(1), firmA, legA.ID)
	require.False(t, found)
	h.requireReason(chain.ReasonNone, firmA, legA)
}
