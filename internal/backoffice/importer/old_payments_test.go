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

func TestLongHoldIsReportedBesidePaymentsThatTheLedgerHasForgotten(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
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
			return chain.BuildAccept("accept", f.GetTime().UnixMilli(), hold)
		})
		f.options.IsHeld = false
		require.Equal(t, possibleDuplicateText,
			f.importText(csvHeader+buildRow("paid", f.GetTime().Add(-time.Minute), debitAccount, creditAccount,
				"4,EUR")))
		f.moveToAnotherMachine()
		require.Equal(t, forgotten+"settled earlier, settled earlier", f.importText(text))
		require.Contains(t, f.importText(text+buildRow("new", createdAt, debitAccount, creditAccount, "1,EUR")),
			"an earlier import may have paid it")
		f.requireCredited(600)
	})
}

func TestOldLegOfAGroupThatMetAUsedIDHasNoOutcome(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.options.IsAtomic = true
		rows := strings.SplitAfter(buildFile(2), "\n")
		group := f.prepareText(strings.Join(rows, ""))[0]
		f.cancelID("row-0")
		require.Equal(t, chain.ReasonLegIDUsed, f.commitOperation(0, group).Reason)
		f.passTime(8 * day)
		for _, f.options.IsAtomic = range []bool{false, true} {
			require.Contains(t, f.importText(rows[0]+rows[2]), "before you give it a new date")
		}
	})
}

func TestLaterCancelOfAForgottenIDDoesNotDenyItsPayment(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		createdAt := f.GetTime()
		require.Equal(t, "settled", f.importText(buildCreditTransfer(createdAt, transactionID, "")))
		require.Equal(t, "settled earlier", f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
		f.cancelID(firstUETRText)
		f.passTime(month)
		require.Equal(t, chain.OutcomeCancelled, f.cancelID("1").Outcome)
		require.Equal(t, "settled earlier", f.importText(buildCreditTransfer(createdAt, firstUETR, "")))
		require.Equal(t, "settled earlier", f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
	})
}
