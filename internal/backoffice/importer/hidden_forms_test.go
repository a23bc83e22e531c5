package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
)

// submitPrepared is `wickerline prepared submit`, without its results.
func (f *fixture) submitPrepared(operations []client.Operation) {
	if err := f.checkPrepared(operations); err != nil {
		require.Regexp(f.t, "cannot tell whether|may be the one", err.Error())
		return
	}
	for _, operation := range operations {
		f.commitOperation(0, operation)
	}
}

func TestPreparedPaymentWithHiddenIdentifiersIsPaidOnce(t *testing.T) {
	for _, forms := range [][2]string{
		{transactionID, transactionID + firstUETR}, {transactionID + firstUETR, transactionID},
	} {
		for _, isPublic := range []bool{false, true} {
			runForEachProtocol(t, fmt.Sprint(forms, " public ", isPublic), func(f *fixture) {
				f.publishEncryptionKey(0, encryptionKey)
				f.useClient(0, func(config *client.Config) {
					addEncryptionKey(config)
					config.PublicMemos = isPublic
				})
				unrelated := f.prepareText(f.buildPayment("b", "<TxId>2</TxId>"+secondUETR, "2"))
				prepared := f.prepareText(f.buildPayment("a", forms[0], "1"))
				f.moveToAnotherMachine()
				require.Equal(f.t, "settled", f.importText(f.buildPayment("a", forms[1], "1")))
				f.moveToAnotherMachine()
				f.useClient(0, func(config *client.Config) { config.PublicMemos = isPublic })
				f.submitPrepared(prepared)
				f.submitPrepared(unrelated)
				f.requireCredited(300)
			})
		}
	}
}

func TestPreparedLegOfARejectedGroupIsNotPaid(t *testing.T) {
	runForEachProtocol(t, "group", func(f *fixture) {
		text := buildFile(1) + buildRow("large", time.Now(), debitAccount, creditAccount, "20000,EUR")
		single := f.prepareText(text)
		f.options.IsAtomic = true
		group := f.prepareText(text)
		f.submitPrepared(group)
		require.NoError(f.t, f.checkPrepared(group), "a repeat gets the group's outcome")
		f.submitPrepared(single)
		f.requireCredited(0)
	})
}

func TestPublicMemoHidesNoTransactionID(t *testing.T) {
	for _, forms := range [][]string{{transactionID + secondUETR}, {firstUETR, transactionID}} {
		f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV1})
		f.publishMemos()
		require.Equal(t, "settled", f.importText(f.buildPayment("a", transactionID+firstUETR, "1")))
		firstMachine := f.machine
		f.moveToAnotherMachine()
		var result string
		for _, form := range forms {
			result = f.importText(f.buildPayment("a", form, "1"))
		}
		require.Equal(t, "conflict possible_duplicate", result)
		f.machine = firstMachine
		other := "<TxId>2</TxId>" + strings.Replace(secondUETR, "6c", "7c", 1)
		require.Equal(t, "settled", f.importText(f.buildPayment("a", other, "1")), "the journal has the TxId")
	}
}

func TestSettledGroupIsRepeatedAlthoughItsLegsHaveGrown(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV2})
	f.options.IsAtomic = true
	rows := strings.ReplaceAll(buildFile(chain.MaxGroupLegs), "EUR\n", "EUR,"+strings.Repeat("m", 70)+"\n")
	text := strings.Replace(rows, "\n", ",memo\n", 1)
	require.Equal(t, chain.MaxGroupLegs, strings.Count(f.importText(text), "settled"))
	f.activateProtocol(chain.ProtocolV3)
	f.useClient(0, nil)
	require.Contains(t, f.importText(strings.ReplaceAll(text, "row-", "new-")), "the limit is")
	require.Equal(t, chain.MaxGroupLegs, strings.Count(f.importText(text), "settled earlier"))
}

func TestSettlementDateProvesNothingAboutAPublicPayment(t *testing.T) {
	f := startXMLFixtureWith(t, apitest.Options{ProtocolVersion: chain.ProtocolV1})
	f.publishMemos()
	date := "<IntrBkSttlmDt>" + time.Now().UTC().Format(time.DateOnly) + "</IntrBkSttlmDt>"
	first := buildCreditTransfer(time.Now().Add(-3*day), transactionID, date)
	second := buildCreditTransfer(time.Now().Add(-4*day), transactionID, date)
	require.Equal(t, "settled", f.importText(first))
	require.Equal(t, "settled earlier", f.importText(first))
	f.moveToAnotherMachine()
	for range 2 {
		require.Equal(t, "conflict possible_duplicate",
			f.importText(strings.Replace(second, "customer-a", "customer-b", 1)))
	}
}
