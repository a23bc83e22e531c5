package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const shortRetentionMs = 8000

var firmC, accountC = ledgertest.GetFirmName(2), ledgertest.GetAccountName(2, testFirmCount)

func newShortRetentionHarness(t *testing.T, protocolVersion uint32) *harness {
	genesis := ledgertest.NewGenesis(testFirmCount, 8)
	genesis.Parameters.IDRetentionMs = shortRetentionMs
	genesis.Parameters.ProtocolVersion = protocolVersion
	return newHarness(t, disk.NewMemory(), genesis, Options{SegmentRecords: 1})
}

// advanceTime commits an empty block after durationMs.
func (h *harness) advanceTime(durationMs int64) {
	h.timeMs += durationMs
	h.commitInput(Input{})
}

// buildActivation returns the vote for version at height, with the declarations that the genesis protocol needs.
func (h *harness) buildActivation(version uint32, height uint64) chain.Operation {
	actions := []governance.Action{{Kind: governance.ActivateProtocol, Value: uint64(version), Height: height}}
	if h.state.getProtocol().HasMemberSettings {
		for _, firm := range h.state.registry.governance.Firms {
			actions = append(actions,
				governance.Action{Kind: governance.DeclareProtocol, Name: firm.Name, Value: uint64(version)})
		}
	}
	return h.buildGovernance("activate", nil, actions...)
}

func (h *harness) activateProtocolV3() { h.activateProtocol(chain.ProtocolV3) }

// activateProtocol commits the blocks up to the first one of version.
func (h *harness) activateProtocol(version uint32) {
	height := h.GetHeight() + 10
	h.requireReason(chain.ReasonNone, firmA, h.buildActivation(version, height))
	h.commitUntil(height)
}

func (h *harness) getProtocolAt(height uint64) chain.Protocol {
	if epoch := h.GetNextEpoch(); height >= epoch.StartHeight {
		return epoch.Parameters.GetProtocol()
	}
	return h.genesis.Parameters.GetProtocol()
}

// buildReceipt returns a receipt without its path and certificate.
func (h *harness) buildReceipt(position chain.Position) *chain.Receipt {
	block := h.blocks[position.Height-1]
	offset := position.Index
	for _, batch := range block.input.Batches {
		if offset < len(batch.Operations) {
			return &chain.Receipt{
				Signer: batch.Signer, Operation: batch.Operations[offset].GetContent(),
				Result: block.results[position.Index],
				Index:  position.Index, Commit: chain.Commit{Header: block.header},
			}
		}
		offset -= len(batch.Operations)
	}
	return nil
}

// getPaymentState collects and verifies the evidence as the API and the SDK do.
func (h *harness) getPaymentState(signer, id string) *chain.PaymentState {
	position, found, err := h.LookUpID(signer, id)
	require.NoError(h.t, err)
	require.True(h.t, found, "id %q of %s", id, signer)
	state, err := chain.NewPaymentState(h.getProtocolAt(position.Height), signer, id, h.buildReceipt(position))
	require.NoError(h.t, err)
	if !state.HasRecords() {
		return state
	}
	keys := chain.GetPaymentKeys(&state.Operation)
	records, err := h.ProveRecord(keys.List()...)
	require.NoError(h.t, err)
	proof := chain.PaymentProof{Header: records.Header, Records: records.Encoded}
	positions, err := h.ListPaymentEvents(keys.Digest)
	require.NoError(h.t, err)
	for _, position := range positions {
		proof.Events = append(proof.Events, h.buildReceipt(position))
	}
	proof.HorizonMs = h.GetIDHorizonMs()
	require.NoError(h.t, state.ApplyProof(proof, h.getProtocolAt))
	return state
}

func (h *harness) requireStatus(expected chain.PaymentStatus, id string) {
	require.Equal(h.t, expected.String(), h.getPaymentState(firmA, id).Status.String(), "id %q", id)
}

func (h *harness) listHolds(list chain.HoldList, after string, limit int) chain.HoldPage {
	proof, err := h.ProveHolds(list, after, limit)
	require.NoError(h.t, err)
	page, err := chain.VerifyHoldPage(proof.Header, list, after, proof.Encoded)
	require.NoError(h.t, err)
	return page
}

func (h *harness) listHoldIDs(list chain.HoldList) (ids []string) {
	for _, hold := range h.listHolds(list, "", math.MaxInt).Holds {
		ids = append(ids, hold.ID)
	}
	return ids
}

func (h *harness) buildAccept(hold chain.Operation) chain.Operation {
	return mustBuild(chain.BuildAccept(fmt.Sprint("accept ", h.timeMs), h.timeMs, hold))
}

func (h *harness) buildReject(hold chain.Operation) chain.Operation {
	return mustBuild(chain.BuildReject(fmt.Sprint("reject ", h.timeMs), h.timeMs, hold))
}

func (h *harness) buildReturn(original chain.Operation, amount int64) chain.Operation {
	return mustBuild(chain.BuildReturn(fmt.Sprint("return ", h.timeMs), h.timeMs, original, amount))
}

func (h *harness) cancelID(signer, id string) chain.Outcome {
	return h.submit(signer, chain.Operation{Kind: chain.KindCancel, ID: id}).Outcome
}

// openHolds commits count holds to credit in one block, and returns how many of them opened.
func (h *harness) openHolds(credit string, count int, lifetimeMs int64) (openedCount int) {
	holds := make([]chain.Operation, count)
	for index := range holds {
		holds[index] = h.buildHold(fmt.Sprint(h.GetHeight(), "-", index), 1, lifetimeMs)
		holds[index].Credit = credit
	}
	for _, result := range h.commitInput(Input{Batches: []*chain.Batch{buildBatch(firmA, holds...)}}).Results {
		if result.IsApplied() {
			openedCount++
		} else {
			require.Equal(h.t, chain.ReasonHoldLimit, result.Reason)
		}
	}
	return openedCount
}

func TestAnswerToAnEndedHoldNamesItsEnd(t *testing.T) {
	h := newSmallHarness(t, Options{})
	accepted := h.buildHold("accepted", 1, 2000)
	rejected := h.buildHold("rejected", 2, 2000)
	expired := h.buildHold("expired", 4, 2000)
	for _, hold := range []chain.Operation{accepted, rejected, expired} {
		h.requireReason(chain.ReasonNone, firmA, hold)
		h.requireStatus(chain.HoldOpen, hold.ID)
	}
	h.requireReason(chain.ReasonNone, firmB, h.buildAccept(accepted))
	h.requireReason(chain.ReasonNone, firmB, h.buildReject(rejected))
	for range 2 { // Before and after the expiry.
		for _, buildAnswer := range []func(chain.Operation) chain.Operation{h.buildAccept, h.buildReject} {
			h.requireReason(chain.ReasonHoldAccepted, firmB, buildAnswer(accepted))
			h.requireReason(chain.ReasonHoldRejected, firmB, buildAnswer(rejected))
		}
		h.advanceTime(2000)
		h.writeCheckpoint()
		h.restart()
	}
	h.requireReason(chain.ReasonExpired, firmB, h.buildAccept(expired))
	h.requireReason(chain.ReasonUnknownOriginal, firmB, h.buildReturn(rejected, 1))
	h.requireStatus(chain.HoldAccepted, accepted.ID)
	h.requireStatus(chain.HoldRejected, rejected.ID)
	h.requireStatus(chain.HoldExpired, expired.ID)

	h.advanceTime(2 * h.genesis.Parameters.IDRetentionMs) // A forgotten accept must not read as an expiry.
	h.requireReason(chain.ReasonHoldNotOpen, firmB, h.buildAccept(accepted))
}

func TestHoldKeepsItsIDUntilItsEndPlusTheRetention(t *testing.T) {
	const lifetimeMs = 10 * shortRetentionMs
	for name, endHold := range map[string]func(*harness, chain.Operation){
		"accept": func(h *harness, hold chain.Operation) {
			h.requireReason(chain.ReasonNone, firmB, h.buildAccept(hold))
		},
		"reject": func(h *harness, hold chain.Operation) {
			h.requireReason(chain.ReasonNone, firmB, h.buildReject(hold))
		},
		"expiry": func(h *harness, hold chain.Operation) { h.advanceTime(hold.ExpiresAtMs - h.timeMs) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newShortRetentionHarness(t, chain.LatestProtocolVersion)
			hold := h.buildHold("hold", 5, lifetimeMs)
			h.requireReason(chain.ReasonNone, firmA, hold)
			h.advanceTime(5 * shortRetentionMs)
			require.Equal(t, chain.OutcomeHoldOpened, h.cancelID(firmA, hold.ID))
			h.writeCheckpoint()
			h.restart()
			h.requireStatus(chain.HoldOpen, hold.ID)
			require.Equal(t, chain.OutcomeHoldOpened, h.cancelID(firmA, hold.ID))
			require.Equal(t, chain.OutcomeConflict, h.submit(firmA, h.buildHold(hold.ID, 6, 1000)).Outcome)
			leg := h.buildTransfer(hold.ID, 1)
			h.requireReason(chain.ReasonLegIDUsed, firmA, h.buildGroup("group", leg))

			h.advanceTime(2 * shortRetentionMs)
			endHold(h, hold)
			h.advanceTime(shortRetentionMs)
			require.NotEqual(t, chain.HoldEnded, h.getPaymentState(firmA, hold.ID).Status)
			require.Equal(t, chain.OutcomeHoldOpened, h.cancelID(firmA, hold.ID))

			h.advanceTime(2 * shortRetentionMs)
			_, found, err := h.LookUpID(firmA, hold.ID)
			require.NoError(t, err)
			require.False(t, found)
			require.Equal(t, newOpenHoldIDs(), h.workspace.openHoldIDs)
		})
	}
}

func TestAcceptDoesNotDebitARemovedPayer(t *testing.T) {
	h := newSmallHarness(t, Options{})
	hold := h.buildHold("hold", 5, 10_000)
	h.requireReason(chain.ReasonNone, firmA, hold)
	removal := h.buildGovernance("remove", nil, governance.Action{Kind: governance.RemoveFirm, Name: firmA})
	block := h.commitInput(Input{Batches: []*chain.Batch{buildBatch(firmB, removal, h.buildAccept(hold))}})
	require.Equal(t, chain.ReasonUnknownDebitAccount, block.Results[1].Reason)
	h.requireReason(chain.ReasonUnknownDebitAccount, firmB, h.buildAccept(hold))
	h.requireReason(chain.ReasonNone, firmB, h.buildReject(hold))
	require.Equal(t, int64(ledgertest.OpeningBalance), h.getBalance(accountA))
	require.Zero(t, h.getHeldAmount(accountA))
}

func TestSilentPayeeBlocksOnlyHoldsToItself(t *testing.T) {
	t.Parallel()
	h := newSmallHarness(t, Options{})
	require.Equal(t, MaxPayeeHolds, h.openHolds(accountB, MaxPayeeHolds+1, 10_000))
	require.Equal(t, MaxPayeeHolds, h.openHolds(accountC, MaxPayeeHolds+1, 10_000))
	accountD := ledgertest.GetAccountName(3, testFirmCount)
	require.Equal(t, int(holdTiers[1].payeeCount), h.openHolds(accountD, int(holdTiers[1].payeeCount)+1, 10_000))

	// The expiries exceed the list, whose oldest records are then dropped for the payees too.
	h.timeMs += 10_000
	for heldAmount := h.getHeldAmount(accountA); heldAmount > 0; {
		heldAmount = max(0, heldAmount-maxReleasesPerBlock)
		require.Equal(t, heldAmount > 0, h.commitInput(Input{}).HasUnreleasedHolds)
		require.Equal(t, heldAmount, h.getHeldAmount(accountA))
	}
	require.Len(t, h.ListRecords("expired-out/", "expired-out0", math.MaxInt), maxListRecords)
	require.Len(t, h.ListRecords("expired-in/", "expired-in0", math.MaxInt), maxListRecords)
	require.True(t, h.listHolds(chain.HoldList{Firm: firmB, IsIncoming: true, IsExpired: true}, "", 1).MayOmitHolds)
	require.False(t, h.listHolds(chain.HoldList{Firm: firmC, IsIncoming: true, IsExpired: true}, "", 1).MayOmitHolds)
	statuses := map[chain.PaymentStatus]bool{}
	for index := range 100 {
		statuses[h.getPaymentState(firmA, fmt.Sprint("0-", index)).Status] = true
	}
	require.Equal(t, map[chain.PaymentStatus]bool{chain.HoldExpired: true, chain.HoldEnded: true}, statuses)
	require.Equal(t, 1, h.openHolds(accountB, 1, 1000))
}

func TestHoldListsFollowOpeningsAnswersAndExpiries(t *testing.T) {
	h := newSmallHarness(t, Options{})
	late := h.buildHold("a", 1, 3000)
	early := h.buildHold("b", 2, 2000)
	answered := h.buildHold("c", 3, 2000)
	other := h.buildHold("d", 4, 9000)
	other.Credit = accountC
	h.commitInput(Input{Batches: []*chain.Batch{buildBatch(firmA, late, early, answered, other)}})
	incoming := chain.HoldList{Firm: firmB, IsIncoming: true}
	require.Equal(t, []string{"a", "b", "c", "d"}, h.listHoldIDs(chain.HoldList{Firm: firmA}))
	require.Empty(t, h.listHoldIDs(chain.HoldList{Firm: firmB}))
	first := h.listHolds(incoming, "", 2)
	require.False(t, first.IsLast)
	expected := chain.Hold{
		ID: "c", CreatedAtMs: answered.CreatedAtMs, ExpiresAtMs: answered.ExpiresAtMs, Debit: accountA,
		Credit: accountB, Currency: "EUR", Amount: 3, Position: chain.Position{Height: 1, Index: 2},
		Digest: answered.ComputeDigest(firmA),
	}
	require.Equal(t, chain.HoldPage{Holds: []chain.Hold{expected}, IsLast: true},
		h.listHolds(incoming, incoming.GetSuffix(first.Holds[1]), 2))

	h.requireReason(chain.ReasonNone, firmB, h.buildAccept(answered))
	h.advanceTime(3000)
	require.Empty(t, h.listHoldIDs(incoming))
	require.Equal(t, []string{"b", "a"}, h.listHoldIDs(chain.HoldList{Firm: firmB, IsIncoming: true, IsExpired: true}))
	require.Equal(t, []string{"b", "a"}, h.listHoldIDs(chain.HoldList{Firm: firmA, IsExpired: true}))
	require.Equal(t, []string{"d"}, h.listHoldIDs(chain.HoldList{Firm: firmA}))
}

func TestOutdatedRecordsAreDroppedAndThenCountAsUnknown(t *testing.T) {
	h := newShortRetentionHarness(t, chain.LatestProtocolVersion)
	payAndReturn := func(id string) chain.Operation {
		transfer := h.buildTransfer(id, 10)
		h.requireReason(chain.ReasonNone, firmA, transfer)
		h.requireReason(chain.ReasonNone, firmB, h.buildReturn(transfer, 3))
		return transfer
	}
	old := payAndReturn("old")
	h.advanceTime(shortRetentionMs)
	payAndReturn("new")
	require.Len(t, h.ListRecords("returned/", "returned0", 2), 1)
	proof, err := h.ProveRecord(chain.GetPaymentKeys(&old).List()...)
	require.NoError(t, err)
	records, err := chain.VerifyPaymentRecords(proof.Header, &old, proof.Encoded)
	require.NoError(t, err)
	require.Equal(t, chain.PaymentRecords{MayLackReturns: true}, records)
	require.False(t, h.getPaymentState(firmA, "old").IsReturnedAmountExact)
	require.True(t, h.getPaymentState(firmA, "new").IsReturnedAmountExact)
}

func TestHoldsAndReturnsOfProtocolV2WorkAfterTheActivation(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV2)
	holds := map[string]chain.Operation{}
	for _, id := range []string{"accepted before", "rejected before", "accepted after", "rejected after", "expired"} {
		holds[id] = h.buildHold(id, 10, 10_000)
		h.requireReason(chain.ReasonNone, firmA, holds[id])
	}
	transfer := h.buildTransfer("transfer", 10)
	h.requireReason(chain.ReasonNone, firmA, transfer)
	h.requireReason(chain.ReasonNone, firmB, h.buildReturn(transfer, 3))
	h.requireReason(chain.ReasonNone, firmB, h.buildAccept(holds["accepted before"]))
	h.requireReason(chain.ReasonNone, firmB, h.buildReject(holds["rejected before"]))
	h.requireStatus(chain.HoldOpen, "expired")
	_, err := h.ProveHolds(chain.HoldList{Firm: firmA}, "", 1)
	require.ErrorIs(t, err, ErrNoHoldLists)

	h.activateProtocolV3()
	h.writeCheckpoint()
	h.restart()
	require.Equal(t, chain.HoldPage{IsLast: true, MayOmitHolds: true}, h.listHolds(chain.HoldList{Firm: firmA}, "", 1))
	h.requireReason(chain.ReasonNone, firmB, h.buildAccept(holds["accepted after"]))
	h.requireReason(chain.ReasonNone, firmB, h.buildReject(holds["rejected after"]))
	h.requireReason(chain.ReasonHoldAccepted, firmB, h.buildAccept(holds["accepted before"]))
	h.advanceTime(10_000)
	require.Zero(t, h.getHeldAmount(accountA))
	require.Equal(t, chain.HoldPage{IsLast: true}, h.listHolds(chain.HoldList{Firm: firmA}, "", 1))
	for id, expected := range map[string]chain.PaymentStatus{
		"accepted before": chain.HoldAccepted, "rejected before": chain.HoldEnded, "accepted after": chain.HoldAccepted,
		"rejected after": chain.HoldRejected, "expired": chain.HoldEnded,
	} {
		h.requireStatus(expected, id)
	}

	state := h.getPaymentState(firmA, transfer.ID)
	require.Equal(t, int64(3), state.ReturnedAmount)
	require.False(t, state.IsReturnedAmountExact)
	h.requireReason(chain.ReasonReturnExceedsOriginal, firmB, h.buildReturn(transfer, 8))
	h.requireReason(chain.ReasonNone, firmB, h.buildReturn(transfer, 4))
	state = h.getPaymentState(firmA, transfer.ID)
	require.Equal(t, int64(7), state.ReturnedAmount)
	require.True(t, state.IsReturnedAmountExact)
}

func TestForgottenHoldOfProtocolV2IsNeverBothCancelledAndPaid(t *testing.T) {
	h := newShortRetentionHarness(t, chain.ProtocolV2)
	cancelled := h.buildHold("cancelled", 1, 10*shortRetentionMs)
	accepted := h.buildHold("accepted", 2, 10*shortRetentionMs)
	h.commitInput(Input{Batches: []*chain.Batch{buildBatch(firmA, cancelled, accepted)}})
	h.advanceTime(3 * shortRetentionMs)
	h.activateProtocolV3()
	require.Equal(t, chain.OutcomeCancelled, h.cancelID(firmA, cancelled.ID))
	h.requireReason(chain.ReasonWithdrawn, firmB, h.buildAccept(cancelled))
	h.requireReason(chain.ReasonNone, firmB, h.buildReject(cancelled))
	h.requireReason(chain.ReasonNone, firmB, h.buildAccept(accepted))
	require.Equal(t, chain.OutcomeSettled, h.cancelID(firmA, accepted.ID))
	h.requireStatus(chain.HoldAccepted, accepted.ID)
	require.Equal(t, int64(ledgertest.OpeningBalance-2), h.getBalance(accountA))
}

func TestHoldOfAnUncommittedBlockKeepsItsIDThroughALongHalt(t *testing.T) {
	h := newShortRetentionHarness(t, chain.LatestProtocolVersion)
	hold := h.buildHold("hold", 5, 10*shortRetentionMs)
	hold.CheckedThroughMs = h.timeMs
	parent, err := h.Execute(nil, Input{Height: 1, TimeMs: h.timeMs, Batches: []*chain.Batch{buildBatchV2(firmA, hold)}})
	require.NoError(t, err)
	h.timeMs += 5 * shortRetentionMs
	cancel := buildBatchV2(firmA, h.buildKeyedCancel(hold.ID))
	child, err := h.Execute(parent, Input{Height: 2, TimeMs: h.timeMs, Batches: []*chain.Batch{cancel}})
	require.NoError(t, err)
	require.Equal(t, chain.OutcomeHoldOpened, child.Results[0].Outcome)
	require.Equal(t, chain.Position{Height: 1}, child.Results[0].Original)
}

func TestChainOfProtocolV1CanActivateProtocolV3Directly(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV1)
	transfer := h.buildTransfer("transfer", 10)
	h.requireReason(chain.ReasonNone, firmA, transfer)
	h.activateProtocolV3()
	h.writeCheckpoint()
	h.restart()
	h.requireReason(chain.ReasonNone, firmA, h.buildHold("hold", 1, 1000))
	h.requireReason(chain.ReasonNone, firmB, h.buildReturn(transfer, 4))
	require.Equal(t, []string{"hold"}, h.listHoldIDs(chain.HoldList{Firm: firmA}))
	require.Equal(t, int64(4), h.getPaymentState(firmA, transfer.ID).ReturnedAmount)
}
