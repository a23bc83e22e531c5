package importer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

const (
	bothReferences = "<OrgnlEndToEndId>customer-a</OrgnlEndToEndId><OrgnlTxId>TX-77</OrgnlTxId>"
	forwardedGroup = "<OrgnlGrpInf><OrgnlMsgId>forwarded</OrgnlMsgId></OrgnlGrpInf>"
)

// buildBareReturn returns a message with one return, which names no agents unless content does.
func buildBareReturn(createdAt time.Time, content, amount string) string {
	return buildMessage("PmtRtr", createdAt,
		"<TxInf>"+content+`<RtrdIntrBkSttlmAmt Ccy="EUR">`+amount+"</RtrdIntrBkSttlmAmt></TxInf>")
}

// sendSimilarPayments sends 0.25 EUR from firm-000 with the EndToEndId customer-a, and 5 EUR from firm-002 with that
// ID. It leaves f with the payee's client.
func (f *fixture) sendSimilarPayments(expectedOutcome string) {
	now := time.Now()
	require.Equal(f.t, expectedOutcome, f.importText(buildCreditTransfer(now, "<TxId>TX-77</TxId>"+firstUETR, "")))
	f.useClient(2, nil)
	f.moveToAnotherMachine()
	require.Equal(f.t, expectedOutcome,
		f.importText(csvHeader+buildRow("customer-a", now, "firm-002/account-0", creditAccount, "5,EUR")))
	f.useClient(1, nil)
	f.moveToAnotherMachine()
}

func TestAnswerEndsOnlyTheHoldWithAllItsReferences(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startXMLFixture(t)
		f.options.IsHeld = true
		f.sendSimilarPayments("held")
		require.Contains(t, f.importText(buildAnswers("<OrgnlEndToEndId>other</OrgnlEndToEndId>"+
			buildAnswer("customer-a", "ACCP"))), `and OrgnlTxId is "customer-a"`)
		require.Contains(t, f.importText(buildAnswers(forwardedGroup+bothReferences+"<TxSts>ACCP</TxSts>")),
			"correct or remove OrgnlMsgId")
		require.Equal(t, "settled", f.importText(buildAnswers(bothReferences+"<TxSts>ACCP</TxSts>")))
		f.requireCredited(25)
	})
}

func TestReturnNeverFallsBackOnAPaymentWithFewerReferences(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, now := startXMLFixture(t), time.Now()
		f.sendSimilarPayments("settled")
		for _, references := range []string{
			bothReferences + strings.ReplaceAll(firstUETR, "UETR", "OrgnlUETR"), bothReferences,
		} {
			require.Contains(t, f.importText(buildBareReturn(now, references, "0.26")), "has a smaller amount")
		}
		require.Contains(t, f.importText(buildBareReturn(now, "<OrgnlEndToEndId>customer-a</OrgnlEndToEndId>", "0.26")),
			"fits 2 payments")
		unknownUETR := strings.ReplaceAll(secondUETR, "UETR", "OrgnlUETR")
		require.Contains(t, f.importText(buildBareReturn(now, "<OrgnlTxId>customer-a</OrgnlTxId>"+unknownUETR, "0.25")),
			"the network does not know")
		f.requireCredited(525)

		file := f.validate(buildBareReturn(now,
			forwardedGroup+bothReferences+strings.ReplaceAll(firstUETR, "UETR", "OrgnlUETR"), "0.25"))
		require.Empty(t, file.Problems)
		_, results := f.submit(t.Context(), file)
		require.Equal(t, "settled", results[0].Outcome)
		require.Equal(t, debitAccount, results[0].Operation.Credit)
	})
}

func TestReturnWithoutAgentFileAgreesWithItsPayment(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, now := startXMLFixture(t), time.Now()
		today := now.UTC().Format(time.DateOnly)
		require.Equal(t, "settled",
			f.importText(buildCreditTransfer(now, "<TxId>17</TxId>", "<IntrBkSttlmDt>"+today+"</IntrBkSttlmDt>")))
		require.Equal(t, "settled", f.importText(buildFile(1)))
		f.useClient(1, nil)
		f.options.Agents = nil
		const byID, otherAgent = "<OrgnlTxId>17</OrgnlTxId>", "<FinInstnId><BICFI>OTHRDEFF</BICFI></FinInstnId>"
		for extra, expected := range map[string]string{
			"<InstdAgt>" + otherAgent + "</InstdAgt>":                        `came from another agent than "OTHRDEFF"`,
			"<InstgAgt>" + otherAgent + "</InstgAgt>":                        `went to another agent than "OTHRDEFF"`,
			"<OrgnlTxRef><DbtrAgt>" + otherAgent + "</DbtrAgt></OrgnlTxRef>": "came from another agent",
			forwardedGroup: `OrgnlMsgId is "forwarded"`,
			"<OrgnlClrSysRef>999999-1</OrgnlClrSysRef>":           `OrgnlClrSysRef is "999999-1"`,
			"<OrgnlIntrBkSttlmDt>2020-01-01</OrgnlIntrBkSttlmDt>": `OrgnlIntrBkSttlmDt is "2020-01-01"`,
			"<OrgnlInstrId>i</OrgnlInstrId>":                      "has no InstrId",
		} {
			require.Contains(t, f.importText(buildBareReturn(now, byID+extra, "0.25")), expected)
		}
		agents := "<InstgAgt>" + payeeAgent + "</InstgAgt><InstdAgt>" + payerAgent + "</InstdAgt>"
		returnOfRow := buildBareReturn(now, "<OrgnlTxId>row-0</OrgnlTxId>"+agents, "0.01")
		require.Contains(t, f.importText(returnOfRow), "pass --agents")
		f.requireCredited(26)

		require.Equal(t, "settled",
			f.importText(buildBareReturn(now, strings.Replace(forwardedGroup, "forwarded", "m", 1)+
				byID+"<OrgnlIntrBkSttlmDt>"+today+"</OrgnlIntrBkSttlmDt>"+agents, "0.25")))
		f.options.Agents = readAgents(t)
		require.Equal(t, "settled", f.importText(returnOfRow))
		f.requireCredited(0)
	})
}

func TestContradictionOfOnePaymentDoesNotSelectAnother(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, now := startXMLFixture(t), time.Now()
		require.Equal(t, "settled", f.importText(buildCreditTransfer(now, "<TxId>17</TxId>", "")))
		f.useClient(2, nil)
		f.moveToAnotherMachine()
		require.Equal(t, "settled",
			f.importText(csvHeader+buildRow("17", now, "firm-002/account-0", creditAccount, "5,EUR")))
		f.useClient(1, nil)
		f.moveToAnotherMachine()
		f.options.Agents = nil
		const byID = "<OrgnlTxId>17</OrgnlTxId>"
		require.Contains(t, f.importText(buildBareReturn(now, forwardedGroup+byID, "0.25")), "fits 2 payments")
		byAgent := byID + "<InstdAgt>" + payerAgent + "</InstdAgt>"
		require.Contains(t, f.importText(buildBareReturn(now, byAgent, "0.26")), "fits 2 payments")
		require.Contains(t, f.importText(buildBareReturn(now, byAgent, "0.25")), "fits 2 payments")
		f.options.Agents = readAgents(t)
		_, results := f.submit(t.Context(), f.validate(buildReturn(now, byID, "0.25")))
		require.Equal(t, debitAccount, results[0].Operation.Credit)
		f.requireCredited(500)
	})
}

func TestDetailsOfOnePayerDoNotExcludeAPaymentWithoutDetails(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const byID = "<OrgnlTxId>customer-a</OrgnlTxId>"
		messageID := strings.Replace(forwardedGroup, "forwarded", "m", 1)
		for _, isHeld := range []bool{false, true} {
			f, now := startXMLFixture(t), time.Now()
			f.options.IsHeld = isHeld
			f.importText(buildCreditTransfer(now, "<InstrId>customer-a</InstrId><TxId>customer-a</TxId>", ""))
			f.useClient(2, nil)
			f.moveToAnotherMachine()
			f.importText(csvHeader + buildRow("customer-a", now, "firm-002/account-0", creditAccount, "5,EUR"))
			f.useClient(1, nil)
			f.moveToAnotherMachine()
			f.options.IsHeld = false
			f.options.Agents = nil
			for _, stated := range []string{
				byID + "<OrgnlTxRef><DbtrAgt>" + payerAgent + "</DbtrAgt></OrgnlTxRef>", messageID + byID,
				"<OrgnlInstrId>customer-a</OrgnlInstrId>",
			} {
				if isHeld {
					require.Contains(t, f.importText(buildAnswers(stated+"<TxSts>ACCP</TxSts>")), "fits 2 payments")
					continue
				}
				require.Contains(t, f.importText(buildBareReturn(now, stated, "0.25")), "fits 2 payments")
				require.Contains(t, f.importText(buildBareReturn(now, stated, "0.26")), "fits 2 payments")
			}
		}
	})
}

func TestInstructedAgentOfAReturnIsNotTheDebtorAgentOfAForwardedPayment(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const customerAgent = "<FinInstnId><BICFI>OTHRDEFF</BICFI></FinInstnId>"
		f, now := startXMLFixture(t), time.Now()
		forwarded := strings.Replace(buildCreditTransfer(now, transactionID, ""), "<DbtrAgt>"+payerAgent,
			"<InstgAgt>"+payerAgent+"</InstgAgt><DbtrAgt>"+customerAgent, 1)
		require.Equal(t, "settled", f.importText(forwarded))
		f.useClient(1, nil)
		f.options.Agents = nil
		importReturn := func(agent string) string {
			return f.importText(buildBareReturn(now, "<OrgnlTxId>1</OrgnlTxId><InstdAgt>"+agent+"</InstdAgt>", "0.25"))
		}
		require.Contains(t, importReturn(customerAgent), "came from another agent")
		require.Equal(t, "settled", importReturn(payerAgent))
	})
}
