package gateway

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

const (
	mediaTypeJSON = "application/json"
	mediaTypeXML  = "application/xml"

	metricsPattern = "GET /metrics"

	maxBodyBytes = 4 << 20
	maxPayments  = 1000

	minPaymentWait = 100 * time.Millisecond
	defaultWait    = 10 * time.Second
	maxWait        = time.Minute

	// refusalDelay is the shortest time to a 503, so that callers who retry at once cannot use up the CPU.
	refusalDelay = 500 * time.Millisecond

	// A request reserves requestCostBytes, bodyCostFactor times its body or, if that is more, elementCostBytes for each
	// XML element and attribute, paymentCostBytes for each payment, the earlier payments that it loads, and
	// receiptCostFactor times its receipts.
	memoryBudgetBytes = 512 << 20
	requestCostBytes  = 32 << 10
	paymentCostBytes  = 8 << 10
	bodyCostFactor    = 8
	elementCostBytes  = 160
	receiptCostFactor = 3
)

//go:embed openapi.yaml
var openAPIDescription []byte

// route is one operation of openapi.yaml. Any query parameter besides parameters is an error.
type route struct {
	pattern    string
	rights     rights
	parameters []string
	handleCall func(*Gateway, *call) error
}

var routes = []route{
	{"PUT /v1/payments/{id}", rightPay, []string{"wait", "hold", "receipts"}, (*Gateway).putPayment},
	{"POST /v1/payments", rightPay, []string{"wait", "hold", "receipts", "atomic"}, (*Gateway).postPayments},
	{"POST /v1/messages", rightPay, []string{"wait", "hold", "receipts", "atomic"}, (*Gateway).postMessage},
	{"PUT /v1/messages/{id}", rightPay, []string{"from", "to", "created_at", "wait", "receipts"}, (*Gateway).putFirmMessage},
	{"POST /v1/holds/{reference}/accept", rightPay, []string{"wait", "receipts"}, (*Gateway).acceptHold},
	{"POST /v1/holds/{reference}/reject", rightPay, []string{"wait", "receipts"}, (*Gateway).rejectHold},
	{"GET /v1/events", rightRead, []string{"after", "limit", "wait", "receipts"}, (*Gateway).listEvents},
	{"GET /v1/payments", rightRead, []string{"reference", "receipts"}, (*Gateway).findPayments},
	{"POST /v1/status-requests", rightRead, nil, (*Gateway).postStatusRequest},
	{"GET /v1/statements", rightRead, []string{"account", "from", "to", "time_zone"}, (*Gateway).getStatement},
	{metricsPattern, rightRead, nil, (*Gateway).getMetrics},
	{"GET /v1/accounts", rightRead, []string{"after"}, (*Gateway).listAccounts},
	{"GET /openapi.yaml", 0, nil, (*Gateway).getDescription},
	{"GET /healthz", 0, nil, (*Gateway).getLiveness},
	{"GET /readyz", 0, nil, (*Gateway).getReadiness},
}

// call is an authorized request in progress.
type call struct {
	writer  http.ResponseWriter
	request *http.Request
	query   url.Values
	// reservedBytes is its share of Gateway.memory.
	reservedBytes int64
	// buffer is nil until getBuffer.
	buffer *bytes.Buffer
}

func (g *Gateway) buildHandler() http.Handler {
	mux := http.NewServeMux()
	for _, r := range routes {
		mux.HandleFunc(r.pattern, func(writer http.ResponseWriter, request *http.Request) {
			startedAt := time.Now()
			writer.Header().Set("Cache-Control", "no-store")
			statusCode := http.StatusOK
			if err := g.runCall(&call{writer: writer, request: request}, r); err != nil {
				refusal := convertError(err)
				statusCode = refusal.statusCode
				if statusCode == http.StatusServiceUnavailable && r.rights != 0 {
					discardBody(request)
					ctx, cancel := g.startWait(request.Context(), refusalDelay-time.Since(startedAt))
					<-ctx.Done()
					cancel()
				}
				writeError(writer, refusal)
			}
			g.metrics.recordResponse(r.pattern, statusCode, time.Since(startedAt))
		})
	}
	return mux
}

// discardBody precedes a 503. Many clients would otherwise see only that the connection is reset during their upload.
func discardBody(request *http.Request) {
	if request.Header.Get("Expect") == "" {
		_, _ = io.CopyN(io.Discard, request.Body, maxBodyBytes) // The server closes a connection with a rest.
	}
}

func (g *Gateway) runCall(c *call, r route) error {
	defer func() {
		g.memory.Release(c.reservedBytes)
		c.releaseBuffer()
	}()
	if err := g.admitCall(c, r); err != nil {
		return err
	}
	return r.handleCall(g, c)
}

func (g *Gateway) admitCall(c *call, r route) (err error) {
	if err := g.config.Tokens.authorizeRequest(c.request, r.rights); err != nil {
		return err
	}
	if c.query, err = url.ParseQuery(c.request.URL.RawQuery); err != nil {
		return newError(http.StatusBadRequest, "the query is malformed: %v", err)
	}
	for name, values := range c.query {
		if !slices.Contains(r.parameters, name) || len(values) > 1 {
			return newParameterError(name, "is repeated, or is not one of %q", r.parameters)
		}
	}
	if r.rights == 0 || r.pattern == metricsPattern { // Health checks and scrapes succeed under overload.
		return nil
	}
	return g.reserveMemory(c, requestCostBytes)
}

func (g *Gateway) reserveMemory(c *call, byteCount int64) error {
	if !g.memory.TryAcquire(byteCount) {
		return errors.New("the gateway has too many requests in progress")
	}
	c.reservedBytes += byteCount
	return nil
}

// chargeSearches makes the searches of the index under options reserve memory for c.
func (g *Gateway) chargeSearches(c *call, options *importer.Options) {
	options.ReserveMemory = func(byteCount int) error { return g.reserveMemory(c, int64(byteCount)) }
}

func newParameterError(name, format string, arguments ...any) error {
	return newInputError(http.StatusBadRequest, problem{
		Field: name, Message: fmt.Sprintf("the query parameter %.40q ", name) + fmt.Sprintf(format, arguments...),
	})
}

func (c *call) parseBoolean(name string, defaultValue bool) (bool, error) {
	if !c.query.Has(name) {
		return defaultValue, nil
	}
	text := c.query.Get(name)
	if text != "true" && text != "false" {
		return false, newParameterError(name, "must be true or false")
	}
	return text == "true", nil
}

// accepts reports whether mediaType is the first in the header Accept.
func (c *call) accepts(mediaType string) bool {
	return strings.HasPrefix(c.request.Header.Get("Accept"), mediaType)
}

func (c *call) parseWait(minWait time.Duration) (time.Duration, error) {
	if !c.query.Has("wait") {
		return defaultWait, nil
	}
	wait, err := time.ParseDuration(c.query.Get("wait"))
	if err != nil || wait < minWait || wait > maxWait {
		return 0, newParameterError("wait", "must be a duration from %v to %v, such as 10s", minWait, maxWait)
	}
	return wait, nil
}

// parseContentType returns the charset of the request's body, or "". The body must have one of mediaTypes.
func (c *call) parseContentType(mediaTypes ...string) (charset string, err error) {
	mediaType, parameters, err := mime.ParseMediaType(c.request.Header.Get("Content-Type"))
	if err != nil || !slices.Contains(mediaTypes, mediaType) {
		return "", newError(http.StatusUnsupportedMediaType, "the header Content-Type must be %s", mediaTypes[0])
	}
	if coding := c.request.Header.Get("Content-Encoding"); coding != "" && !strings.EqualFold(coding, "identity") &&
		!paymentfile.IsUTF8Label(coding) { // Some clients name the charset there.
		return "", newError(http.StatusUnsupportedMediaType, "the Content-Encoding %.40q is not supported", coding)
	}
	return parameters["charset"], nil
}

func (g *Gateway) readBody(c *call) ([]byte, error) {
	expectedBytes := c.request.ContentLength
	if expectedBytes < 0 || expectedBytes > maxBodyBytes {
		expectedBytes = maxBodyBytes
	}
	// The factor applies only after the read, so that a small body of unknown length keeps a small reservation.
	if err := g.reserveMemory(c, expectedBytes); err != nil {
		return nil, err
	}
	body, err := io.ReadAll(http.MaxBytesReader(c.writer, c.request.Body, maxBodyBytes))
	g.memory.Release(expectedBytes)
	c.reservedBytes -= expectedBytes
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newError(http.StatusRequestEntityTooLarge, "the body has more than %d bytes", maxBodyBytes)
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, fmt.Errorf("the body has not arrived within %v; send the request again", transferTimeout)
	} else if err != nil {
		return nil, newError(http.StatusBadRequest, "read the body: %v", err)
	}
	return body, g.reserveMemory(c, estimateBodyCost(body))
}

// estimateBodyCost returns the memory that the decoded form of body can take.
func estimateBodyCost(body []byte) int64 {
	elementCount := 0
	if isXML(body) {
		elementCount = bytes.Count(body, []byte("<")) - bytes.Count(body, []byte("</")) + bytes.Count(body, []byte("="))
	}
	return int64(max(bodyCostFactor*len(body), elementCostBytes*min(elementCount, len(body)/len("<a/>"))))
}

func (g *Gateway) getDescription(c *call) error {
	writeBody(c.writer, http.StatusOK, "application/yaml", openAPIDescription)
	return nil
}

func (g *Gateway) getLiveness(c *call) error {
	c.writer.WriteHeader(http.StatusOK)
	return nil
}

func (g *Gateway) getReadiness(c *call) error {
	if _, err := g.getOptions(); err != nil {
		return err
	}
	return g.getLiveness(c)
}
