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

func TestCancelWithAReferenceKeyGetsNoOutcomeFromALink(t *testing.T) {
	key := chain.DeriveKey(firmA, "TxId")
	for _, identifiers := range [][]string{{testLinkKey, key}, {key, testLinkKey}} {
		h := newSmallHarness(t, Options{})
		h.submitV2(firmA, h.buildKeyedCancel(identifiers[0], identifiers[1]))
		expected := chain.Result{Outcome: chain.OutcomeDuplicate, Original: chain.Position{Height: h.GetHeight()}}
		for _, cancel := range []chain.Operation{
			h.buildKeyedCancel(chain.FormatGeneratedID(h.timeMs, [10]byte{}), key), h.buildKeyedCancel("chosen", key),
			h.buildKeyedCancel(key),
		} {
			require.Equal(t, expected, h.submitV2(firmA, cancel), cancel.ID)
			require.Equal(t, expected, h.submitV2(firmA, cancel), cancel.ID)
		}
	}
}

func TestImportOfAnotherSpellingOfAPaidIDIsRefused(t *testing.T) {
	for _, ids := range listSpellingPairs() {
		h := newSmallHarness(t, Options{})
		buildImport := func(id string) chain.Operation { return h.buildKeyedTransfer(id, chain.DeriveKey(firmA, id)) }
		first := buildImport(ids[0])
		require.True(t, h.submitV2(firmA, first).IsApplied(), ids)
		requireRefusal(t, linkReason, h.submitV2(firmA, buildImport(ids[1])))
		require.Equal(t, chain.OutcomeSettled, h.submitV2(firmA, first).Outcome, ids)

		// A key that the operation states relates it to the original, also once its own ID is bound.
		keyed := h.buildKeyedTransfer(testUUID[:8], first.Keys[0])
		for range 2 {
			require.Equal(t, chain.OutcomeDuplicate, h.submitV2(firmA, keyed).Outcome, ids)
		}
	}
}
