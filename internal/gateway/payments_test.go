package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

const (
	testUETR        = "0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b"
	excessiveAmount = "90000000000000000"
)

func buildMessage(root, transaction string) string {
	return fmt.Sprintf("<%s><GrpHdr><MsgId>m</MsgId><CreDtTm>%s</CreDtTm>%s\n%s</%[1]s>", root,
		time.Now().Format(time.RFC3339Nano), "<NbOfTxs>1</NbOfTxs></GrpHdr>", transaction)
}

func buildPacs008() string {
	return buildMessage("FIToFICstmrCdtTrf", `<CdtTrfTxInf><PmtId><EndToEndId>e-1</EndToEndId><TxId>t-1</TxId><UETR>`+
		testUETR+`</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">1.00</IntrBkSttlmAmt>
<DbtrAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></CdtrAgt></CdtTrfTxInf>`)
}

func buildPacs002(transactionID, status string) string {
	return strings.Replace(buildMessage("FIToFIPmtStsRpt", "<TxInfAndSts><OrgnlTxId>"+transactionID+"</OrgnlTxId>"+
		status+"</TxInfAndSts>"), "<NbOfTxs>1</NbOfTxs>", "", 1)
}

func (i *instance) sendMessage(message string, headers ...string) response {
	return i.sendRequest("POST", "/v1/messages?wait=60s", payToken, message, headers...)
}

func (i *instance) waitForHeldAmount(expected string) {
	apitest.WaitUntil(i.t, func() bool {
		page := decodeResponse[accountPage](i.t, i.sendRequest("GET", "/v1/accounts", readToken, ""), http.StatusOK)
		return page.Accounts[0].Held == expected
	})
}

func TestConcurrentRepeatsOnTwoInstancesPayOnce(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		instances := []*instance{startInstance(t, network, 0), startInstance(t, network, 0)}
		input := buildInput("invoice-1", "12.50")
		responses := make([]response, 8)
		var requests sync.WaitGroup
		for index := range responses {
			requests.Go(func() { responses[index] = instances[index%2].sendPayment(input, "") })
		}
		requests.Wait()
		responses = append(responses, startInstance(t, network, 0).sendPayment(input, ""))
		first := decodeResponse[resultView](t, responses[0], http.StatusOK)
		for _, received := range responses {
			result := decodeResponse[resultView](t, received, http.StatusOK)
			require.Equal(t, statusSettled, result.Status)
			require.Equal(t, first.Position, result.Position)
			receipt := instances[0].verifyReceipt(result.Receipt)
			require.Equal(t, chain.OutcomeSettled, receipt.Result.Outcome)
			require.EqualValues(t, 1250, receipt.Operation.Amount)
		}

		input.Amount = "12.51"
		changed := decodeResponse[resultView](t, instances[1].sendPayment(input, ""), http.StatusAccepted)
		require.Equal(t, resultFields{
			ID: input.ID, Status: statusUnknown, Outcome: "conflict", Position: first.Position,
			Reason: report.Reason{Reason: "possible_duplicate", ReasonText: "settled"},
		}, changed.resultFields)
		require.Nil(t, changed.Receipt)
		instances[0].requireCredited(1250)
	})
}

func TestListHasOneResultForEachPayment(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		results := decodeResponse[resultList](t,
			i.sendPayments("", buildInput("a", "1"), buildInput("b", excessiveAmount)), http.StatusOK).Results
		require.Equal(t, statusSettled, results[0].Status)
		require.Equal(t, statusFailed, results[1].Status)
		require.Equal(t, "insufficient_funds", results[1].Reason.Reason)
		require.Equal(t, chain.OutcomeRejected, i.verifyReceipt(results[1].Receipt).Result.Outcome)

		results = decodeResponse[resultList](t, i.sendPayments("atomic=true&receipts=false",
			buildInput("c", "1"), buildInput("d", excessiveAmount)), http.StatusOK).Results
		require.Equal(t, statusFailed, results[0].Status)
		require.Nil(t, results[0].Receipt)
		i.requireCredited(100)
	})
}

func TestPacs008AndItsReturnSettleOnce(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer := startInstance(t, network, 0)
		payee := startInstance(t, network, 1)
		message := buildPacs008()
		received := payer.sendMessage(message)
		require.Equal(t, http.StatusOK, received.statusCode, "%s", received.body)
		require.Contains(t, string(received.body), "<OrgnlUETR>"+testUETR+"</OrgnlUETR><TxSts>ACSC</TxSts>")
		repeat := decodeResponse[resultList](t, payer.sendMessage(message, "Accept", mediaTypeJSON),
			http.StatusOK).Results[0]
		require.Contains(t, string(received.body), "<ClrSysRef>"+repeat.Position+"</ClrSysRef>")
		payer.verifyReceipt(repeat.Receipt)
		payer.requireCredited(100)

		message = buildMessage("PmtRtr", `<TxInf><RtrId>r-1</RtrId><OrgnlUETR>`+testUETR+
			`</OrgnlUETR><RtrdIntrBkSttlmAmt Ccy="EUR">0.40</RtrdIntrBkSttlmAmt></TxInf>`)
		for range 2 {
			received = payee.sendMessage(message)
			require.Contains(t, string(received.body), "<TxSts>ACSC</TxSts>")
		}
		payer.requireCredited(60)
	})
}

func TestRequestWaitsThroughAHold(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer := startInstance(t, network, 0)
		payee := startInstance(t, network, 1)
		for _, test := range []struct {
			id, answer, expectedStatus, expectedCode string
			expectedKind                             chain.Kind
		}{
			{"hold-a", "<TxSts>ACCP</TxSts>", statusSettled, "", chain.KindAccept},
			{"hold-b", "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>",
				statusFailed, "AC04", chain.KindReject},
		} {
			responses := make(chan response, 1)
			go func() { responses <- payer.sendPayment(buildInput(test.id, "2"), "hold=true") }()
			payer.waitForHeldAmount("2.00")
			answer := decodeResponse[resultList](t,
				payee.sendMessage(buildPacs002(test.id, test.answer), "Accept",
					mediaTypeJSON), http.StatusOK).Results[0]
			for _, result := range []resultView{answer, decodeResponse[resultView](t, <-responses, http.StatusOK)} {
				require.Equal(t, test.expectedStatus, result.Status)
				require.Equal(t, test.expectedCode, result.ReasonCode)
				require.Equal(t, chain.OutcomeHoldOpened, payer.verifyReceipt(result.Receipt).Result.Outcome)
				require.Equal(t, test.expectedKind, payer.verifyReceipt(result.AnswerReceipt).Operation.Kind)
			}
		}
		payer.requireCredited(200)
	})
}

func TestStopAnswersARequestThatWaitsForAHold(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		responses := make(chan response, 1)
		go func() { responses <- i.sendPayment(buildInput("a", "2"), "hold=true") }()
		i.waitForHeldAmount("2.00")
		i.stopServing()
		require.Equal(t, statusHeld, decodeResponse[resultView](t, <-responses, http.StatusAccepted).Status)
	})
}

func TestTimeoutIsUnknownAndARepeatGetsTheResult(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.CommitBlock()
		i := startInstance(t, network, 0)
		input := buildInput("a", "1")
		var received response
		apitest.WaitUntil(t, func() bool { // On a slow machine, the wait can end before the submission.
			received = i.sendPayment(input, "wait=200ms")
			return received.statusCode != http.StatusServiceUnavailable && network.GetPendingCount() > 0
		})
		require.Equal(t, statusUnknown, decodeResponse[resultView](t, received, http.StatusAccepted).Status)
		network.CommitContinuously(10 * time.Millisecond)
		require.Equal(t, statusSettled, decodeResponse[resultView](t, i.sendPayment(input, ""), http.StatusOK).Status)
		i.requireCredited(100)
	})
}

func TestOnlyAFinalOutcomeIsAFailure(t *testing.T) {
	for _, status := range []importer.Status{
		{Outcome: importer.OutcomeRefused}, {Outcome: importer.OutcomePending, Position: chain.Position{Height: 1}},
		{Outcome: importer.OutcomeNotSubmitted, Reason: importer.ReasonDeadline},
		{Outcome: importer.OutcomeConflict, Reason: importer.ReasonPossibleDuplicate, Position: chain.Position{Height: 1}},
	} {
		require.Equal(t, statusUnknown, status.GetState(), status)
	}
}

func TestBadInputNamesItsFieldAndMovesNothing(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		valid := buildInput("valid", "1")
		for _, test := range []struct {
			expectedField, expectedText string
			changeInput                 func(*paymentInput)
		}{
			{".id", "id", func(p *paymentInput) { p.ID = "" }},
			{".id", "placeholder", func(p *paymentInput) { p.ID = "null" }},
			{".created_at", "RFC 3339", func(p *paymentInput) { p.CreatedAt = "2027-01-01" }},
			{".debit_account", "debit_account", func(p *paymentInput) { p.Debit = "a" }},
			{".amount", "never rounded", func(p *paymentInput) { p.Amount = "1.005" }},
			{".amount", "amount", func(p *paymentInput) { p.Amount = "-1" }},
			{".currency", "XTS", func(p *paymentInput) { p.Currency = "XTS" }},
			{".amount", "positive", func(p *paymentInput) { p.Amount = "0" }},
			{".id", "generated", func(p *paymentInput) { p.ID = client.GenerateID(1) }},
			{".memo", "memo", func(p *paymentInput) { p.Memo = strings.Repeat("m", 100_000) }},
			{".id", "already used", func(p *paymentInput) { p.ID = valid.ID }},
			{".credit_account", "firm-001/absent does not exist",
				func(p *paymentInput) { p.Credit = "firm-001/absent" }},
			{".debit_account", "not an account of the signer",
				func(p *paymentInput) { p.Debit = "firm-002/account-0" }},
			{".created_at", "future",
				func(p *paymentInput) { p.CreatedAt = time.Now().Add(time.Hour).Format(time.RFC3339) }},
		} {
			invalid := buildInput("invalid", "1")
			test.changeInput(&invalid)
			problems := decodeResponse[requestError](t, i.sendPayments("", valid, invalid),
				http.StatusUnprocessableEntity).Problems
			require.Equal(t, "payments[1]"+test.expectedField, problems[0].Field, problems)
			require.Contains(t, problems[0].Message, test.expectedText)
		}
		body := formatJSON(t, valid)
		putBody := func(body string, headers ...string) response {
			return i.sendRequest("PUT", "/v1/payments/valid", payToken, body, headers...)
		}
		for _, test := range []struct {
			expectedStatusCode int
			expectedText       string
			received           response
		}{
			{400, "the body", putBody("")},
			{400, `"field":"payments[0].amount"`,
				i.sendRequest("POST", "/v1/payments", payToken, `{"payments": [{"amount": 1}]}`)},
			{400, `"field":"amount"`, putBody(strings.Replace(body, `"1"`, `1`, 1))},
			{400, `"field":"note"`, putBody(strings.Replace(body, "memo", "note", 1))},
			{400, `"field":"amount"`, putBody(strings.Replace(body, "memo", "amount", 1))},
			{422, "differs", putBody(strings.Replace(body, "valid", "other", 1))},
			{415, "Content-Type", putBody(body, "Content-Type", "text/plain")},
			{413, "bytes", putBody(strings.Repeat(" ", maxBodyBytes+1))},
			{413, "more than 1000 payments", i.sendPayments("", slices.Repeat([]paymentInput{valid}, maxPayments+1)...)},
			{422, "empty", i.sendPayments("")},
			{400, `"field":"wait"`, i.sendPayment(valid, "wait=61s")},
			{400, `"field":"hold"`, i.sendPayment(valid, "hold=1")},
			{400, `"field":"dry_run"`, i.sendPayment(valid, "dry_run=true")},
			{400, `"field":"atomic"`, i.sendPayments("hold=true&atomic=true", valid)},
			{400, "XML", i.sendMessage("id,created_at\n", "Content-Type", mediaTypeXML)},
			{422, `"line":2`, i.sendMessage(strings.Replace(buildPacs008(), "1.00", "1.005", 1))},
		} {
			require.Equal(t, test.expectedStatusCode, test.received.statusCode, "%s", test.received.body)
			require.Contains(t, string(test.received.body), test.expectedText)
		}
		// A payment after all of those shows that none was queued before it.
		decodeResponse[resultView](t, i.sendPayment(buildInput("valid", "0.07"), ""), http.StatusOK)
		i.requireCredited(7)
	})
}

func TestCachedAccountFollowsItsScreening(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer := startInstance(t, network, 0)
		payee := startInstance(t, network, 1)
		decodeResponse[resultView](t, payer.sendPayment(buildInput("direct", "1"), ""), http.StatusOK)
		now := time.Now().UnixMilli()
		receipt, err := payee.client.Submit(t.Context(),
			chain.Operation{Kind: chain.KindRequireHolds, ID: client.GenerateID(now), CreatedAtMs: now,
				Credit: creditAccount})
		require.NoError(t, err)
		// The index shows the next block only after the cache has seen this one.
		require.NoError(t, payer.importer.UseLookups(t.Context(), receipt.Commit.Header.Height+1,
			func(*history.Index) error { return nil }))
		responses := make(chan response, 1)
		go func() { responses <- payer.sendPayment(buildInput("screened", "2"), "") }()
		payee.answerHold(payee.waitForEvents("", 2, "")[1].HoldReference, "accept", "")
		require.Equal(t, statusSettled, decodeResponse[resultView](t, <-responses, http.StatusOK).Status)
		payer.requireCredited(300)
	})
}

func TestPaymentFromAClockThatIsSlightlyAheadSettles(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		input := buildInput("a", "1")
		input.CreatedAt = time.Now().Add(300 * time.Millisecond).Format(time.RFC3339Nano)
		require.Equal(t, statusSettled, decodeResponse[resultView](t, i.sendPayment(input, ""), http.StatusOK).Status)
	})
}
