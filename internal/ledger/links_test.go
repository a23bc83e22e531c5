package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

var testLinkKey = chain.LinkKeyPrefix + strings.Repeat("a", 32)

func TestOperationWithALinkedIdentifierIsRefusedPermanently(t *testing.T) {
	for _, identifiers := range [][]string{{testLinkKey, testUUID}, {testUUID, testLinkKey}} {
		h := newShortRetentionHarness(t, chain.ProtocolV6)
		link := h.buildKeyedCancel(identifiers[0], identifiers[1])
		require.Equal(t, chain.Result{Outcome: chain.OutcomeCancelled}, h.submitV2(firmA, link))
		repeat := h.submitV2(firmA, link)
		require.Equal(t, chain.OutcomeCancelled, repeat.Outcome)
		require.Equal(t, chain.ReasonNone, repeat.Reason)
		h.advanceTime(3 * shortRetentionMs)
		h.writeCheckpoint()
		h.restart()

		cancelledID, paidID := chain.DeriveKey(firmA, "cancelled"), chain.DeriveKey(firmA, "paid")
		h.submitV2(firmA, h.buildKeyedCancel(cancelledID))
		for _, operation := range []chain.Operation{
			h.buildKeyedTransfer(testUUID), h.buildKeyedTransfer(strings.ToUpper(testUUID)), h.buildKeyedHold(testUUID),
			h.buildKeyedCancel(testUUID), h.buildKeyedTransfer(paidID, cancelledID, testUUID),
		} {
			requireRefusal(t, linkReason, h.submitV2(firmA, operation))
		}
		requireRefusal(t, linkReason, h.submitV1(firmA, h.buildTransfer(testUUID, 1)))
		require.True(t, h.submitV2(firmA, h.buildKeyedTransfer(paidID)).IsApplied(), "a refusal binds nothing")
		duplicate := h.submitV2(firmA, h.buildKeyedTransfer("other", testUUID, paidID))
		require.Equal(t, chain.OutcomeSettled, duplicate.OriginalOutcome)

		boundID := chain.DeriveKey(firmA, "bound")
		require.Equal(t, chain.OutcomeDuplicate, h.submitV2(firmA, h.buildKeyedCancel(boundID, testUUID)).Outcome)
		requireRefusal(t, linkReason, h.submitV2(firmA, h.buildKeyedTransfer(boundID)))
	}
}
