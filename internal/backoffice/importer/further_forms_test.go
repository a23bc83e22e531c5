package importer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

func TestUETRAddedToAPublicPaymentIsNotPaidAgain(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV1})
	f.publishMemos()
	now := time.Now()
	require.Equal(t, "settled", f.importText(buildCreditTransfer(now, transactionID, "")))
	for range 2 {
		require.Equal(t, "settled earlier", f.importText(buildCreditTransfer(now, transactionID+firstUETR, "")))
	}
	for range 2 {
		require.Equal(t, "conflict possible_duplicate", f.importText(buildCreditTransfer(now, firstUETR, "")))
		require.Equal(t, "conflict possible_duplicate", f.importText(f.buildPayment("a", firstUETR, "2")))
		f.moveToAnotherMachine()
	}
	f.requireCredited(25)
	index := f.openIndex()
	defer index.Close()
	f.options.Index = index
	require.NoError(t, CheckWithdrawn(t.Context(), f.options, nil)) // This updates the index.
	copies, err := index.FindSentPayments(firstUETRText, 25)
	require.NoError(t, err)
	require.Len(t, copies, 1)
}

func TestPreparationRecordsTheUETROfAPaidPayment(t *testing.T) {
	runForEachProtocol(t, "preparation", func(f *fixture) {
		require.Equal(f.t, "settled", f.importText(f.buildPayment("a", transactionID, "1")))
		f.options.IsPrepared = true
		require.Empty(f.t, f.prepareText(f.buildPayment("a", transactionID+firstUETR, "1")))
		f.options.IsPrepared = false
		f.moveToAnotherMachine()
		require.Equal(f.t, "settled earlier", f.importText(f.buildPayment("a", firstUETR, "1")))
		f.requireCredited(100)
	})
}

func TestPaidPaymentIsPendingWhileItsCopyIsRefused(t *testing.T) {
	f := startXMLFixture(t)
	createdAt := time.Now().Add(-6 * day)
	require.Equal(t, "settled", f.importText(buildCreditTransfer(createdAt, firstUETR, "")))
	f.passTime(2 * day)
	require.Equal(t, "pending possible_duplicate",
		f.importText(buildCreditTransfer(createdAt, transactionID+firstUETR, "")))
	require.Equal(t, "settled earlier", f.importText(buildCreditTransfer(createdAt, firstUETR, "")))
}

func TestConflictStaysFinalAfterItsReissue(t *testing.T) {
	runForEachProtocol(t, "conflict", func(f *fixture) {
		require.Equal(f.t, "settled", f.importText(f.buildPayment("a", firstUETR, "1")))
		text := f.buildPayment("b", transactionID+firstUETR, "2")
		require.Equal(f.t, "conflict", f.importText(text))
		require.Equal(f.t, "settled", f.importText(f.buildPayment("b", transactionID+secondUETR, "2")))
		for range 2 {
			require.Equal(f.t, "conflict", f.importText(text))
			f.moveToAnotherMachine()
		}
	})
}

func (f *fixture) requireReusableID(operations []client.Operation) {
	options := f.options
	options.Index = f.openIndex()
	defer options.Index.Close()
	reusableIDs, err := CheckPrepared(f.t.Context(), options, operations)
	require.NoError(f.t, err)
	require.True(f.t, reusableIDs[operations[0].ID])
}

func TestPreparedReturnReusesAForgottenReturnID(t *testing.T) {
	runForEachProtocol(t, "return", func(f *fixture) {
		buildReturnOfNewPayment := func(id string) string {
			f.useClient(0, nil)
			f.moveToAnotherMachine()
			require.Equal(f.t, "settled", f.importText(f.buildPayment("a", "<TxId>"+id+"</TxId>", "5")))
			f.useClient(1, nil)
			f.moveToAnotherMachine()
			return buildReturn(f.getTime().Add(-time.Second), "<RtrId>r</RtrId><OrgnlTxId>"+id+"</OrgnlTxId>", id)
		}
		require.Equal(f.t, "settled", f.importText(buildReturnOfNewPayment("1")))
		f.passTime(month)
		f.requireReusableID(f.prepareText(buildReturnOfNewPayment("2")))
	})
}

func TestPreparedRowReusesAForgottenID(t *testing.T) {
	f := startXMLFixture(t)
	buildRent := func(amount string) string {
		return csvHeader + buildRow("rent", f.getTime().Add(-time.Minute), debitAccount, creditAccount, amount)
	}
	require.Equal(t, "settled", f.importText(buildRent("1,EUR")))
	f.passTime(month)
	f.requireReusableID(f.prepareText(buildRent("2,EUR")))
}

func TestPreparedGroupIsNotRejectedForLegsThatAnotherGroupHasPaid(t *testing.T) {
	f := startXMLFixture(t)
	f.options.IsAtomic = true
	text := buildFile(2)
	operations := f.prepareText(text)
	require.Equal(t, "settled, settled", f.importText(text))
	require.NoError(t, f.checkPrepared(operations))
	operations[0].ID = hashLegIDs([]string{"row-0", "row-1"}) // The ID of an earlier release.
	require.ErrorContains(t, f.checkPrepared(operations), "may be the one")
}

func TestGroupFromBeforeTheActivationCannotSettleAfterAChangedCopy(t *testing.T) {
	for _, isCheckedFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("checked first ", isCheckedFirst), func(t *testing.T) {
			f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV2})
			now := time.Now()
			f.options.IsAtomic = true
			operations := f.prepareText(buildCreditTransfer(now, transactionID+firstUETR, ""))
			require.Empty(t, operations[0].Precondition)
			f.options.IsAtomic = false
			f.activateProtocol(chain.ProtocolV3)
			if isCheckedFirst {
				require.NoError(t, f.checkPrepared(operations))
			}
			changed := buildCreditTransfer(now, transactionID, "<Cdtr><Nm>Grace</Nm></Cdtr>")
			require.Equal(t, "settled", f.importText(changed))
			if isCheckedFirst {
				require.Equal(t, client.ReasonPreconditionFailed, f.commitOperation(0, operations[0]).Reason)
			} else {
				require.ErrorContains(t, f.checkPrepared(operations), "may be the one")
			}
			f.requireCredited(25)
		})
	}
}
