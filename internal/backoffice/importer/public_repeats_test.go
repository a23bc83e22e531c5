package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

var publicMemoVersions = []uint32{chain.ProtocolV1, chain.ProtocolV2, chain.ProtocolV4}

func TestCorrectedExportDoesNotHideAPublicPayment(t *testing.T) {
	for name, identifiers := range map[string]string{"TxId": transactionID + firstUETR, "no TxId": firstUETR} {
		t.Run(name, func(t *testing.T) {
			runWithPublicMemos(t, publicMemoVersions, func(f *fixture) {
				now := f.getTime()
				require.Equal(f.t, "settled", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
				f.moveToAnotherMachine()
				for range 2 {
					require.Equal(f.t, "settled earlier", f.importText(changeCustomer(buildCreditTransfer(now, identifiers, ""))))
				}
				require.Equal(f.t, possibleDuplicate, f.importText(buildCreditTransfer(now, transactionID+secondUETR, "")))
				withoutUETR := buildCreditTransfer(now, transactionID, "")
				require.Equal(f.t, possibleDuplicate, f.importText(withoutUETR))
				require.Equal(f.t, possibleDuplicate, f.importText(changeMemo(withoutUETR)))
				f.requireCredited(25)
			})
		})
	}
}

func TestFirstMachineDoesNotPayTheCorrectedExportOfAPublicPayment(t *testing.T) {
	runWithPublicMemos(t, publicMemoVersions, func(f *fixture) {
		now := f.getTime()
		text := buildCreditTransfer(now, transactionID+firstUETR, "")
		require.Equal(f.t, "settled", f.importText(text))
		firstMachine := f.machine
		f.moveToAnotherMachine()
		require.Equal(f.t, "settled earlier", f.importText(changeCustomer(text)))
		f.machine = firstMachine
		require.Equal(f.t, possibleDuplicate, f.importText(changeCustomer(buildCreditTransfer(now, transactionID, ""))))
		f.requireCredited(25)
	})
}

// correctedExportCases has the identifiers with which a corrected export returns to the first machine.
var correctedExportCases = []struct{ amount, identifiers, firstResult, expected string }{
	{"1", transactionID + secondUETR, "settled", possibleDuplicate},
	{"20000", transactionID, "rejected insufficient_funds", "conflict"},
}

func buildExport(createdAt time.Time, identifiers, amount string) string {
	return strings.Replace(buildCreditTransfer(createdAt, identifiers, ""), ">0.25<", ">"+amount+"<", 1)
}

// importCorrectedExport imports a payment. A second machine repeats it with another EndToEndId and a CreDtTm that is
// later by delay. The fixture then returns to the first machine.
func (f *fixture) importCorrectedExport(amount, expected string, delay time.Duration) {
	createdAt := f.getTime().Add(-time.Hour)
	first := buildExport(createdAt, transactionID+firstUETR, amount)
	later := buildExport(createdAt.Add(delay), transactionID+firstUETR, amount)
	requireRepeatWithoutCopy := func(text string) {
		submissionCount := f.countSubmissions()
		require.Equal(f.t, expected+" earlier", f.importText(text))
		require.Equal(f.t, submissionCount, f.countSubmissions())
	}
	require.Equal(f.t, expected, f.importText(first))
	requireRepeatWithoutCopy(later)
	firstMachine := f.machine
	f.moveToAnotherMachine()
	requireRepeatWithoutCopy(first)
	f.moveToAnotherMachine()
	require.Equal(f.t, expected+" earlier", f.importText(changeCustomer(later)))
	requireRepeatWithoutCopy(changeCustomer(later))
	f.machine = firstMachine
	requireRepeatWithoutCopy(first)
}

func TestFirstMachineDoesNotSubmitACorrectedExportWithANewUETROrAfterARejection(t *testing.T) {
	for _, c := range correctedExportCases {
		t.Run(c.firstResult, func(t *testing.T) {
			runWithPublicMemos(t, []uint32{chain.ProtocolV3, chain.ProtocolV4}, func(f *fixture) {
				f.importCorrectedExport(c.amount, c.firstResult, time.Minute)
				text := changeCustomer(buildExport(f.getTime().Add(-time.Minute), c.identifiers, c.amount))
				require.Equal(f.t, c.expected, f.importText(text))
			})
		})
	}
}

func TestCorrectedPublicExportWithAFutureCreationTimeIsPendingUntilItsCopy(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV2, chain.ProtocolV4}, func(f *fixture) {
		require.Equal(f.t, "settled", f.importText(buildExport(f.getTime().Add(-time.Hour), transactionID+firstUETR, "1")))
		firstMachine := f.machine
		f.moveToAnotherMachine()
		createdAt := f.getTime().Add(time.Hour)
		corrected := changeCustomer(buildExport(createdAt, transactionID+firstUETR, "1"))
		require.Equal(f.t, "pending possible_duplicate", f.importText(corrected))
		f.passTime(2 * time.Hour)
		f.publishMemos()
		require.Equal(f.t, "settled earlier", f.importText(corrected))
		f.machine = firstMachine
		require.Equal(f.t, possibleDuplicate, f.importText(strings.Replace(corrected, firstUETR, secondUETR, 1)))
		f.requireCredited(100)
	})
}

func TestPublicExportWithAFutureCreationTimeDoesNotDelayOtherExports(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV2, chain.ProtocolV4}, func(f *fixture) {
		now := f.getTime()
		importExport := func(offset time.Duration) string {
			return f.importText(buildExport(now.Add(offset), transactionID+firstUETR, "1"))
		}
		require.Equal(f.t, "settled", importExport(-time.Hour))
		f.moveToAnotherMachine()
		require.Equal(f.t, "pending possible_duplicate", importExport(2*time.Hour))
		require.Equal(f.t, "settled earlier", importExport(-time.Hour))
		require.Equal(f.t, "settled earlier", importExport(-time.Minute))
		f.requireCredited(100)
	})
}

func TestCorrectedPublicRowDoesNotKeepATransactionIDOutOfTheJournal(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV1, chain.ProtocolV2}, func(f *fixture) {
		createdAt := f.getTime().Add(-time.Hour)
		original := buildExport(createdAt, transactionID+firstUETR, "1")
		require.Equal(f.t, "settled", f.importText(original))
		f.moveToAnotherMachine()
		correctedAt := createdAt.Add(time.Minute)
		row := csvHeader + buildRow(firstUETRText, correctedAt, debitAccount, creditAccount, "1,EUR")
		require.Equal(f.t, possibleDuplicate, f.importText(row))
		require.Equal(f.t, "settled earlier", f.importText(original))
		agents, err := paymentfile.ReadAgentMap(strings.NewReader(
			"agent,currency,account\nPAYRDEFF,EUR," + debitAccount + "\nPAYEFRPP,EUR,firm-002/account-0"))
		require.NoError(f.t, err)
		f.options.Agents = agents
		require.Equal(f.t, possibleDuplicate, f.importText(buildExport(correctedAt, transactionID, "1")))
		f.requireCredited(100)
	})
}

func TestJournalDoesNotHideATransactionIDThatAnotherMachineAdded(t *testing.T) {
	for _, isFirstFormCSV := range []bool{false, true} {
		t.Run(fmt.Sprint("CSV ", isFirstFormCSV), func(t *testing.T) {
			runWithPublicMemos(t, publicMemoVersions, func(f *fixture) {
				now := f.getTime()
				first := buildCreditTransfer(now, transactionID+firstUETR, "")
				if isFirstFormCSV {
					first = buildFileWithMemo(firstUETRText, now, "0.25")
				}
				require.Equal(f.t, "settled", f.importText(first))
				firstMachine := f.machine
				f.moveToAnotherMachine()
				second := buildCreditTransfer(now, secondTransactionID+firstUETR, "")
				require.Equal(f.t, "settled earlier", f.importText(second))
				submissionCount := f.countSubmissions()
				require.Equal(f.t, "settled earlier", f.importText(second))
				require.Equal(f.t, submissionCount, f.countSubmissions(), "the index has the first copy")
				f.machine = firstMachine
				require.Equal(f.t, "settled earlier", f.importText(buildFileWithMemo("2", now, "0.25")))
				for _, text := range []string{
					changeMemo(buildCreditTransfer(now, secondTransactionID, "")),
					buildCreditTransfer(now, secondTransactionID+secondUETR, ""),
				} {
					require.Equal(f.t, possibleDuplicate, f.importText(text))
				}
				require.Equal(f.t, "settled", f.importText(buildFileWithMemo("3", now, "0.25")))
				f.requireCredited(50)
			})
		})
	}
}

func TestRejectionOfAPublicPaymentHoldsForATransactionIDThatAnotherMachineAdded(t *testing.T) {
	runWithPublicMemos(t, publicMemoVersions, func(f *fixture) {
		importForm := func(identifiers string) string { return f.importText(f.buildPayment("a", identifiers, "20000")) }
		require.Equal(f.t, "rejected insufficient_funds", importForm(transactionID+firstUETR))
		firstMachine := f.machine
		f.moveToAnotherMachine()
		require.Equal(f.t, "rejected insufficient_funds earlier", importForm(secondTransactionID+firstUETR))
		f.machine = firstMachine
		require.Equal(f.t, "conflict", importForm(secondTransactionID))
	})
}
