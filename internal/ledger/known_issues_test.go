package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// Expected: the transfer is cancelled, as it is if protocol 4 starts within the retention of the cancel.
func TestKnownIssueCancelOfProtocolV1ExpiresBeforeProtocolV4(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV1)
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmA, "scheduled"))
	h.advanceTime(2 * shortRetentionMs)
	h.activateProtocol(chain.ProtocolV4)
	require.True(t, h.submit(firmA, h.buildTransfer("scheduled", 1)).IsApplied())
}

// Expected: the group settles, since the payer's cancel meant its own operation with that ID.
func TestKnownIssuePayersRecentCancelRejectsAnUnrelatedGroup(t *testing.T) {
	h := newSmallHarness(t, Options{})
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmB, "17"))
	h.advanceTime(dayMs)
	group, _, _ := h.buildTrade("17", 2)
	h.requireReason(chain.ReasonWithdrawn, firmA, group)
}

// Expected: the group is withdrawn, as it is after a cancel of its dated ID, which the SDKs derive from its time.
func TestKnownIssuePayeesCancelWithoutTheTimeMissesAGroupDatedAhead(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.timeMs += dayMs
	group, _, _ := h.buildTrade("17", 2)
	h.timeMs -= dayMs
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmC, "17"))
	h.advanceTime(dayMs)
	h.requireReason(chain.ReasonNone, firmA, group)
}

// Expected: no cancel says "settled" for the one of two operations with its ID that has not paid.
func TestKnownIssueCancelSaysSettledForEitherOfTwoOperationsWithOneID(t *testing.T) {
	h := newSmallHarness(t, Options{})
	undelivered := h.buildOwnTransfer(firmB, "17", 1)
	group, _, _ := h.buildTrade("17", 2)
	h.requireReason(chain.ReasonNone, firmA, group)
	require.Equal(t, chain.OutcomeSettled, h.submitCancel(firmB, "17", undelivered.CreatedAtMs).Outcome)

	h.requireReason(chain.ReasonNone, firmB, h.buildOwnTransfer(firmB, "18", 1))
	pending, _, _ := h.buildTrade("18", 2)
	require.Equal(t, chain.OutcomeSettled, h.submitCancel(firmB, "18", pending.CreatedAtMs).Outcome)
	h.requireReason(chain.ReasonWithdrawn, firmA, pending)
}
