package audit

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// This file has two payment hubs of docs/firms/gateway.md, each with two gateways that fail besides the validators. A
// participant pays a firm. Only the hubs use their currency, and each payment has an amount of its own, so the checks
// find it in the chain without knowing which identifiers the gateway derives.

const (
	viaGateway            = "gateway"
	gatewayCurrency       = "USD"
	gatewayOpeningBalance = 1_000_000_000
	gatewayPayee          = "firm-001"
	gatewayCreditAccount  = gatewayPayee + "/" + gatewayCurrency
	gatewayInstanceCount  = 2
	gatewayPaymentRate    = 15
	gatewayRetryInterval  = 200 * time.Millisecond
	gatewayMessageFormat  = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>` +
		`<GrpHdr><MsgId>%s</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>` +
		`<CdtTrfTxInf><PmtId><EndToEndId>order</EndToEndId><TxId>%s</TxId>%s</PmtId>` +
		`<IntrBkSttlmAmt Ccy="USD">%s</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr><Nm>Debtor</Nm></Dbtr>` +
		`<DbtrAgt><FinInstnId><BICFI>PAYRDEFF</BICFI></FinInstnId></DbtrAgt>` +
		`<CdtrAgt><FinInstnId><BICFI>PAYEFRPP</BICFI></FinInstnId></CdtrAgt><Cdtr><Nm>Creditor</Nm></Cdtr>` +
		`</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`
)

var transactionStatusPattern = regexp.MustCompile(`<TxSts>(\w+)</TxSts>`)

// getGatewayDebitAccount names an account of the second participant, whose index follows the candidate's.
func getGatewayDebitAccount() string {
	return devnet.GetFirmName(*validatorCount+2) + "/" + gatewayCurrency
}

// hub is the client of one member's gateways.
type hub struct {
	*audit
	member    string
	instances []*devnet.Gateway
	transport *http.Client
}

func (a *audit) startHub(memberIndex int) *hub {
	h := &hub{audit: a, member: a.network.GetMember(memberIndex).Name,
		transport: &http.Client{Timeout: 2 * httpTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
	a.t.Cleanup(h.transport.CloseIdleConnections)
	for range gatewayInstanceCount {
		instance, err := a.network.AddGateway(memberIndex, 0)
		require.NoError(a.t, err)
		instance.SetBinary(*binaryPath)
		require.NoError(a.t, instance.Start())
		h.instances = append(h.instances, instance)
	}
	return h
}

// startHubs returns a function that waits for the end of every payment and of the feed. loadContext ends the new
// payments and the faults, and readerContext the reads.
func (a *audit) startHubs(loadContext, readerContext context.Context, readers *sync.WaitGroup) (finish func()) {
	agents := fmt.Sprintf("agent,currency,account\nPAYRDEFF,USD,%s\nPAYEFRPP,USD,%s\n",
		getGatewayDebitAccount(), gatewayCreditAccount)
	require.NoError(a.t, os.WriteFile(filepath.Join(a.network.Directory, "agents.csv"), []byte(agents), 0o600))
	payer, payee := a.startHub(a.network.Participants[1].Index), a.startHub(1)
	var load sync.WaitGroup
	hubRandom := rand.New(rand.NewPCG(*seed, 5))
	for _, h := range []*hub{payer, payee} {
		random := deriveRandom(hubRandom)
		load.Go(func() { h.disruptInstances(loadContext, random) })
		readers.Go(func() { h.pollAccounts(readerContext) })
		readers.Go(func() { h.followFeed(readerContext) })
	}
	random := deriveRandom(hubRandom)
	load.Go(func() {
		runOpenLoop(loadContext, gatewayPaymentRate, func(callCount int) {
			if callCount%returnInterval == 0 {
				returnRandom := deriveRandom(random)
				load.Go(func() { payer.returnInParts(loadContext, returnRandom, callCount/returnInterval) })
			}
			for _, p := range payer.buildPayments(random, callCount) {
				load.Go(func() { payer.sendUntilFinal(loadContext, p) })
			}
		})
	})
	return func() {
		load.Wait()
		a.waitForFeed(payee.getName(), payee.member)
		payee.readStatement(payee.member + "/EUR")
		payer.readStatement(getGatewayDebitAccount())
	}
}

func (h *hub) getName() string { return viaGateway + " of " + h.member }

// disruptInstances kills, stops or pauses one instance or both every few seconds, and sometimes removes an index.
func (h *hub) disruptInstances(ctx context.Context, random *rand.Rand) {
	for sleepFor(ctx, time.Duration(1+random.IntN(6))**faultDuration) {
		targets := h.instances[random.IntN(len(h.instances)):]
		if random.IntN(2) == 0 {
			targets = h.instances[:1]
		}
		// With a short retention, a validator's replaced disk can leave the history without pruned blocks.
		choice, canRebuildIndex := random.IntN(4), *idRetention > time.Hour
		for _, g := range targets {
			assert.NoError(h.t, []func() error{g.Pause, g.Stop, g.Kill, g.Kill}[choice](), "fault of %s", g.Name)
			if choice == 3 && canRebuildIndex && len(targets) == 1 {
				assert.NoError(h.t, os.RemoveAll(filepath.Join(g.Directory, h.member+".index")))
			}
		}
		time.Sleep(time.Duration(random.Int64N(int64(*faultDuration))))
		for _, g := range h.instances {
			if g.IsPaused() {
				assert.NoError(h.t, g.Resume())
			}
			assert.NoError(h.t, g.Start())
		}
	}
}

// sendRequest asks a random instance. The code is 0 without a response. A body that starts with "<" is XML.
func (h *hub) sendRequest(ctx context.Context, method, path, body string) (code int, response []byte) {
	instance := h.instances[rand.IntN(len(h.instances))]
	httpRequest := requireValue(http.NewRequestWithContext(ctx, method, instance.GetURL()+path, strings.NewReader(body)))
	httpRequest.Header.Set("Authorization", "Bearer "+instance.Token)
	if strings.HasPrefix(body, "<") {
		httpRequest.Header.Set("Content-Type", "application/xml")
	} else if body != "" {
		httpRequest.Header.Set("Content-Type", "application/json")
	}
	httpResponse, err := h.transport.Do(httpRequest)
	if err != nil {
		return 0, []byte(err.Error())
	}
	defer httpResponse.Body.Close()
	if response, err = io.ReadAll(httpResponse.Body); err != nil {
		return 0, []byte(err.Error())
	}
	return httpResponse.StatusCode, response
}

// readJSON reports whether a GET of path has succeeded.
func (h *hub) readJSON(ctx context.Context, path string, answer any) bool {
	code, response := h.sendRequest(ctx, http.MethodGet, path, "")
	if code == 0 || code == http.StatusServiceUnavailable {
		return false
	}
	return assert.Equal(h.t, http.StatusOK, code, "GET %s of the %s: %s", path, h.getName(), response) &&
		assert.NoError(h.t, json.Unmarshal(response, answer))
}

// decimalAmount is in minor units, which a decimal string gives once its point is removed.
type decimalAmount int64

func (d *decimalAmount) UnmarshalText(text []byte) error {
	amount, err := strconv.ParseInt(strings.Replace(string(text), ".", "", 1), 10, 64)
	*d = decimalAmount(amount)
	return err
}

// buildPayments returns a payment, and for a few numbers a second one with the same identifier and another amount.
func (h *hub) buildPayments(random *rand.Rand, number int) []gatewayPayment {
	p := gatewayPayment{ID: fmt.Sprint("hub-", number), Amount: int64(2*number + 1), CreatedAt: time.Now().UTC(),
		IsRepeated: random.IntN(10) > 0}
	switch choice := random.IntN(10); {
	case choice < 2:
		p.ID = uuid.NewString()
	case choice < 5:
		p.IsMessage, p.UETR = true, uuid.NewString()
	case choice < 8:
		p.IsHold, p.ExpiresAtMs = choice < 7, time.Now().Add(time.Second).UnixMilli()+random.Int64N(3000)
	}
	if random.IntN(20) == 0 {
		p.Amount += gatewayOpeningBalance
	}
	payments := []gatewayPayment{p}
	if rival := p; random.IntN(10) == 0 {
		rival.Amount++
		payments = append(payments, rival)
	}
	h.update(func(r *record) { r.GatewayPayments = append(r.GatewayPayments, payments...) })
	return payments
}

// sendPayment sends a pacs.008 with a new MsgId, and half of the time without its UETR.
func (h *hub) sendPayment(p gatewayPayment) gatewayAnswer {
	amount, createdAt := fmt.Sprintf("%d.%02d", p.Amount/100, p.Amount%100), p.CreatedAt.Format(time.RFC3339Nano)
	if p.isReturn() {
		code, response := h.sendRequest(h.t.Context(), http.MethodPost, "/v1/messages?wait=3s", fmt.Sprintf(
			gatewayReturnFormat, rand.Uint32(), createdAt, p.ID, p.OriginalID,
			p.OriginalPosition.Height, p.OriginalPosition.Index, amount))
		return h.recordResult(p.Amount, code, response)
	}
	if p.IsMessage {
		element := []string{"", "<UETR>" + p.UETR + "</UETR>"}[rand.IntN(2)]
		code, response := h.sendRequest(h.t.Context(), http.MethodPost, "/v1/messages?wait=3s",
			fmt.Sprintf(gatewayMessageFormat, fmt.Sprint("m", rand.Uint32()), createdAt, p.ID, element, amount))
		return h.recordResult(p.Amount, code, response)
	}
	body := request{"created_at": createdAt, "debit_account": getGatewayDebitAccount(),
		"credit_account": gatewayCreditAccount, "amount": amount, "currency": gatewayCurrency, "memo": "rent"}
	if p.ExpiresAtMs > 0 {
		body["expires_at"] = time.UnixMilli(p.ExpiresAtMs).UTC().Format(time.RFC3339Nano)
	}
	code, response := h.sendRequest(h.t.Context(), http.MethodPut,
		fmt.Sprintf("/v1/payments/%s?wait=3s&hold=%t", p.ID, p.IsHold), string(requireValue(json.Marshal(body))))
	return h.recordResult(p.Amount, code, response)
}

// recordResult reads a pacs.002 or a JSON result, and verifies the receipts of the latter.
func (h *hub) recordResult(amount int64, code int, response []byte) gatewayAnswer {
	answer := gatewayAnswer{Amount: amount, Code: code, At: time.Now(), Text: fmt.Sprintf("%.400s", response),
		IsPossibleDuplicate: strings.Contains(string(response), "possible_duplicate")}
	var body struct {
		Status        string
		Receipt       struct{ Receipt []byte }
		AnswerReceipt struct{ Receipt []byte } `json:"answer_receipt"`
	}
	if match := transactionStatusPattern.FindSubmatchIndex(response); match != nil {
		body.Status = map[string]string{"ACSC": statusSettled, "RJCT": statusFailed, "PDNG": "unknown"}[string(
			response[match[2]:match[3]])]
		answer.Text = fmt.Sprintf("%.400s", response[match[0]:])
	} else if code == http.StatusOK || code == http.StatusAccepted {
		assert.NoError(h.t, json.Unmarshal(response, &body))
	}
	answer.Status = body.Status
	for _, encoded := range [][]byte{body.Receipt.Receipt, body.AnswerReceipt.Receipt} {
		if encoded == nil {
			continue
		}
		if verified, err := h.verifier.verifyReceipt(encoded); err != nil {
			addEntry(&h.recorder, &h.record.InvalidProofs, fmt.Sprintf("%s: %v", h.getName(), err))
		} else {
			h.addSighting(h.getName(), verified.Position.Height, verified.BlockHash)
			answer.Receipts = append(answer.Receipts, verified)
		}
	}
	addEntry(&h.recorder, &h.record.GatewayAnswers, answer)
	return answer
}

// sendUntilFinal repeats a request as the manual prescribes, until recoveryLimit after ctx. It sends a quarter of
// the first requests twice at once, and asks again after the final result and after a short retention.
func (h *hub) sendUntilFinal(ctx context.Context, p gatewayPayment) {
	if p.IsRepeated && rand.IntN(4) == 0 {
		var second sync.WaitGroup
		defer second.Wait()
		second.Go(func() { h.sendPayment(p) })
	}
	answer := h.sendPayment(p)
	for lastActive, interval := time.Now(), gatewayRetryInterval; p.IsRepeated && !answer.endsRetries() &&
		time.Since(lastActive) < recoveryLimit; interval = min(2*interval, maxRetryRoundDelay) {
		time.Sleep(interval)
		if answer = h.sendPayment(p); ctx.Err() == nil {
			lastActive = time.Now()
		}
	}
	if answer.Status == statusSettled {
		h.findSettledPayment(p)
	}
	if p.IsRepeated {
		sleepFor(ctx, rand.N(5**faultDuration))
		h.sendPayment(p)
	}
	// Only the gateways' indexes then prevent a second payment. The ledger forgets in segments, 5 s after the horizon.
	if p.IsRepeated && *idRetention < time.Minute && rand.IntN(4) == 0 && sleepFor(ctx, *idRetention+8*time.Second) {
		redated := p
		redated.CreatedAt = time.Now().UTC()
		for range 3 {
			h.sendPayment([]gatewayPayment{p, redated}[rand.IntN(2)])
		}
	}
}

// findSettledPayment records the status under which a search lists p.
func (h *hub) findSettledPayment(p gatewayPayment) {
	var found struct {
		Payments []struct {
			Status string
			Amount decimalAmount
		}
	}
	if !h.readJSON(h.t.Context(), "/v1/payments?receipts=false&reference="+p.ID, &found) {
		return
	}
	search := gatewaySearch{ID: p.ID}
	for _, listed := range found.Payments {
		search.IsListed = search.IsListed || int64(listed.Amount) == p.Amount && listed.Status == statusSettled
	}
	addEntry(&h.recorder, &h.record.GatewaySearches, search)
}

func (h *hub) pollAccounts(ctx context.Context) {
	for sleepFor(ctx, 200*time.Millisecond) {
		var answer struct {
			Height   uint64
			Accounts []struct {
				Name          string
				Balance, Held decimalAmount
				RequiresHolds bool `json:"requires_holds"`
			}
		}
		recordHeight := h.beginBarrierRead(h.getName())
		if !h.readJSON(ctx, "/v1/accounts", &answer) {
			continue
		}
		recordHeight(answer.Height)
		read := balanceRead{Via: h.getName(), Height: answer.Height, Owner: h.member, Accounts: map[string]account{}}
		for _, listed := range answer.Accounts {
			read.Accounts[listed.Name] = account{int64(listed.Balance), int64(listed.Held), listed.RequiresHolds}
		}
		addEntry(&h.recorder, &h.record.BalanceReads, read)
	}
}

// followFeed resumes on a random instance, after the page or after an event within it. It answers the hubs' holds.
func (h *hub) followFeed(ctx context.Context) {
	var answers sync.WaitGroup
	defer answers.Wait()
	for after := ""; sleepFor(ctx, 20*time.Millisecond); {
		var page struct {
			Next   string
			Events []struct {
				Cursor, Type, Direction, Account, Entry string
				HoldReference                           string `json:"hold_reference"`
				Amount, Balance                         decimalAmount
			}
		}
		if !h.readJSON(ctx, "/v1/events?wait=1s&after="+after, &page) {
			continue
		}
		if after = page.Next; len(page.Events) > 1 && rand.IntN(4) == 0 {
			page.Events = page.Events[:1+rand.IntN(len(page.Events))]
			after = page.Events[len(page.Events)-1].Cursor
		}
		for _, e := range page.Events {
			if sign := map[string]int64{"credit": 1, "debit": -1}[e.Type]; sign != 0 {
				h.addFeedEvents(h.getName(), h.member,
					feedEvent{parseCursorHeight(e.Entry), e.Account, sign * int64(e.Amount), new(int64(e.Balance))})
			}
			if e.Type != "hold" || e.Account != gatewayCreditAccount {
				continue
			}
			for range rand.IntN(3) {
				kind := []uint8{kindAccept, kindAccept, kindReject}[rand.IntN(3)]
				addEntry(&h.recorder, &h.record.HoldDecisions, holdDecision{int64(e.Amount), kind})
				path := "/v1/holds/" + e.HoldReference + map[uint8]string{kindAccept: "/accept", kindReject: "/reject"}[kind] +
					"?wait=3s"
				answers.Go(func() {
					code, response := h.sendRequest(ctx, http.MethodPost, path, "")
					if code == http.StatusOK || code == http.StatusAccepted {
						h.recordResult(int64(e.Amount), code, response)
					}
				})
			}
		}
	}
}

// readStatement records the credits and debits of an account's interim statement as a feed.
func (h *hub) readStatement(account string) {
	var rows [][]string
	assert.NoError(h.t, retryFinalRead(h.t.Context(), func() (err error) {
		code, response := h.sendRequest(h.t.Context(), http.MethodGet, "/v1/statements?account="+account, "")
		if code != http.StatusAccepted {
			return &statusError{code, string(response)}
		}
		rows, err = csv.NewReader(bytes.NewReader(response)).ReadAll()
		return err
	}), "statement of %s", account)
	var balance decimalAmount
	for _, row := range rows {
		getCell := func(column string) []byte { return []byte(row[slices.Index(rows[0], column)]) }
		previousBalance := balance
		switch string(getCell("record")) {
		case "opening":
			assert.NoError(h.t, balance.UnmarshalText(getCell("balance")))
		case "credit", "debit":
			var amount decimalAmount
			assert.NoError(h.t, errors.Join(amount.UnmarshalText(getCell("amount")), balance.UnmarshalText(getCell("balance"))))
			h.addFeedEvents("statement of "+account, account,
				feedEvent{parseCursorHeight(string(getCell("cursor"))), account, int64(amount), new(int64(balance))})
		case "closing":
			assert.NoError(h.t, balance.UnmarshalText(getCell("balance")))
			assert.Equal(h.t, previousBalance, balance, "closing balance of %s", account)
		}
	}
	h.update(func(r *record) {
		assert.NotEmpty(h.t, r.Feeds["statement of "+account].Events, "entries of %s", account)
	})
}

func parseCursorHeight(cursor string) uint64 {
	height, _, _ := strings.Cut(cursor, "-")
	return requireValue(strconv.ParseUint(height, 10, 64))
}

// decryptGatewayMemos adds what the payer's gateways have encrypted to the record's plaintexts.
func (a *audit) decryptGatewayMemos() {
	keys := a.getPairKeys(getOwner(getGatewayDebitAccount()), gatewayPayee)
	for _, b := range a.record.Chain {
		for _, o := range b.Operations {
			if payment, found := findGatewayPayment(o); found && payment.IsEncrypted {
				a.record.Plaintexts[payment.Memo] = keys.decryptMemo([]byte(payment.Memo))
			}
		}
	}
}
