package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// runUnderProtocolsV5AndV6 runs check on a chain with a disk budget, under the frozen and the corrected rules.
func runUnderProtocolsV5AndV6(t *testing.T, check func(t *testing.T, h *harness, isV6 bool)) {
	for _, version := range []uint32{chain.ProtocolV5, chain.ProtocolV6} {
		t.Run(fmt.Sprint("protocol ", version), func(t *testing.T) {
			genesis := ledgertest.NewGenesis(testFirmCount, 8)
			genesis.Parameters.ProtocolVersion = version
			check(t, newBudgetHarness(t, genesis, 10*terabyte), version == chain.ProtocolV6)
		})
	}
}

func selectReason(isV6 bool, corrected, frozen chain.Reason) chain.Reason {
	if isV6 {
		return corrected
	}
	return frozen
}

func TestWithdrawWithTheIDOfAnEarlierHoldHasItsCertifiedResult(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	var withdraws []chain.Operation
	const activationHeight = 20
	h.requireReason(chain.ReasonNone, firmA, h.buildActivation(chain.ProtocolV5, activationHeight))
	for _, holdHeight := range []uint64{5, activationHeight - 1} {
		h.commitUntil(holdHeight - 1)
		group, _, _ := h.buildTrade(fmt.Sprint(holdHeight), 2)
		withdraws = append(withdraws, mustBuild(chain.BuildWithdraw(h.timeMs, firmA, group)))
		h.requireReason(chain.ReasonNone, firmA, h.buildHold(group.ComputeWithdrawalID(firmA), 1, dayMs))
	}
	h.commitUntil(activationHeight)
	batch := h.prepareBatch(firmA, withdraws...)
	h.requireUnacceptable(batch, "has the ID of an open hold")

	// selectResults returns the results for a header in which the withdraws at namingIndexes name the hold's kind.
	selectResults := func(namingIndexes ...int) (execution *Execution, input Input, isMatch bool) {
		input = Input{Height: h.GetHeight() + 1, TimeMs: h.timeMs, Batches: []*chain.Batch{batch}}
		execution, err := h.Execute(nil, input)
		require.NoError(t, err)
		results := slices.Clone(execution.Results)
		for _, index := range namingIndexes {
			require.Equal(t, chain.OutcomeSettled, results[index].OriginalOutcome)
			results[index].OriginalOutcome, results[index].OriginalKind = chain.OutcomeHoldOpened, chain.KindHold
		}
		header := &chain.Header{ResultsRoot: chain.BuildResultsTree(input.Batches, results).GetRoot()}
		execution = execution.SelectResults(&chain.Block{Manifest: &chain.Manifest{Header: header}, Batches: input.Batches})
		return execution, input, slices.Equal(results, execution.Results) && execution.Tree.GetRoot() == header.ResultsRoot
	}
	_, _, isMatch := selectResults(1)
	require.False(t, isMatch, "no validator has committed the later hold without the earlier one")
	for _, namingIndexes := range [][]int{{}, {0}, {0, 1}} {
		execution, input, isMatch := selectResults(namingIndexes...)
		require.True(t, isMatch, namingIndexes)
		h.commitExecution(input, execution)
		h.timeMs += 100
	}
	vote := h.buildActivation(chain.ProtocolV6, h.GetHeight()+10)
	vote.ID = "activate again"
	h.requireReason(chain.ReasonNone, firmA, vote)
	h.commitUntil(h.GetHeight() + 10)
	_, _, isMatch = selectResults(0, 1)
	require.False(t, isMatch)
	require.Len(t, h.proposeBlock(h.prepareBatch(firmA, withdraws[0])), 1)
}

func TestExpiredHoldReservesNothingWhileOthersAwaitTheirRelease(t *testing.T) {
	const amount = ledgertest.OpeningBalance - 10
	for _, kind := range []chain.Kind{chain.KindTransfer, chain.KindHold, chain.KindGroup} {
		runUnderProtocolsV5AndV6(t, func(t *testing.T, h *harness, isV6 bool) {
			buildPayment := func(id string, amount int64) chain.Operation {
				payment := h.buildOwnTransfer(firmB, id, amount)
				payment.Credit = accountC
				return payment
			}
			openHold := func(id string, amount, lifetimeMs int64) {
				hold := buildPayment(id, amount)
				hold.Kind, hold.ExpiresAtMs = chain.KindHold, h.timeMs+lifetimeMs
				h.requireReason(chain.ReasonNone, firmB, hold)
			}
			require.Equal(t, 4*maxReleasesPerBlock, h.openHolds(accountC, 4*maxReleasesPerBlock, 1000))
			openHold("expiring", amount, 1000)
			openHold("open", 10, dayMs)
			h.timeMs += 1000
			payment := buildPayment("payment", amount)
			switch payment.Kind = kind; kind {
			case chain.KindHold:
				payment.ExpiresAtMs = h.timeMs + dayMs
			case chain.KindGroup:
				payment = h.buildGroup("group", buildPayment("payment", amount))
			}
			h.requireReason(selectReason(isV6, chain.ReasonNone, chain.ReasonInsufficientFunds), firmB, payment)
			require.Equal(t, chain.HoldExpired, h.getPaymentState(firmB, "expiring").Status)
			h.requireReason(chain.ReasonInsufficientFunds, firmB, buildPayment("beyond the open hold", 1))
			require.GreaterOrEqual(t, h.getBalance(accountB), h.getHeldAmount(accountB))
			h.writeCheckpoint()
			h.restart()
			for h.commitInput(Input{}).HasUnreleasedHolds {
				continue
			}
			expectedAmount := int64(10)
			if isV6 && kind == chain.KindHold {
				expectedAmount += amount
			}
			require.Equal(t, expectedAmount, h.getHeldAmount(accountB))
			require.Empty(t, h.ListRecords(freedAmountPrefix, freedAmountPrefix+"\xff", 1))
		})
	}
}

func TestOnlyAnImposedSuspensionOfThePayerStopsAnAccept(t *testing.T) {
	runUnderProtocolsV5AndV6(t, func(t *testing.T, h *harness, isV6 bool) {
		first, second := h.buildOpenHold("first"), h.buildOpenHold("second")
		require.Equal(t, chain.ReasonNone, h.submitAsFirm(firmA, buildSuspension(firmA, chain.ScopeAll)))
		require.Equal(t, chain.ReasonPayerSuspended, h.payOnce())
		h.requireReason(selectReason(isV6, chain.ReasonNone, chain.ReasonPayerSuspended), firmB, h.buildAccept(first))
		h.requireReason(chain.ReasonNotAuthorized, firmA, h.buildReject(second))
		require.Equal(t, chain.ReasonNone, h.submitVote(nil, buildSuspension(firmA, chain.ScopeDebits)))
		h.requireReason(chain.ReasonPayerSuspended, firmB, h.buildAccept(second))
	})
}

func TestAdministratorPaysByAHoldAndReleasesTheFrozenOnes(t *testing.T) {
	runUnderProtocolsV5AndV6(t, func(t *testing.T, h *harness, isV6 bool) {
		frozen := h.buildOpenHold("frozen")
		keys := []*chain.PrivateKey{ledgertest.GetPaymentKey(firmA)}
		require.Equal(t, chain.ReasonNone, h.submitVote(keys, governance.Action{Kind: governance.RemoveFirm, Name: firmA},
			governance.Action{
				Kind: governance.AppointAdministrator, Name: firmA, PaymentKeys: []chain.PublicKey{keys[0].GetPublicKey()},
			}))
		if !isV6 {
			h.requireUnacceptable(h.prepareBatch(firmA, h.buildHold("pooled", 1, dayMs)), "an administrator's hold")
		}
		payout, unanswered := h.buildOpenHold("payout"), h.buildOpenHold("unanswered")
		h.requireReason(chain.ReasonNotAuthorized, firmA, h.buildReject(payout))
		h.requireReason(selectReason(isV6, chain.ReasonNone, chain.ReasonUnknownDebitAccount), firmB, h.buildAccept(payout))
		h.requireReason(chain.ReasonUnknownDebitAccount, firmB, h.buildAccept(frozen))
		h.requireReason(selectReason(isV6, chain.ReasonNone, chain.ReasonNotAuthorized), firmA, h.buildReject(frozen))

		require.Equal(t, chain.ReasonNone, h.submitVote(nil, governance.Action{Kind: governance.RemoveIssuer, Name: firmA}))
		h.requireReason(chain.ReasonUnknownDebitAccount, firmB, h.buildAccept(unanswered))
		h.advanceTime(dayMs)
		require.Zero(t, h.getHeldAmount(accountA))
		require.Empty(t, h.ListRecords(estateHoldPrefix, estateHoldPrefix+"\xff", 1))
	})
}

func TestNewAdministratorUnfreezesNoHoldOfARemovedOne(t *testing.T) {
	for _, isOneVote := range []bool{false, true} {
		h := newSmallHarness(t, Options{})
		keys := []*chain.PrivateKey{ledgertest.GetPaymentKey(firmA)}
		appointment := governance.Action{
			Kind: governance.AppointAdministrator, Name: firmA, PaymentKeys: []chain.PublicKey{keys[0].GetPublicKey()},
		}
		require.Equal(t, chain.ReasonNone,
			h.submitVote(keys, governance.Action{Kind: governance.RemoveFirm, Name: firmA}, appointment))
		frozen := h.buildOpenHold("frozen")
		replacement := []governance.Action{{Kind: governance.RemoveIssuer, Name: firmA}, appointment}
		if !isOneVote {
			require.Equal(t, chain.ReasonNone, h.submitVote(nil, replacement[0]))
			replacement = replacement[1:]
		}
		require.Equal(t, chain.ReasonNone, h.submitVote(keys, replacement...))
		h.requireReason(chain.ReasonUnknownDebitAccount, firmB, h.buildAccept(frozen))
		h.requireReason(chain.ReasonNone, firmA, h.buildReject(frozen))
		h.requireReason(chain.ReasonNone, firmB, h.buildAccept(h.buildOpenHold("payout")))
	}
}

// checkRefusedChange asserts that protocol 6 rejects operation, and that protocol 5 does not pool it.
func (h *harness) checkRefusedChange(operation chain.Operation, expectedMessage string) {
	if h.state.getProtocol().Version == chain.ProtocolV5 {
		h.requireUnacceptable(h.prepareBatch(firmC, operation), expectedMessage)
	} else {
		h.requireReason(chain.ReasonInvalidChange, firmC, operation)
	}
}

func TestOperatorAssignsNoCodeWithAnotherMembersID(t *testing.T) {
	runUnderProtocolsV5AndV6(t, func(t *testing.T, h *harness, _ bool) {
		h.appointOperator()
		buildAssignment := func(member, code string) governance.Action {
			return governance.Action{Kind: governance.AssignAgent, Name: member, Code: code}
		}
		require.Equal(t, chain.ReasonNone, h.submitAsOperator(buildAssignment(firmA, "021000021"),
			buildAssignment(firmA, "GBDSC:021000021"), buildAssignment(firmA, "USABA:099"), buildAssignment(firmB, "DEBLZ:099")))
		for _, code := range []string{"USABA:021000021", "099"} {
			change := h.buildChange(governance.OperatorAuthor, operatorKeys, buildAssignment(firmB, code))
			h.checkRefusedChange(change, "only a vote can assign it")
			require.Equal(t, chain.ReasonNone, h.submitVote(nil, buildAssignment(firmB, code)))
		}
	})
}

func TestParticipantThatBecomesAFirmKeepsItsSuspensionAndSettings(t *testing.T) {
	runUnderProtocolsV5AndV6(t, func(t *testing.T, h *harness, isV6 bool) {
		keys := []*chain.PrivateKey{ledgertest.GetPaymentKey(testParticipant), ledgertest.GetConsensusKey(testParticipant)}
		suspension := buildSuspension(testParticipant, chain.ScopeAll)
		require.Equal(t, chain.ReasonNone, h.submitVote(keys, buildParticipantAdmission(), suspension,
			buildQuotaAction(testParticipant, quota.VolumeRate, 16384),
			governance.Action{Kind: governance.AssignAgent, Name: testParticipant, Code: "CORNDEFF"}))
		listSettings := func() []string { return governance.ListSettings(h.state.registry.governance, testParticipant) }
		settings := listSettings()
		require.Len(t, settings, 3)
		promotion := []governance.Action{{Kind: governance.RemoveParticipant, Name: testParticipant}, {
			Kind: governance.AdmitFirm, Name: testParticipant, Site: "main", Stake: 1, PeerAddress: "host:1",
			ConsensusKey: keys[1].GetPublicKey(), PaymentKeys: []chain.PublicKey{keys[0].GetPublicKey()},
		}}
		if !isV6 {
			h.checkRefusedChange(h.buildGovernance("promotion", keys, promotion...), "would lift the suspension")
			vote := h.buildGovernance("suspended promotion", keys, append(promotion, suspension)...)
			require.Len(t, h.proposeBlock(h.prepareBatch(firmC, vote)), 1)
			require.Equal(t, settings[:1], listSettings())
			return
		}
		require.Equal(t, chain.ReasonNone, h.submitVote(keys, promotion...))
		require.Equal(t, settings, listSettings())
		demotion := []governance.Action{{Kind: governance.RemoveFirm, Name: testParticipant}, buildParticipantAdmission()}
		require.Equal(t, chain.ReasonNone, h.submitVote(keys, demotion...))
		require.Equal(t, settings, listSettings())
		require.Equal(t, chain.ReasonNone, h.submitVote(keys, append(promotion, demotion[0])...))
		require.Empty(t, listSettings())
	})
}

func TestMemberWithoutVolumeStoresOnlyPlainCancelsAndWithdraws(t *testing.T) {
	runUnderProtocolsV5AndV6(t, func(t *testing.T, h *harness, isV6 bool) {
		h.setQuota(firmA, "volume_per_second", 1024)
		h.setQuota(firmA, "volume_burst", 1024)
		require.Len(t, h.proposeBlock(h.signTransfers(1000)), 1)
		padded := h.prepareBatch(firmA, addApproval(h.chainID, firmA, h.buildKeyedCancel("padded"), firmB, 0))
		require.ErrorContains(t, h.CheckPending(padded, quota.Cost{}), "quota volume")
		require.Empty(t, h.proposeBlock(padded))
		require.Equal(t, isV6, h.checkProposal(padded) != nil)

		group, _, _ := h.buildTrade("17", 2)
		stop := h.prepareBatch(firmA, mustBuild(chain.BuildWithdraw(h.timeMs, firmA, group)), h.buildKeyedCancel("leg"))
		require.Equal(t, isV6, h.CheckPending(stop, quota.Cost{}) == nil)
		require.Equal(t, isV6, len(h.proposeBlock(stop)) == 1)
	})
}

func TestChangesStayWithinTheVolumeAndAnOverdraftThatKeepsRoomForARevocation(t *testing.T) {
	const burstBytes, overdraftBytes = 256 << 10, 512 << 10
	h := newSmallHarness(t, Options{})
	h.registerTestKeys()
	h.setQuota(firmA, "volume_per_second", 1024)
	h.setQuota(firmA, "volume_burst", burstBytes)
	storedBytes := 0
	for range 20 {
		for _, batch := range h.proposeBlock(h.signWithKey(1, h.buildInvalidChanges(1, chain.MaxPayloadBytes)...)) {
			storedBytes += len(batch.Encoded)
		}
	}
	require.InDelta(t, burstBytes+overdraftBytes, storedBytes, chain.MaxPayloadBytes)
	smallest := h.signWithKey(1, h.buildInvalidChanges(1, 1)...)
	require.ErrorContains(t, h.CheckPending(smallest, quota.Cost{}), "quota volume")
	revocation := h.signWithKey(0, h.buildOwnRevocation())
	require.NoError(t, h.CheckPending(revocation, quota.Cost{}))
	require.Len(t, h.proposeBlock(revocation), 1)
}

func TestPayerAtTheBoundOfProtocolV6OpensNoMoreHoldsToABusyPayee(t *testing.T) {
	runUnderProtocolsV5AndV6(t, func(t *testing.T, h *harness, isV6 bool) {
		tier := memoryTiers[0]
		require.EqualValues(t, tier.payeeCount, h.openHolds(accountB, int(tier.payeeCount), dayMs))
		records := recordWriter{tree: h.state.records}
		records.put(holdCountPrefix+firmA, chain.EncodeRecordInteger(tier.payerCount-1))
		for index := range keysPerHold {
			records.put(fmt.Sprint(holdByKeyPrefix, firmA, "/key-", index), "absent")
		}
		h.state.records = records.applyChanges() // As if it had the others to other payees.
		if isV6 {
			require.Zero(t, h.openHolds(accountB, 1, dayMs))
		} else {
			h.requireUnacceptable(h.prepareBatch(firmA, h.buildHold("hold", 1, dayMs)), "once some have ended")
		}
		require.Equal(t, 1, h.openHolds(accountC, 1, dayMs))
	})
}

func TestProposerCountsTheLookupsOfRefusedPreconditions(t *testing.T) {
	runUnderProtocolsV5AndV6(t, func(t *testing.T, h *harness, isV6 bool) {
		h.setQuota(firmA, "signer_block_operations", 4)
		first := h.prepareBatch(firmA, h.buildConditionalTransfer(firmA, "first", ""))
		second := h.prepareBatch(firmA, h.buildConditionalTransfer(firmA, "second", ""))
		require.Equal(t, isV6, len(h.proposeBlock(first, second)) == 2)
	})
}

func TestVoteForProtocolV6RequiresADiskBudget(t *testing.T) {
	activation := governance.Action{Kind: governance.ActivateProtocol, Value: chain.ProtocolV6, Height: 1000}
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	h.requireUnacceptable(h.prepareBatch(firmA, h.buildGovernance("direct", nil, activation)), "activate protocol 5 first")
	h.activateProtocol(chain.ProtocolV5)
	h.requireUnacceptable(h.prepareBatch(firmA, h.buildGovernance("alone", nil, activation)), "add set_quota")
	vote := h.buildGovernance("with a budget", nil, activation, buildQuotaAction("", quota.DiskBudget, 4*terabyte))
	require.Len(t, h.proposeBlock(h.prepareBatch(firmA, vote)), 1)
	require.Len(t, h.proposeBlock(h.prepareBatch(firmA, h.buildGovernance("repeated", nil, activation))), 1)
}

func TestActivationRewritesTheRecordsOfRolesAsANewChainHasThem(t *testing.T) {
	listMemberRecords := func(version uint32) []chain.StateEntry {
		genesis := ledgertest.NewGenesis(testFirmCount, 8)
		genesis.Parameters.ProtocolVersion = version
		h := newHarness(t, disk.NewMemory(), genesis, Options{})
		h.registerTestKeys()
		if version < chain.ProtocolV6 {
			h.activateProtocol(chain.ProtocolV6)
		}
		start, end := chain.GetMemberRange()
		return h.ListRecords(start, end, 100)
	}
	require.Equal(t, listMemberRecords(chain.ProtocolV6), listMemberRecords(chain.ProtocolV5))
}

func TestReturnedAmountIsALowerBoundAfterTheReturnPeriod(t *testing.T) {
	h := newSmallHarness(t, Options{})
	partial, whole := h.buildTransfer("partial", 2), h.buildTransfer("whole", 2)
	payments := []chain.Operation{h.buildTransfer("none", 2), partial, whole}
	for _, payment := range payments {
		h.requireReason(chain.ReasonNone, firmA, payment)
	}
	h.requireReason(chain.ReasonNone, firmB, h.buildReturn(partial, 1))
	h.requireReason(chain.ReasonNone, firmB, h.buildReturn(whole, 2))
	h.advanceTime(6 * dayMs)
	for _, payment := range payments {
		require.True(t, h.getPaymentState(firmA, payment.ID).IsReturnedAmountExact)
		require.Equal(t, chain.OutcomeConflict, h.submit(firmA, h.buildTransfer(payment.ID, 2)).Outcome) // It renews the ID.
	}
	h.advanceTime(2 * dayMs)
	for _, payment := range payments {
		require.Equal(t, payment == whole, h.getPaymentState(firmA, payment.ID).IsReturnedAmountExact, payment.ID)
	}
}
