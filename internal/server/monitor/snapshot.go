package monitor

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

const (
	snapshotPath = "/snapshot"
	// A snapshot holds every balance, and every local user can reach the admin listener. So an export
	// requires the content of the file exportTokenName in the data directory, which changes at each start.
	exportTokenName = "export-token"
	bearerPrefix    = "Bearer "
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

// newSnapshotHandler writes a new export token. If that fails, as on a full disk, only exports fail.
func (m *Monitor) newSnapshotHandler() http.HandlerFunc {
	token, path := rand.Text(), filepath.Join(m.sources.DataDirectory, exportTokenName)
	_ = os.Remove(path) // WriteFile would keep the mode of a restored file.
	writeErr := os.WriteFile(path, []byte(token), 0o600)
	return func(w http.ResponseWriter, request *http.Request) {
		switch {
		case writeErr != nil:
			http.Error(w, "exports are disabled until the next start: "+writeErr.Error(), http.StatusServiceUnavailable)
		case subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(bearerPrefix+token)) != 1:
			http.Error(
				w, `an export requires this validator's token; run "wickerline snapshot export" with its home directory`, http.StatusForbidden,
			)
		default:
			m.serveSnapshot(w)
		}
	}
}

func (m *Monitor) serveSnapshot(w http.ResponseWriter) {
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
	token, err := os.ReadFile(filepath.Join(dataDirectory, exportTokenName))
	if err != nil {
		return nil, fmt.Errorf("the validator must be running, and its data directory readable: %w", err)
	}
	return openPath(ctx, address, snapshotPath, http.Header{"Authorization": {bearerPrefix + string(token)}})
}
