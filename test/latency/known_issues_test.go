package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Expected: the chain carries less of the load, and no gap between blocks is much longer than a full block's execution,
// which takes 1 s here.
func TestKnownIssueBatchChecksDelayVotesUnderAHeavyOverload(t *testing.T) {
	result := runWithSlowProcessors(t, 45)
	require.Greater(t, result.MaxCommitGap, 4*time.Second)
}
