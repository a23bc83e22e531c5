package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

const originalReference = "<OrgnlTxId>1</OrgnlTxId>"

// receivePayment settles the 1 EUR that originalReference names, and switches to the payee's client.
func (f *fixture) receivePayment(hasPublicMemos bool) {
	require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
	f.usePayeeClient(hasPublicMemos)
}

func (f *fixture) usePayeeClient(hasPublicMemos bool) {
	f.useClient(1, func(config *client.Config) { config.PublicMemos = hasPublicMemos })
}

func changeMessageID(text string) string { return strings.Replace(text, "<MsgId>m<", "<MsgId>n<", 1) }

func TestPublicPartialReturnIsRepeatedOnlyByItsOwnMessage(t *testing.T) {
	for _, isForwardDated := range []bool{false, true} {
		runForEachProtocol(t, fmt.Sprint("forward-dated ", isForwardDated), func(f *fixture) {
			f.receivePayment(true)
			createdAt := f.getTime()
			references := originalReference
			if isForwardDated {
				references += "<IntrBkSttlmDt>" + createdAt.Add(2*day).UTC().Format(time.DateOnly) + "</IntrBkSttlmDt>"
			}
			f.advanceTime(3 * day)
			f.usePayeeClient(true)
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
			f.usePayeeClient(true)
			require.Equal(f.t, "settled earlier", f.importText(text))
			f.requireCredited(60)
		})
	}
}

func TestCancelledPublicReturnIsPaidWithAnAddedReturnID(t *testing.T) {
	runForEachProtocol(t, "whole amount", func(f *fixture) {
		f.receivePayment(true)
		createdAt := f.getTime()
		cancel := client.Operation{
			Kind: client.KindCancel, ID: identity.DeriveReturnID("firm-000", "1", 100), CreatedAtMs: createdAt.UnixMilli(),
		}
		require.Equal(f.t, client.OutcomeCancelled, f.commitOperation(1, cancel).Outcome)
		text := buildReturn(createdAt, originalReference, "1")
		require.Equal(f.t, "cancelled earlier", f.importText(text))
		require.Equal(f.t, "settled", f.importText(buildReturn(createdAt, "<RtrId>r</RtrId>"+originalReference, "1")))
		require.Equal(f.t, "cancelled earlier", f.importText(text))
		f.requireCredited(0)
	})
}

func TestFailureOfAReturnIsFinalAfterItsReissueWithAReturnID(t *testing.T) {
	for _, hasPublicMemos := range []bool{false, true} {
		runForEachProtocol(t, fmt.Sprint("public memos ", hasPublicMemos), func(f *fixture) {
			const otherAccount = "firm-002/account-0"
			transferBalance := func(firmIndex int, debit, credit string) {
				transfer := client.NewTransfer(debit, credit, ledgertest.OpeningBalance+100, "EUR")
				require.Equal(f.t, client.OutcomeSettled, f.commitOperation(firmIndex, transfer).Outcome)
			}
			f.receivePayment(hasPublicMemos)
			transferBalance(1, creditAccount, otherAccount)
			text := buildReturn(f.getTime(), originalReference, "0.4")
			require.Equal(f.t, "rejected insufficient_funds", f.importText(text))
			require.Equal(f.t, "conflict", f.importText(changeMessageID(text)))
			transferBalance(2, otherAccount, creditAccount)
			reissued := buildReturn(f.getTime(), "<RtrId>r</RtrId>"+originalReference, "0.4")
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
}

func TestReturnThatIsWithdrawnAfterAFormWithAReturnIDIsAPossibleDuplicate(t *testing.T) {
	runForEachProtocol(t, "prepared", func(f *fixture) {
		f.receivePayment(false)
		text := buildReturn(f.getTime(), originalReference, "0.4")
		prepared := f.prepareText(text)[0]
		require.Equal(f.t, "settled", f.importText(buildReturn(f.getTime(), "<RtrId>r</RtrId>"+originalReference, "0.4")))
		cancel := client.Operation{Kind: client.KindCancel, ID: prepared.ID, CreatedAtMs: prepared.CreatedAtMs}
		require.Equal(f.t, client.OutcomeCancelled, f.commitOperation(1, cancel).Outcome)
		require.NotEqual(f.t, client.OutcomeSettled, f.commitOperation(1, prepared).Outcome)
		require.Equal(f.t, "conflict possible_duplicate", f.importText(text))
	})
}

// commitPublicReturnWithoutOffset settles a partial return with its CreDtTm as the creation time, as earlier releases
// did, and returns its file.
func commitPublicReturnWithoutOffset(t *testing.T) (*fixture, string) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV3})
	f.receivePayment(true)
	createdAt := f.getTime().Truncate(time.Second)
	text := buildReturn(createdAt, originalReference, "0.4")
	file := f.validate(text)
	instructions, err := file.listInstructions()
	require.NoError(t, err)
	instructions[0].submittedAtMs = createdAt.UnixMilli()
	operation, err := file.buildOperation(instructions[0])
	require.NoError(t, err)
	require.NoError(t, file.options.Journal.Close())
	require.Equal(t, chain.OutcomeSettled, f.commitOperation(1, operation).Outcome)
	return f, text
}

func TestPublicPartialReturnOfAnEarlierReleaseDoesNotAnswerForAnotherMessage(t *testing.T) {
	f, text := commitPublicReturnWithoutOffset(t)
	for range 2 {
		require.Equal(t, possibleDuplicate, f.importText(changeMessageID(text)))
	}
	f.advanceTime(month)
	f.usePayeeClient(true)
	for range 2 {
		require.NotRegexp(t, "^settled", f.importText(changeMessageID(text)))
		f.moveToAnotherMachine()
	}
	f.requireCredited(60)
}
