package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// Expected: the transfer is cancelled, as it is if the cancel executes or is repeated after the activation.
func TestKnownIssueCancelOfProtocolV1ExpiresAfterTheActivation(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV1)
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmA, "scheduled"))
	h.activateProtocol(chain.ProtocolV4)
	h.advanceTime(2 * shortRetentionMs)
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
