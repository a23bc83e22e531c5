package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// A later protocol has corrected each of these results. They stay, since a replay of old blocks must reproduce them.

func TestProtocolV4AppliesAPayersCancelToALaterGroup(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmB, "17"))
	h.advanceTime(dayMs)
	group, _, _ := h.buildTrade("17", 2)
	h.requireReason(chain.ReasonWithdrawn, firmA, group)
}

func TestProtocolV4AppliesAPayeesCancelToNoLaterGroup(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	h.timeMs += dayMs
	group, _, _ := h.buildTrade("17", 2)
	h.timeMs -= dayMs
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmC, "17"))
	h.advanceTime(dayMs)
	h.requireReason(chain.ReasonNone, firmA, group)
}

func TestProtocolV4AnswersACancelFromEitherOperationWithItsID(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	undelivered := h.buildOwnTransfer(firmB, "17", 1)
	group, _, _ := h.buildTrade("17", 2)
	h.requireReason(chain.ReasonNone, firmA, group)
	require.Equal(t, chain.OutcomeSettled, h.submitCancel(firmB, "17", undelivered.CreatedAtMs).Outcome)

	h.requireReason(chain.ReasonNone, firmB, h.buildOwnTransfer(firmB, "18", 1))
	pending, _, _ := h.buildTrade("18", 2)
	require.Equal(t, chain.OutcomeSettled, h.submitCancel(firmB, "18", pending.CreatedAtMs).Outcome)
	h.requireReason(chain.ReasonWithdrawn, firmA, pending)
}
