package gateway

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/validator/mempool"
)

const requestToPay = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.013.001.07">
<CdtrPmtActvtnReq>
<GrpHdr><MsgId>M1</MsgId></GrpHdr><PmtInf><CdtTrfTx><Amt><InstdAmt Ccy="EUR">5.00</InstdAmt></Amt></CdtTrfTx></PmtInf>` +
	`</CdtrPmtActvtnReq>
</Document>`

func TestMessageReachesTheRecipientsFeedOnce(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		sender, recipient := startInstance(t, network, 0), startInstance(t, network, 1)
		createdAt := url.QueryEscape(time.Now().Add(-time.Second).Format(time.RFC3339))
		sendMessage := func(id, account, token, document string) response {
			query := "?wait=60s&from=" + debitAccount + "&to=" + account + "&created_at=" + createdAt
			return sender.sendRequest("PUT", "/v1/messages/"+id+query, token, document)
		}
		for range 2 {
			result := decodeResponse[resultView](t, sendMessage("request-1", creditAccount, payToken, requestToPay),
				http.StatusOK)
			require.Equal(t, "settled", result.Status)
			require.Equal(t, client.KindMessage, sender.verifyReceipt(result.Receipt).Operation.Kind)
		}
		otherRequest := strings.Replace(requestToPay, "5.00", "6.00", 1)
		result := decodeResponse[resultView](t, sendMessage("request-1", creditAccount, payToken, otherRequest),
			http.StatusOK)
		require.Equal(t, []string{"failed", "conflict"}, []string{result.Status, result.Outcome})
		result = decodeResponse[resultView](t, sendMessage("lost", "nobody/EUR", payToken, requestToPay), http.StatusOK)
		require.Equal(t, "unknown_credit_account", result.Reason.Reason)
		require.Equal(t, http.StatusForbidden, sendMessage("other", creditAccount, readToken, requestToPay).statusCode)

		// The SDK does not check the document, so a sender can name a notification of a credit.
		notification := strings.NewReplacer("pain.013", "camt.054", "CdtrPmtActvtnReq", "BkToCstmrDbtCdtNtfctn")
		refusal := sendMessage("forged", creditAccount, payToken, notification.Replace(requestToPay))
		require.Equal(t, http.StatusUnprocessableEntity, refusal.statusCode)
		forged, err := paymentfile.ReadCarriedDocument([]byte(requestToPay), paymentfile.Options{})
		require.NoError(t, err)
		forged.Elements[0].Text, forged.Elements[1].Name = "camt.054.001.08", "BkToCstmrDbtCdtNtfctn"
		_, err = sender.client.Submit(t.Context(), client.NewMessage(debitAccount, creditAccount, forged))
		require.NoError(t, err)

		events := recipient.waitForEvents("", 2, "")
		require.Len(t, events, 2)
		require.Equal(t, "message incoming request-1", summarizeEvents(events)[0])
		page := string(recipient.requestEvents("", "", "Accept", mediaTypeXML).body)
		require.Contains(t, page, requestToPay)
		require.Equal(t, 1, strings.Count(page, "<Document"))
		recipient.requireCredited(0)
	})
}

func (i *instance) sendRequestToPay(id string) response {
	query := "?wait=2s&from=" + debitAccount + "&to=" + creditAccount + "&created_at=" +
		url.QueryEscape(time.Now().Add(-time.Second).Format(time.RFC3339))
	return i.sendRequest("PUT", "/v1/messages/"+id+query, payToken, requestToPay)
}

func TestMessageCannotTakeTheTransactionIDOfAPayment(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		require.Equal(t, http.StatusOK, i.sendMessage(strings.Replace(buildPacs008(), "1.00", excessiveAmount, 1)).statusCode)
		result := decodeResponse[resultView](t, i.sendRequestToPay("t-1"), http.StatusOK)
		require.Equal(t, []string{statusFailed, "conflict"}, []string{result.Status, result.Outcome})
		require.Equal(t, "settled", decodeResponse[resultView](t, i.sendRequestToPay("e-1"), http.StatusOK).Status)
	})
}

func TestMessageThatCanNeverExecuteIsInvalid(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		query := "?from=" + debitAccount + "&to=" + creditAccount + "&created_at=" +
			url.QueryEscape(time.Now().AddDate(0, -1, 0).Format(time.RFC3339))
		for _, id := range []string{"old", client.GenerateID(time.Now().UnixMilli())} {
			received := i.sendRequest("PUT", "/v1/messages/"+id+query, payToken, requestToPay)
			require.Equal(t, http.StatusUnprocessableEntity, received.statusCode)
			require.Contains(t, string(received.body), "created_at")
		}
	})
}

func TestValidMessageIsNeverReportedAsInvalid(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{InterceptBatch: func(*apitest.Validator, *chain.Batch) (bool, error) {
			return true, mempool.ErrUnknownKey
		}})
		network.CommitContinuously(10 * time.Millisecond)
		i := startInstance(t, network, 0)
		require.Equal(t, statusUnknown,
			decodeResponse[resultView](t, i.sendRequestToPay("refused"), http.StatusAccepted).Status)
		i = startInstance(t, network, 0, func(config *Config) {
			clientConfig := network.GetClientConfig(0)
			clientConfig.PublicMemos = true // Such a client cannot send a document.
			config.Importer.Client, config.Importer.Verifier = apitest.NewClient(t, clientConfig), clientConfig.Verifier
		})
		require.Equal(t, http.StatusServiceUnavailable, i.sendRequestToPay("unsent").statusCode)
	})
}

func TestRepeatOfAMessageOfAnEarlierReleaseGetsItsOutcome(t *testing.T) {
	t.Parallel()
	for version, expected := range map[uint32]string{chain.ProtocolV5: statusSettled, chain.ProtocolV6: statusFailed} {
		apitest.RunSubtest(t, expected, func(t *testing.T) {
			network := apitest.Start(t, apitest.Options{ProtocolVersion: version})
			network.CommitContinuously(10 * time.Millisecond)
			i, path := startInstance(t, network, 0), formatMessagePath("recall")
			sendRecall := func(content string) string {
				received := i.sendRequest("PUT", path, payToken, buildRecall(content))
				return decodeResponse[resultView](t, received, http.StatusOK).Status
			}
			const exact = `<Nm>Ada </Nm><Ustrd>a </Ustrd><Envlp><Fee xmlns="urn:example:a" b="c" Ccy="EUR">1</Fee></Envlp>`
			const simplified = `<Nm>Ada</Nm><Ustrd>a </Ustrd><Envlp><Fee Ccy="EUR">1</Fee></Envlp>`
			require.Equal(t, statusSettled, sendRecall(simplified))
			require.Equal(t, expected, sendRecall(exact))
			require.Equal(t, statusFailed, sendRecall(strings.Replace(exact, "EUR", "CHF", 1)))
		})
	}
}

func TestMessageThatFindsTheQueueFullGets503(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitContinuously(time.Second)
		i := startInstance(t, network, 0, func(config *Config) {
			clientConfig := network.GetClientConfig(0)
			clientConfig.MaxPending = 1
			config.Importer.Client = apitest.NewClient(t, clientConfig)
			config.Importer.Verifier = clientConfig.Verifier
		})
		for id, expectedCode := range []int{http.StatusAccepted, http.StatusServiceUnavailable} {
			path := strings.Replace(formatMessagePath(strconv.Itoa(id)), "60s", "100ms", 1)
			received := i.sendRequest("PUT", path, payToken, requestToPay)
			require.Equal(t, expectedCode, received.statusCode, "%s", received.body)
			require.Equal(t, id == 1, strings.Contains(string(received.body), client.ErrQueueFull.Error()))
		}
	})
}
