package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func (f *fixture) buildNamedReturn(returnID, amount string) string {
	return buildReturn(f.GetTime().Add(-time.Minute), "<RtrId>"+returnID+"</RtrId>"+originalReference, amount)
}

// passRetention keeps the payee's client.
func (f *fixture) passRetention() {
	f.passTime(10 * day)
	f.useClient(1, nil)
}

func (f *fixture) commitTransfer(firmIndex int, debit, credit string, amount int64) {
	transfer := client.NewTransfer(debit, credit, amount, "EUR")
	transfer.CreatedAtMs = f.GetTime().UnixMilli()
	transfer.ID = client.GenerateID(transfer.CreatedAtMs)
	result := f.commitOperation(firmIndex, transfer)
	require.True(f.t, result.IsApplied(), result)
}

// listFoundPayments returns the side, kind and ID of each result of FindPayments.
func (f *fixture) listFoundPayments(reference string) (summaries []string) {
	search, err := f.newImporter().FindPayments(f.t.Context(), reference, f.options)
	require.NoError(f.t, err)
	for _, found := range search.Payments {
		summaries = append(summaries, fmt.Sprint(found.Entry.Cursor.Side, " ", found.Entry.Kind, " ", found.Entry.ID))
	}
	return summaries
}

func TestLateReturnsNeverExceedTheirOriginal(t *testing.T) {
	runWithFixture(t, "settled returns", func(f *fixture) {
		f.receivePayment()
		require.Equal(f.t, "settled", f.importText(f.buildNamedReturn("prompt", "0.2")))
		f.passRetention()
		require.Contains(f.t, f.importText(f.buildNamedReturn("large", "0.81")), "leave only 0.80 EUR")
		require.Contains(f.t, f.importText(buildReturn(f.GetTime().Add(-time.Minute), originalReference, "0.3")),
			"needs an RtrId")
		first := f.buildNamedReturn("first", "0.3")
		require.Equal(f.t, "settled", f.importText(first))
		require.Equal(f.t, "settled earlier", f.importText(first))
		require.Equal(f.t, possibleDuplicateText, f.importText(strings.Replace(first, "0.3", "0.1", 1)))

		f.passRetention() // The ledger forgets the first sequence key.
		f.moveToAnotherMachine()
		require.Equal(f.t, "settled earlier", f.importText(first))
		require.Contains(f.t, f.importText(f.buildNamedReturn("large", "0.51")), "leave only 0.50 EUR")
		require.Equal(f.t, "settled", f.importText(f.buildNamedReturn("second", "0.5")))
		require.Contains(f.t, f.importText(f.buildNamedReturn("third", "0.01")), "leave only 0.00 EUR")
		f.requireCredited(0)

		require.Equal(f.t, []string{"debit transfer second", "debit transfer first", "debit return prompt", "credit transfer 1"},
			f.listFoundPayments("1"))
		f.useClient(0, nil)
		require.Equal(f.t, []string{"credit transfer second", "credit transfer first", "credit return prompt", "debit transfer 1"},
			f.listFoundPayments("1"))
		require.Equal(f.t, []string{"credit return prompt"}, f.listFoundPayments("prompt"))
		search, err := f.newImporter().FindPayments(f.t.Context(), "1", f.options)
		require.NoError(f.t, err)
		require.Equal(f.t, f.findPosition("1"), search.Payments[0].Entry.Details.GetText(originalPositionElement))
	})
}

func TestConcurrentLateReturnsOfOneOriginalSettleOnce(t *testing.T) {
	for name, testCase := range map[string]struct{ secondID, expectedResult string }{
		"one RtrId": {"first", "settled earlier"}, "two RtrIds": {"second", possibleDuplicateText},
	} {
		runWithFixture(t, name, func(f *fixture) {
			f.receivePayment()
			f.passRetention()
			text := f.buildNamedReturn("first", "0.6")
			first := f.validate(text)
			f.moveToAnotherMachine()
			second := f.validate(strings.Replace(text, "first", testCase.secondID, 1))
			require.Equal(f.t, "settled", f.submitFile(first))
			require.Equal(f.t, testCase.expectedResult, f.submitFile(second))
			f.requireCredited(40)
			require.Equal(f.t, "settled", f.importText(f.buildNamedReturn("rest", "0.4")))
			f.requireCredited(0)
		})
	}
}

func TestFileHasOneLateReturnOfAnOriginal(t *testing.T) {
	runWithFixture(t, "two lines", func(f *fixture) {
		f.receivePayment()
		f.passRetention()
		text := f.buildNamedReturn("first", "0.6")
		transaction := text[strings.Index(text, "<TxInf>"):strings.Index(text, "</PmtRtr>")]
		text = buildMessage("PmtRtr", f.GetTime().Add(-time.Minute), transaction,
			strings.Replace(transaction, "first", "second", 1))
		require.Contains(f.t, f.importText(text), "import them in separate files")
	})
}

func TestFailedLateReturnLeavesItsAmountReturnable(t *testing.T) {
	runWithFixture(t, "insufficient funds", func(f *fixture) {
		f.receivePayment()
		f.passRetention()
		f.commitTransfer(1, creditAccount, "firm-002/account-0", ledgertest.OpeningBalance+100)
		require.Equal(f.t, "rejected insufficient_funds", f.importText(f.buildNamedReturn("first", "1")))
		f.commitTransfer(2, "firm-002/account-0", creditAccount, ledgertest.OpeningBalance+100)
		require.Equal(f.t, "settled", f.importText(f.buildNamedReturn("second", "1")))
		f.requireCredited(0)
	})
	runWithFixture(t, "hold", func(f *fixture) {
		f.receivePayment()
		timeMs := f.GetTime().UnixMilli()
		require.True(f.t, f.commitOperation(0, client.Operation{
			Kind: chain.KindRequireHolds, ID: client.GenerateID(timeMs), CreatedAtMs: timeMs, Credit: debitAccount,
		}).IsApplied())
		f.passRetention()
		require.Equal(f.t, "held", f.importText(f.buildNamedReturn("first", "1")))
		require.Contains(f.t, f.importText(f.buildNamedReturn("second", "1")), "leave only 0.00 EUR")
		f.passRetention()
		require.Equal(f.t, "held", f.importText(f.buildNamedReturn("second", "1")))
	})
}

func TestLateReturnStartsAtTheLedgersCutoff(t *testing.T) {
	runWithFixture(t, "shorter retention", func(f *fixture) {
		f.receivePayment()
		f.setRetention(day)
		f.advanceTime(2 * day)
		f.useClient(1, nil)
		require.Equal(f.t, "settled", f.importText(f.buildNamedReturn("late", "1")))
	})
	runWithFixture(t, "longer retention", func(f *fixture) {
		f.receivePayment()
		f.passRetention()
		f.setRetention(month)
		require.Equal(f.t, "settled", f.importText(f.buildNamedReturn("late", "1")))
	})
	apitest.RunSubtest(t, "view from before the cutoff", func(t *testing.T) {
		f := startXMLFixture(t)
		f.receivePayment()
		f.advanceTime(6 * day)
		f.useClient(1, nil)
		payments := f.newImporter()
		payments.config.MaxViewAge = month
		validateReturn := func() *File {
			file, err := payments.Validate(t.Context(), strings.NewReader(f.buildNamedReturn("late", "1")), f.options)
			require.NoError(t, err)
			return file
		}
		require.Empty(t, validateReturn().Problems)
		f.advanceTime(2 * day)
		_, err := f.config.Client.GetCommit(t.Context(), 0)
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(validateReturn().Problems), "try again shortly")
	})
}

func TestLateReturnsAreCountedWithoutTheirBlindingKey(t *testing.T) {
	runWithFixture(t, "replaced key", func(f *fixture) {
		f.receivePayment()
		position := f.findPosition("1")
		f.passRetention()
		importReturn := func(key *client.PrivateKey, returnID, amount string) string {
			f.publishEncryptionKey(1, key)
			f.useClient(1, func(config *client.Config) { config.EncryptionKeys = []*client.PrivateKey{key} })
			f.declareRulesOf(1, 0)
			f.moveToAnotherMachine()
			return f.importText(strings.Replace(f.buildNamedReturn(returnID, amount), "</OrgnlTxId>",
				"</OrgnlTxId><OrgnlClrSysRef>"+position+"</OrgnlClrSysRef>", 1))
		}
		require.Equal(f.t, "settled", importReturn(encryptionKey, "first", "0.6"))
		require.Contains(f.t, importReturn(ledgertest.DeriveKey("second"), "second", "0.5"), "leave only 0.40 EUR")
	})
}

// findPosition returns the HEIGHT-INDEX of the oldest payment with reference.
func (f *fixture) findPosition(reference string) string {
	search, err := f.newImporter().FindPayments(f.t.Context(), reference, f.options)
	require.NoError(f.t, err)
	position := search.Payments[len(search.Payments)-1].Position
	return fmt.Sprintf("%d-%d", position.Height, position.Index)
}

func TestLateReturnOfALegOrHoldSubtractsEarlierReturns(t *testing.T) {
	for _, kind := range []string{"leg", "hold"} {
		runWithFixture(t, kind, func(f *fixture) {
			options := f.options
			f.options.IsAtomic = kind == "leg"
			f.options.IsHeld = kind == "hold"
			f.options.HoldLifetime = time.Hour
			require.Contains(f.t, []string{"settled", "held"}, f.importText(f.buildPayment("a", transactionID, "1")))
			if f.options = options; kind == "hold" {
				f.answerHold("1", func(hold client.Operation) (client.Operation, error) {
					timeMs := f.GetTime().UnixMilli()
					return chain.BuildAccept(client.GenerateID(timeMs), timeMs, hold)
				})
			}
			f.useClient(1, nil)
			require.Equal(f.t, "settled", f.importText(f.buildNamedReturn("prompt", "0.2")))
			f.passRetention()
			require.Contains(f.t, f.importText(f.buildNamedReturn("large", "0.81")), "leave only 0.80 EUR")
			require.Equal(f.t, "settled", f.importText(f.buildNamedReturn("rest", "0.8")))
			f.requireCredited(0)
		})
	}
}

func TestReturnsOnBothSidesOfTheCutoffSettleOnce(t *testing.T) {
	runWithFixture(t, "validated before the cutoff", func(f *fixture) {
		f.receivePayment()
		f.advanceTimeAsPayee(6 * day)
		prompt := f.prepareText(f.buildNamedReturn("prompt", "1"))
		f.advanceTimeAsPayee(2 * day)
		require.Equal(f.t, "settled", f.importText(f.buildNamedReturn("late", "1")))
		require.Equal(f.t, chain.ReasonUnknownOriginal, f.commitOperation(1, prompt[0]).Reason)
		f.requireCredited(0)
	})
}
