package monitor

import (
	"context"
	"io"
	"net/http"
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
	if err := http.NewResponseController(w.response).SetWriteDeadline(time.Now().Add(snapshotWriteTimeout)); err !=
		nil {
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

// OpenSnapshot returns a snapshot file as a stream from the admin listener at address. The caller must
// be able to read that validator's dataDirectory.
func OpenSnapshot(ctx context.Context, address, dataDirectory string) (io.ReadCloser, error) {
	header, err := readAuthorization(dataDirectory)
	if err != nil {
		return nil, err
	}
	return openPath(ctx, address, snapshotPath, header)
}
