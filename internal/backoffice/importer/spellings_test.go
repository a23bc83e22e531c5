package importer

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

const version7UUID = "0194f2a1-7c3e-7b5d-9a10-3f6e8d2c4b71"

// importID imports a payment of one cent whose id, unlike that of a CSV row, keeps its spaces.
func (f *fixture) importID(id string) string {
	transfer := client.NewTransfer(debitAccount, creditAccount, 1, "EUR")
	transfer.ID, transfer.CreatedAtMs = id, f.GetTime().UnixMilli()
	file, err := f.newImporter().ValidatePayments(f.t.Context(),
		[]paymentfile.Payment{{Line: 1, WrittenAtMs: transfer.CreatedAtMs, Operation: transfer}}, f.options)
	require.NoError(f.t, err)
	defer file.Close()
	return f.submitFile(file)
}

// submitID returns the outcome of a program's transfer with id.
func (f *fixture) submitID(id string, createdAtMs int64) client.Outcome {
	transfer := client.NewTransfer(debitAccount, creditAccount, 1, "EUR")
	transfer.ID, transfer.CreatedAtMs = id, createdAtMs
	receipt, err := f.config.Client.Submit(f.t.Context(), transfer)
	require.NoError(f.t, err)
	return receipt.Result.Outcome
}

func TestAnotherSpellingOfAPaidIDIsFoundAndNotPaid(t *testing.T) {
	compact := strings.ReplaceAll(version7UUID, "-", "")
	const longID = "order-2027-01-10-frankfurt-000000017"
	for _, ids := range [][2]string{
		{"inv-1001    ", "inv-1001"}, {version7UUID, strings.ToUpper(version7UUID)}, {version7UUID, compact},
		{strings.ToUpper(compact[:8]) + compact[8:], compact}, {longID, strings.ReplaceAll(longID, "-", "")},
	} {
		for _, order := range [][2]string{ids, {ids[1], ids[0]}} {
			apitest.RunSubtest(t, order[0]+","+order[1], func(t *testing.T) {
				f := startXMLFixture(t)
				require.Equal(t, "settled", f.importID(order[0]))
				require.Len(t, f.listFoundPayments(order[1]), 1)
				require.Equal(t, possibleDuplicateText, f.importID(order[1]))
				f.requireCredited(1)
			})
		}
	}
}

func TestFileWithTwoSpellingsOfOneIDIsInvalid(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Contains(t, f.importText(csvHeader+buildRow(version7UUID, time.Now(), debitAccount, creditAccount, "1,EUR")+
			buildRow(strings.ToUpper(version7UUID), time.Now(), debitAccount, creditAccount, "1,EUR")), "already used on line 2")
		compactUETR := "<TxId>" + strings.ReplaceAll(firstUETRText, "-", "") + "</TxId>"
		oneLine := strings.ReplaceAll(buildMessage("FIToFICstmrCdtTrf", time.Now(), buildTransaction(firstUETR, ""),
			buildTransaction(compactUETR, "")), "\n", "")
		require.Contains(t, f.importText(oneLine), "already used on line 1")
		require.Equal(t, "settled", f.importText(f.buildPayment("a", compactUETR+firstUETR, "1")))
	})
}

func TestLedgerStopsAProgramThatRepeatsAnImportedIDInAnotherSpelling(t *testing.T) {
	compact := strings.ReplaceAll(version7UUID, "-", "")
	for imported, repeated := range map[string]string{
		"inv-1 ": "inv-1", "inv-2": "inv-2 ", strings.ToUpper(version7UUID): version7UUID, version7UUID: compact,
		compact: version7UUID,
	} {
		apitest.RunSubtest(t, imported, func(t *testing.T) {
			f := startXMLFixture(t)
			require.Equal(t, "settled", f.importID(imported))
			require.Equal(t, client.OutcomeDuplicate, f.submitID(repeated, f.GetTime().UnixMilli()))
		})
	}
}

func TestTransactionIDInTheGeneratedFormExcludesTheOperationWithThatID(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		createdAtMs := f.GetTime().Add(-time.Hour).UnixMilli()
		id := client.GenerateID(createdAtMs)
		text := f.buildPayment("a", "<TxId>"+id+"</TxId>"+firstUETR, "1")
		require.Equal(t, "settled", f.importText(text))
		require.Equal(t, "settled earlier", f.importText(text))
		require.Equal(t, client.OutcomeConflict, f.submitID(id, createdAtMs))
		require.Equal(t, client.OutcomeDuplicate, f.submitID(firstUETRText, createdAtMs))
		f.requireCredited(100)
	})
}

func TestUETROfAPossibleDuplicateStaysUnpaidUntilItsTransactionIDMayRepeat(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
		second := f.buildPayment("b", transactionID+firstUETR, "1")
		require.Equal(t, possibleDuplicateText, f.importText(second))
		require.Equal(t, client.OutcomeDuplicate, f.submitID(firstUETRText, f.GetTime().UnixMilli()))

		f.publishEncryptionKey(0, encryptionKey)
		f.useClient(0, addEncryptionKey)
		f.declareRules(chain.EndToEndIDIsUnique)
		require.Equal(t, possibleDuplicateText, f.importText(f.buildPayment("c", firstUETR, "1")))
		f.requireCredited(100)
	})
}

func TestPaymentWhoseUETRAVoidLinkHasConsumedIsPreparedAndPaidOnce(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
		require.Equal(t, possibleDuplicateText, f.importText(f.buildPayment("b", transactionID+firstUETR, "1")))
		f.declareRules(chain.TxIDMayRepeat)
		f.passTime(time.Hour)
		text := f.buildPayment("b", transactionID+firstUETR, "1")
		require.NoError(t, f.checkPrepared(f.prepareText(text)))
		concurrent := f.validate(text)
		require.Equal(t, "settled", f.importText(text))
		require.Regexp(t, "^settled", f.submitFile(concurrent))
		require.Equal(t, "settled earlier", f.importText(text))
		f.requireCredited(200)
	})
}

func TestChosenIDCountsAsATransactionIDOfTheDatesThatHaveBegun(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.declareRules(chain.TxIDIsUniquePerDate)
		f.passTime(2 * day)
		require.Equal(t, "settled", f.importID("1"))
		require.Equal(t, possibleDuplicateText, f.importText(f.buildDatedPayment(transactionID, 0)))
		f.passTime(2 * day)
		require.Equal(t, "settled", f.importText(f.buildDatedPayment(transactionID, 0)))
	})
}

func TestTransactionIDInTheGeneratedFormIsPaidOnEachDate(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.declareRules(chain.TxIDIsUniquePerDate)
		identifiers := "<TxId>" + client.GenerateID(f.GetTime().Add(-time.Hour).UnixMilli()) + "</TxId>"
		concurrent := f.validate(f.buildDatedPayment(identifiers, 3*day))
		for _, expected := range []string{"settled", "settled earlier"} {
			require.Equal(t, expected, f.importText(f.buildDatedPayment(identifiers, 2*day)))
			require.Equal(t, expected, f.importText(f.buildDatedPayment(identifiers, day)))
		}
		require.Equal(t, possibleDuplicateText, f.submitFile(concurrent))
		f.requireCredited(50)
	})
}

func TestLongIDsThatDifferOnlyInTheirHyphensAreDistinctPayments(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		require.Equal(t, "settled", f.importID("payroll-2027-01-10-acme-corp-eu-1-23"))
		require.Equal(t, "settled", f.importID("payroll-2027-01-10-acme-corp-eu-12-3"))
		require.Equal(t, possibleDuplicateText, f.importID("payroll20270110acmecorpeu123"))
		importIDs := func(first, second string) string {
			return f.importText(csvHeader + buildRow(first, time.Now(), debitAccount, creditAccount, "1,EUR") +
				buildRow(second, time.Now(), debitAccount, creditAccount, "1,EUR"))
		}
		const longID, shown = "payroll-2027-01-11-acme-corp-eu-1-23", "payroll20270111acmecorpeu123"
		require.Contains(t, importIDs(longID, shown), "already used on line 2")
		require.Contains(t, importIDs(shown, longID), "already used on line 2")
		importIDs(longID, "payroll-2027-01-11-acme-corp-eu-12-3")
		f.requireCredited(202)
	})
}

// Each request is validated before the other is in a block.
func TestOverlappingRequestsPayOneOfTwoSpellings(t *testing.T) {
	compact := strings.ReplaceAll(version7UUID, "-", "")
	const longID = "order-2027-01-10-frankfurt-000000017"
	uetrDigits := strings.ReplaceAll(firstUETRText, "-", "")
	type request struct{ id, transactionID, uetr string }
	for _, requests := range [][]request{
		{
			{id: version7UUID}, {id: strings.ToUpper(version7UUID)}, {id: compact}, {id: strings.ToUpper(compact)},
			{transactionID: strings.ToUpper(compact)}, {transactionID: compact, uetr: firstUETR},
			{transactionID: strings.ToUpper(compact), uetr: secondUETR},
		},
		{
			{id: firstUETRText}, {id: strings.ToUpper(firstUETRText)}, {transactionID: uetrDigits, uetr: secondUETR},
			{transactionID: strings.ToUpper(uetrDigits), uetr: "<UETR>" + uuid.NewString() + "</UETR>"},
		},
		{{transactionID: "other", uetr: firstUETR}, {transactionID: uetrDigits, uetr: secondUETR}},
		{{id: longID}, {id: strings.ReplaceAll(longID, "-", "")}},
		{{id: longID}, {transactionID: strings.ReplaceAll(longID, "-", "")}},
	} {
		for _, first := range requests {
			for _, second := range slices.DeleteFunc(slices.Clone(requests), func(r request) bool { return r == first }) {
				apitest.RunSubtest(t, fmt.Sprint(first, second), func(t *testing.T) {
					f := startXMLFixture(t)
					earlier := request{transactionID: strings.Repeat("a", 32), uetr: "<UETR>" + uuid.NewString() + "</UETR>"}
					formatFile := func(r request, amount string) string {
						if r.id != "" {
							return csvHeader + buildRow(r.id, time.Now(), debitAccount, creditAccount, amount+",EUR")
						}
						return f.buildPayment("a", "<TxId>"+r.transactionID+"</TxId>"+r.uetr, amount)
					}
					require.Equal(t, "settled", f.importText(formatFile(earlier, "4")))
					firstText := formatFile(first, "1")
					concurrent := f.validate(formatFile(second, "2"))
					require.Equal(t, "settled", f.importText(firstText))
					require.Equal(t, possibleDuplicateText, f.submitFile(concurrent))
					require.Equal(t, "settled earlier", f.importText(firstText))
					f.requireCredited(500)
				})
			}
		}
	}
}

func TestOverlappingRequestsPayOneOfTwoSpellingsOfADatedTransactionID(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.declareRules(chain.TxIDIsUniquePerDate)
		compact := strings.ReplaceAll(version7UUID, "-", "")
		upperCase := "<TxId>" + strings.ToUpper(compact) + "</TxId>"
		concurrent := f.validate(f.buildDatedPayment(upperCase, 0))
		require.Equal(t, "settled", f.importText(f.buildDatedPayment("<TxId>"+compact+"</TxId>", 0)))
		require.Equal(t, possibleDuplicateText, f.submitFile(concurrent))
		require.Equal(t, "settled", f.importText(f.buildDatedPayment(upperCase, day)))
	})
}

func TestLedgerFoldsAnUpperCaseUUIDWithoutAnAlias(t *testing.T) {
	for _, kind := range []client.Kind{client.KindTransfer, client.KindCancel} {
		runWithFixture(t, kind.String(), func(f *fixture) {
			require.Equal(f.t, "settled", f.importText(f.buildPayment("a", firstUETR, "1")))
			operation := client.Operation{Kind: kind}
			if kind == client.KindTransfer {
				operation = client.NewTransfer(debitAccount, creditAccount, 100, "EUR")
			}
			operation.ID, operation.CreatedAtMs = strings.ToUpper(firstUETRText), f.GetTime().UnixMilli()
			operation.CheckedThroughMs = operation.CreatedAtMs
			require.Equal(f.t, client.OutcomeDuplicate, f.commitOperation(0, operation).Outcome)
		})
	}
}

func TestWithdrawalCancelsNoOtherSpellingOfAPaidID(t *testing.T) {
	digits := strings.ReplaceAll(firstUETRText, "-", "")
	for _, ids := range [][2]string{{digits, firstUETRText}, {firstUETRText, digits}, {digits, strings.ToUpper(digits)}} {
		for _, age := range []time.Duration{time.Hour, month} {
			runWithFixture(t, fmt.Sprint(ids, age), func(f *fixture) {
				prepared := f.prepareText(csvHeader + buildRow(ids[0], f.GetTime(), debitAccount, creditAccount, "1,EUR"))
				require.Equal(f.t, "settled", f.importID(ids[1]))
				f.passTime(age)
				require.Error(f.t, f.withdrawPrepared(prepared))
				for _, id := range []string{firstUETRText, ids[1]} {
					state, err := f.config.Client.GetPaymentState(f.t.Context(), client.LookupKey{Signer: f.config.Signer, ID: id})
					require.True(f.t, err != nil || state.Status == client.PaymentSettled, id)
				}
				require.False(f.t, f.commitOperation(0, prepared[0]).IsApplied())
			})
		}
	}
}
