package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

const originalReference = "<OrgnlTxId>1</OrgnlTxId>"

// receivePayment settles the 1 EUR that originalReference names, and switches to the payee's client.
func (f *fixture) receivePayment() {
	require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
	f.useClient(1, nil)
}

func changeMessageID(text string) string { return strings.Replace(text, "<MsgId>m<", "<MsgId>n<", 1) }

func TestPartialReturnIsRepeatedOnlyByItsOwnMessage(t *testing.T) {
	for _, isForwardDated := range []bool{false, true} {
		runWithFixture(t, fmt.Sprint("forward-dated ", isForwardDated), func(f *fixture) {
			f.receivePayment()
			createdAt := f.GetTime()
			references := originalReference
			if isForwardDated {
				references += "<IntrBkSttlmDt>" + createdAt.Add(2*day).UTC().Format(time.DateOnly) + "</IntrBkSttlmDt>"
			}
			f.advanceTime(3 * day)
			f.useClient(1, nil)
			text := buildReturn(createdAt, references, "0.4")
			require.Equal(f.t, "settled", f.importText(text))
			for range 2 {
				for _, delay := range []time.Duration{0, time.Minute} {
					second := changeMessageID(buildReturn(createdAt.Add(delay), references, "0.4"))
					require.Equal(f.t, "conflict possible_duplicate", f.importText(second))
					require.Equal(f.t, "settled earlier", f.importText(text))
				}
				f.moveToAnotherMachine()
			}
			f.advanceTime(month)
			f.useClient(1, nil)
			require.Equal(f.t, "settled earlier", f.importText(text))
			f.requireCredited(60)
		})
	}
}

func TestCancelledReturnIsPaidWithAnAddedReturnID(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.receivePayment()
		createdAt := f.GetTime()
		cancel := client.Operation{
			Kind: client.KindCancel, ID: identity.DeriveReturnID("firm-000", "1", 100),
			CreatedAtMs: createdAt.UnixMilli(),
		}
		require.Equal(t, client.OutcomeCancelled, f.commitOperation(1, cancel).Outcome)
		text := buildReturn(createdAt, originalReference, "1")
		require.Equal(t, "cancelled earlier", f.importText(text))
		require.Equal(t, "settled", f.importText(buildReturn(createdAt, "<RtrId>r</RtrId>"+originalReference, "1")))
		require.Equal(t, "cancelled earlier", f.importText(text))
		f.requireCredited(0)
	})
}

func TestFailureOfAReturnIsFinalAfterItsReissueWithAReturnID(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		const otherAccount = "firm-002/account-0"
		transferBalance := func(firmIndex int, debit, credit string) {
			transfer := client.NewTransfer(debit, credit, ledgertest.OpeningBalance+100, "EUR")
			require.Equal(f.t, client.OutcomeSettled, f.commitOperation(firmIndex, transfer).Outcome)
		}
		f.receivePayment()
		transferBalance(1, creditAccount, otherAccount)
		text := buildReturn(f.GetTime(), originalReference, "0.4")
		require.Equal(f.t, "rejected insufficient_funds", f.importText(text))
		require.Equal(f.t, "conflict", f.importText(changeMessageID(text)))
		transferBalance(2, otherAccount, creditAccount)
		reissued := buildReturn(f.GetTime(), "<RtrId>r</RtrId>"+originalReference, "0.4")
		require.Equal(f.t, "settled", f.importText(reissued))
		for range 2 {
			require.Equal(f.t, "rejected insufficient_funds earlier", f.importText(text))
			require.Equal(f.t, "conflict", f.importText(changeMessageID(text)))
			require.Equal(f.t, "settled earlier", f.importText(reissued))
			f.moveToAnotherMachine()
		}
		f.requireCredited(60)
	})
}

func TestConflictOfAReturnWithoutAnIDIsFinalAfterALaterReturn(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.receivePayment()
		importReturn := func(returnID string) string {
			return f.importText(buildReturn(f.GetTime(), returnID+originalReference, "0.4"))
		}
		withdrawal := client.NewTransfer(creditAccount, "firm-002/account-0", ledgertest.OpeningBalance+100, "EUR")
		f.commitOperation(1, withdrawal)
		require.Equal(t, unfundedText, importReturn("<RtrId>r</RtrId>"))
		require.Equal(t, "conflict", importReturn(""))
		f.commitOperation(2, client.NewTransfer(withdrawal.Credit, creditAccount, 100, "EUR"))
		require.Equal(t, "settled", importReturn("<RtrId>s</RtrId>"))
		require.Equal(t, "conflict", importReturn(""))
	})
}

func TestReturnThatIsWithdrawnAfterAFormWithAReturnIDIsAPossibleDuplicate(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.receivePayment()
		text := buildReturn(f.GetTime(), originalReference, "0.4")
		prepared := f.prepareText(text)[0]
		require.Equal(t, "settled", f.importText(buildReturn(f.GetTime(), "<RtrId>r</RtrId>"+originalReference, "0.4")))
		cancel := buildPlainCancel(prepared.ID, prepared.CreatedAtMs)
		require.Equal(t, client.OutcomeCancelled, f.commitOperation(1, cancel).Outcome)
		require.NotEqual(t, client.OutcomeSettled, f.commitOperation(1, prepared).Outcome)
		require.Equal(t, "conflict possible_duplicate", f.importText(text))
	})
}
