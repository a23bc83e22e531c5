package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// Expected: the transfer is cancelled, as it is if protocol 4 or 5 starts within the retention of the cancel.
func TestKnownIssueCancelOfProtocolV1ExpiresBeforeProtocolV4(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV1)
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmA, "scheduled"))
	h.advanceTime(2 * shortRetentionMs)
	h.activateProtocol(chain.ProtocolV4)
	require.True(t, h.submit(firmA, h.buildTransfer("scheduled", 1)).IsApplied())
}
