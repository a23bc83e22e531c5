package monitor

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Expected: a request without a credential is refused.
func TestKnownIssueAdminPortServesProfilesToEveryLocalUser(t *testing.T) {
	require.Equal(t, http.StatusOK, newFixture(t).serveRequest("http://127.0.0.1:7402/debug/pprof/heap").Code)
}

// Expected: a block from before the start of the process has no latency.
func TestKnownIssueDowntimeShowsAsCommitLatency(t *testing.T) {
	f := newFixture(t)
	f.commitBlockAt(101, 0, f.startedAt.Add(-time.Hour).UnixMilli())
	require.GreaterOrEqual(t, f.recentBlocks[0].LatencyMs, time.Hour.Milliseconds())
}
