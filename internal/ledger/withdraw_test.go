package ledger

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

// withdrawGroup submits party's withdraw of firmA's group.
func (h *harness) withdrawGroup(party string, group chain.Operation) chain.Result {
	return h.submitV2(party, mustBuild(chain.BuildWithdraw(h.timeMs, firmA, group)))
}

func TestWithdrawStopsOnlyItsGroupHoweverFarThatIsDatedAhead(t *testing.T) {
	for _, party := range []string{firmA, firmB, firmC} {
		h := newSmallHarness(t, Options{})
		h.timeMs += 30 * dayMs
		group, _, _ := h.buildTrade("17", 2)
		replaced, _, _ := h.buildTrade("18", 2)
		replacement, _, _ := h.buildTrade("18", 3)
		h.timeMs -= 30 * dayMs
		require.Equal(t, chain.Result{Outcome: chain.OutcomeCancelled}, h.withdrawGroup(party, group))
		require.Equal(t, chain.Result{Outcome: chain.OutcomeCancelled}, h.withdrawGroup(party, replaced))
		h.advanceTime(30 * dayMs)
		h.writeCheckpoint()
		h.restart()
		h.requireReason(chain.ReasonWithdrawn, firmA, group)
		h.requireReason(chain.ReasonNone, firmA, replacement)
		repeat := h.withdrawGroup(party, group)
		require.Equal(t, chain.OutcomeCancelled, repeat.Outcome)
		require.Equal(t, chain.KindWithdraw, repeat.OriginalKind)
	}
}

func TestWithdrawReportsTheOutcomeOfItsOwnGroup(t *testing.T) {
	for _, version := range []uint32{chain.ProtocolV3, chain.ProtocolV4, chain.ProtocolV5} {
		h := newSmallHarnessAt(t, version)
		settled, _, _ := h.buildTrade("17", 2)
		unsent, _, _ := h.buildTrade("17", 3)
		rejected, _, _ := h.buildTrade("18", math.MaxInt64/2)
		h.requireReason(chain.ReasonNone, firmB, h.buildOwnTransfer(firmB, "17", 1))
		h.requireReason(chain.ReasonInsufficientFunds, firmA, rejected)
		h.requireReason(chain.ReasonNone, firmA, settled)
		expected := chain.Result{
			Outcome: chain.OutcomeSettled, Original: chain.Position{Height: h.GetHeight()},
			OriginalOutcome: chain.OutcomeSettled, OriginalKind: chain.KindGroup,
		}
		if version < chain.ProtocolV5 {
			h.activateProtocol(chain.ProtocolV5)
		}
		for _, party := range []string{firmA, firmB, firmC} {
			require.Equal(t, expected, h.withdrawGroup(party, settled))
			require.Equal(t, chain.OutcomeCancelled, h.withdrawGroup(party, unsent).Outcome)
			require.Equal(t, chain.ReasonInsufficientFunds, h.withdrawGroup(party, rejected).Reason)
		}
	}
}

func TestWithdrawIsRefusedForAnOutsiderAndForAGroupOlderThanTheHorizon(t *testing.T) {
	h := newSmallHarness(t, Options{})
	group, _, _ := h.buildTrade("17", 2)
	require.Equal(t, chain.OutcomeRefused, h.withdrawGroup(ledgertest.GetFirmName(3), group).Outcome)
	h.requireReason(chain.ReasonNone, firmA, group)
	h.advanceTime(8 * dayMs)
	require.Equal(t, chain.ReasonCreatedTooLongAgo, h.withdrawGroup(firmB, group).Reason)
}

func TestRepeatedWithdrawIsCancelledAlsoAfterTheRetention(t *testing.T) {
	h := newSmallHarness(t, Options{})
	withdrawn, _, _ := h.buildTrade("17", 2)
	settled, _, _ := h.buildTrade("18", 2)
	require.Equal(t, chain.OutcomeCancelled, h.withdrawGroup(firmB, withdrawn).Outcome)
	h.requireReason(chain.ReasonNone, firmA, settled)
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmB, settled.ComputeWithdrawalID(firmA)))
	h.advanceTime(8 * dayMs)
	require.Equal(t, chain.OutcomeCancelled, h.withdrawGroup(firmB, withdrawn).Outcome)
	require.Equal(t, chain.ReasonCreatedTooLongAgo, h.withdrawGroup(firmA, withdrawn).Reason)
	require.Equal(t, chain.ReasonCreatedTooLongAgo, h.withdrawGroup(firmB, settled).Reason, "a cancel proves nothing")
}

func TestCancelConcernsNoGroupOfAnotherFirm(t *testing.T) {
	for _, version := range []uint32{chain.ProtocolV4, chain.ProtocolV5} {
		h := newSmallHarnessAt(t, version)
		if version < chain.ProtocolV5 {
			h.activateProtocol(chain.ProtocolV5)
		}
		require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmB, "17"))
		group, _, _ := h.buildTrade("17", 2)
		require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmB, chain.ComputeDatedID(group.ID, group.CreatedAtMs)))
		h.requireReason(chain.ReasonNone, firmA, group)

		undelivered := h.buildOwnTransfer(firmB, "18", 1)
		group, _, _ = h.buildTrade("18", 2)
		h.requireReason(chain.ReasonNone, firmA, group)
		for _, party := range []string{firmB, firmC} {
			require.Equal(t, chain.Result{Outcome: chain.OutcomeCancelled}, h.submitCancel(party, "18", group.CreatedAtMs))
		}
		require.Equal(t, chain.OutcomeCancelled, h.submit(firmB, undelivered).Outcome)
	}
}

func TestCancelsOfProtocolV4StillStopTheirGroupsUnderProtocolV5(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	h.timeMs += dayMs
	byID, _, _ := h.buildTrade("17", 2)
	byDate, _, _ := h.buildTrade("18", 2)
	byDigest, _, _ := h.buildTrade("19", 2)
	h.timeMs -= dayMs
	h.cancelID(firmB, byID.ID)
	h.cancelID(firmC, chain.ComputeDatedID(byDate.ID, byDate.CreatedAtMs))
	h.cancelID(firmC, byDigest.ComputeWithdrawalID(firmA))
	h.activateProtocol(chain.ProtocolV5)
	h.advanceTime(dayMs)
	for _, group := range []chain.Operation{byID, byDate, byDigest} {
		h.requireReason(chain.ReasonWithdrawn, firmA, group)
	}
}

func TestObsoleteFormsAreRefusedAndConsumeNoID(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.keepsObsoleteForms = true
	conditional := h.buildConditionalTransfer(firmA, "17", "")
	for _, operation := range []chain.Operation{
		{Kind: chain.KindCancel, ID: "17"}, h.buildHold("17", 1, 1000), conditional,
	} {
		expected := chain.Result{Outcome: chain.OutcomeRefused, Reason: chain.ReasonObsoleteForm}
		require.Equal(t, expected, h.submit(firmA, operation), operation.Kind)
	}
	conditional.CheckedThroughMs = h.timeMs
	requireRefusal(t, chain.ReasonObsoleteForm, h.submitV2(firmA, conditional))
	require.Equal(t, settledResult, h.submitV2(firmA, h.buildKeyedTransfer("17")))
}
