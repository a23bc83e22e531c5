package ledger

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

const (
	firstLongID  = "payroll-2027-01-10-acme-corp-eu-1-23"
	secondLongID = "payroll-2027-01-10-acme-corp-eu-12-3"
	shownLongID  = "payroll20270110acmecorpeu123"
)

// listSpellingPairs returns the ordered pairs of IDs that name one payment.
func listSpellingPairs() (pairs [][2]string) {
	compact := strings.ReplaceAll(testUUID, "-", "")
	for _, spellings := range [][]string{
		{testUUID, strings.ToUpper(testUUID), compact, strings.ToUpper(compact), " " + compact + " "},
		{"inv-1", "inv-1 ", "  inv-1"},
		{firstLongID, shownLongID},
		{firstLongID, shownLongID + " "},
	} {
		for _, first := range spellings {
			for _, second := range spellings {
				if first != second {
					pairs = append(pairs, [2]string{first, second})
				}
			}
		}
	}
	return pairs
}

func (h *harness) buildKeyedHold(id string) chain.Operation {
	hold := h.buildKeyedTransfer(id)
	hold.Kind = chain.KindHold
	hold.ExpiresAtMs = h.timeMs + 20*shortRetentionMs
	return hold
}

func (h *harness) buildGroupWithLegs(groupID string, legIDs ...string) chain.Operation {
	var legs []chain.Operation
	for _, id := range legIDs {
		legs = append(legs, h.buildTransfer(id, 1))
	}
	group := mustBuild(chain.BuildGroup(groupID, h.timeMs, h.timeMs+1000, legs))
	group.CheckedThroughMs = h.timeMs
	return group
}

func TestSpellingsOfOneIDMoveMoneyOnce(t *testing.T) {
	buildPayment := func(h *harness, kind chain.Kind, id, groupID string) chain.Operation {
		switch kind {
		case chain.KindHold:
			return h.buildKeyedHold(id)
		case chain.KindGroup:
			return h.buildGroupWithLegs(groupID, id)
		case chain.KindCancel:
			return h.buildKeyedCancel(id)
		}
		return h.buildKeyedTransfer(id)
	}
	for _, ids := range listSpellingPairs() {
		for _, firstKind := range []chain.Kind{chain.KindTransfer, chain.KindHold, chain.KindGroup} {
			for _, secondKind := range []chain.Kind{chain.KindTransfer, chain.KindHold, chain.KindGroup, chain.KindCancel} {
				h := newShortRetentionHarness(t, chain.ProtocolV6)
				first, second := buildPayment(h, firstKind, ids[0], "first"), buildPayment(h, secondKind, ids[1], "second")
				batches := []*chain.Batch{buildBatchV2(firmA, first), buildBatchV2(firmA, second)}
				results := h.commitInput(Input{Batches: batches}).Results
				name := fmt.Sprintf("%s %q, %s %q", firstKind, ids[0], secondKind, ids[1])
				require.True(t, results[0].IsApplied(), name)
				if secondKind == chain.KindGroup {
					require.Equal(t, chain.ReasonLegIDUsed, results[1].Reason, name)
				} else {
					require.Equal(t, chain.OutcomeDuplicate, results[1].Outcome, name)
					require.Equal(t, results[0].Outcome, results[1].OriginalOutcome, name)
				}
				require.Equal(t, results[0].Outcome, h.submitV2(firmA, first).Outcome, "retry of %s", name)
				require.Equal(t, results[1].Outcome, h.submitV2(firmA, second).Outcome, "retry of %s", name)
			}
		}
	}
}

func TestGroupWithTwoSpellingsOfOneIDIsRejected(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV6)
	for index, ids := range listSpellingPairs() {
		group := h.buildGroupWithLegs(fmt.Sprint("group-", index), ids[:]...)
		require.Equal(t, chain.ReasonLegIDUsed, h.submitV2(firmA, group).Reason, ids)
	}
	require.True(t, h.submitV2(firmA, h.buildGroupWithLegs("distinct", firstLongID, secondLongID)).IsApplied())
	require.True(t, h.submitV2(firmA, h.buildGroupWithLegs(strings.ToUpper(testUUID), testUUID)).IsApplied())
	require.Equal(t, chain.OutcomeSettled, h.submitV2(firmA, h.buildKeyedCancel(testUUID)).Outcome,
		"the group's folded ID does not replace the record of its leg")
}

func TestLongIDsWithOneShownFormAreDistinct(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV6)
	unfunded := h.buildKeyedTransfer("payroll-2027-01-10-acme-corp-e-u-123")
	unfunded.Amount = 2 * ledgertest.OpeningBalance
	require.Equal(t, chain.OutcomeRejected, h.submitV2(firmA, unfunded).Outcome)
	require.True(t, h.submitV2(firmA, h.buildKeyedHold(firstLongID)).IsApplied())
	cancel := h.buildKeyedCancel("payroll-2027-01-10-acme-corp--eu-123")
	require.Equal(t, chain.OutcomeCancelled, h.submitV2(firmA, cancel).Outcome)
	require.Equal(t, chain.OutcomeHoldOpened, h.submitV2(firmA, h.buildKeyedTransfer(shownLongID)).OriginalOutcome)
	h.advanceTime(shortRetentionMs * 3 / 4)
	require.True(t, h.submitV2(firmA, h.buildKeyedTransfer(secondLongID)).IsApplied())
	_, found, err := h.LookUpID(firmA, shownLongID)
	require.NoError(t, err)
	require.False(t, found, "it would select either payment")
	h.advanceTime(shortRetentionMs * 3 / 4)
	require.Equal(t, chain.OutcomeSettled, h.submitV2(firmA, h.buildKeyedTransfer(shownLongID)).OriginalOutcome)
}

func TestFoldedIDLastsAsLongAsItsCancelOrHold(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV6)
	require.Equal(t, chain.OutcomeCancelled, h.submitV2(firmA, h.buildKeyedCancel("cancelled ")).Outcome)
	require.True(t, h.submitV2(firmA, h.buildKeyedHold("held ")).IsApplied())
	h.advanceTime(3 * shortRetentionMs)
	h.writeCheckpoint()
	h.restart()
	require.Equal(t, chain.OutcomeCancelled, h.submitV2(firmA, h.buildKeyedTransfer(" cancelled")).OriginalOutcome)
	require.Equal(t, chain.OutcomeHoldOpened, h.submitV2(firmA, h.buildKeyedTransfer(" held")).OriginalOutcome)
}

func TestLookupOfAFoldedIDReturnsItsOperation(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV6)
	h.submitV2(firmA, h.buildKeyedTransfer("paid ", "key"))
	h.submitV2(firmA, h.buildGroupWithLegs("group", "leg "))
	h.submitV2(firmA, h.buildKeyedTransfer("bound ", "key"))
	require.Equal(t, "paid ", h.getPaymentState(firmA, "paid").Operation.ID)
	require.Equal(t, "leg ", h.getPaymentState(firmA, "leg").Operation.ID)
	require.Equal(t, chain.PaymentDuplicate, h.getPaymentState(firmA, "bound").Status)
}

func TestReceiptOfAnotherSpellingProvesNothingOfAnIDWithItsOwnOutcome(t *testing.T) {
	digits := strings.ReplaceAll(testUUID, "-", "")
	for _, version := range []uint32{chain.ProtocolV5, chain.ProtocolV6} {
		for _, form := range []string{"cancel", "transfer", "transfer with an alias"} {
			h := newShortRetentionHarness(t, version)
			require.True(t, h.submitV2(firmA, h.buildKeyedTransfer(testUUID)).IsApplied())
			operation := h.buildKeyedTransfer(digits)
			switch form {
			case "cancel":
				operation = h.buildKeyedCancel(digits)
			case "transfer with an alias":
				operation.Alias.Key = testUUID
			}
			h.submitV2(firmA, operation)
			receipt := h.buildReceipt(chain.Position{Height: h.GetHeight()})
			receipt.Operation.Alias = chain.IDAlias{} // No encoded receipt has it.
			_, err := chain.NewPaymentState(chain.GetProtocol(version), firmA, testUUID, receipt)
			require.ErrorIs(t, err, chain.ErrUnprovenSpelling, "protocol %d, %s", version, form)
		}
	}
}

func TestShownFormKeepsAFailureThatItHasBeenGiven(t *testing.T) {
	for _, isCancel := range []bool{false, true} {
		for _, isFirstCancelled := range []bool{false, true} {
			h := newShortRetentionHarness(t, chain.ProtocolV6)
			first, shown := h.buildKeyedTransfer(firstLongID), h.buildKeyedTransfer(shownLongID)
			first.Amount = 2 * ledgertest.OpeningBalance
			if isFirstCancelled {
				first = h.buildKeyedCancel(firstLongID)
			}
			if isCancel {
				shown = h.buildKeyedCancel(shownLongID)
			}
			failure := h.submitV2(firmA, first).Outcome
			answer := h.submitV2(firmA, shown)
			require.Equal(t, failure, answer.OriginalOutcome)
			require.Equal(t, answer, h.submitV2(firmA, h.buildKeyedTransfer(secondLongID)))
			require.Equal(t, answer, h.submitV2(firmA, shown))
			require.Equal(t, failure, h.submitV2(firmA, first).Outcome)
			if isCancel && isFirstCancelled {
				h.advanceTime(3 * shortRetentionMs)
				require.Equal(t, answer, h.submitV2(firmA, h.buildKeyedTransfer("payroll-2027-01-10-acme-corp-e-u-123")))
			}
		}
	}
}

func TestSharedKeyExcludesOnlyItsDerivedKey(t *testing.T) {
	key, otherKey := chain.DeriveKey(firmA, "1"), chain.DeriveKey(firmA, "2")
	shared := chain.FormatSharedKey(key)
	for _, isPrepared := range []bool{false, true} {
		for _, version := range []uint32{chain.ProtocolV5, chain.ProtocolV6} {
			h := newShortRetentionHarness(t, version)
			submitKeys := func(id string, keys ...string) chain.Result {
				batch := buildBatchV2(firmA, h.buildKeyedTransfer(chain.DeriveKey(firmA, id), keys...))
				if isPrepared {
					h.PrepareBatch(batch)
				}
				return h.commitInput(Input{Batches: []*chain.Batch{batch}}).Results[0]
			}
			isShared := version == chain.ProtocolV6
			require.True(t, submitKeys("monday", shared, otherKey).IsApplied())
			require.Equal(t, isShared, submitKeys("tuesday", shared).IsApplied())
			require.Equal(t, isShared, submitKeys("repeat", shared, otherKey).MatchIndex == 2)
			require.Equal(t, isShared, submitKeys("program", key).OriginalOutcome == chain.OutcomeSettled)

			ownKey := chain.FormatSharedKey(chain.DeriveKey(firmA, "own"))
			require.True(t, submitKeys("own", ownKey).IsApplied())
			require.True(t, submitKeys("after own", ownKey).IsRepeat())

			cancelledKey := chain.DeriveKey(firmA, "3")
			require.Equal(t, chain.OutcomeCancelled, h.submitV2(firmA, h.buildKeyedCancel(cancelledKey)).Outcome)
			require.Equal(t, isShared,
				submitKeys("late", chain.FormatSharedKey(cancelledKey)).OriginalOutcome == chain.OutcomeCancelled)
		}
	}
}

func TestSharedFormOfAnOwnIdentifierDoesNotReplaceItsRecord(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV6)
	id, key := chain.DeriveKey(firmA, "id"), chain.DeriveKey(firmA, "key")
	for identifier, transfer := range map[string]chain.Operation{
		id:  h.buildKeyedTransfer(id, chain.FormatSharedKey(id)),
		key: h.buildKeyedTransfer(chain.DeriveKey(firmA, "other"), key, chain.FormatSharedKey(key)),
	} {
		require.True(t, h.submitV2(firmA, transfer).IsApplied())
		_, found, err := h.LookUpID(firmA, identifier)
		require.NoError(t, err)
		require.True(t, found, identifier)
		require.Equal(t, chain.OutcomeSettled, h.submitV2(firmA, transfer).Outcome)
	}
}
