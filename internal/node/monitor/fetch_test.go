package monitor

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCommandsCountAsLocalUnderAnyNameOfTheAdminAddress(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if !hasLocalHostHeader(request) {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	// This name resolves without a network, and is not the one that the listener accepts.
	address := strings.Replace(server.Listener.Addr().String(), "127.0.0.1", "LOCALHOST", 1)
	_, err := fetchPath(t.Context(), address, reportPath, nil)
	require.NoError(t, err)
}
