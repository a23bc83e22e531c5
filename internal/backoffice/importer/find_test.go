package importer

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// findText describes the payments that a search for reference finds, newest first.
func (f *fixture) findText(reference string) string {
	search, err := f.newImporter().FindPayments(f.t.Context(), reference, f.options)
	require.NoError(f.t, err)
	var descriptions []string
	for _, found := range search.Payments {
		descriptions = append(descriptions,
			strings.TrimSpace(found.Entry.Kind.String()+" "+found.GetState()+" "+found.Reason))
	}
	return strings.Join(descriptions, ", ")
}

func TestOnlyListedOutcomesAreFinal(t *testing.T) {
	position := client.Position{Height: 1}
	for _, status := range []Status{
		{Outcome: outcomeUnknown, Position: position}, {Outcome: "a new outcome", Position: position},
		{Outcome: OutcomeRefused, Position: position}, {Outcome: OutcomeSettled}, {Outcome: OutcomeCancelled},
		{Outcome: OutcomeConflict, Reason: "a new reason", Position: position},
	} {
		require.Equal(t, StateUnknown, status.GetState(), status)
		require.False(t, status.IsFinal(), status)
	}
}

func TestMemoInTheFormOfACopyBlocksNoOtherPayment(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		memo := "wickerline copy with UETR " + firstUETRText
		require.Equal(t, "settled", f.importText(strings.Replace(f.buildPayment("a", transactionID, "1"), "Fee", memo, 1)))
		hashMemo := fmt.Sprintf("wickerline copy with TxId hash %x", chain.ComputeIDKey("firm-000", "2"))
		for _, memo := range []string{memo, hashMemo} {
			public := client.NewTransfer(debitAccount, creditAccount, 1<<40, "EUR")
			public.Memo = memo
			require.Equal(t, client.OutcomeRejected, f.commitOperation(0, public).Outcome)
		}
		require.Empty(t, f.findText(firstUETRText))
		require.Equal(t, "settled", f.importText(f.buildPayment("b", secondTransactionID+firstUETR, "2")))
	})
}

func TestSearchFindsAPaymentBehindAnyNumberOfConflicts(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		hold := client.NewHold(debitAccount, creditAccount, 1, "EUR", time.Hour)
		for range maxFoundPayments + 10 {
			f.commitOperation(0, hold)
			hold.ExpiresAtMs++
		}
		f.answerHold(hold.ID, client.NewAccept)
		require.Equal(t, "hold settled", f.findText(hold.ID))
	})
}

func TestSearchFindsAReturnThatWasIndexedWithoutTheKey(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.publishEncryptionKey(0, encryptionKey)
		f.useClient(0, addEncryptionKey)
		require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
		payment, err := f.config.Client.GetPayment(t.Context(), "firm-000", firstUETRText)
		require.NoError(t, err)
		refund, err := client.NewReturn(payment, 100)
		require.NoError(t, err)
		require.True(t, f.commitOperation(1, refund).IsApplied())
		// The first machine has had the key before, and the second never.
		for range 2 {
			f.useClient(0, nil)
			f.runIndex()
			f.useClient(0, addEncryptionKey)
			require.Equal(t, "return settled, transfer settled", f.findText("1"))
			f.moveToAnotherMachine()
		}
	})
}

// describeState returns the state of identifier, with its reason.
func (f *fixture) describeState(identifier string) string {
	found, err := f.newImporter().FindState(f.t.Context(), identifier, f.options)
	require.NoError(f.t, err)
	return strings.TrimSpace(found.GetState() + " " + found.Reason)
}

// startIndexAtSnapshot moves f to a new machine, whose firm accepts that the index lacks the earlier blocks.
func (f *fixture) startIndexAtSnapshot() {
	f.moveToAnotherMachine()
	f.CommitBlock()
	index := f.openIndex()
	defer index.Close()
	require.NoError(f.t, index.StartAtSnapshot(bytes.NewReader(f.Validators[0].ExportSnapshot()), f.Genesis))
	f.options.AcceptedUntilMs = index.GetState().StartMs
}

func TestIndexFromASnapshotRepeatsFinalResultsAndInventsNone(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		text := buildFile(1) + buildRow("large", time.Now(), debitAccount, creditAccount, unfundedAmount+",EUR")
		held := f.buildPayment("a", transactionID, "1")
		require.Equal(t, "settled, "+unfundedText, f.importText(text))
		f.options.IsHeld, f.options.HoldLifetime = true, day
		require.Equal(t, "held", f.importText(held))
		f.startIndexAtSnapshot()
		for range 3 {
			require.Equal(t, possibleDuplicateText, f.importText(held))
		}
		f.options.IsHeld = false
		for range 3 {
			require.Equal(t, "settled earlier, "+unfundedText+" earlier", f.importText(text))
		}
		require.Equal(t, "transfer settled", f.findText("row-0"))
		require.Equal(t, "transfer failed insufficient_funds", f.findText("large"))
		f.options.AcceptedUntilMs = 0
		require.Equal(t, "transfer unknown incomplete_history", f.findText("large"))
	})
}

func TestFinalConflictOutlastsEveryDeclaration(t *testing.T) {
	for _, rules := range []chain.IdentifierRules{
		chain.TxIDIsUniquePerDate, chain.TxIDMayRepeat | chain.EndToEndIDIsUnique,
	} {
		runWithFixture(t, fmt.Sprint("rules ", rules), func(f *fixture) {
			unfunded := strings.Replace(f.buildDatedPayment(transactionID, 2*day), "0.25", unfundedAmount, 1)
			require.Equal(f.t, unfundedText, f.importText(unfunded))
			require.Equal(f.t, "conflict", f.importText(changeCustomer(f.buildDatedPayment(transactionID, day))))
			f.declareRules(rules)
			f.passTime(time.Hour)
			f.moveToAnotherMachine()
			require.Equal(f.t, "conflict", f.importText(changeCustomer(f.buildDatedPayment(transactionID, day+time.Hour))))
			other := strings.Replace(f.buildDatedPayment(transactionID, 3*day), "customer-a", "customer-c", 1)
			require.Equal(f.t, "settled", f.importText(other))
		})
	}
}

func TestWithdrawalOutlastsADeclaration(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.declareRules(chain.TxIDIsUniquePerDate)
		text := f.buildDatedPayment(transactionID, day)
		require.NoError(t, f.withdrawPrepared(f.prepareText(text)))
		f.declareRules(0)
		require.Regexp(t, "^cancelled", f.importText(text))
	})
}

func TestBindingCancelsNoIdentifierThatHasPaid(t *testing.T) {
	for _, age := range []time.Duration{time.Hour, month} {
		runWithFixture(t, fmt.Sprint(age), func(f *fixture) {
			t, createdAt := f.t, f.GetTime()
			require.Equal(t, "settled", f.importText(buildCreditTransfer(createdAt, firstUETR, "")))
			require.Equal(t, "settled", f.importText(buildCreditTransfer(createdAt, secondTransactionID, "")))
			f.passTime(age)
			require.Equal(t, "settled earlier", f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
			require.Equal(t, possibleDuplicateText, f.importText(f.buildPayment("b", "<TxId>3</TxId>"+firstUETR, "1")))
			require.Equal(t, "settled earlier",
				f.importText(buildCreditTransfer(createdAt, secondTransactionID+secondUETR, "")))
			receipt, err := f.config.Client.GetOperationStatus(t.Context(),
				client.LookupKey{Signer: "firm-000", ID: firstUETRText})
			require.True(t, errors.Is(err, client.ErrPruned) || err == nil && receipt.Result.IsApplied(), err)
			f.moveToAnotherMachine()
			require.Equal(t, "settled", f.describeState(firstUETRText))
			for _, identifier := range []string{"1", "3", secondUETR[6:42]} {
				require.Equal(t, "unknown possible_duplicate", f.describeState(identifier), identifier)
			}
			require.Equal(t, "settled earlier", f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
			f.requireCredited(50)
		})
	}
}

func TestBindingWhoseOriginalTheIndexLacksIsNoFailure(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		createdAt, complete := f.GetTime(), f.machine
		require.Equal(t, "settled", f.importText(buildCreditTransfer(createdAt, transactionID, "")))
		f.passTime(month)
		f.startIndexAtSnapshot()
		partial := f.machine
		f.machine = complete
		require.Equal(t, "settled earlier", f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
		f.machine = partial
		require.Equal(t, possibleDuplicateText, f.importText(buildCreditTransfer(createdAt, firstUETR, "")))
		require.Equal(t, "cancel unknown", f.findText(firstUETRText))
	})
}

func TestWithdrawalOfAForgottenPaymentSendsNoCancel(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		prepared := f.prepareText(buildFile(2))
		require.True(t, f.commitOperation(0, prepared[0]).IsApplied())
		f.passTime(month)
		withdrawal, err := f.newImporter().BuildWithdrawal(t.Context(), prepared, false)
		require.NoError(t, err)
		require.Contains(t, withdrawal.Settled, "row-0")
		require.Len(t, withdrawal.Cancels, 1)
		require.Equal(t, "row-1", withdrawal.Cancels[0].ID)
	})
}

func TestWithdrawalCancelsNothingThatAMissingBlockMayHavePaid(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		prepared := f.prepareText(buildFile(1))
		require.True(t, f.commitOperation(0, prepared[0]).IsApplied())
		f.passTime(month)
		f.startIndexAtSnapshot()
		for _, isAccepted := range []bool{false, true} {
			withdrawal, err := f.newImporter().BuildWithdrawal(t.Context(), prepared, isAccepted)
			require.NoError(t, err)
			result := f.commitOperation(0, withdrawal.Cancels[0])
			require.Equal(t, !isAccepted, result.Reason == chain.ReasonHistoryNotChecked, result)
		}
	})
}

func TestLateBindingTreatsAPaymentAsForgotten(t *testing.T) {
	v := &view{retention: 7 * day, cutoffMs: 1, readAt: time.Now(), scheme: identity.Scheme{Firm: "firm-000"}}
	i := &instruction{identifiers: identity.Identifiers{LookupKeys: v.scheme.ListLookupKeys("new", firstUETRText)}}
	cancel := client.Operation{Kind: chain.KindCancel, ID: "new", Keys: chain.IdempotencyKeys{firstUETRText}}
	found := resolution{paidMask: 1 << 1, paidAtMs: day.Milliseconds()}
	require.Equal(t, cancel, v.hidePaidIdentifiers(cancel, i, found))
	v.readAt = v.readAt.Add(-day)
	require.True(t, chain.IsLinkKey(v.hidePaidIdentifiers(cancel, i, found).Keys[0]))
}

func TestLegOfACancelledGroupIsCancelledOnlyOnceItCannotPay(t *testing.T) {
	for _, version := range []uint32{chain.ProtocolV4, chain.ProtocolV5} {
		apitest.RunSubtest(t, fmt.Sprint("protocol ", version), func(t *testing.T) {
			f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: version})
			text := buildFile(1)
			leg := f.buildKeylessPayment(text, true)
			addAlias := func() { leg.Alias = buildPlainCancel(leg.ID, 0).Alias }
			if version == chain.ProtocolV5 {
				addAlias()
			}
			sendGroup := func(id string) client.Result {
				nowMs, _ := chain.ParseGeneratedID(id)
				group, err := chain.BuildGroup(id, nowMs, nowMs+day.Milliseconds(), []client.Operation{leg})
				require.NoError(t, err)
				return f.commitOperation(0, group)
			}
			createdAtMs := f.GetTime().UnixMilli()
			groupID := client.GenerateID(createdAtMs)
			f.commitOperation(0, client.Operation{Kind: chain.KindCancel, ID: groupID, CreatedAtMs: createdAtMs})
			require.Equal(t, client.OutcomeCancelled, sendGroup(groupID).Outcome)
			before, imported, after := "", "settled", "transfer settled"
			if version == chain.ProtocolV4 { // An earlier release has reported the leg as cancelled.
				f.activateProtocol(chain.ProtocolV5)
				addAlias()
				before, imported, after = "transfer unknown", "cancelled earlier", "transfer failed"
			}
			require.Equal(t, before, f.findText(leg.ID))
			require.Equal(t, imported, f.importText(text))
			require.Equal(t, after, f.findText(leg.ID))
			require.Equal(t, chain.ReasonLegIDUsed, sendGroup(client.GenerateID(f.GetTime().UnixMilli())).Reason)
		})
	}
}

func TestRowWithARepeatableTransactionIDAsItsIDIsNotReportedAsThatPayment(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.declareRules(chain.TxIDMayRepeat)
		createdAt := f.GetTime()
		require.Equal(t, "settled", f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
		row := buildRow("1", createdAt, debitAccount, creditAccount, "0.25,EUR,Fee")
		require.Equal(t, possibleDuplicateText, f.importText(strings.Replace(csvHeader, "\n", ",memo\n", 1)+row))
		require.Equal(t, "unknown", f.describeState("1"))
	})
}

func TestRejectedGroupKeepsItsReasonAfterItsBlockIsPruned(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{Store: blocklog.Options{SegmentBytes: 1}})
		f.options.IsAtomic = true
		text := buildFile(1) + buildRow("large", time.Now(), debitAccount, creditAccount, unfundedAmount+",EUR")
		require.Equal(t, unfundedText+", "+unfundedText, f.importText(text))
		f.CommitBlock()
		indexedHeight := f.CommitBlock().Header.Height
		f.runIndex()
		for _, validator := range f.Validators {
			require.NoError(t, validator.Store.Prune(indexedHeight))
		}
		f.useClient(0, nil)
		require.Equal(t, unfundedText+" earlier, "+unfundedText+" earlier", f.importText(text))
		require.Equal(t, "transfer failed insufficient_funds", f.findText("row-0"))
	})
}

func TestReleaseOfHoldsEndsOnlyWhenTheyHave(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.options.IsHeld, f.options.HoldLifetime = true, day
		require.Equal(t, "held", f.importText(buildFile(1)))
		f.startIndexAtSnapshot()
		suspensions := []client.Suspension{{Member: "firm-001", Scope: chain.ScopeAll}}
		_, err := f.newImporter().ReleaseHolds(t.Context(), suspensions, chain.KeyRole{})
		require.ErrorContains(t, err, "the reject is rejected", "the payee is not suspended yet")
		f.commitChange(nil,
			governance.Action{Kind: governance.Suspend, Name: "firm-001", Scope: chain.ScopeAll, Reason: "test"})
		outcomeCounts, err := f.newImporter().ReleaseHolds(t.Context(), suspensions, chain.KeyRole{})
		require.NoError(t, err)
		require.Equal(t, map[string]int{"released": 1}, outcomeCounts)
	})
}
