package monitor

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

const (
	fetchTimeout     = 15 * time.Second
	maxResponseBytes = 16 << 20
	maxErrorBytes    = 512
)

// adminClient uses no proxy, since the admin listener is on the local machine.
var adminClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// GovernanceSnapshot is a validator's committed governance state.
type GovernanceSnapshot struct {
	ChainID chain.Hash
	Height  uint64
	State   *governance.State
}

// EncodeTo appends the snapshot.
func (s GovernanceSnapshot) EncodeTo(w *codec.Writer) {
	w.PutUint8(reportVersion)
	s.ChainID.EncodeTo(w)
	w.PutUint64(s.Height)
	s.State.EncodeTo(w)
}

// FetchGovernance reads the governance state from the admin listener at address.
func FetchGovernance(ctx context.Context, address string) (GovernanceSnapshot, error) {
	return fetchGovernancePath(ctx, address, governancePath)
}

// FetchStoredGovernance is FetchGovernance for a node that is not ready, whose state may be outdated.
func FetchStoredGovernance(ctx context.Context, address string) (GovernanceSnapshot, error) {
	return fetchGovernancePath(ctx, address, storedGovernancePath)
}

func fetchGovernancePath(ctx context.Context, address, path string) (GovernanceSnapshot, error) {
	body, err := fetchPath(ctx, address, path, nil)
	if err != nil {
		return GovernanceSnapshot{}, err
	}
	return codec.Decode(body, func(r *codec.Reader) GovernanceSnapshot {
		r.ReadVersion("governance snapshot", reportVersion)
		return GovernanceSnapshot{chain.ReadHash(r), r.ReadUint64(), governance.ReadState(r)}
	})
}

// FetchReport reads the report from the admin listener at address.
func FetchReport(ctx context.Context, address string) (*Report, error) {
	body, err := fetchPath(ctx, address, reportPath, nil)
	if err != nil {
		return nil, err
	}
	report := new(Report)
	if err := json.Unmarshal(body, report); err != nil {
		return nil, fmt.Errorf("decode the report of %s: %w", address, err)
	}
	if report.Version != reportVersion {
		return nil, fmt.Errorf("report of %s has version %d; this release supports %d",
			address, report.Version, reportVersion)
	}
	return report, nil
}

// FetchMetrics reads the Prometheus metrics from the admin listener at address.
func FetchMetrics(ctx context.Context, address string) (string, error) {
	body, err := fetchPath(ctx, address, metricsPath, nil)
	return string(body), err
}

func fetchPath(ctx context.Context, address, path string, header http.Header) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	body, err := openPath(ctx, address, path, header)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, maxResponseBytes))
}

func sendRequest(ctx context.Context, method, address, path string, header http.Header) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+path, nil)
	if err != nil {
		return nil, fmt.Errorf("admin address %q: %w", address, err)
	}
	maps.Copy(request.Header, header)
	request.Host = "localhost" // address may have a name, which the listener cannot tell from that of a web page.
	response, err := adminClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("no validator answers on the admin address %s: %w", address, err)
	}
	return response, nil
}

// openPath returns the body of a successful GET request.
func openPath(ctx context.Context, address, path string, header http.Header) (io.ReadCloser, error) {
	response, err := sendRequest(ctx, http.MethodGet, address, path, header)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, readRefusal(response, address, path)
	}
	return response.Body, nil
}

func readRefusal(response *http.Response, address, path string) error {
	detail, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	return fmt.Errorf("the admin address %s answers %s for %s: %s", address, response.Status, path, bytes.TrimSpace(detail))
}
