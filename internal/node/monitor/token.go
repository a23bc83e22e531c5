package monitor

import (
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
)

const (
	// Every local user can reach the admin listener. So a path that shows balances requires the content of the file
	// exportTokenName in the data directory, which changes at each start.
	exportTokenName = "export-token"
	bearerPrefix    = "Bearer "
)

// exportToken guards the paths that show balances.
type exportToken struct {
	value string
	// writeErr, as on a full disk, makes only those paths fail.
	writeErr error
}

func writeExportToken(dataDirectory string) exportToken {
	value, path := rand.Text(), filepath.Join(dataDirectory, exportTokenName)
	_ = os.Remove(path) // WriteFile would keep the mode of a restored file.
	return exportToken{value, os.WriteFile(path, []byte(value), 0o600)}
}

// guardHandler returns a handler that calls next only for a request with the token.
func (t exportToken) guardHandler(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		switch {
		case t.writeErr != nil:
			http.Error(w, "exports are disabled until the next start: "+t.writeErr.Error(), http.StatusServiceUnavailable)
		case subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(bearerPrefix+t.value)) != 1:
			http.Error(w, "an export requires this validator's token; run the command with its home directory",
				http.StatusForbidden)
		default:
			next(w, request)
		}
	}
}

// readAuthorization returns the header with the token of the validator that runs on dataDirectory.
func readAuthorization(dataDirectory string) (http.Header, error) {
	token, err := os.ReadFile(filepath.Join(dataDirectory, exportTokenName))
	if err != nil {
		return nil, fmt.Errorf("the validator must be running, and its data directory readable: %w", err)
	}
	return http.Header{"Authorization": {bearerPrefix + string(token)}}, nil
}
