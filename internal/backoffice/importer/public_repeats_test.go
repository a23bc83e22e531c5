package importer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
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
