package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

const (
	possibleDuplicateText = "conflict possible_duplicate"
	secondTransactionID   = "<TxId>2</TxId>"
	unfundedAmount        = "20000"
	unfundedText          = "rejected insufficient_funds"
)

// runWithFixture runs test on a chain of its own, in parallel.
func runWithFixture(t *testing.T, name string, test func(*fixture)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		apitest.RunInVirtualTime(t, func(t *testing.T) { test(startXMLFixture(t)) })
	})
}

func changeMemo(text string) string { return strings.Replace(text, "Fee", "Annual fee", 1) }

func changeCustomer(text string) string { return strings.Replace(text, "customer-a", "customer-b", 1) }

func changeAmount(text string) string { return strings.Replace(text, "0.25", "0.26", 1) }

func buildDate(instant time.Time) string {
	return "<IntrBkSttlmDt>" + instant.UTC().Format(time.DateOnly) + "</IntrBkSttlmDt>"
}

func (f *fixture) buildDatedPayment(identifiers string, age time.Duration) string {
	return buildCreditTransfer(f.GetTime().Add(-time.Minute).UTC(), identifiers, buildDate(f.GetTime().Add(-age)))
}

// formPair is two files whose payments share an identifier. isEqual means that the second gets the first's result.
type formPair struct {
	name, first, second string
	isEqual             bool
}

func listFormPairs(now time.Time) []formPair {
	later := now.Add(5 * time.Second)
	yesterday := now.Add(-day)
	build := func(identifiers string) string { return buildCreditTransfer(now, identifiers, "") }
	buildCSV := func(id string, createdAt time.Time) string {
		return csvHeader + buildRow(id, createdAt, debitAccount, creditAccount, "0.25,EUR")
	}
	plain := build(transactionID)
	both := build(transactionID + firstUETR)
	dated := buildCreditTransfer(now, transactionID, buildDate(yesterday))
	redated := strings.Replace(buildCreditTransfer(later, transactionID, buildDate(yesterday)), ">m<", ">n<", 1)
	removeEndToEndID := strings.NewReplacer("customer-a", "NOTPROVIDED").Replace
	upperCaseRow := buildCSV(strings.ToUpper(firstUETRText), now)
	return []formPair{
		{"same file", both, both, true},
		{"UETR added", plain, both, true},
		{"UETR removed", both, plain, true},
		{"TxId added", build(firstUETR), both, true},
		{"TxId removed", both, build(firstUETR), true},
		{"UETR on the next day", buildCreditTransfer(yesterday, firstUETR, ""), build(firstUETR), true},
		{"regenerated with its settlement date", dated, redated, true},
		{"regenerated without an EndToEndId", removeEndToEndID(dated), removeEndToEndID(redated), false},
		{"regenerated without a date", plain, buildCreditTransfer(later, transactionID, ""), false},
		{"another settlement date", buildCreditTransfer(now, transactionID, buildDate(now.Add(-2*day))), dated, false},
		{"another customer", plain, changeCustomer(plain), false},
		{"another amount", plain, changeAmount(plain), false},
		{"another creditor", plain, buildCreditTransfer(now, transactionID, "<Cdtr><Nm>Other</Nm></Cdtr>"), false},
		{"another TxId", both, build(secondTransactionID + firstUETR), false},
		{"new UETR", both, build(transactionID + secondUETR), false},
		{"new UETR and text", both, changeMemo(build(transactionID + secondUETR)), false},
		{"new UETR and amount", both, changeAmount(build(transactionID + secondUETR)), false},
		{"added UETR and another EndToEndId", plain, changeCustomer(both), false},
		{"row of the next day", buildCSV("rent", yesterday), buildCSV("rent", now), false},
		{"row, then its ID as a TxId", buildCSV("1", now), both, false},
		{"TxId, then a row", both, buildCSV("1", now), false},
		{"row in upper case, then its UETR", upperCaseRow, both, false},
		{"UETR, then a row in upper case", both, upperCaseRow, false},
	}
}

// TestSharedIdentifierIsPaidOnce submits the second file from another machine, which has validated it before or after
// the first was paid. The ledger remembers that payment, or has forgotten it.
func TestSharedIdentifierIsPaidOnce(t *testing.T) {
	for _, pair := range listFormPairs(apitest.StartTime.Add(-time.Minute)) {
		for _, mode := range []string{"later", "forgotten", "concurrent", "concurrent hold", "concurrent group"} {
			runWithFixture(t, pair.name+", "+mode, func(f *fixture) {
				expected := possibleDuplicateText
				if pair.isEqual {
					expected = "settled earlier"
				}
				f.options.IsHeld = mode == "concurrent hold"
				f.options.IsAtomic = mode == "concurrent group"
				concurrent := f.validate(pair.second)
				f.moveToAnotherMachine()
				f.options.IsHeld = false
				require.Equal(f.t, "settled", f.importText(pair.first))
				if mode == "forgotten" {
					f.passTime(month)
				} else if mode != "later" {
					require.Equal(f.t, expected, f.submitFile(concurrent))
				}
				for range 2 {
					f.moveToAnotherMachine()
					require.Equal(f.t, expected, f.importText(pair.second))
					require.Equal(f.t, "settled earlier", f.importText(pair.first))
				}
				f.requireCredited(25)
			})
		}
	}
}

func TestNewExportOfAPaidPaymentIsNotSentAtAnyLaterTime(t *testing.T) {
	for _, delay := range []time.Duration{6*day + time.Hour, month} {
		runWithFixture(t, delay.String(), func(f *fixture) {
			require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
			f.passTime(delay)
			export := f.buildPayment("a", transactionID+secondUETR, "1")
			require.Empty(f.t, f.prepareText(export))
			for _, f.options.IsAtomic = range []bool{false, true} {
				require.Equal(f.t, possibleDuplicateText, f.importText(export))
				require.Equal(f.t, possibleDuplicateText, f.importText(f.buildPayment("a", transactionID, "1")))
			}
			f.requireCredited(100)
		})
	}
}

func TestResultBindsEveryIdentifierOfItsFile(t *testing.T) {
	both := transactionID + firstUETR
	for _, forms := range [][]string{
		{transactionID, both, firstUETR}, {firstUETR, both, transactionID},
		{both, transactionID + secondUETR, secondUETR},
		{transactionID, both, secondTransactionID + firstUETR, secondTransactionID},
	} {
		for amount, expected := range map[string]string{"1": "^(settled earlier|conflict possible_duplicate)$",
			unfundedAmount: "^(" + unfundedText + " earlier|conflict)$"} {
			for _, delay := range []time.Duration{0, month} {
				runWithFixture(t, fmt.Sprint(forms, amount, delay), func(f *fixture) {
					require.Regexp(f.t, "^(settled|"+unfundedText+")$",
						f.importText(f.buildPayment("a", forms[0], amount)))
					results := make(map[string]string)
					for _, form := range forms[1:] {
						f.passTime(delay)
						f.moveToAnotherMachine()
						text := f.buildPayment("a", form, amount)
						results[text] = f.importText(text)
						require.Regexp(f.t, expected, results[text])
					}
					for text, result := range results {
						require.Equal(f.t, result, f.importText(text))
					}
				})
			}
		}
	}
}

func TestLaterDuplicateDoesNotChangeAFinalResult(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		rejected := f.buildPayment("a", transactionID+firstUETR, unfundedAmount)
		conflict := f.buildPayment("b", transactionID, "1")
		mixed := f.validate(f.buildPayment("c", transactionID+secondUETR, "1"))
		require.Equal(t, unfundedText, f.importText(rejected))
		require.Equal(t, "conflict", f.importText(conflict))
		require.Equal(t, "settled", f.importText(f.buildPayment("d", secondTransactionID+secondUETR, "1")))
		require.Equal(t, possibleDuplicateText, f.submitFile(mixed))
		f.passTime(month)
		f.moveToAnotherMachine()
		require.Equal(t, unfundedText+" earlier", f.importText(rejected))
		require.Equal(t, "conflict", f.importText(conflict))
		f.requireCredited(100)
	})
}

func TestDuplicateOfAHoldIsFinalOnceThatIsReleased(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.options.IsHeld = true
		require.Equal(t, "held", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
		f.options.IsHeld = false
		second := f.buildPayment("a", transactionID+secondUETR, "2")
		require.Equal(t, possibleDuplicateText, f.importText(second))
		f.passTime(2 * time.Hour)
		require.Equal(t, "conflict", f.importText(second))
		f.declareRules(chain.TxIDMayRepeat)
		require.Equal(t, "conflict", f.importText(second))
		f.requireCredited(0)
	})
}

func TestCancelAndAConcurrentFormExcludeEachOther(t *testing.T) {
	for _, isCancelledFirst := range []bool{true, false} {
		runWithFixture(t, fmt.Sprint("cancelled first ", isCancelledFirst), func(f *fixture) {
			f.cancelID(firstUETRText)
			cancelled := f.validate(f.buildPayment("a", transactionID+firstUETR, "1"))
			other := f.validate(f.buildPayment("a", transactionID, "1"))
			if isCancelledFirst {
				require.Equal(f.t, "cancelled earlier", f.submitFile(cancelled))
				require.Equal(f.t, "cancelled earlier", f.submitFile(other))
				f.requireCredited(0)
			} else {
				require.Equal(f.t, "settled", f.submitFile(other))
				require.Equal(f.t, "settled earlier", f.submitFile(cancelled))
			}
		})
	}
}

func TestConcurrentFormsOfAReturnPayOnce(t *testing.T) {
	const original = "<OrgnlTxId>1</OrgnlTxId>"
	forms := []string{"<RtrId>r1</RtrId>" + original, original}
	for index := range forms {
		runWithFixture(t, forms[index], func(f *fixture) {
			now := time.Now()
			require.Equal(f.t, "settled", f.importText(buildCreditTransfer(now, transactionID, "")))
			f.useClient(1, nil)
			bothForms := buildMessage("PmtRtr", now, buildReturnTransaction(forms[index], "0.05"),
				buildReturnTransaction(forms[1-index], "0.05"))
			require.Contains(f.t, f.importText(bothForms), "only one of them has an RtrId")
			file := f.validate(buildReturn(now, forms[index], "0.05"))
			require.Equal(f.t, "settled", f.importText(buildReturn(now, forms[1-index], "0.05")))
			require.Equal(f.t, possibleDuplicateText, f.submitFile(file))
			f.requireCredited(20)
		})
	}
}

func TestEqualPartialReturnsWithTheirOwnIDsAreAllPaid(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		now := time.Now()
		require.Equal(t, "settled", f.importText(buildCreditTransfer(now, transactionID, "")))
		f.useClient(1, nil)
		build := func(id string) string {
			return buildReturnTransaction("<RtrId>"+id+"</RtrId><OrgnlTxId>1</OrgnlTxId>", "0.05")
		}
		require.Equal(t, "settled, settled", f.importText(buildMessage("PmtRtr", now, build("a"), build("b"))))
		require.Equal(t, "settled earlier, settled", f.importText(buildMessage("PmtRtr", now, build("b"), build("c"))))
		f.requireCredited(10)
	})
}

func TestOtherMembersCannotConfirmAGuessAtATransactionID(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const privateID = "private-reference"
		f := startXMLFixture(t)
		for _, uetr := range []string{firstUETR, secondUETR} {
			f.importText(f.buildPayment("a", "<TxId>"+privateID+"</TxId>"+uetr, "1"))
		}
		_, digits, _ := strings.Cut(chain.DeriveKey("firm-000", privateID), "-")
		operationCount := 0
		lastHeight := f.CommitBlock().Header.Height
		err := f.config.Client.ReadBlocks(t.Context(), 1, lastHeight, func(block *client.CommittedBlock) error {
			for _, batch := range block.Batches {
				operationCount += len(batch.Operations)
				require.NotRegexp(t, privateID+"|"+digits, string(codec.Encode(&batch.Operations[0])))
			}
			return nil
		})
		require.NoError(t, err)
		require.GreaterOrEqual(t, operationCount, 2, "the payment and the cancel that links its second form")
	})
}
