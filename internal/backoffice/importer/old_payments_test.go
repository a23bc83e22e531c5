package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

func TestLongHoldIsReportedBesidePaymentsThatTheLedgerHasForgotten(t *testing.T) {
	f, createdAt := startXMLFixture(t), time.Now()
	paid := buildRow("paid", createdAt, debitAccount, creditAccount, "1,EUR")
	rejected := buildRow("rejected", createdAt, debitAccount, creditAccount, "9000000,EUR")
	require.Equal(t, "settled, rejected insufficient_funds", f.importText(csvHeader+paid+rejected))
	f.options.IsHeld = true
	f.options.HoldLifetime = 20 * day
	text := csvHeader + paid + rejected + buildRow("early", createdAt, debitAccount, creditAccount, "2,EUR") +
		buildRow("late", createdAt, debitAccount, creditAccount, "3,EUR")
	const forgotten = "settled earlier, rejected insufficient_funds earlier, "
	require.Equal(t, forgotten+"held, held", f.importText(text))
	f.answerHold("early", client.NewAccept)
	f.passTime(10 * day)
	require.Equal(t, forgotten+"settled earlier, held earlier", f.importText(text))
	f.answerHold("late", func(hold client.Operation) (client.Operation, error) {
		return chain.BuildAccept("accept", f.getTime().UnixMilli(), hold)
	})
	f.options.IsHeld = false
	require.Equal(t, "settled",
		f.importText(csvHeader+buildRow("paid", f.getTime().Add(-time.Minute), debitAccount, creditAccount, "4,EUR")))
	f.moveToAnotherMachine()
	require.Equal(t, forgotten+"settled earlier, settled earlier", f.importText(text))
	require.Contains(t, f.importText(text+buildRow("new", createdAt, debitAccount, creditAccount, "1,EUR")),
		"an earlier import may have paid it")
	f.requireCredited(1000)
}

func TestSeriesContinuesWithAUETRAfterAPaymentWithoutOne(t *testing.T) {
	f := startXMLFixture(t)
	importRent := func(identifiers, month string) string {
		return f.importText(strings.Replace(f.buildPayment("rent", identifiers, "1"), "Fee", month, 1))
	}
	require.Equal(t, "settled", importRent(transactionID, "January"))
	f.passTime(2 * day)
	require.Equal(t, "conflict possible_duplicate", importRent(transactionID+
		"<UETR>7d2e0b51-3c8f-4a46-9b2a-6f1e8d4c3a12</UETR>", "Corrected text"))
	f.passTime(month)
	require.Contains(t, importRent(transactionID+firstUETR, "January"), "was already imported")
	require.Equal(t, "settled", importRent(transactionID+firstUETR, "February"))
	f.passTime(month)
	f.moveToAnotherMachine()
	require.Equal(t, "settled", importRent(transactionID+secondUETR, "March"))
	f.requireCredited(300)
}

func TestReceiptOfAnEarlierUseIsNotTakenForTheKnownOne(t *testing.T) {
	f := startFixture(t)
	reader := newConsumerReader(f.options.Client, &f.options)
	readUse := func(heights ...uint64) (keys []client.LookupKey, err error) {
		err = reader.readCurrentUse(t.Context(), client.LookupKey{}, 9,
			func(key client.LookupKey) (*client.Receipt, error) {
				keys = append(keys, key)
				return &client.Receipt{Commit: chain.Commit{Header: &chain.Header{Height: heights[len(keys)-1]}}}, nil
			})
		return keys, err
	}
	keys, err := readUse(3, 9)
	require.NoError(t, err)
	require.Len(t, keys, 2)
	require.NotZero(t, keys[1].CreatedAtMs, "the client then skips a validator that shows a forgotten use")
	_, err = readUse(3, 3)
	require.ErrorIs(t, err, client.ErrPruned)
}

func TestUnchangedFileKeepsItsResultAfterTheRetention(t *testing.T) {
	const rejected = "rejected insufficient_funds"
	type form struct{ customer, identifiers, amount, expected string }
	for name, forms := range map[string][]form{
		"paid, UETR added":   {{"a", transactionID, "1", "settled"}, {"a", transactionID + firstUETR, "1", "settled"}},
		"paid, UETR removed": {{"a", transactionID + firstUETR, "1", "settled"}, {"a", transactionID, "1", "settled"}},
		"rejected, UETR added": {
			{"a", transactionID, "9000000", rejected}, {"a", transactionID + firstUETR, "9000000", rejected},
		},
		"rejected, UETR removed": {
			{"a", transactionID + firstUETR, "9000000", rejected}, {"a", transactionID, "9000000", rejected},
		},
		"conflict":                  {{"a", transactionID, "1", "settled"}, {"b", transactionID, "2", "conflict"}},
		"conflict of a rejected ID": {{"a", transactionID, "9000000", rejected}, {"b", transactionID, "2", "conflict"}},
		"conflict, UETR added": {
			{"a", transactionID, "1", "settled"}, {"b", transactionID, "2", "conflict"},
			{"b", transactionID + firstUETR, "2", "settled"},
		},
	} {
		for _, isPublic := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", public memos ", isPublic), func(t *testing.T) {
				t.Parallel()
				f := startXMLFixture(t)
				importText := func(text string) string {
					if isPublic {
						f.publishMemos()
					}
					return strings.TrimSuffix(f.importText(text), " earlier")
				}
				texts := make([]string, len(forms))
				for index, form := range forms {
					texts[index] = f.buildPayment(form.customer, form.identifiers, form.amount)
				}
				requireResults := func(stage string) {
					for index, text := range texts {
						require.Equal(t, forms[index].expected, importText(text), "form %d %s", index, stage)
					}
				}
				requireResults("at first")
				requireResults("within the retention")
				f.passTime(10 * day)
				requireResults("after the retention")
				require.Equal(t, "settled", importText(f.buildPayment("c", transactionID, "3")))
				requireResults("after another use of the TxId")
				f.moveToAnotherMachine()
				requireResults("on another machine")
			})
		}
	}
}

func TestConflictWithAHoldKeepsItsResultAfterTheRetention(t *testing.T) {
	for name, endHold := range map[string]func(*fixture){
		"accepted": func(f *fixture) { f.answerHold("t1", client.NewAccept) },
		"rejected": func(f *fixture) { f.answerHold("t1", client.NewReject) },
		"expired":  func(f *fixture) { f.passTime(2 * time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startXMLFixture(t)
			f.options.IsHeld = true
			f.options.HoldLifetime = time.Hour
			require.Equal(t, "held", f.importText(f.buildPayment("a", "<TxId>t1</TxId>", "1")))
			f.options.IsHeld = false
			text := f.buildPayment("b", "<TxId>t1</TxId>", "2")
			require.Equal(t, "conflict", f.importText(text))
			endHold(f)
			f.passTime(16 * day)
			require.Equal(t, "conflict", f.importText(text))
			f.moveToAnotherMachine()
			require.Equal(t, "conflict", f.importText(text))
			f.options.IsPrepared = true
			require.Empty(t, f.prepareText(text))
		})
	}
}

func TestCancelOfAnOldFileBindsItsNewForm(t *testing.T) {
	for _, hasPublicMemos := range []bool{false, true} {
		runForEachProtocol(t, fmt.Sprint("public memos ", hasPublicMemos), func(f *fixture) {
			old := f.buildPayment("a", transactionID, "1")
			require.Equal(f.t, chain.OutcomeCancelled, f.cancelID("1").Outcome)
			f.passTime(8 * day)
			expected := "cancelled earlier"
			if hasPublicMemos {
				f.publishMemos()
				expected = "conflict"
			}
			for range 2 {
				require.Equal(f.t, "cancelled earlier", f.importText(old))
				f.moveToAnotherMachine()
				require.Equal(f.t, expected, f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
			}
			require.Equal(f.t, "settled", f.importText(f.buildPayment("b", transactionID+secondUETR, "2")))
			f.requireCredited(200)
		})
	}
}

func TestCancelOfAnOldFileAndItsConcurrentNewFormExcludeEachOther(t *testing.T) {
	for _, isOldFirst := range []bool{true, false} {
		f := startXMLFixture(t)
		old := f.buildPayment("a", transactionID, "1")
		require.Equal(t, chain.OutcomeCancelled, f.cancelID("1").Outcome)
		f.passTime(8 * day)
		first := f.buildPayment("a", transactionID+firstUETR, "1")
		second := old
		expected := "settled"
		if isOldFirst {
			first, second = second, first
			expected = "cancelled earlier"
		}
		concurrent := f.validate(second)
		f.moveToAnotherMachine()
		require.Equal(t, expected, f.importText(first))
		f.requirePreconditionFailure(concurrent)
	}
}

func TestOldLegOfAGroupThatMetAUsedIDHasNoOutcome(t *testing.T) {
	runForEachProtocol(t, "used leg", func(f *fixture) {
		f.options.IsAtomic = true
		rows := strings.SplitAfter(buildFile(2), "\n")
		group := f.prepareText(strings.Join(rows, ""))[0]
		f.cancelID("row-0")
		require.Equal(f.t, chain.ReasonLegIDUsed, f.commitOperation(0, group).Reason)
		f.passTime(8 * day)
		for _, f.options.IsAtomic = range []bool{false, true} {
			require.Contains(f.t, f.importText(rows[0]+rows[2]), "before you give it a new date")
		}
	})
}

func TestOldLegWithAnUnusedIDKeepsTheFailureOfItsGroup(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		runForEachProtocol(t, fmt.Sprint("cancelled ", isCancelled), func(f *fixture) {
			f.options.IsAtomic = true
			text := f.buildPayment("a", transactionID, "20000")
			group := f.prepareText(text)[0]
			expected := "^rejected (insufficient_funds|group_rejected) earlier$"
			if isCancelled {
				f.cancelID(group.ID)
				expected = "^cancelled earlier$"
			}
			f.commitOperation(0, group)
			f.passTime(8 * day)
			for _, f.options.IsAtomic = range []bool{false, true} {
				require.Regexp(f.t, expected, f.importText(text))
			}
		})
	}
}

func TestLaterCancelOfAForgottenIDDoesNotDenyItsPayment(t *testing.T) {
	runForEachProtocol(t, "cancel", func(f *fixture) {
		createdAt := f.getTime()
		require.Equal(f.t, "settled", f.importText(buildCreditTransfer(createdAt, transactionID, "")))
		require.Equal(f.t, "settled earlier", f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
		f.cancelID(firstUETRText)
		f.passTime(month)
		require.Equal(f.t, chain.OutcomeCancelled, f.cancelID("1").Outcome)
		for _, identifiers := range []string{firstUETR, secondTransactionID + firstUETR} {
			require.Contains(f.t, f.importText(buildCreditTransfer(createdAt, identifiers, "")), "forgotten the outcome")
		}
		require.Equal(f.t, "settled earlier", f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
	})
}

// Protocol 1 has no holds, so no copy with a later creation time can record the cancel for the other forms.
func TestOldCancelledFileIsPendingUnderProtocolV1(t *testing.T) {
	runWithPublicMemos(t, []uint32{chain.ProtocolV1}, func(f *fixture) {
		old := f.buildPayment("a", transactionID, "1")
		f.passTime(2 * day)
		require.Equal(f.t, chain.OutcomeCancelled, f.cancelID("1").Outcome)
		f.passTime(6 * day)
		f.publishMemos()
		for range 2 {
			require.Equal(f.t, "pending created_too_long_ago", f.importText(old))
			f.moveToAnotherMachine()
		}
		f.requireCredited(0)
	})
}
