package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionsOfAReportWithoutVersionsAreUnknown(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"version": 1, "name": "a", "validators": [
			{"name": "a", "stake": 1, "connected": true}, {"name": "b", "stake": 1, "connected": false}]}`)
	}))
	defer server.Close()
	output := requireCommand(t, "versions", "--admin", server.Listener.Addr().String())
	require.Regexp(t, `\na +1 +unknown to a\nb +1 +not connected`, output)
}
