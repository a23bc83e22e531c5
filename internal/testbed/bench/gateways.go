package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/connlimit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/money"
)

const (
	// maxGatewayRequests is below the connections that a gateway accepts. Further rows wait in the load generator.
	maxGatewayRequests = 10_000
	gatewayRetryDelay  = 100 * time.Millisecond
)

// GatewayReport describes one firm's gateway.
type GatewayReport struct {
	Firm         string  `json:"firm"`
	RowCount     int     `json:"rows"`
	EventCount   int     `json:"events"`
	CPUCores     float64 `json:"cpu_cores"`
	PeakRSSBytes uint64  `json:"peak_rss_bytes"`
	// EventDelay is the time from the arrival of a commit at the firm's SDK client to that of each of its events.
	EventDelay Latency `json:"event_delay_ms"`
}

// gatewayClient is a firm's payment hub. Unlike a real one, it verifies each receipt.
type gatewayClient struct {
	*devnet.Gateway
	session    *session
	firm       *firmClient
	currencies money.Currencies
	httpClient *http.Client
	// requests has one element for each request in progress.
	requests chan struct{}
	ctx      context.Context
	cancel   context.CancelFunc

	usage usageMeter
	// commitTimes and eventBatches each have one writer, and are read after it has ended.
	commitTimes  map[uint64]time.Time
	eventBatches []eventBatch
}

// eventBatch is the events of one height in one response.
type eventBatch struct {
	height     uint64
	eventCount int
	receivedAt time.Time
}

func (l *load) startGateways(ctx context.Context) error {
	gateways, err := l.network.StartGateways(ctx, l.clientIndexes, 0)
	if err != nil {
		return err
	}
	rowCount := 0
	for _, index := range l.clientIndexes {
		rowCount += len(l.firms[l.network.Members[index].Name].rows)
	}
	for order, index := range l.clientIndexes {
		member := l.network.Members[index]
		requestLimit := computeRequestLimit(connlimit.GetBudget().DescriptorLimit, len(l.firms[member.Name].rows), rowCount)
		g := &gatewayClient{
			Gateway: gateways[order], session: l.session, firm: l.firms[member.Name], currencies: make(money.Currencies),
			requests: make(chan struct{}, requestLimit), commitTimes: make(map[uint64]time.Time),
			httpClient: &http.Client{Transport: &http.Transport{
				DialContext: l.network.GetDialer(member.Site), DisableCompression: true,
				MaxConnsPerHost: requestLimit + 1, MaxIdleConnsPerHost: requestLimit + 1, // The feed has one.
			}},
		}
		for _, currency := range l.network.Genesis.Currencies {
			g.currencies[currency.Code] = currency
		}
		g.ctx, g.cancel = context.WithCancel(context.WithoutCancel(ctx))
		g.firm.gateway = g
	}
	return nil
}

// computeRequestLimit returns the concurrent requests of a firm with firmRowCount of the process's rowCount rows. Each
// has a connection. The firms share half of descriptorLimit, so that the observer and the SDK clients can still connect.
func computeRequestLimit(descriptorLimit, firmRowCount, rowCount int) int {
	const minRequests = 8
	return min(max(descriptorLimit/2*firmRowCount/max(rowCount, 1), minRequests), maxGatewayRequests)
}

func (g *gatewayClient) closeConnections() {
	g.cancel()
	g.httpClient.CloseIdleConnections()
}

// errRetry is the answer to a request that has no final result yet.
var errRetry = errors.New("the request must be repeated")

func (g *gatewayClient) sendRequest(ctx context.Context, method, path string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, g.GetURL()+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+g.Token)
	request.Header.Set("Content-Type", "application/json")
	response, err := g.httpClient.Do(request)
	if err != nil {
		return errors.Join(errRetry, err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	switch statusCode := response.StatusCode; {
	case err != nil || statusCode == http.StatusAccepted || statusCode == http.StatusServiceUnavailable:
		return errors.Join(errRetry, err)
	case statusCode != http.StatusOK:
		return fmt.Errorf("%s %s: status %d: %.500s", method, path, statusCode, text)
	}
	return json.Unmarshal(text, result)
}

// submitAsync is client.Client.SubmitAsync through the gateway.
func (g *gatewayClient) submitAsync(operation chain.Operation, onResult func(*chain.Receipt, error)) error {
	go func() {
		g.requests <- struct{}{}
		defer func() { <-g.requests }()
		receipt, err := g.sendPayment(&operation)
		for errors.Is(err, errRetry) && sleep(g.ctx, gatewayRetryDelay) {
			receipt, err = g.sendPayment(&operation)
		}
		if errors.Is(err, errRetry) {
			err = client.ErrClosed
		}
		onResult(receipt, err)
	}()
	return nil
}

func (g *gatewayClient) sendPayment(operation *chain.Operation) (*chain.Receipt, error) {
	body, err := json.Marshal(map[string]string{
		"created_at": time.UnixMilli(operation.CreatedAtMs).Format(time.RFC3339Nano), "memo": operation.Memo,
		"debit_account": operation.Debit, "credit_account": operation.Credit, "currency": operation.Currency,
		"amount": money.FormatAmount(operation.Amount, g.currencies[operation.Currency]),
	})
	var result struct {
		Status  string `json:"status"`
		Receipt struct {
			Encoded []byte `json:"receipt"`
		} `json:"receipt"`
	}
	if err == nil {
		err = g.sendRequest(g.ctx, http.MethodPut, "/v1/payments/"+operation.ID, body, &result)
	}
	if err != nil {
		return nil, err
	}
	if result.Receipt.Encoded == nil {
		return nil, errRetry
	}
	receipt, err := codec.Decode(result.Receipt.Encoded, chain.ReadReceipt)
	if err != nil {
		return nil, fmt.Errorf("the receipt of id %q: %w", operation.ID, err)
	}
	if (result.Status == "settled") != (receipt.Result.Outcome == chain.OutcomeSettled) {
		return nil, fmt.Errorf("id %q has the status %q and the outcome %s", operation.ID, result.Status,
			receipt.Result.Outcome)
	}
	return receipt, g.session.network.Verifier.VerifyReceipt(receipt)
}

func (g *gatewayClient) startMonitors(ctx context.Context, monitors *sync.WaitGroup) {
	monitors.Go(func() { g.readFeed(ctx) })
	monitors.Go(func() {
		_ = g.firm.StreamCommits(ctx, 0, func(commit client.Commit) error { // It ends with the load.
			g.commitTimes[commit.Header.Height] = time.Now()
			return nil
		})
	})
	monitors.Go(func() {
		for offsetMs := int64(0); g.session.sleepUntil(ctx, offsetMs); offsetMs += 1000 {
			g.usage.addSample(g.GetPID(), g.session.getOffsetMs(), g.session.isDuringLoad(offsetMs))
		}
	})
}

func (g *gatewayClient) readFeed(ctx context.Context) {
	for after := "now"; ctx.Err() == nil; {
		var page struct {
			Events []struct {
				Entry string `json:"entry"`
			} `json:"events"`
			Next string `json:"next"`
		}
		err := g.sendRequest(ctx, http.MethodGet, "/v1/events?after="+url.QueryEscape(after), nil, &page)
		receivedAt := time.Now()
		if errors.Is(err, errRetry) {
			sleep(ctx, gatewayRetryDelay)
			continue
		} else if err != nil {
			g.session.addWarning("the feed of %s failed: %v", g.firm.name, err)
			return
		}
		after = page.Next
		for index, event := range page.Events {
			cursor, _ := chain.ParseCursor(event.Entry) // Height 0 has no commit.
			if index == 0 || g.eventBatches[len(g.eventBatches)-1].height != cursor.Height {
				g.eventBatches = append(g.eventBatches, eventBatch{height: cursor.Height, receivedAt: receivedAt})
			}
			g.eventBatches[len(g.eventBatches)-1].eventCount++
		}
	}
}

func (g *gatewayClient) buildReport() GatewayReport {
	var delayTicks []uint32
	for _, batch := range g.eventBatches {
		if committedAt, isKnown := g.commitTimes[batch.height]; isKnown {
			ticks := uint32(max(batch.receivedAt.Sub(committedAt), 0) / tick)
			delayTicks = append(delayTicks, slices.Repeat([]uint32{ticks}, batch.eventCount)...)
		}
	}
	return GatewayReport{
		Firm: g.firm.name, RowCount: len(g.firm.rows), EventCount: len(delayTicks), CPUCores: g.usage.getCores(),
		PeakRSSBytes: g.usage.peakRSSBytes, EventDelay: computeLatency(delayTicks),
	}
}

func (r *Report) listGatewayRows() []summaryRow {
	if len(r.Gateways) == 0 {
		return nil
	}
	busiest := slices.MaxFunc(r.Gateways, func(a, b GatewayReport) int { return cmp.Compare(a.RowCount, b.RowCount) })
	return []summaryRow{{"gateway", fmt.Sprintf(
		"busiest: %.0f requests/s, %.2f cores, %d MiB; %d events, p50 %s ms and p99 %s ms after their commits",
		divide(1000*float64(busiest.RowCount), float64(r.DurationMs)), busiest.CPUCores, busiest.PeakRSSBytes>>20,
		busiest.EventCount, busiest.EventDelay.P50, busiest.EventDelay.P99)}}
}
