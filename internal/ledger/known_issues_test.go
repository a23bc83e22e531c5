package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// Expected: the transfer is cancelled, as it is if protocol 4 or 5 starts within the retention of the cancel.
func TestKnownIssueCancelOfProtocolV1ExpiresBeforeProtocolV4(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV1)
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmA, "scheduled"))
	h.advanceTime(2 * shortRetentionMs)
	h.activateProtocol(chain.ProtocolV4)
	require.True(t, h.submit(firmA, h.buildTransfer("scheduled", 1)).IsApplied())
}

// Expected: the second submission is rejected too.
func TestKnownIssueChangeRejectedForALaterProtocolAppliesAfterItsActivation(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	change := h.buildGovernance("first-attempt", nil,
		governance.Action{Kind: governance.Suspend, Name: firmB, Scope: chain.ScopeAll, Reason: "test"})
	h.requireReason(chain.ReasonInvalidChange, firmA, change)
	h.activateProtocol(chain.ProtocolV5)
	change.ID = "second-attempt"
	h.requireReason(chain.ReasonNone, firmA, change)
}
