package gateway

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/backoffice/iso20022/iso20022test"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

const otherUETR = "1b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b"

func (i *instance) findPayments(reference string) []report.FoundPayment {
	received := i.sendRequest("GET", "/v1/payments?reference="+reference, readToken, "")
	return decodeResponse[report.Search](i.t, received, http.StatusOK).Payments
}

func TestPaymentIsFoundByEachReferenceAfterPruning(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer := startInstance(t, network, 0)
		sent := decodeResponse[resultList](t, payer.sendMessage(buildPacs008(), "Accept", mediaTypeJSON),
			http.StatusOK).Results[0]
		decodeResponse[resultView](t, payer.sendPayment(buildInput("unfunded", excessiveAmount), ""), http.StatusOK)
		network.CommitBlock()
		network.PruneWithHistory(payer.client.GetVerifiedHeight())
		for firmIndex, expectedDirection := range []string{"outgoing", "incoming"} {
			i := startInstance(t, network, firmIndex)
			for _, reference := range []string{testUETR, strings.ToUpper(testUETR), "t-1", "e-1"} {
				found := i.findPayments(reference)
				require.Len(t, found, 1, reference)
				expected := []string{expectedDirection, statusSettled, sent.Position, "1.00", testUETR, "t-1", "e-1"}
				require.Equal(t, expected, []string{
					found[0].Direction, found[0].Status, found[0].Position, found[0].Amount, found[0].UETR,
					found[0].TransactionID,
					found[0].EndToEndID,
				})
				require.EqualValues(t, 100, i.verifyReceipt(found[0].Receipt).Operation.Amount)
			}
			require.Empty(t, i.findPayments("t-2"))
		}
		require.Equal(t, statusFailed, payer.findPayments("unfunded")[0].Status)
		require.Equal(t, http.StatusBadRequest, payer.sendRequest("GET", "/v1/payments", readToken, "").statusCode)
	})
}

func (i *instance) requestStatus(references string) string {
	message := strings.Replace(buildMessage("FIToFIPmtStsReq", "<TxInf>"+references+"</TxInf>"), "<NbOfTxs>1</NbOfTxs>",
		"", 1)
	received := i.sendRequest("POST", "/v1/status-requests", readToken, message)
	require.Less(i.t, received.statusCode, http.StatusMultipleChoices, "%s", received.body)
	iso20022test.CheckSchema(i.t.(*testing.T), "pacs.002.001.10", received.body)
	var texts []string
	for _, match := range regexp.MustCompile(`<(?:TxSts|AddtlInf)>(\w+)`).FindAllSubmatch(received.body, 2) {
		texts = append(texts, string(match[1]))
	}
	return strings.Join(texts, " ")
}

func TestStatusRequestIsDefiniteOnlyForTheIdentifiedPayment(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer := startInstance(t, network, 0)
		require.Equal(t, http.StatusOK, payer.sendMessage(buildPacs008()).statusCode)
		decodeResponse[resultView](t, payer.sendPayment(buildInput("unfunded", excessiveAmount), ""), http.StatusOK)
		// This binds otherUETR to the paid payment, and pays nothing.
		require.Equal(t, http.StatusAccepted,
			payer.sendMessage(strings.Replace(buildPacs008(), testUETR, otherUETR, 1)).statusCode)
		for references, expected := range map[string]string{
			"<OrgnlUETR>" + testUETR +
				"</OrgnlUETR>": "ACSC",
			"<OrgnlEndToEndId>e-1</OrgnlEndToEndId><OrgnlTxId>t-1</OrgnlTxId>": "ACSC",
			"<OrgnlTxId>unfunded</OrgnlTxId>":                                  "RJCT insufficient_funds",
			"<OrgnlTxId>t-2</OrgnlTxId>":                                       "PDNG not_found",
			"<OrgnlUETR>" + otherUETR +
				"</OrgnlUETR>": "PDNG possible_duplicate",
			"<OrgnlEndToEndId>e-2</OrgnlEndToEndId><OrgnlTxId>t-1</OrgnlTxId>":                                   "PDNG possible_duplicate",
			"<OrgnlEndToEndId>e-1</OrgnlEndToEndId>":                                                             "PDNG no_identifier",
			`<OrgnlTxId>t-1</OrgnlTxId><OrgnlTxRef><IntrBkSttlmAmt Ccy="EUR">2.00</IntrBkSttlmAmt></OrgnlTxRef>`: "PDNG possible_duplicate",
		} {
			require.Equal(t, expected, payer.requestStatus(references), references)
		}
		require.Equal(t, "PDNG not_found", startInstance(t, network, 1).requestStatus("<OrgnlTxId>t-1</OrgnlTxId>"),
			"another firm's payment is never reported as the firm's own")
		found := payer.findPayments(otherUETR)
		require.Equal(t, []string{statusUnknown, "possible_duplicate"},
			[]string{found[0].Status, found[0].Reason.Reason})

		require.Equal(t, http.StatusUnprocessableEntity,
			payer.sendRequest("POST", "/v1/status-requests", readToken, buildPacs008()).statusCode)
		payer.requireCredited(100)
	})
}

func formatOriginalGroup(messageID, messageName string) string {
	return "<OrgnlGrpInf><OrgnlMsgId>" + messageID + "</OrgnlMsgId><OrgnlMsgNmId>" + messageName +
		"</OrgnlMsgNmId></OrgnlGrpInf>"
}

func TestStatusRequestComparesEveryStatedValueOfAPaymentOrAReturn(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
		send := func(i *instance, messageID, message string) {
			message = regexp.MustCompile(`<MsgId>[^<]*`).ReplaceAllString(message, "<MsgId>"+messageID)
			require.Contains(t, string(i.sendMessage(message).body), "ACSC")
		}
		const uetr, transactionID = "<OrgnlUETR>" + testUETR + "</OrgnlUETR>", "<OrgnlTxId>t-1</OrgnlTxId>"
		send(payer, "paid", buildPacs008())
		send(payee, "first", buildMessage("PmtRtr", "<TxInf><RtrId>r-1</RtrId>"+uetr+
			`<RtrdIntrBkSttlmAmt Ccy="EUR">0.40</RtrdIntrBkSttlmAmt></TxInf>`))
		send(payee, "second", buildMessage("PmtRtr", "<TxInf>"+transactionID+
			`<RtrdIntrBkSttlmAmt Ccy="EUR">0.10</RtrdIntrBkSttlmAmt></TxInf>`))
		const paymentName, returnName, differs = "pacs.008.001.08", "pacs.004.001.09", "PDNG possible_duplicate"
		const returnID = "<OrgnlTxId>r-1</OrgnlTxId>"
		formatAgent := func(bic string) string {
			return "<OrgnlTxRef><CdtrAgt><FinInstnId><BICFI>" + bic + "</BICFI></FinInstnId></CdtrAgt></OrgnlTxRef>"
		}
		for _, request := range []struct {
			instance             *instance
			references, expected string
		}{
			{payer, formatOriginalGroup("paid", paymentName) + transactionID + formatAgent("PAYEFRPP"), "ACSC"},
			{payer, formatOriginalGroup("lost", paymentName) + transactionID, differs},
			{payer, formatOriginalGroup("paid", returnName) + transactionID, differs},
			{payer, transactionID + formatAgent("OTHRDEFF"), differs},
			{payee, returnID + uetr, "ACSC"},
			{payee, formatOriginalGroup("first", returnName) + "<OrgnlEndToEndId>e-1</OrgnlEndToEndId>" + returnID, "ACSC"},
			{payee, formatOriginalGroup("first", returnName) + uetr, "ACSC"},
			{payee, formatOriginalGroup("second", returnName) + transactionID, "ACSC"},
			{payee, formatOriginalGroup("lost", returnName) + uetr, "PDNG not_found"},
			{payee, formatOriginalGroup("lost", returnName) + returnID, differs},
			{payee, formatOriginalGroup("first", paymentName) + returnID, differs},
			{payee, returnID + "<OrgnlUETR>" + otherUETR + "</OrgnlUETR>", differs},
		} {
			require.Equal(t, request.expected, request.instance.requestStatus(request.references), request.references)
		}
	})
}

func TestStatementIsCSVOrCamt053(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		decodeResponse[resultView](t, i.sendPayment(buildInput("invoice-1", "12.50"), ""), http.StatusOK)
		path := "/v1/statements?account=" + debitAccount
		interim := i.sendRequest("GET", path, readToken, "")
		require.Equal(t, http.StatusAccepted, interim.statusCode)
		require.Regexp(t, `\ndebit,.*,-12\.50,.*invoice-1`, string(interim.body))

		end := time.UnixMilli(i.verifyReceipt(i.findPayments("invoice-1")[0].Receipt).Commit.Header.TimeMs + 1)
		final := i.sendRequest("GET", path+"&time_zone=Asia/Tokyo&to="+end.UTC().Format(time.RFC3339Nano), readToken,
			"",
			"Accept", mediaTypeXML)
		require.Equal(t, http.StatusOK, final.statusCode)
		require.Contains(t, string(final.body), `<Amt Ccy="EUR">12.50</Amt><CdtDbtInd>DBIT`)
		iso20022test.CheckSchema(t, "camt.053.001.08", final.body)
		for query, expectedField := range map[string]string{
			"account=" + creditAccount: "account", "": "account", "account=" + debitAccount + "&from=today": "from",
			"account=" + debitAccount + "&time_zone=Mars":  "time_zone",
			"account=" + debitAccount + "&from=2999-01-01": "from",
		} {
			refusal := decodeResponse[requestError](t, i.sendRequest("GET", "/v1/statements?"+query, readToken, ""),
				http.StatusBadRequest)
			require.Equal(t, expectedField, refusal.Problems[0].Field)
		}
	})
}
