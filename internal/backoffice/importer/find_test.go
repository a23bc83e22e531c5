package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// findText describes the payments that a search for reference finds, newest first.
func (f *fixture) findText(reference string) string {
	search, err := f.newImporter().FindPayments(f.t.Context(), reference)
	require.NoError(f.t, err)
	var descriptions []string
	for _, found := range search.Payments {
		descriptions = append(descriptions, strings.TrimSpace(found.Entry.Kind.String()+" "+found.GetState()+" "+found.Reason))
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
		for _, memo := range []string{memo, fmt.Sprintf("wickerline copy with TxId hash %x", chain.ComputeIDKey("firm-000", "2"))} {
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
