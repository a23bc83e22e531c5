package importer

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/store"
)

const (
	secondTransactionID = "<TxId>2</TxId>"
	possibleDuplicate   = "conflict possible_duplicate"
)

func removeMemo(text string) string {
	return strings.NewReplacer("<EndToEndId>customer-a</EndToEndId>", "", "<RmtInf><Ustrd>Fee</Ustrd></RmtInf>", "").
		Replace(text)
}

func runWithPublicMemos(t *testing.T, versions []uint32, test func(*fixture)) {
	for _, version := range versions {
		t.Run(fmt.Sprint("protocol ", version), func(t *testing.T) {
			t.Parallel()
			f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: version})
			f.publishMemos()
			test(f)
		})
	}
}

func TestTransactionIDAddedToAPublicPaymentIsNotPaidAgain(t *testing.T) {
	for name, paidForms := range map[string][]string{
		"added":   {firstUETR},
		"changed": {transactionID + firstUETR},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPublicMemos(t, []uint32{chain.ProtocolV3, chain.ProtocolV4}, func(f *fixture) {
				now := time.Now()
				for _, identifiers := range append(paidForms, secondTransactionID+firstUETR) {
					require.Contains(f.t, f.importText(buildCreditTransfer(now, identifiers, "")), "settled")
				}
				submissionCount := f.countSubmissions()
				require.Equal(f.t, "settled earlier", f.importText(buildCreditTransfer(now, secondTransactionID+firstUETR, "")))
				require.Equal(f.t, submissionCount, f.countSubmissions(), "one copy is enough")
				f.moveToAnotherMachine()
				require.Equal(f.t, possibleDuplicate, f.importText(changeMemo(buildCreditTransfer(now, secondTransactionID, ""))))
				f.requireCredited(25)
			})
		})
	}
}

func TestJournalOfARepeatDoesNotExplainAPublicPayment(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV1, chain.ProtocolV4}, func(f *fixture) {
		now := time.Now()
		require.Equal(f.t, "settled", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
		f.moveToAnotherMachine()
		require.Equal(f.t, "settled earlier", f.importText(buildCreditTransfer(now, secondTransactionID+firstUETR, "")))
		withoutUETR := buildCreditTransfer(now, transactionID, "")
		require.Equal(f.t, possibleDuplicate, f.importText(withoutUETR))
		require.Equal(f.t, possibleDuplicate, f.importText(changeMemo(withoutUETR)))
		f.requireCredited(25)
	})
}

func TestJournalOfAnUnsentFormDoesNotOverrideAPrecondition(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV4}, func(f *fixture) {
		now := time.Now()
		require.NoError(f.t, f.validate(buildCreditTransfer(now, secondTransactionID+firstUETR, "")).recordPayments())
		machine := f.machine
		f.moveToAnotherMachine()
		require.Equal(f.t, "settled", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
		f.machine = machine
		require.Equal(f.t, possibleDuplicate, f.importText(buildCreditTransfer(now, transactionID, "")))
		f.requireCredited(25)
	})
}

func TestPublicPaymentKeepsItsUETRAfterAnUnsentForm(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV1, chain.ProtocolV2}, func(f *fixture) {
		now := time.Now()
		unsent := buildCreditTransfer(now, transactionID, "")
		require.NoError(f.t, f.validate(unsent).recordPayments())
		require.Equal(f.t, "settled", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
		require.Equal(f.t, "settled earlier", f.importText(unsent))
		f.moveToAnotherMachine()
		require.Equal(f.t, "settled earlier", f.importText(buildCreditTransfer(now, secondTransactionID+firstUETR, "")))
		require.Equal(f.t, possibleDuplicate, f.importText(unsent))
		f.requireCredited(25)
	})
}

func TestPublicPaymentWithoutAMemoIsNotPaidAgain(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV1, chain.ProtocolV2}, func(f *fixture) {
		now := time.Now()
		require.Equal(f.t, "settled", f.importText(removeMemo(buildCreditTransfer(now, transactionID+firstUETR, ""))))
		withoutUETR := buildCreditTransfer(now, transactionID, "")
		for _, text := range []string{removeMemo(withoutUETR), withoutUETR} {
			f.moveToAnotherMachine()
			require.Equal(f.t, possibleDuplicate, f.importText(text))
		}
		f.requireCredited(25)
	})
}

func TestPublicRejectionStaysAfterItsReissue(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV1, chain.ProtocolV4}, func(f *fixture) {
		account, _, err := f.options.Client.GetAccount(f.t.Context(), debitAccount)
		require.NoError(f.t, err)
		amount := fmt.Sprint(account.Balance/100 + 1)
		rejected := f.buildPayment("a", transactionID, amount)
		require.Equal(f.t, "rejected insufficient_funds", f.importText(rejected))
		funding := f.newOperation(chain.KindTransfer)
		funding.Debit, funding.Credit, funding.Currency, funding.Amount = creditAccount, debitAccount, "EUR", 500
		require.Equal(f.t, chain.OutcomeSettled, f.commitOperation(1, funding).Outcome)
		require.Equal(f.t, "settled", f.importText(f.buildPayment("a", secondTransactionID+firstUETR, amount)))
		f.moveToAnotherMachine()
		require.Equal(f.t, "rejected insufficient_funds earlier", f.importText(rejected))
	})
}

func TestPublicPaymentWithoutAnOffsetKeepsItsResult(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV4}, func(f *fixture) {
		text := buildCreditTransfer(time.Now(), transactionID, "")
		file := f.validate(text)
		instructions, err := file.listInstructions()
		require.NoError(f.t, err)
		require.NoError(f.t, file.options.Journal.Close())
		operation := instructions[0].Operation
		operation.Details = nil
		require.Equal(f.t, chain.OutcomeSettled, f.commitOperation(0, operation).Outcome)
		f.passTime(10 * day)
		f.publishMemos()
		require.Equal(f.t, "settled earlier", f.importText(text))
	})
}

// removeSecondKeys leaves the payer's index as commit 84036ec wrote it: without second keys and a restored height.
func (f *fixture) removeSecondKeys() {
	file, err := btree.LockFile(f.t.Context(), filepath.Join(f.machine, "firm-000"), func() {})
	require.NoError(f.t, err)
	defer file.Close()
	tree, err := btree.OpenFile(file)
	require.NoError(f.t, err)
	var batch btree.Batch
	for _, prefix := range []byte("mr") {
		require.NoError(f.t, tree.Ascend([]byte{prefix}, nil, func(key, _ []byte) (bool, error) {
			batch.Delete(slices.Clone(key))
			return true, nil
		}))
	}
	require.NoError(f.t, tree.Commit(&batch))
}

func TestPrunedPublicPaymentOfAReleasedIndexIsNotPaidAgain(t *testing.T) {
	checkPrunedPublicPayment(t, strings.Clone)
	checkPrunedPublicPayment(t, removeMemo)
}

func checkPrunedPublicPayment(t *testing.T, changeFirst func(string) string) {
	f := startXMLFixtureWith(t,
		apitest.Options{ProtocolVersion: chain.ProtocolV3, Store: store.Options{SegmentBytes: 4096}})
	f.publishMemos()
	require.Equal(t, "settled", f.importText(changeFirst(f.buildPayment("customer-a", transactionID+firstUETR, "1"))))
	f.pruneBlocksOfReleasedIndex()
	require.Contains(t, f.importText(changeMemo(f.buildPayment("customer-a", transactionID, "1"))), "may be the TxId")
	require.Equal(t, "settled", f.importText(f.buildPayment("b", secondTransactionID, "2")))
	f.options.AcceptedUntilMs = f.getTime().UnixMilli()
	require.Equal(t, "settled", f.importText(changeMemo(f.buildPayment("c", "<TxId>3</TxId>", "1"))))
	f.requireCredited(400)
}

// pruneBlocksOfReleasedIndex moves to a machine without a journal, whose index an earlier release has built.
func (f *fixture) pruneBlocksOfReleasedIndex() {
	f.moveToAnotherMachine()
	f.passTime(10 * day)
	for range 50 {
		f.CommitBlock()
	}
	f.runIndex()
	for _, validator := range f.Validators {
		require.NoError(f.t, validator.Store.Prune(f.options.Client.GetVerifiedHeight()-10))
	}
	f.removeSecondKeys()
	f.passTime(time.Hour)
	f.publishMemos()
}

func TestPrunedTransferWithAGeneratedIDBlocksNoRow(t *testing.T) {
	f := startXMLFixtureWith(t,
		apitest.Options{ProtocolVersion: chain.ProtocolV3, Store: store.Options{SegmentBytes: 4096}})
	f.publishMemos()
	transfer := client.NewTransfer(debitAccount, creditAccount, 100, "EUR")
	require.Equal(t, chain.OutcomeSettled, f.commitOperation(0, transfer).Outcome)
	f.pruneBlocksOfReleasedIndex()
	require.Equal(t, "settled", f.importText(csvHeader+buildRow("rent", f.getTime(), debitAccount, creditAccount, "1,EUR")))
}

func TestRowWithAConsumedUETRDoesNotHideItsTransactionID(t *testing.T) {
	for _, amount := range []string{"0.25", "0.30"} {
		runForEachProtocol(t, amount, func(f *fixture) {
			f.publishMemos()
			require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "0.25")))
			f.moveToAnotherMachine()
			importRow := func(id, amount string) string {
				return f.importText(buildFileWithMemo(id, f.getTime().Add(-time.Second), amount))
			}
			require.Regexp(f.t, "^(settled earlier|conflict)$", importRow(firstUETRText, amount))
			require.Equal(f.t, "conflict possible_duplicate", importRow("1", "0.25"))
			require.Equal(f.t, "conflict possible_duplicate",
				f.importText(changeMemo(f.buildPayment("a", transactionID, "0.25"))))
			f.requireCredited(25)
		})
	}
}

func TestDiscardedRowWithAnotherTimeDoesNotHideATransactionID(t *testing.T) {
	require.Equal(t, "conflict possible_duplicate", importRowAfterDiscardedRow(t, time.Hour))
}

// importRowAfterDiscardedRow prepares a row with a UETR, which another machine pays as a transaction that is created
// later by delay. It returns the first machine's result for a row with the TxId of that transaction.
func importRowAfterDiscardedRow(t *testing.T, delay time.Duration) string {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV2})
	f.publishMemos()
	createdAt := f.getTime().Add(-2 * time.Hour).Truncate(time.Second)
	require.Len(t, f.prepareText(buildFileWithMemo(firstUETRText, createdAt, "0.25")), 1)
	firstMachine := f.machine
	f.moveToAnotherMachine()
	f.options.IsPrepared = false
	require.Equal(t, "settled", f.importText(buildCreditTransfer(createdAt.Add(delay), transactionID+firstUETR, "")))
	f.machine = firstMachine
	return f.importText(buildFileWithMemo("1", createdAt, "0.25"))
}

// buildFileWithMemo returns a CSV file with one row that has the accounts and the memo of buildTransaction.
func buildFileWithMemo(id string, createdAt time.Time, amount string) string {
	return strings.Replace(csvHeader, "\n", ",memo\n", 1) +
		buildRow(id, createdAt, debitAccount, creditAccount, amount+",EUR,Fee")
}

// Expected: the last row is a possible duplicate. With one creation time, the discarded row and the paid transaction
// are the same operation, so the blocks and this journal are as if the row had been paid, which has no TxId.
func TestKnownIssueDiscardedRowHidesTheTransactionIDOfAPublicPaymentOfProtocolV2(t *testing.T) {
	require.Equal(t, "settled", importRowAfterDiscardedRow(t, 0))
}
