package gateway

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022/iso20022test"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func (i *instance) requestEvents(after, query string, headers ...string) response {
	return i.sendRequest("GET", "/v1/events?after="+url.QueryEscape(after)+"&"+query, readToken, "", headers...)
}

// waitForEvents reads the feed until it has eventCount events.
func (i *instance) waitForEvents(after string, eventCount int, query string) (events []report.Event) {
	apitest.WaitUntil(i.t, func() bool {
		page := decodeResponse[eventPage](i.t, i.requestEvents(after, query), http.StatusOK)
		events = append(events, page.Events...)
		after = page.Next
		return len(events) >= eventCount
	})
	return events
}

func summarizeEvents(events []report.Event) (summaries []string) {
	for _, event := range events {
		summaries = append(summaries, strings.Join(strings.Fields(fmt.Sprintln(
			event.Type, event.Direction, event.ID, event.Amount, event.Memo, event.Reason.Reason, event.ReasonCode)), " "))
	}
	return summaries
}

func (i *instance) answerHold(reference, answer, body string) response {
	return i.sendRequest("POST", "/v1/holds/"+reference+"/"+answer+"?wait=60s", payToken, body)
}

// sendHold returns the reference of a hold, and a channel for the response to the request that waits through it.
func sendHold(payer, payee *instance, input paymentInput) (reference string, responses chan response) {
	after := decodeResponse[eventPage](payee.t, payee.requestEvents("now", "wait=0s"), http.StatusOK).Next
	responses = make(chan response, 1)
	go func() { responses <- payer.sendPayment(input, "hold=true") }()
	return payee.waitForEvents(after, 1, "")[0].HoldReference, responses
}

// playEveryEvent gives the payer eight events, and the payee seven.
func playEveryEvent(t *testing.T, network *apitest.Network, payer, payee *instance) {
	decodeResponse[resultView](t, payer.sendPayment(buildInput("paid", "1"), ""), http.StatusOK)
	decodeResponse[resultView](t, payer.sendPayment(buildInput("unfunded", excessiveAmount), ""), http.StatusOK)
	for _, answer := range [][2]string{{"accept", ""}, {"reject", `{"reason_code": "AC04", "reason_text": "closed"}`}} {
		reference, responses := sendHold(payer, payee, buildInput(answer[0], "2"))
		for range 2 {
			decodeResponse[resultView](t, payee.answerHold(reference, answer[0], answer[1]), http.StatusOK)
		}
		decodeResponse[resultView](t, <-responses, http.StatusOK)
	}
	// The chain's clock jumps past the expiry, so that no machine is too slow to open the hold.
	input := buildInput("ignore", "3")
	input.ExpiresAt = network.GetTime().Add(time.Minute).Format(time.RFC3339Nano)
	_, responses := sendHold(payer, payee, input)
	network.ClockOffsetMs.Add(time.Minute.Milliseconds())
	require.Equal(t, "AB05", decodeResponse[resultView](t, <-responses, http.StatusOK).ReasonCode)
}

func TestFeedHasEveryEventAndResumesFromAnyCursorOnANewInstance(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer := startInstance(t, network, 0)
		payee := startInstance(t, network, 1)
		playEveryEvent(t, network, payer, payee)
		require.Equal(t, []string{
			"credit incoming paid 1.00 invoice",
			"hold incoming accept 2.00 invoice", "credit incoming accept 2.00 invoice",
			"hold incoming reject 2.00 invoice", "release incoming reject 2.00 invoice hold_released AC04",
			"hold incoming ignore 3.00 invoice", "expiry incoming ignore 3.00 invoice hold_released AB05",
		}, summarizeEvents(payee.waitForEvents("", 7, "")))
		events := payer.waitForEvents("", 8, "")
		require.Equal(t, []string{
			"debit outgoing paid 1.00 invoice",
			"failure outgoing unfunded " + excessiveAmount + ".00 invoice insufficient_funds AM04",
			"hold outgoing accept 2.00 invoice", "debit outgoing accept 2.00 invoice",
			"hold outgoing reject 2.00 invoice", "release outgoing reject 2.00 invoice hold_released AC04",
			"hold outgoing ignore 3.00 invoice", "expiry outgoing ignore 3.00 invoice hold_released AB05",
		}, summarizeEvents(events))
		accounts := decodeResponse[accountPage](t, payer.sendRequest("GET", "/v1/accounts", readToken, ""),
			http.StatusOK)
		require.Equal(t, accounts.Accounts[0].Balance, events[3].Balance)
		require.Equal(t, events[2].HoldReference, events[3].HoldReference)
		require.Equal(t, chain.KindAccept,
			payer.verifyReceipt(payer.waitForEvents(events[2].Cursor, 1, "receipts=true")[0].Receipt).Operation.Kind)

		network.PruneWithHistory(payer.client.GetVerifiedHeight())
		joined := startInstance(t, network, 0)
		require.Equal(t, events, joined.waitForEvents("", 8, "limit=1"))
		for index, event := range events[:len(events)-1] {
			require.Equal(t, events[index+1:], joined.waitForEvents(event.Cursor, len(events)-index-1, ""))
		}
		require.Equal(t, events[4:], joined.waitForEvents(events[4].Time, 4, ""),
			"a time selects the events from then on")
		require.Empty(t,
			decodeResponse[eventPage](t, joined.requestEvents(events[7].Cursor, "wait=0s"), http.StatusOK).Events)
	})
}

func TestFeedInISO20022HasOneMessageForEachEvent(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		instances := []*instance{startInstance(t, network, 0), startInstance(t, network, 1)}
		playEveryEvent(t, network, instances[0], instances[1])
		for index, expectedMessages := range [][]string{
			{"camt.054", "RJCT", "PDNG", "camt.054", "PDNG", "RJCT", "PDNG", "RJCT"},
			{"camt.054", "pacs.008", "camt.054", "pacs.008", "RJCT", "pacs.008", "RJCT"},
		} {
			events := instances[index].waitForEvents("", len(expectedMessages), "")
			var page struct {
				Events []struct {
					Cursor   string `xml:"cursor,attr"`
					Balance  string `xml:"balance,attr"`
					Document string `xml:",innerxml"`
				} `xml:"Event"`
			}
			require.NoError(t,
				xml.Unmarshal(instances[index].requestEvents("", "", "Accept", mediaTypeXML).body, &page))
			require.Len(t, page.Events, len(events))
			for offset, event := range page.Events {
				require.Equal(t, events[offset].Cursor, event.Cursor)
				require.Equal(t, events[offset].Balance, event.Balance)
				require.Contains(t, event.Document, expectedMessages[offset])
				require.Contains(t, event.Document, "TxId>"+events[offset].ID+"</")
				messageName := "pacs.002.001.10"
				if strings.Contains(expectedMessages[offset], ".") {
					messageName = expectedMessages[offset] + ".001.08"
				}
				if expectedMessages[offset] == "pacs.008" {
					require.Contains(t, event.Document, "<IntrBkSttlmDt>"+events[offset].Time[:len(time.DateOnly)]+"<")
				}
				iso20022test.CheckSchema(t, messageName, []byte(event.Document))
			}
		}
	})
}

func TestCursorAheadOfTheIndexSkipsNothingAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		after := fmt.Sprint(time.Now().Add(time.Hour).UnixMilli(), "-999999-0-debit")
		decodeResponse[resultView](t, i.sendPayment(buildInput("a", "1"), ""), http.StatusOK)
		i.waitForEvents("", 1, "")
		require.Equal(t, eventPage{Events: []report.Event{}, Next: after, Suspensions: []report.Suspension{}},
			decodeResponse[eventPage](t, i.requestEvents(after, "wait=100ms"), http.StatusOK))
	})
}

func TestBadCursorOrAnswerIsRefused(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer := startInstance(t, network, 0)
		payee := startInstance(t, network, 1)
		reference, responses := sendHold(payer, payee, buildInput("a", "2"))
		for _, test := range []struct {
			expectedStatusCode int
			expectedText       string
			received           response
		}{
			{400, `"field":"after"`, payee.requestEvents("12-0-credit", "")},
			{400, `"field":"limit"`, payee.requestEvents("", "limit=0")},
			{409, "branch", payee.requestEvents("1800000000000-1-0-credit@"+chain.Hash{1}.String(), "")},
			{422, `"field":"reference"`, payee.answerHold("a", "accept", "")},
			{422, `"field":"reference"`, payee.answerHold("hold-1-99", "accept", "")},
			{422, `"field":"reference"`, payer.answerHold(reference, "accept", "")},
			{422, `"field":"reason_code"`, payee.answerHold(reference, "reject", `{"reason_code": "too long"}`)},
		} {
			require.Equal(t, test.expectedStatusCode, test.received.statusCode, "%s", test.received.body)
			require.Contains(t, string(test.received.body), test.expectedText)
		}
		require.Equal(t, statusFailed,
			decodeResponse[resultView](t, payee.answerHold(reference, "reject", ""), http.StatusOK).Status)
		require.Equal(t, statusFailed,
			decodeResponse[resultView](t, payee.answerHold(reference, "accept", ""), http.StatusOK).Status)
		require.Equal(t, statusFailed, decodeResponse[resultView](t, <-responses, http.StatusOK).Status)
		payer.requireCredited(0)
	})
}

func TestFeedAcceptsItsOwnCursorAfterAnyStartTime(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		for _, start := range []string{"1960-01-01T00:00:00Z", "2000-01-01T00:00:00Z", "2001-09-09T01:46:40Z"} {
			next := decodeResponse[eventPage](t, i.requestEvents(start, "wait=0s"), http.StatusOK).Next
			decodeResponse[eventPage](t, i.requestEvents(next, "wait=0s"), http.StatusOK)
		}
	})
}

func TestBalanceBetweenOffsettingLegsFitsTheDescription(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		i := startInstance(t, startNetwork(t), 0)
		there, back := buildInput("there", excessiveAmount), buildInput("back", excessiveAmount)
		there.Credit = "firm-000/second"
		opening := client.NewOperation(client.KindOpenAccount)
		opening.Credit, opening.Currency = there.Credit, "EUR"
		_, err := i.client.Submit(t.Context(), opening)
		require.NoError(t, err)
		back.Debit, back.Credit = there.Credit, there.Debit
		decodeResponse[resultList](t, i.sendPayments("atomic=true", there, back), http.StatusOK)
		require.Regexp(t, "^-", i.waitForEvents("", 4, "")[0].Balance)
	})
}

func TestInterimStatusLeavesTheHoldOpen(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startNetwork(t)
		payer, payee := startInstance(t, network, 0), startInstance(t, network, 1)
		reference, responses := sendHold(payer, payee, buildInput("a", "2"))
		for _, status := range []string{"RCVD", "PDNG", "ACTC"} {
			received := payee.sendMessage(buildPacs002("a", "<TxSts>"+status+"</TxSts>"))
			require.Equal(t, http.StatusOK, received.statusCode, "%s", received.body)
			require.NotContains(t, string(received.body), "TxSts")
			iso20022test.CheckSchema(t, "pacs.002.001.10", received.body)
		}
		payer.requireCredited(0)
		payee.answerHold(reference, "accept", "")
		require.Equal(t, statusSettled, decodeResponse[resultView](t, <-responses, http.StatusOK).Status)
	})
}
