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

// Both requests are validated before either is sent, so only the ledger can relate them.
func TestIDAndTheReferenceThatNamesAPaymentPayOnce(t *testing.T) {
	for _, rules := range []chain.IdentifierRules{chain.TxIDIsUniquePerDate, chain.EndToEndIDIsUnique} {
		for _, first := range []string{"message", "row", "cancel"} {
			for _, overlaps := range []bool{false, true} {
				runWithFixture(t, first, func(f *fixture) {
					f.declareRules(rules)
					f.passTime(time.Hour)
					id, message := "1", f.buildDatedPayment(transactionID, 0)
					if rules == chain.EndToEndIDIsUnique {
						id = "order"
						message = buildCreditTransfer(f.GetTime(), "", "")
						start, end := strings.Index(message, "<EndToEndId>"), strings.Index(message, "</EndToEndId>")
						message = message[:start] + "<EndToEndId>" + id + message[end:]
					}
					row := csvHeader + buildRow(id, f.GetTime(), debitAccount, creditAccount, "7,EUR")
					firstText, secondText := row, message
					if first == "message" {
						firstText, secondText = message, row
					}
					second := f.validate(secondText)
					if first == "cancel" {
						cancel := client.Operation{Kind: client.KindCancel, ID: id, CreatedAtMs: f.GetTime().UnixMilli()}
						cancel.CheckedThroughMs = cancel.CreatedAtMs
						receipt, err := f.config.Client.Submit(f.t.Context(), cancel)
						require.NoError(f.t, err)
						require.Equal(f.t, client.OutcomeCancelled, receipt.Result.Outcome)
					} else {
						require.Equal(f.t, "settled", f.importText(firstText))
					}
					if !overlaps {
						second = f.validate(secondText)
					}
					expected := possibleDuplicateText
					if first == "cancel" {
						expected = "cancelled"
					}
					require.Regexp(f.t, "^"+expected, f.submitFile(second))
					require.Regexp(f.t, "^"+expected, f.importText(secondText))
					if first != "cancel" {
						require.Equal(f.t, "settled earlier", f.importText(firstText))
					}
				})
			}
		}
	}
}

func TestDatesOfOneTransactionIDAllSettleBesideAnEarlierID(t *testing.T) {
	for _, hasEarlierID := range []bool{false, true} {
		runWithFixture(t, "dates", func(f *fixture) {
			f.declareRules(chain.TxIDIsUniquePerDate)
			f.passTime(time.Hour)
			if hasEarlierID {
				require.Equal(f.t, "settled", f.importID("1"))
			}
			f.passTime(4 * day)
			yesterday := f.validate(f.buildDatedPayment(transactionID, day))
			require.Equal(f.t, "settled", f.importText(f.buildDatedPayment(transactionID, 0)))
			require.Equal(f.t, "settled", f.submitFile(yesterday))
			f.passTime(day)
			require.Equal(f.t, "settled", f.importText(f.buildDatedPayment(transactionID, 0)))
		})
	}
}

func TestRepeatingTransactionIDThatNamesAPaidPaymentIsNotCancelled(t *testing.T) {
	runWithFixture(t, "cancel", func(f *fixture) {
		f.declareRules(chain.TxIDMayRepeat | chain.EndToEndIDIsUnique)
		f.passTime(time.Hour)
		for _, endToEndID := range []string{"a", "b"} {
			require.Equal(f.t, "settled", f.importText(f.buildPayment(endToEndID, transactionID, "1")))
		}
		cancel := client.Operation{Kind: client.KindCancel, ID: "1", CreatedAtMs: f.GetTime().UnixMilli()}
		cancel.CheckedThroughMs = cancel.CreatedAtMs
		receipt, err := f.config.Client.Submit(f.t.Context(), cancel)
		require.NoError(f.t, err)
		require.Equal(f.t, client.OutcomeSettled, receipt.Result.OriginalOutcome)
		require.Equal(f.t, "settled", f.importText(f.buildPayment("c", transactionID, "1")))
	})
}

func TestAtomicFileSettlesTwoDatesOfOneTransactionID(t *testing.T) {
	runWithFixture(t, "atomic", func(f *fixture) {
		f.declareRules(chain.TxIDIsUniquePerDate)
		f.passTime(3 * day)
		f.options.IsAtomic = true
		text := buildMessage("FIToFICstmrCdtTrf", f.GetTime().Add(-time.Minute),
			buildTransaction(transactionID, buildDate(f.GetTime())), buildTransaction(transactionID, buildDate(f.GetTime().Add(-day))))
		require.Equal(f.t, "settled, settled", f.importText(text))
	})
}

// Expected: a possible duplicate, as under protocol 6.
func TestKnownIssueIDAndADatedTransactionIDBothPayUnderProtocolV5(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV5})
		f.declareRules(chain.TxIDIsUniquePerDate)
		f.passTime(time.Hour)
		overlapping := f.validate(f.buildDatedPayment(transactionID, 0))
		require.Equal(t, "settled", f.importID("1"))
		require.Equal(t, "settled", f.submitFile(overlapping))
	})
}

// namedForm is a pacs.008 with the text of an ID in one reference. isNamed means that this text identifies it.
type namedForm struct {
	name, endToEndID, otherReferences string
	isNamed                           bool
}

func listNamedForms(text string) []namedForm {
	return []namedForm{
		{"TxId", "customer", "<TxId>" + text + "</TxId>", true},
		{"EndToEndId", text, "", true},
		{"EndToEndId beside a TxId", text, "<TxId>other</TxId>", false},
		{"EndToEndId beside a UETR", text, firstUETR, false},
	}
}

func (f *fixture) buildNamedForm(form namedForm) string {
	return strings.Replace(f.buildDatedPayment(form.otherReferences, 0), "customer-a", form.endToEndID, 1)
}

func TestIDMeetsAPaymentOnlyIfItsTextNamesThatUnderEachDeclaration(t *testing.T) {
	for _, rules := range []chain.IdentifierRules{0, chain.TxIDIsUniquePerDate, chain.TxIDMayRepeat} {
		for _, form := range listNamedForms("inv-1") {
			for _, first := range []string{"settled", "overlapping", "withdrawn"} {
				runWithFixture(t, fmt.Sprint(rules, " ", form.name, " ", first), func(f *fixture) {
					f.declareRules(rules | chain.EndToEndIDIsUnique)
					f.passTime(time.Hour)
					row := csvHeader + buildRow("inv-1", f.GetTime(), debitAccount, creditAccount, "7,EUR")
					second, expected := f.validate(row), possibleDuplicateText
					if first == "withdrawn" {
						require.NoError(f.t, f.withdrawPrepared(f.prepareText(f.buildNamedForm(form))))
						expected = "cancelled"
					} else {
						require.Equal(f.t, "settled", f.importText(f.buildNamedForm(form)))
					}
					if first != "overlapping" {
						second = f.validate(row)
					}
					if !form.isNamed {
						expected = "settled$"
					}
					require.Regexp(f.t, "^"+expected, f.submitFile(second))
				})
			}
		}
	}
}

func TestWithdrawalWithBothDeclarationsOutlastsThem(t *testing.T) {
	runWithFixture(t, "withdrawn", func(f *fixture) {
		f.declareRules(chain.TxIDIsUniquePerDate | chain.EndToEndIDIsUnique)
		f.passTime(time.Hour)
		message := f.buildDatedPayment(transactionID, 0)
		require.NoError(f.t, f.withdrawPrepared(f.prepareText(message)))
		f.passTime(month)
		f.declareRules(0)
		require.Regexp(f.t, "^cancelled", f.importText(message))
	})
}

const (
	spelledUETR = "3f2b8c1e-9d4a-4b7c-8e5f-1a2b3c4d5e6f"
	uetrDigits  = "3f2b8c1e9d4a4b7c8e5f1a2b3c4d5e6f"
)

func TestEndToEndIDThatStandsAloneMeetsEverySpellingOfAnIdentifier(t *testing.T) {
	uetr := "<UETR>" + spelledUETR + "</UETR>"
	for _, rules := range []chain.IdentifierRules{0, chain.TxIDIsUniquePerDate, chain.TxIDMayRepeat} {
		for _, references := range []string{uetr, transactionID + uetr} {
			for _, text := range []string{uetrDigits, strings.ToUpper(uetrDigits)} {
				runWithFixture(t, fmt.Sprint(rules), func(f *fixture) {
					f.declareRules(rules | chain.EndToEndIDIsUnique)
					f.passTime(time.Hour)
					require.Equal(f.t, "settled", f.importText(f.buildDatedPayment(references, 0)))
					require.Equal(f.t, possibleDuplicateText, f.importText(f.buildNamedForm(namedForm{endToEndID: text})))
				})
			}
		}
	}
}

func TestAnotherSpellingOfAFailedHoldIsAFinalConflict(t *testing.T) {
	runWithFixture(t, "rejected", func(f *fixture) {
		uetr := "<UETR>" + spelledUETR + "</UETR>"
		f.options.IsHeld = true
		require.Equal(f.t, "held", f.importText(f.buildPayment("a", uetr, "1")))
		f.options.IsHeld = false
		f.rejectHold(spelledUETR)
		second := f.buildPayment("b", transactionID+uetr, "1")
		third := f.buildPayment("c", "<TxId>"+uetrDigits+"</TxId>", "1")
		for _, text := range []string{second, third, third, second} {
			require.Regexp(f.t, "^conflict( earlier)?$", f.importText(text))
		}
	})
}

func (f *fixture) buildRepeatingMessage(prefix string, paymentCount int) string {
	transactions := make([]string, paymentCount)
	for index := range transactions {
		transactions[index] = strings.Replace(buildTransaction(transactionID, ""), "customer-a", fmt.Sprint(prefix, index), 1)
	}
	return buildMessage("FIToFICstmrCdtTrf", f.GetTime(), transactions...)
}

// Allocations stand for the uses that are read. The test is not parallel, since they are counted for the whole process.
func TestSearchForARepeatingTransactionIDDoesNotGrowWithItsUses(t *testing.T) {
	for _, hasEarlierID := range []bool{false, true} {
		apitest.RunInVirtualTime(t, func(t *testing.T) {
			f := startXMLFixture(t)
			f.declareRules(chain.TxIDMayRepeat | chain.EndToEndIDIsUnique)
			f.passTime(time.Hour)
			if hasEarlierID {
				require.Equal(t, chain.OutcomeCancelled, f.cancelID("1").Outcome)
			}
			var allocationCounts []float64
			for _, paymentCount := range []int{20, 300} {
				outcomes := f.importText(f.buildRepeatingMessage(fmt.Sprint(paymentCount, "-"), paymentCount))
				require.Equal(t, paymentCount, strings.Count(outcomes, "settled"))
				text := f.buildRepeatingMessage("new-", 50)
				allocationCounts = append(allocationCounts, testing.AllocsPerRun(1, func() { f.validate(text) }))
			}
			require.Less(t, allocationCounts[1], 2*allocationCounts[0])
		})
	}
}

func TestRepeatOfAPaymentWithoutAddedKeysIsSettledOnAnIndexThatLacksIt(t *testing.T) {
	for rules, form := range map[chain.IdentifierRules]namedForm{
		0:                         {endToEndID: "a", otherReferences: "<TxId>" + uetrDigits + "</TxId>" + firstUETR},
		chain.TxIDIsUniquePerDate: {endToEndID: "a", otherReferences: transactionID},
		chain.EndToEndIDIsUnique:  {endToEndID: "a"},
	} {
		for _, isChanged := range []bool{false, true} {
			runWithFixture(t, fmt.Sprint(rules, " changed ", isChanged), func(f *fixture) {
				f.declareRules(rules)
				f.passTime(time.Hour)
				text := f.buildNamedForm(form)
				file := f.validate(text)
				original, err := file.buildOperation(file.lastChunk[0])
				require.NoError(f.t, err)
				original.Keys[1] = "" // Release 0.4.0 sent this form.
				receipt, err := f.config.Client.Submit(f.t.Context(), original)
				require.NoError(f.t, err)
				require.True(f.t, receipt.Result.IsApplied())
				f.startIndexAtSnapshot()
				f.options.AcceptsIncompleteHistory = true
				expected := "settled earlier"
				if isChanged {
					text = changeAmount(text)
					expected = possibleDuplicateText
				}
				for range 2 {
					require.Equal(f.t, expected, f.importText(text))
				}
				f.requireCredited(25)
			})
		}
	}
}

func TestDatedTransactionIDMeetsOnlyTodaysEndToEndIDThatStandsAlone(t *testing.T) {
	for delay, expected := range map[time.Duration]string{0: possibleDuplicateText, 3 * day: "settled"} {
		runWithFixture(t, delay.String(), func(f *fixture) {
			f.declareRules(chain.TxIDIsUniquePerDate | chain.EndToEndIDIsUnique)
			f.passTime(time.Hour)
			require.Equal(f.t, "settled", f.importText(f.buildNamedForm(namedForm{endToEndID: "1"})))
			f.passTime(delay)
			require.Equal(f.t, expected, f.importText(f.buildDatedPayment(transactionID, 0)))
		})
	}
}

func TestOtherSpellingOfANamingReferenceDoesNotPay(t *testing.T) {
	buildForms := func(text string) []namedForm {
		return []namedForm{{endToEndID: text}, {endToEndID: text[:8], otherReferences: "<TxId>" + text + "</TxId>"}}
	}
	upper := strings.ToUpper(uetrDigits)
	for _, texts := range [][2]string{{uetrDigits, upper}, {upper, uetrDigits}} {
		for _, first := range buildForms(texts[0]) {
			for _, second := range buildForms(texts[1]) {
				runWithFixture(t, "dated", func(f *fixture) {
					f.declareRules(chain.TxIDIsUniquePerDate | chain.EndToEndIDIsUnique)
					f.passTime(time.Hour)
					require.Equal(f.t, "settled", f.importText(f.buildNamedForm(first)))
					require.Equal(f.t, possibleDuplicateText, f.importText(f.buildNamedForm(second)))
					require.Equal(f.t, "settled earlier", f.importText(f.buildNamedForm(first)))
				})
			}
		}
	}
	runWithFixture(t, "withdrawn", func(f *fixture) {
		f.declareRules(chain.TxIDMayRepeat | chain.EndToEndIDIsUnique)
		f.passTime(time.Hour)
		require.NoError(f.t, f.withdrawPrepared(f.prepareText(f.buildNamedForm(namedForm{endToEndID: upper}))))
		require.Regexp(f.t, "^cancelled", f.importID(upper))
	})
}

func TestFileSettlesAnEndToEndIDAndARepeatingTransactionIDWithOneText(t *testing.T) {
	for _, isAtomic := range []bool{false, true} {
		runWithFixture(t, fmt.Sprint("atomic ", isAtomic), func(f *fixture) {
			f.declareRules(chain.TxIDMayRepeat | chain.EndToEndIDIsUnique)
			f.passTime(time.Hour)
			f.options.IsAtomic = isAtomic
			text := buildMessage("FIToFICstmrCdtTrf", f.GetTime(),
				strings.Replace(buildTransaction("", ""), "customer-a", "1", 1), buildTransaction(transactionID, ""))
			require.Equal(f.t, "settled, settled", f.importText(text))
			require.Equal(f.t, "settled earlier, settled earlier", f.importText(text))
		})
	}
}

// Expected: the row stays cancelled.
func TestKnownIssueFinalFailureBecomesAPossibleDuplicate(t *testing.T) {
	runWithFixture(t, "may-repeat", func(f *fixture) {
		f.declareRules(chain.TxIDMayRepeat)
		f.passTime(time.Hour)
		require.Equal(f.t, chain.OutcomeCancelled, f.cancelID("1").Outcome)
		require.Regexp(f.t, "^cancelled", f.importID("1"))
		require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
		require.Equal(f.t, possibleDuplicateText, f.importID("1"))
	})
}

// Release 0.4.0 sent no key of the EndToEndId's text. Expected: cancelled, as after a withdrawal by this release.
func TestKnownIssueIDPaysAfterRelease040WithdrewItsEndToEndID(t *testing.T) {
	runWithFixture(t, "may-repeat", func(f *fixture) {
		f.declareRules(chain.TxIDMayRepeat | chain.EndToEndIDIsUnique)
		f.passTime(time.Hour)
		message := f.buildNamedForm(namedForm{endToEndID: "inv-1"})
		original := f.prepareText(message)[0]
		cancel := buildPlainCancel(original.ID, original.CreatedAtMs)
		cancel.Keys[0] = original.Keys[0]
		require.Equal(f.t, chain.OutcomeCancelled, f.commitOperation(0, cancel).Outcome)
		require.Regexp(f.t, "^cancelled", f.importText(message))
		require.Equal(f.t, "settled", f.importID("inv-1"))
	})
}

// Expected: both payments settle, as they do within one chunk.
func TestKnownIssueEndToEndIDExcludesATransactionIDOfAnotherChunk(t *testing.T) {
	runWithFixture(t, "may-repeat", func(f *fixture) {
		f.declareRules(chain.TxIDMayRepeat | chain.EndToEndIDIsUnique)
		f.passTime(time.Hour)
		transactions := make([]string, chunkSize, chunkSize+1)
		for index := range transactions {
			transactions[index] = strings.Replace(buildTransaction("", ""), "customer-a", fmt.Sprint(index+1), 1)
		}
		transactions = append(transactions, buildTransaction(transactionID, ""))
		outcomes := f.importText(buildMessage("FIToFICstmrCdtTrf", f.GetTime(), transactions...))
		require.Equal(f.t, chunkSize, strings.Count(outcomes, "settled"))
		require.Equal(f.t, 1, strings.Count(outcomes, possibleDuplicateText))
	})
}

// The withdrawn TxId is the digits of a UUID in upper case. Expected: each second form is cancelled.
func TestKnownIssueWithdrawnDatedTransactionIDPaysInAnotherForm(t *testing.T) {
	upper := strings.ToUpper(uetrDigits)
	for _, second := range []namedForm{
		{name: "EndToEndId", endToEndID: upper},
		{name: "EndToEndId in lower case", endToEndID: uetrDigits},
		{name: "TxId in lower case", endToEndID: "b", otherReferences: "<TxId>" + uetrDigits + "</TxId>"},
	} {
		runWithFixture(t, second.name, func(f *fixture) {
			f.declareRules(chain.TxIDIsUniquePerDate | chain.EndToEndIDIsUnique)
			f.passTime(time.Hour)
			first := f.buildDatedPayment("<TxId>"+upper+"</TxId>", 0)
			require.NoError(f.t, f.withdrawPrepared(f.prepareText(first)))
			require.Regexp(f.t, "^cancelled", f.importText(first))
			require.Equal(f.t, "settled", f.importText(f.buildNamedForm(second)))
		})
	}
}
