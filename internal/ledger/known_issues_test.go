package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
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

// Expected: the payment settles, as it does under protocol 6.
func TestKnownIssueExpiredHoldKeepsItsFundsUnderProtocolV5(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV5)
	require.Equal(t, 2*maxReleasesPerBlock, h.openHolds(accountC, 2*maxReleasesPerBlock, 1000))
	payment := h.buildOwnTransfer(firmB, "payment", ledgertest.OpeningBalance)
	payment.Credit = accountC
	hold := payment
	hold.Kind, hold.ID, hold.ExpiresAtMs = chain.KindHold, "hold", h.timeMs+1000
	h.requireReason(chain.ReasonNone, firmB, hold)
	h.timeMs += 1000
	h.requireReason(chain.ReasonInsufficientFunds, firmB, payment)
}

// Expected: the work of a block does not depend on the number of other accounts' holds that await their release.
func TestKnownIssuePaymentFromHeldFundsReadsEveryUnreleasedHold(t *testing.T) {
	const holdCount = 100
	h := newSmallHarnessAt(t, chain.ProtocolV6)
	require.Equal(t, holdCount, h.openHolds(accountC, holdCount, 1000))
	unreleased := unreleasedHolds{tree: h.state.records, startKey: chain.OpenHoldPrefix}
	require.Zero(t, unreleased.sumAmounts(accountB, h.timeMs+1000))
	require.EqualValues(t, holdCount, unreleased.amounts[accountA])
}

// Expected: the accept settles, as it does under protocol 6.
func TestKnownIssuePayersOwnSuspensionStopsAnAcceptUnderProtocolV5(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV5)
	hold := h.buildOpenHold("hold")
	require.Equal(t, chain.ReasonNone, h.submitAsFirm(firmA, buildSuspension(firmA, chain.ScopeAll)))
	h.requireReason(chain.ReasonPayerSuspended, firmB, h.buildAccept(hold))
}

// The harness commits the vote without admission, as a proposer of release 0.4.0 does. Expected: it is rejected.
func TestKnownIssueProtocolV6StartsWithoutADiskBudget(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV5)
	h.requireReason(chain.ReasonNone, firmA, h.buildActivation(chain.ProtocolV6, 20))
	h.commitUntil(20)
	require.EqualValues(t, chain.ProtocolV6, h.state.getProtocol().Version)
	require.Zero(t, h.state.registry.governance.GetDiskBudget())
}

// Expected: the held amount omits every hold that has expired.
func TestKnownIssueExpiredHoldsShowAsHeldUntilTheirRelease(t *testing.T) {
	h := newSmallHarness(t, Options{})
	require.Equal(t, 2*maxReleasesPerBlock, h.openHolds(accountC, 2*maxReleasesPerBlock, 1000))
	h.timeMs += 1000
	h.commitInput(Input{})
	require.Positive(t, h.getHeldAmount(accountA))
}

// Expected: the second spelling is a duplicate, as under protocol 6.
func TestKnownIssueTwoSpellingsOfAnIDPayUnderProtocolV5(t *testing.T) {
	for _, ids := range listSpellingPairs() {
		h := newShortRetentionHarness(t, chain.ProtocolV5)
		for _, id := range ids {
			batch := buildBatchV2(firmA, h.buildKeyedTransfer(id))
			h.PrepareBatch(batch)
			require.True(t, h.commitInput(Input{Batches: []*chain.Batch{batch}}).Results[0].IsApplied(), ids)
		}
	}
}

// Expected: a refusal, as under protocol 6.
func TestKnownIssueLinkedIdentifierIsCancelledUnderProtocolV5(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV5)
	h.submitV2(firmA, h.buildKeyedCancel(testUUID, testLinkKey))
	require.Equal(t, chain.OutcomeCancelled, h.submitV2(firmA, h.buildKeyedTransfer(testUUID)).Outcome)
}

// Expected: cancelled. Release 0.4.0 withdraws an imported payment by one cancel with its ID and its key.
func TestKnownIssueWithdrawalOfRelease040IsALink(t *testing.T) {
	h := newSmallHarness(t, Options{})
	key := chain.DeriveKey(firmA, "withdrawn")
	h.submitV2(firmA, h.buildKeyedCancel(testLinkKey, key))
	requireRefusal(t, linkReason, h.submitV2(firmA, h.buildKeyedTransfer(testLinkKey, key)))
}

// Expected: a final answer, since the group has not executed and no longer can.
func TestKnownIssueFirstWithdrawAfterTheRetentionIsRefused(t *testing.T) {
	h := newSmallHarness(t, Options{})
	group, _, _ := h.buildTrade("17", 2)
	h.advanceTime(8 * dayMs)
	requireRefusal(t, chain.ReasonCreatedTooLongAgo, h.withdrawGroup(firmB, group))
}
