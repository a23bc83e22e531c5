package importer

import (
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
