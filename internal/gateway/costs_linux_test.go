package gateway

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// These tests count the allocations and file reads of the process, so they do not run in parallel.

const (
	// garbageFactor is the ratio of allocated to live bytes that growing slices and the decoders' tokens explain.
	garbageFactor = 4
	// slackBytes covers the validators and the gateway's tasks, which run in the same process.
	slackBytes = 1 << 20
)

type requestCost struct{ allocatedBytes, readBytes, reservedBytes int64 }

// truncatingRecorder keeps only the start of a response.
type truncatingRecorder struct{ streamRecorder }

func (r truncatingRecorder) Write(data []byte) (int, error) {
	_, err := r.streamRecorder.Write(data[:min(len(data), max(500-r.Body.Len(), 0))])
	return len(data), err
}

func readProcessCounters(t testing.TB) (counters requestCost) {
	text, err := os.ReadFile("/proc/self/io")
	require.NoError(t, err)
	_, err = fmt.Sscanf(string(text), "rchar: %d", &counters.readBytes)
	require.NoError(t, err)
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	counters.allocatedBytes = int64(statistics.TotalAlloc)
	return counters
}

// measureRequest adds the pattern of the request's route to patterns.
func (i *instance) measureRequest(name string, measured testRequest, patterns map[string]bool) requestCost {
	method, path, _ := strings.Cut(measured.line, " ")
	request := httptest.NewRequestWithContext(i.t.Context(), method, path, strings.NewReader(measured.body))
	request.Header.Set("Authorization", "Bearer "+selectToken(method, path))
	request.Header.Set("Content-Type", mediaTypeJSON)
	if isXML([]byte(measured.body)) {
		request.Header.Set("Content-Type", mediaTypeXML)
	}
	request.Header.Set("Accept", measured.accept)
	recorder := truncatingRecorder{streamRecorder{httptest.NewRecorder()}}
	c, mux := &call{writer: recorder}, http.NewServeMux()
	for _, r := range routes {
		mux.HandleFunc(r.pattern, func(_ http.ResponseWriter, request *http.Request) {
			patterns[r.pattern] = true
			c.request = request
			if err := i.runCall(c, r); err != nil {
				writeError(recorder, convertError(err))
			}
		})
	}
	synctest.Wait()
	before := readProcessCounters(i.t)
	mux.ServeHTTP(recorder, request)
	after := readProcessCounters(i.t)
	assert.Equal(i.t, measured.expectedStatusCode, recorder.Code, "%s: %s", name, recorder.Body)
	return requestCost{after.allocatedBytes - before.allocatedBytes, after.readBytes - before.readBytes, c.reservedBytes}
}

// fillBody repeats part between prefix and suffix, up to byteCount.
func fillBody(prefix, part, suffix string, byteCount int) string {
	return prefix + strings.Repeat(part, (byteCount-len(prefix)-len(suffix))/len(part)) + suffix
}

func listRequestsAtTheLimits(t *testing.T) map[string]testRequest {
	const recordBytes = 1<<20 - 8192
	buildPayments := func(count int) string {
		inputs := make([]paymentInput, count)
		for index := range inputs {
			inputs[index] = buildInput(fmt.Sprint("p-", index), "0.01")
		}
		return formatJSON(t, map[string]any{"payments": inputs})
	}
	var names strings.Builder
	for index := 0; names.Len() < maxBodyBytes-100; index++ {
		fmt.Fprintf(&names, `"%x":0,`, index)
	}
	requests := map[string]testRequest{
		"most payments":     {"POST /v1/payments?receipts=false", buildPayments(maxPayments), "", http.StatusOK},
		"too many payments": {"POST /v1/payments", buildPayments(maxPayments + 1), "", http.StatusRequestEntityTooLarge},
		"empty payments": {
			"POST /v1/payments", fillBody(`{"payments":[`, "{},", "{}]}", maxBodyBytes), "", http.StatusRequestEntityTooLarge,
		},
		"most empty payments": {
			"POST /v1/payments", `{"payments":[` + strings.Repeat("{},", maxPayments-1) + "{}]}", "", http.StatusUnprocessableEntity,
		},
	}
	for line, field := range map[string]string{
		"PUT /v1/payments/a": "memo", "POST /v1/payments": "payments", "POST /v1/holds/hold-1-0/accept": "a",
		"POST /v1/holds/hold-1-0/reject": "reason_text",
	} {
		for shape, body := range map[string]string{
			"nested arrays": fillBody(`{"`+field+`":`, "[", "", maxBodyBytes),
			"many names":    `{"` + field + `":{` + names.String() + `"":0}}`,
			"long name":     fillBody(`{"`, "/1", `":0}`, maxBodyBytes),
		} {
			requests[line+", "+shape] = testRequest{line, body, "", http.StatusBadRequest}
		}
		requests[line+", too long"] = testRequest{line, strings.Repeat(" ", maxBodyBytes+1), "", http.StatusRequestEntityTooLarge}
	}
	for _, kind := range [][3]string{
		{"POST /v1/messages", "FIToFICstmrCdtTrf", "CdtTrfTxInf"}, {"POST /v1/messages", "PmtRtr", "TxInf"},
		{"POST /v1/messages", "FIToFIPmtStsRpt", "TxInfAndSts"}, {"POST /v1/status-requests", "FIToFIPmtStsReq", "TxInf"},
		{"PUT " + formatMessagePath("m"), "FIToFIPmtCxlReq", "TxInf"},
	} {
		line, root, start, end := kind[0], kind[1], "<"+kind[2]+">", "</"+kind[2]+">"
		buildBody := func(part string) string {
			body := buildMessage(root, fillBody("", part, "", maxBodyBytes-1000))
			if kind[2] == "TxInfAndSts" || root == "FIToFIPmtStsReq" {
				return strings.Replace(body, "<NbOfTxs>1</NbOfTxs>", "", 1)
			}
			return body
		}
		for shape, body := range map[string]string{
			"empty elements":     buildBody(fillBody(start, "<a/>", end, recordBytes)),
			"attributes":         buildBody(fillBody(start+"<a", ` Ccy=""`, "/>"+end, recordBytes)),
			"empty transactions": buildBody(start + end),
			"nested elements":    buildBody("<a>"),
			"empty messages":     fillBody("<Envelope>", "<"+root+"/>", "</Envelope>", maxBodyBytes),
			"namespaces":         strings.Repeat(fillBody("<a", ` xmlns=""`, ">", recordBytes), 4),
			"envelope elements":  fillBody("<Envelope>", "<a/>", "</Envelope>", maxBodyBytes),
		} {
			requests[root+", "+shape] = testRequest{line, body, "", http.StatusUnprocessableEntity}
		}
		if transaction := map[string]string{
			"PmtRtr":          buildReturnTransaction(originalTxID, "1.00"),
			"FIToFIPmtStsRpt": start + originalTxID + "<TxSts>ACCP</TxSts>" + end,
			"FIToFIPmtStsReq": start + originalTxID + end,
		}[root]; transaction != "" {
			requests[root+", too many"] = testRequest{line, buildBody(transaction), "", http.StatusRequestEntityTooLarge}
		}
	}
	return requests
}

func TestRequestOfAnyShapeStaysWithinItsReservation(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		for name, request := range listRequestsAtTheLimits(t) {
			cost := i.measureRequest(name, request, make(map[string]bool))
			t.Logf("%s: %+v", name, cost)
			// The reservation for the reading of the body has ended.
			assert.LessOrEqual(t, cost.allocatedBytes, garbageFactor*(cost.reservedBytes+int64(len(request.body))+slackBytes), name)
			assert.Less(t, cost.reservedBytes, int64(memoryBudgetBytes/2), name)
		}
	})
}

// buildWideDetails returns details with references, whose decoded form is far larger than their encoding.
func buildWideDetails(transactionID, endToEndID string) *chain.Details {
	details := &chain.Details{Elements: []chain.Element{
		{Name: "SplmtryData", Children: slices.Repeat([]chain.Element{{Name: "a"}}, 500)},
	}}
	details.SetText("PmtId/TxId", transactionID)
	details.SetText("PmtId/EndToEndId", endToEndID)
	return details
}

// sendOtherMembersTraffic commits count operations of each kind from firm-002 to debitAccount, in each of three blocks.
func sendOtherMembersTraffic(t *testing.T, network *apitest.Network, count int, holdReference string) {
	const account = "firm-002/account-0"
	sender := apitest.NewClient(t, network.GetClientConfig(2))
	for range 3 {
		var operations []chain.Operation
		for range count {
			for _, operation := range []chain.Operation{
				client.NewTransfer(account, debitAccount, 1, "EUR"), client.NewMessage(account, debitAccount, nil),
				client.NewHold(account, debitAccount, 1, "EUR", time.Minute),
				client.NewHold(account, debitAccount, 1, "EUR", time.Hour),
			} {
				operation.Details = buildWideDetails(holdReference, "salary")
				encrypted, err := sender.EncryptDetails(t.Context(), operation)
				require.NoError(t, err)
				operations = append(operations, encrypted)
			}
			opaque := client.NewTransfer(account, debitAccount, 1, "EUR")
			opaque.EncryptedDetails = strings.Repeat("x", 3000)
			operations = append(operations, opaque)
		}
		for chunk := range slices.Chunk(operations, 50) {
			require.True(t, network.CommitBlock(network.SignBatch(2, chunk...)).Results[0].IsApplied())
		}
	}
}

// measureRequestsAfterTraffic returns the cost of each kind of request. No answer depends on trafficCount.
func measureRequestsAfterTraffic(t *testing.T, trafficCount int) map[string]requestCost {
	network := apitest.Start(t, apitest.Options{})
	payer := apitest.NewClient(t, network.GetClientConfig(1))
	var references []string
	for index, operation := range []chain.Operation{
		client.NewHold(creditAccount, debitAccount, 100, "EUR", 24*time.Hour),
		client.NewHold(creditAccount, debitAccount, 100, "EUR", 24*time.Hour),
		client.NewHold(creditAccount, debitAccount, 100, "EUR", 24*time.Hour),
		client.NewTransfer(creditAccount, debitAccount, 100, "EUR"),
	} {
		operation.Details = buildWideDetails(fmt.Sprint("own-", index), "salary")
		encrypted, err := payer.EncryptDetails(t.Context(), operation)
		require.NoError(t, err)
		height := network.CommitBlock(network.SignBatch(1, encrypted)).Header.Height
		references = append(references, history.FormatHoldReference(client.Cursor{Height: height}))
	}
	time.Sleep(time.Second)
	statementLine := "GET /v1/statements?account=" + debitAccount + "&to=" + time.Now().UTC().Format(time.RFC3339Nano)
	time.Sleep(2 * time.Hour)
	sendOtherMembersTraffic(t, network, trafficCount, references[0])
	network.CommitContinuously(time.Second)
	i := startInstance(t, network, 0)

	const agents = "<InstgAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></InstgAgt>" +
		"<InstdAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></InstdAgt>"
	const payerAgent = "<OrgnlTxRef><DbtrAgt><FinInstnId><Nm>" + creditAccount + "</Nm></FinInstnId></DbtrAgt></OrgnlTxRef>"
	const salary = "<OrgnlEndToEndId>salary</OrgnlEndToEndId>"
	buildReturn := func(elements string, expectedStatusCode int) testRequest {
		return testRequest{"POST /v1/messages", buildMessage("PmtRtr", buildReturnTransaction(elements, "0.01")), "", expectedStatusCode}
	}
	statusRequest := strings.Replace(buildMessage("FIToFIPmtStsReq", "<TxInf>"+formatOriginalGroup("m", "pacs.004.001.09")+
		salary+"</TxInf>"), "<NbOfTxs>1</NbOfTxs>", "", 1)
	requests := map[string]testRequest{
		"payment":  {"PUT /v1/payments/a", formatJSON(t, buildInput("a", "1")), "", http.StatusOK},
		"payments": {"POST /v1/payments", `{"payments":[` + formatJSON(t, buildInput("b", "1")) + "]}", "", http.StatusOK},
		"pacs.008": {"POST /v1/messages", buildPacs008(), "", http.StatusOK},
		"message":  {"PUT " + formatMessagePath("m"), requestToPay, "", http.StatusOK},
		"accept":   {"POST /v1/holds/" + references[0] + "/accept", "", "", http.StatusOK},
		"reject":   {"POST /v1/holds/" + references[1] + "/reject", "", "", http.StatusOK},
		"pacs.002": {"POST /v1/messages", buildPacs002("own-2", salary+"<TxSts>ACCP</TxSts>"+payerAgent), "", http.StatusOK},

		"return":                       buildReturn(salary+"<OrgnlTxId>own-3</OrgnlTxId>"+agents, http.StatusOK),
		"return of an unknown payment": buildReturn(salary+"<OrgnlTxId>own-9</OrgnlTxId>"+agents, http.StatusUnprocessableEntity),
		"return of a wrong position":   buildReturn(salary+"<OrgnlClrSysRef>1-9</OrgnlClrSysRef>", http.StatusUnprocessableEntity),
		"ambiguous return":             buildReturn(salary, http.StatusUnprocessableEntity),

		"pacs.028":        {"POST /v1/status-requests", statusRequest, "", http.StatusAccepted},
		"search":          {"GET /v1/payments?reference=own-3", "", "", http.StatusOK},
		"common search":   {"GET /v1/payments?reference=salary&receipts=false", "", "", http.StatusOK},
		"event":           {"GET /v1/events?limit=1&receipts=true", "", "", http.StatusOK},
		"XML events":      {"GET /v1/events?limit=6", "", mediaTypeXML, http.StatusOK},
		"past statement":  {statementLine, "", "", http.StatusOK},
		"past camt.053":   {statementLine, "", mediaTypeXML, http.StatusOK},
		"accounts":        {"GET /v1/accounts", "", "", http.StatusOK},
		"metrics":         {"GET /metrics", "", "", http.StatusOK},
		"description":     {"GET /openapi.yaml", "", "", http.StatusOK},
		"liveness check":  {"GET /healthz", "", "", http.StatusOK},
		"readiness check": {"GET /readyz", "", "", http.StatusOK},
	}
	costs, patterns := make(map[string]requestCost), make(map[string]bool)
	for _, name := range slices.Sorted(maps.Keys(requests)) {
		time.Sleep(11 * time.Second) // A commit moves the staged records to the file, and empties the cache of its nodes.
		costs[name] = i.measureRequest(name, requests[name], patterns)
	}
	require.Len(t, patterns, len(routes))
	return costs
}

func TestCostOfARequestDoesNotGrowWithOtherMembersTraffic(t *testing.T) {
	const trafficCount, noiseBytes = 20, 64 << 10
	var small, large map[string]requestCost
	apitest.RunInVirtualTime(t, func(t *testing.T) { small = measureRequestsAfterTraffic(t, trafficCount) })
	apitest.RunInVirtualTime(t, func(t *testing.T) { large = measureRequestsAfterTraffic(t, 10*trafficCount) })
	for name, cost := range large {
		t.Logf("%s: %+v, then %+v", name, small[name], cost)
		assert.LessOrEqual(t, cost.allocatedBytes, 2*small[name].allocatedBytes+4*noiseBytes, name)
		assert.LessOrEqual(t, cost.readBytes, 2*small[name].readBytes+noiseBytes, name)
		assert.LessOrEqual(t, cost.allocatedBytes, garbageFactor*(cost.reservedBytes+slackBytes), name)
	}
}
