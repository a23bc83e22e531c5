package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

func buildRentRow(id string, createdAt time.Time) string {
	return strings.Replace(csvHeader, "\n", ",memo\n", 1) + buildRow(id, createdAt, debitAccount, creditAccount, "1,EUR,Rent")
}

func TestRowThatSharesOnlyAPublicMemoIsNotReportedAsSettled(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV1, chain.ProtocolV2}, func(f *fixture) {
		now := time.Now()
		require.Equal(f.t, "settled", f.importText(buildRentRow(firstUETRText, now)))
		f.moveToAnotherMachine()
		require.Equal(f.t, possibleDuplicate, f.importText(buildRentRow("rent-2", now)))
		f.passTime(month)
		f.publishMemos()
		require.Contains(f.t, f.importText(buildRentRow("rent-3", f.getTime())), "give it another memo")
	})
}

func TestTransferWithAGeneratedIDDoesNotBlockRowsWithItsMemo(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV1}, func(f *fixture) {
		transfer := client.NewTransfer(debitAccount, creditAccount, 100, "EUR")
		transfer.Memo = "Rent"
		require.Equal(f.t, chain.OutcomeSettled, f.commitOperation(0, transfer).Outcome)
		require.Equal(f.t, "settled", f.importText(buildRentRow("rent-2", time.Now())))
	})
}

func TestPublicConflictStaysWithoutTheUETR(t *testing.T) {
	for _, isOtherMachine := range []bool{false, true} {
		runWithPublicMemos(t, []uint32{chain.ProtocolV1, chain.ProtocolV4}, func(f *fixture) {
			require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
			text := f.buildPayment("b", secondTransactionID+firstUETR, "2")
			require.Equal(f.t, "conflict", f.importText(text))
			if isOtherMachine {
				f.moveToAnotherMachine()
			}
			require.Equal(f.t, "conflict", f.importText(strings.Replace(text, firstUETR, "", 1)))
			expected := "conflict"
			if f.Genesis.Parameters.ProtocolVersion == chain.ProtocolV1 { // A cancel has recorded the TxId.
				expected = "cancelled earlier"
			}
			require.Equal(f.t, expected, f.importText(text))
			f.requireCredited(100)
		})
	}
}

func TestReleasedPublicHoldStaysAfterItsReissue(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV4}, func(f *fixture) {
		require.Equal(f.t, "settled", f.importText(f.buildPayment("z", "<TxId>0</TxId>"+secondUETR, "1")))
		f.options.IsHeld = true
		f.options.HoldLifetime = time.Hour
		text := f.buildPayment("a", transactionID, "1")
		require.Equal(f.t, "held", f.importText(text))
		f.rejectHold("1")
		require.Equal(f.t, "held", f.importText(f.buildPayment("a", secondTransactionID+firstUETR, "1")))
		f.moveToAnotherMachine()
		require.Equal(f.t, "rejected hold_released earlier", f.importText(text))
	})
}

func (f *fixture) rejectHold(id string) {
	f.answerHold(id, func(hold client.Operation) (client.Operation, error) {
		return chain.BuildReject("reject", f.getTime().UnixMilli(), hold)
	})
}

func TestConflictWithAReleasedHoldStaysAfterTheRetention(t *testing.T) {
	f := startXMLFixture(t)
	f.options.IsHeld = true
	f.options.HoldLifetime = time.Hour
	text := f.buildPayment("a", transactionID, "1")
	require.Equal(t, "held", f.importText(text))
	f.rejectHold("1")
	require.Equal(t, "conflict", f.importText(changeMemo(text)))
	f.passTime(10 * day)
	require.Equal(t, "conflict", f.importText(changeMemo(text)))
	require.Equal(t, "rejected hold_released earlier", f.importText(text))
}

func TestPublicConflictBindsNoOtherPaymentWithItsMemo(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV1, chain.ProtocolV4}, func(f *fixture) {
		require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "3")))
		text := f.buildPayment("customer-b", secondTransactionID+firstUETR, "2")
		require.Equal(f.t, "conflict", f.importText(text))
		other := strings.NewReplacer(secondTransactionID+firstUETR, "<TxId>3</TxId>", "customer-b", "customer-c")
		require.Equal(f.t, "settled", f.importText(other.Replace(text)))

		now := time.Now()
		require.Equal(f.t, "conflict", f.importText(buildRentRow(firstUETRText, now)))
		require.Equal(f.t, "settled", f.importText(buildRentRow("rent-2", now)))
		f.requireCredited(600)
	})
}

func TestPublicConflictOfARowBindsNoOtherRowAtAnyCreationTime(t *testing.T) {
	for name, age := range map[string]time.Duration{"before the ID's use": time.Hour, "after the ID's use": 0} {
		t.Run(name, func(t *testing.T) {
			runWithPublicMemos(t, []uint32{chain.ProtocolV1, chain.ProtocolV2, chain.ProtocolV4}, func(f *fixture) {
				require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "3")))
				f.passTime(time.Minute)
				f.publishMemos()
				createdAt := f.getTime().Add(-age)
				for range 2 {
					require.Equal(f.t, "conflict", f.importText(buildRentRow(firstUETRText, createdAt)))
				}
				require.Equal(f.t, "settled", f.importText(buildRentRow("rent-2", createdAt)))
				require.Equal(f.t, "conflict", f.importText(buildRentRow(firstUETRText, createdAt)))
				f.requireCredited(400)
			})
		})
	}
}

// reissueCorrectedRow imports a row that lacks funds, and its correction with a creation time of age ago. It returns the
// result of that correction under a new ID.
func (f *fixture) reissueCorrectedRow(age time.Duration) string {
	first := buildRentRow(firstUETRText, f.getTime().Add(-2*time.Hour))
	first = strings.Replace(first, debitAccount, sinkAccount, 1)
	opening := client.NewOperation(client.KindOpenAccount)
	opening.Credit = sinkAccount
	opening.Currency = "EUR"
	require.Equal(f.t, client.OutcomeSettled, f.commitOperation(0, opening).Outcome)
	require.Equal(f.t, "rejected insufficient_funds", f.importText(first))
	f.passTime(time.Minute)
	f.publishMemos()
	createdAt := f.getTime().Add(-age)
	for range 2 {
		require.Equal(f.t, "conflict", f.importText(buildRentRow(firstUETRText, createdAt)))
	}
	result := f.importText(buildRentRow("rent-2", createdAt))
	require.Equal(f.t, "conflict", f.importText(buildRentRow(firstUETRText, createdAt)))
	require.Equal(f.t, "rejected insufficient_funds earlier", f.importText(first))
	return result
}

func TestCorrectedPublicRowIsPaidUnderANewIDAfterItsConflict(t *testing.T) {
	for name, age := range map[string]time.Duration{"before the ID's use": time.Hour, "after the ID's use": 0} {
		t.Run(name, func(t *testing.T) {
			runWithPublicMemos(t, []uint32{chain.ProtocolV4}, func(f *fixture) {
				require.Equal(f.t, "settled", f.reissueCorrectedRow(age+30*time.Second))
				f.requireCredited(100)
			})
		})
	}
}

func TestCancelledFormDoesNotHideItsPaidPublicForm(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV1, chain.ProtocolV2}, func(f *fixture) {
		now := time.Now()
		text := buildCreditTransfer(now, transactionID, "")
		delayed := f.validate(text)
		instructions, err := delayed.listInstructions()
		require.NoError(f.t, err)
		require.NoError(f.t, delayed.recordPayments())
		operation := delayed.buildTransfer(instructions[0])
		require.Equal(f.t, client.OutcomeCancelled, f.cancelID("1").Outcome)
		require.Equal(f.t, client.OutcomeCancelled, f.commitOperation(0, operation).Outcome)
		// An import that had sent that cancel itself would now pay the form with the UETR.
		operation.ID = firstUETRText
		require.Equal(f.t, client.OutcomeSettled, f.commitOperation(0, operation).Outcome)
		f.moveToAnotherMachine()
		require.Equal(f.t, possibleDuplicate, f.importText(text))
	})
}

func TestRedatedRepeatDoesNotHideAForgottenPublicPayment(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV1, chain.ProtocolV4}, func(f *fixture) {
		require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
		f.moveToAnotherMachine()
		f.passTime(4 * day)
		f.publishMemos()
		require.Equal(f.t, "settled earlier", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
		f.passTime(4 * day)
		f.publishMemos()
		require.Contains(f.t, f.importText(f.buildPayment("a", transactionID, "1")), "check a statement")
		f.requireCredited(100)
	})
}

func TestPublicConflictBindsEveryFormWithItsTransactionID(t *testing.T) {
	for _, machineIndex := range []int{0, 1, 2} {
		for _, isRow := range []bool{false, true} {
			runWithPublicMemos(t, []uint32{chain.ProtocolV2, chain.ProtocolV4}, func(f *fixture) {
				machines := []string{f.machine, f.t.TempDir(), f.t.TempDir()}
				require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "3")))
				f.machine = machines[1]
				text := strings.Replace(f.buildPayment("b", secondTransactionID+firstUETR, "1"), "Fee", "Rent", 1)
				file := f.validate(text)
				instructions, err := file.listInstructions()
				require.NoError(f.t, err)
				_, results := f.submit(f.t.Context(), file)
				require.Equal(f.t, "conflict", results[0].Outcome)
				f.machine = machines[machineIndex]
				later := strings.Replace(buildCreditTransfer(time.Now(), secondTransactionID, ""), "Fee", "Rent", 1)
				later = strings.NewReplacer("customer-a", "b", "0.25", "1").Replace(later)
				if isRow {
					later = strings.Replace(buildRentRow("2", time.Now()), "Rent", instructions[0].Operation.Memo, 1)
				}
				require.Equal(f.t, "conflict", f.importText(later), "machine %d, row %t", machineIndex, isRow)
				f.requireCredited(300)
			})
		}
	}
}
