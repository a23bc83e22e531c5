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

func TestCancelInABatchOfVersion2ConcernsNoGroupOfAnotherFirm(t *testing.T) {
	h := newSmallHarness(t, Options{})
	cancelOwnID := func(party, id string) {
		cancel := chain.Operation{Kind: chain.KindCancel, ID: id, CreatedAtMs: h.timeMs, CheckedThroughMs: h.timeMs}
		require.Equal(t, chain.OutcomeCancelled, h.submitV2(party, cancel).Outcome)
	}
	cancelOwnID(firmB, "17")
	group, _, _ := h.buildTrade("17", 2)
	h.requireReason(chain.ReasonNone, firmA, group)
	cancelOwnID(firmC, "17")

	// A cancel in a batch of version 1 keeps its promise.
	cancelOwnID(firmB, "18")
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmB, "18"))
	group, _, _ = h.buildTrade("18", 2)
	h.requireReason(chain.ReasonWithdrawn, firmA, group)
}
