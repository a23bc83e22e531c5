package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

func buildBatchV2(signer string, operations ...chain.Operation) *chain.Batch {
	batch := buildBatch(signer, operations...)
	batch.IsVersion2 = true
	return batch
}

// submitV2 commits a block with operation in a batch of version 2.
func (h *harness) submitV2(signer string, operation chain.Operation) chain.Result {
	return h.commitInput(Input{Batches: []*chain.Batch{buildBatchV2(signer, operation)}}).Results[0]
}

func (h *harness) buildKeyedTransfer(id string, keys ...string) chain.Operation {
	transfer := h.buildTransfer(id, 1)
	transfer.CheckedThroughMs = h.timeMs
	copy(transfer.Keys[:], keys)
	return transfer
}

func (h *harness) buildKeyedCancel(id string, keys ...string) chain.Operation {
	cancel := chain.Operation{Kind: chain.KindCancel, ID: id, CreatedAtMs: h.timeMs, CheckedThroughMs: h.timeMs}
	copy(cancel.Keys[:], keys)
	return cancel
}

func requireRefusal(t *testing.T, expected chain.Reason, result chain.Result) {
	t.Helper()
	require.Equal(t, "refused "+expected.String(), result.Outcome.String()+" "+result.Reason.String())
}

func TestPaymentsThatShareAnIdentifierMoveMoneyOnce(t *testing.T) {
	h := newSmallHarness(t, Options{})
	require.Equal(t, chain.Result{Outcome: chain.OutcomeSettled}, h.submitV2(firmA, h.buildKeyedTransfer("uetr-1", "tx")))
	expected := chain.Result{
		Outcome: chain.OutcomeDuplicate, Original: chain.Position{Height: h.GetHeight()},
		OriginalOutcome: chain.OutcomeSettled, OriginalKind: chain.KindTransfer, MatchIndex: 2,
	}
	require.Equal(t, expected, h.submitV2(firmA, h.buildKeyedTransfer("uetr-2", "bound", "tx")))
	position, _, err := h.LookUpID(firmA, "bound")
	require.NoError(t, err)
	require.Equal(t, h.GetHeight(), position.Height, "only the duplicate's receipt has that key")
	expected.MatchIndex = 1
	for _, key := range []string{"uetr-1", "uetr-2", "bound"} {
		require.Equal(t, expected, h.submitV2(firmA, h.buildKeyedTransfer("after "+key, key)))
	}
	require.Equal(t, chain.Result{Outcome: chain.OutcomeConflict, Original: expected.Original},
		h.submitV1(firmA, h.buildTransfer("tx", 1)), "a batch of version 1 gets a result that its client can decode")
	require.EqualValues(t, ledgertest.OpeningBalance-1, h.getBalance(accountA))

	other := h.buildKeyedTransfer("uetr-1", "tx")
	other.Debit, other.Credit = accountB, accountA
	require.True(t, h.submitV2(firmB, other).IsApplied(), "identifiers are scoped to the payer")
}

func TestDuplicateNamesAPaidOriginalBeforeAFailedOne(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.submitV2(firmA, h.buildKeyedCancel("cancelled"))
	h.submitV2(firmA, h.buildKeyedTransfer("paid"))
	for _, operation := range []chain.Operation{
		h.buildKeyedTransfer("a", "cancelled", "paid"), h.buildKeyedCancel("b", "cancelled", "paid"),
	} {
		result := h.submitV2(firmA, operation)
		require.Equal(t, chain.OutcomeDuplicate, result.Outcome)
		require.Equal(t, chain.OutcomeSettled, result.OriginalOutcome)
	}
}

func TestForgottenIdentifierIsRefusedUnlessItsSenderHasCheckedItsHistory(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV5)
	checkedThroughMs := h.timeMs
	generatedID := chain.FormatGeneratedID(h.timeMs, [10]byte{1})
	require.True(t, h.submitV2(firmA, h.buildTransfer(generatedID, 1)).IsApplied())
	require.True(t, h.submitV2(firmA, h.buildKeyedTransfer("chosen", "key")).IsApplied())
	h.advanceTime(3 * shortRetentionMs)
	_, found, err := h.LookUpID(firmA, "chosen")
	require.NoError(t, err)
	require.False(t, found)

	for _, operation := range []chain.Operation{
		h.buildKeyedTransfer("chosen"), h.buildKeyedCancel("chosen"),
		h.buildKeyedTransfer(chain.FormatGeneratedID(h.timeMs, [10]byte{2}), "key"),
		mustBuild(chain.BuildGroup(chain.FormatGeneratedID(h.timeMs, [10]byte{3}), h.timeMs, h.timeMs+shortRetentionMs,
			[]chain.Operation{h.buildTransfer("chosen", 1)})),
	} {
		operation.CheckedThroughMs = checkedThroughMs
		result := h.submitV2(firmA, operation)
		requireRefusal(t, chain.ReasonHistoryNotChecked, result)
		require.Equal(t, buildBatchV2(firmA, operation).GetReference(), result.RefusedBatch)
	}
	requireRefusal(t, chain.ReasonIDTimeMismatch, h.submitV2(firmA, h.buildKeyedTransfer(generatedID)))
	requireRefusal(t, chain.ReasonIDTimeMismatch, h.submitV2(firmA, h.buildKeyedCancel(generatedID)))
	requireRefusal(t, chain.ReasonIDTimeMismatch, h.submit(firmA, h.buildTransfer(generatedID, 1)))
	require.EqualValues(t, ledgertest.OpeningBalance-2, h.getBalance(accountA))
}

func TestCancelStopsAGeneratedIDThatIsDatedAhead(t *testing.T) {
	h := newSmallHarness(t, Options{})
	scheduled := h.buildTransfer(chain.FormatGeneratedID(h.timeMs+30*dayMs, [10]byte{1}), 1)
	scheduled.CreatedAtMs += 30 * dayMs
	cancel := chain.Operation{Kind: chain.KindCancel, ID: scheduled.ID, CreatedAtMs: h.timeMs}
	require.Equal(t, chain.Result{Outcome: chain.OutcomeCancelled}, h.submitV2(firmA, cancel))
	h.advanceTime(30 * dayMs)
	require.Equal(t, chain.OutcomeCancelled, h.submitV2(firmA, scheduled).Outcome)
}

func TestStateOfABoundIdentifierIsDuplicate(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.submitV2(firmA, h.buildKeyedTransfer("paid", "key"))
	h.submitV2(firmA, h.buildKeyedCancel("paid", "bound by a cancel"))
	h.submitV2(firmA, h.buildKeyedTransfer("bound ID", "bound key", "paid"))
	for _, id := range []string{"bound by a cancel", "bound ID", "bound key"} {
		state := h.getPaymentState(firmA, id)
		require.Equal(t, chain.PaymentDuplicate, state.Status, id)
		require.Equal(t, chain.OutcomeSettled, state.Receipt.Result.OriginalOutcome, id)
	}
	require.Equal(t, chain.PaymentSettled, h.getPaymentState(firmA, "key").Status)
	duplicate := h.buildReceipt(chain.Position{Height: h.GetHeight()})
	_, err := chain.NewPaymentState(h.getProtocolAt(h.GetHeight()), firmA, "paid", duplicate)
	require.Error(t, err, "a validator cannot pass the duplicate off as the state of the identifier that it met")
}

func TestDuplicateRenewsTheKeyThatItHits(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV5)
	h.submitV2(firmA, h.buildKeyedTransfer("first", "key"))
	for _, id := range []string{"a", "b", "c", "d"} {
		h.advanceTime(shortRetentionMs * 3 / 4)
		require.Equal(t, chain.OutcomeDuplicate, h.submitV2(firmA, h.buildKeyedTransfer(id, "key")).Outcome)
	}
}

func TestCancelledKeysArePermanent(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV5)
	h.submitV2(firmA, h.buildKeyedCancel("id", "first"))
	h.submitV2(firmA, h.buildKeyedTransfer("id", "bound", "unpaid"))
	h.submitV2(firmA, h.buildKeyedCancel("id", "bound", "second"))
	h.submitV2(firmA, h.buildKeyedTransfer("unpaid"))
	h.advanceTime(3 * shortRetentionMs)
	for _, key := range []string{"first", "bound", "second"} {
		result := h.submitV2(firmA, h.buildKeyedTransfer("after "+key, key))
		require.Equal(t, chain.OutcomeCancelled, result.OriginalOutcome, key)
	}
	_, found, err := h.LookUpID(firmA, "unpaid")
	require.NoError(t, err)
	require.False(t, found, "a transfer adds no permanent record, since it does not pay the quota of cancels")

	cost, operationCount := quota.ComputeCost(buildBatchV2(firmA, h.buildKeyedCancel("id", "a"), h.buildTransfer("b", 1)))
	require.EqualValues(t, 2, cost[quota.Cancels])
	require.False(t, cost.HasOnlyCancels(operationCount))
}

func TestKeysOfAHoldLastUntilTheRetentionAfterItsEnd(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV5)
	hold := h.buildKeyedTransfer("hold", "first", "second")
	hold.Kind = chain.KindHold
	hold.ExpiresAtMs = h.timeMs + 20*shortRetentionMs
	require.Equal(t, chain.Result{Outcome: chain.OutcomeHoldOpened}, h.submitV2(firmA, hold))
	require.Equal(t, chain.OutcomeHoldOpened, h.submitV2(firmA, h.buildKeyedCancel("hold")).Outcome)
	h.advanceTime(3 * shortRetentionMs)
	h.writeCheckpoint()
	h.restart()
	require.Equal(t, chain.OutcomeConflict, h.submitV1(firmA, h.buildTransfer("first", 1)).Outcome)
	require.Equal(t, chain.OutcomeHoldOpened, h.submitV2(firmA, h.buildKeyedTransfer("a", "first")).OriginalOutcome)
	require.True(t, h.submitV2(firmB, mustBuild(chain.BuildAccept("accept", h.timeMs, hold))).IsApplied())
	h.advanceTime(shortRetentionMs / 2)
	require.Equal(t, chain.OutcomeHoldOpened, h.submitV2(firmA, h.buildKeyedTransfer("b", "second")).OriginalOutcome)
	records := recordWriter{tree: h.state.records}
	require.Zero(t, records.countRecords(holdByKeyPrefix)+records.countRecords(keysByHoldPrefix))
}

func TestLegConsumesItsKeys(t *testing.T) {
	h := newSmallHarness(t, Options{})
	buildGroup := func(id string) chain.Operation {
		legs := []chain.Operation{h.buildKeyedTransfer(id+" leg", "key")}
		group := mustBuild(chain.BuildGroup(id, h.timeMs, h.timeMs+1000, legs))
		group.CheckedThroughMs = h.timeMs
		return group
	}
	require.True(t, h.submitV2(firmA, buildGroup("first")).IsApplied())
	require.Equal(t, chain.ReasonLegIDUsed, h.submitV2(firmA, buildGroup("second")).Reason)
	require.Equal(t, chain.KindGroup, h.submitV2(firmA, h.buildKeyedTransfer("third", "key")).OriginalKind)
	require.EqualValues(t, ledgertest.OpeningBalance-1, h.getBalance(accountA))
}

func TestChangedDeclarationRefusesKeysThatWereCheckedBeforeIt(t *testing.T) {
	h := newSmallHarness(t, Options{})
	declareRules := func(id string) {
		require.True(t, h.submitV2(firmA, mustBuild(chain.BuildDeclaration(id, h.timeMs, chain.TxIDMayRepeat))).IsApplied())
	}
	keyed := h.buildKeyedTransfer(strings.Replace(testUUID, "0b", "1b", 1), "key")
	plain := h.buildKeyedTransfer(testUUID)
	h.advanceTime(1000)
	blindingKey := testKeys[firmA][0].GetPublicKey()
	expected := chain.Declaration{Rules: chain.TxIDMayRepeat, BlindingKey: blindingKey, TimeMs: h.timeMs}
	declareRules("change")
	declareRules("no change")
	require.Equal(t, expected, h.getDeclaration(firmA))
	requireRefusal(t, chain.ReasonHistoryNotChecked, h.submitV2(firmA, keyed))
	require.True(t, h.submitV2(firmA, plain).IsApplied())
	keyed.CheckedThroughMs = expected.TimeMs
	require.True(t, h.submitV2(firmA, keyed).IsApplied())
}

func TestKeyCostsOneRecordUnlessItIsTheID(t *testing.T) {
	h := newSmallHarness(t, Options{})
	computeLoad := func(keys ...string) int64 {
		batch := buildBatchV2(firmA, h.buildKeyedTransfer("id", keys...))
		cost, _ := quota.ComputeCost(batch)
		return cost[quota.Load] - int64(len(batch.Encoded))
	}
	require.Equal(t, computeLoad(), computeLoad("id"))
	require.Equal(t, computeLoad()+128, computeLoad("id", "key"))
}

func TestBatchOfVersion2RequiresProtocol5(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	require.ErrorIs(t, h.CheckPending(buildBatchV2(firmA, h.buildTransfer("id", 1)), quota.Cost{}), ErrRequiresLaterProtocol)
}
