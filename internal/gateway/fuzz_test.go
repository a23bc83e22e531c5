package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"encoding/xml"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/backoffice/history"
)

// fuzzOwner lets a network outlive the inputs of a fuzz test. testing.F panics if Helper is called during one.
type fuzzOwner struct{ *testing.F }

func (fuzzOwner) Helper() {}

// streamRecorder accepts the write deadlines of a statement.
type streamRecorder struct{ *httptest.ResponseRecorder }

func (streamRecorder) SetWriteDeadline(time.Time) error { return nil }

// FuzzRequest sends any path value, query and body to each route of one running gateway.
func FuzzRequest(f *testing.F) {
	const requestTimeout = 100 * time.Millisecond
	owner := fuzzOwner{f}
	handler := startInstance(owner, startNetwork(owner), 0).buildHandler()
	addSeed := func(pattern, pathValue, query, body string) {
		index := slices.IndexFunc(routes, func(r route) bool { return r.pattern == pattern })
		require.GreaterOrEqual(f, index, 0, pattern)
		f.Add(uint8(index), pathValue, query, []byte(body), isXML([]byte(body)))
	}
	input := formatJSON(f, buildInput("a", "1.25"))
	addSeed("PUT /v1/payments/{id}", "a", "hold=true&receipts=false", input)
	addSeed("POST /v1/payments", "", "atomic=true&wait=1s", `{"payments":[`+input+`]}`)
	addSeed("POST /v1/messages", "", "", buildInstantPacs008(time.Now()))
	addSeed("POST /v1/messages", "", "", buildPacs002("t-1", "<TxSts>ACCP</TxSts>"))
	addSeed("POST /v1/messages", "", "", buildMessage("PmtRtr",
		`<TxInf><RtrId>r</RtrId><OrgnlTxId>t-1</OrgnlTxId><RtrdIntrBkSttlmAmt Ccy="EUR">1</RtrdIntrBkSttlmAmt></TxInf>`))
	addSeed("PUT /v1/messages/{id}", "m", "from="+debitAccount+"&to="+creditAccount+"&created_at="+
		time.Now().UTC().Format(time.RFC3339), requestToPay)
	addSeed("POST /v1/holds/{reference}/accept", "hold-3-0", "", "{}")
	addSeed("POST /v1/holds/{reference}/reject", "hold-3-0", "", `{"reason_code":"AC04","reason_text":"closed"}`)
	addSeed("GET /v1/events", "", "wait=0s&limit=2&receipts=true&after=1804683600001-5-0-debit-expiry", "")
	addSeed("GET /v1/events", "", "wait=0s&after=2027-01-06T09:30:00Z", "<")
	addSeed("GET /v1/payments", "", "reference=t-1", "")
	addSeed("POST /v1/status-requests", "", "", buildMessage("FIToFIPmtStsReq", "<TxInf><OrgnlTxId>t-1</OrgnlTxId></TxInf>"))
	addSeed("GET /v1/statements", "", "account="+debitAccount+"&from=2027-01-06&time_zone=Europe/Berlin", "<")
	addSeed("GET /v1/accounts", "", "after="+debitAccount, "")

	f.Fuzz(func(t *testing.T, routeIndex uint8, pathValue, query string, body []byte, usesXML bool) {
		r := routes[int(routeIndex)%len(routes)]
		if strings.Trim(pathValue, "./") == "" { // net/http redirects such a path.
			pathValue = "a"
		}
		method, path, _ := strings.Cut(r.pattern, " ")
		path = strings.NewReplacer("{id}", url.PathEscape(pathValue), "{reference}", url.PathEscape(pathValue)).Replace(path)
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		request := httptest.NewRequestWithContext(ctx, method, path, bytes.NewReader(body))
		request.URL.RawQuery = query
		token, mediaType := readToken, mediaTypeJSON
		if r.rights == rightPay {
			token = payToken
		}
		if usesXML {
			mediaType = mediaTypeXML
		}
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {mediaType}, "Accept": {mediaType}}
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(streamRecorder{recorder}, request)
		checkFuzzResponse(t, recorder, ctx.Err() != nil)
	})
}

// checkFuzzResponse accepts a 503 only from a slow machine: after a timeout, or while the gateway is not ready.
func checkFuzzResponse(t *testing.T, recorder *httptest.ResponseRecorder, hasTimedOut bool) {
	body := recorder.Body.Bytes()
	if recorder.Code >= http.StatusBadRequest {
		refusal := decodeResponse[requestError](t, response{recorder.Code, body}, recorder.Code)
		require.NotEmpty(t, refusal.Message)
		isTemporary := strings.Contains(refusal.Message, "latest block") ||
			hasTimedOut && strings.Contains(refusal.Message, "deadline")
		require.True(t, recorder.Code < http.StatusInternalServerError || isTemporary, "%d: %s", recorder.Code, body)
	}
	switch recorder.Header().Get("Content-Type") {
	case mediaTypeJSON:
		require.True(t, json.Valid(body), "%s", body)
	case mediaTypeXML:
		require.NoError(t, xml.Unmarshal(body, new(struct{})), "%s", body)
	}
}

func FuzzCursorHasOneText(f *testing.F) {
	for _, text := range []string{"0", "1804683600001", "1804683600001-5-0-debit", "1804683600001-5-0.2-credit-expiry"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if cursor, err := history.ParseEventCursor(text); err == nil {
			require.Equal(t, text, cursor.String())
			require.Equal(t, url.QueryEscape(text), text, "a page has its cursor without escaping")
			require.GreaterOrEqual(t, cursor.TimeMs, int64(0))
		}
	})
}

func FuzzTokenFileGrantsOnlyTheRightsOfItsLines(f *testing.F) {
	f.Add("read "+readToken+"\r\n# pay "+readToken+"\n\tread,pay "+payToken, readToken)
	f.Add("pay "+payToken+" comment", payToken)
	f.Fuzz(func(t *testing.T, text, token string) {
		tokens, err := parseTokens(text)
		if err != nil {
			require.Regexp(t, `^(it has no token|line \d+ must have [^\n]* 26 characters)$`, err.Error())
			return
		}
		request := &http.Request{Header: http.Header{"Authorization": {"Bearer " + token}}}
		for name, required := range map[string]rights{"read": rightRead, "pay": rightPay} {
			isListed := slices.ContainsFunc(strings.Split(text, "\n"), func(line string) bool {
				fields := strings.Fields(line)
				return slices.Equal(fields, []string{name, token}) || slices.Equal(fields, []string{"read,pay", token})
			})
			require.Equal(t, isListed, tokens.authorizeRequest(request, required) == nil)
			require.False(t, isListed && len(token) < minTokenLength)
		}
	})
}
