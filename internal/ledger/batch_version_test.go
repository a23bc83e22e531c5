package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// submitV1 is submit without the conversion to batch version 2.
func (h *harness) submitV1(signer string, operation chain.Operation) chain.Result {
	h.keepsObsoleteForms = true
	defer func() { h.keepsObsoleteForms = false }()
	return h.submit(signer, operation)
}

// buildRepeat returns the result of a repeat in a batch of version 2.
func buildRepeat(kind chain.Kind, outcome chain.Outcome, original chain.Position) chain.Result {
	return chain.Result{Outcome: outcome, Original: original, OriginalOutcome: outcome, OriginalKind: kind}
}

func (h *harness) generateID() string {
	return chain.FormatGeneratedID(h.timeMs, [10]byte{})
}

// listChosenIDPayments returns each kind of payment with a chosen ID that a batch of version 1 can carry.
func (h *harness) listChosenIDPayments() []chain.Operation {
	chosenGroup, _, _ := h.buildTrade("group", 1)
	chosenLegs, _, _ := h.buildTrade("legs", 1)
	chosenLegs.ID = h.generateID()
	return []chain.Operation{
		h.buildTransfer("transfer", 1), chosenGroup, chosenLegs,
		{Kind: chain.KindIssue, ID: "issue", CreatedAtMs: h.timeMs, Credit: accountA, Currency: "EUR", Amount: 1},
		{Kind: chain.KindRedeem, ID: "redeem", CreatedAtMs: h.timeMs, Debit: accountA, Currency: "EUR", Amount: 1},
	}
}

func TestBatchOfVersion1PaysWithNoChosenID(t *testing.T) {
	h := newSmallHarness(t, Options{})
	for _, payment := range h.listChosenIDPayments() {
		requireRefusal(t, chain.ReasonObsoleteForm, h.submitV1(firmA, payment))
	}
	require.EqualValues(t, ledgertest.OpeningBalance, h.getBalance(accountA))
	require.Equal(t, settledResult, h.submitV1(firmA, h.buildTransfer(h.generateID(), 1)))
	require.Equal(t, settledResult, h.submit(firmA, h.buildTransfer("transfer", 1)), "a refusal consumes no ID")
}

func TestRetryInABatchOfVersion1GetsItsOutcomeUntilTheIDExpires(t *testing.T) {
	h := newShortRetentionHarness(t, chain.LatestProtocolVersion)
	transfer := h.buildTransfer("invoice-17", 1)
	require.Equal(t, settledResult, h.submit(firmA, transfer))
	original := chain.Position{Height: h.GetHeight()}
	require.Equal(t, chain.Result{Outcome: chain.OutcomeSettled, Original: original}, h.submitV1(firmA, transfer))
	for range 3 {
		h.advanceTime(shortRetentionMs)
	}
	requireRefusal(t, chain.ReasonObsoleteForm, h.submitV1(firmA, h.buildTransfer("invoice-17", 1)))
	require.EqualValues(t, ledgertest.OpeningBalance-1, h.getBalance(accountA))
}

// The result is frozen under protocol 5, so a block of release 0.4.0 with such a batch stays valid.
func TestProtocolV5NeitherPoolsNorProposesAChosenIDInABatchOfVersion1(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV5)
	signVersion1 := func(operation chain.Operation) *chain.Batch {
		batch, err := chain.SignBatch(h.chainID, firmA, ledgertest.GetPaymentKey(firmA), h.timeMs+30_000,
			[]chain.Operation{operation})
		require.NoError(t, err)
		h.PrepareBatch(batch)
		return batch
	}
	for _, payment := range h.listChosenIDPayments() {
		h.requireUnacceptable(signVersion1(payment), "in a batch of version 2")
	}
	require.NoError(t, h.CheckPending(signVersion1(h.buildTransfer(h.generateID(), 1)), quota.Cost{}))
	require.Equal(t, settledResult, h.submitV1(firmA, h.buildTransfer("replayed", 1)))
}
