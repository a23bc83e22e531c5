package monitor

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	snapshotPath = "/snapshot"
	// snapshotWriteTimeout ends an export whose reader has stalled, since its snapshot keeps files on disk.
	snapshotWriteTimeout = time.Minute
)

// snapshotWriter renews the response's deadline with each write.
type snapshotWriter struct {
	response   http.ResponseWriter
	hasWritten bool
}

func (w *snapshotWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	if err := http.NewResponseController(w.response).SetWriteDeadline(time.Now().Add(snapshotWriteTimeout)); err != nil {
		return 0, err
	}
	return w.response.Write(data)
}

func (m *Monitor) serveSnapshot(w http.ResponseWriter, _ *http.Request) {
	if m.isExporting.Swap(true) {
		http.Error(w, "another export is running", http.StatusTooManyRequests)
		return
	}
	defer m.isExporting.Store(false)
	w.Header().Set("Content-Type", "application/octet-stream")
	output := &snapshotWriter{response: w}
	if err := m.sources.ExportSnapshot(output); err != nil && output.hasWritten {
		panic(http.ErrAbortHandler) // The client sees a broken stream, never a short file.
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}

// OpenSnapshot returns a snapshot file as a stream from the admin listener at address.
func OpenSnapshot(ctx context.Context, address string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+snapshotPath, nil)
	if err != nil {
		return nil, fmt.Errorf("admin address %q: %w", address, err)
	}
	response, err := (&http.Client{Transport: adminClient.Transport}).Do(request)
	if err != nil {
		return nil, fmt.Errorf("no validator answers on the admin address %s: %w", address, err)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		detail, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return nil, fmt.Errorf("%s answers %s: %s", address, response.Status, strings.TrimSpace(string(detail)))
	}
	return response.Body, nil
}
