package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestStartPrecedesOnlyABlockThatIsYoungerThanTheSubmission(t *testing.T) {
	const confirmedHeight = 10
	start := submissionStart{receivedAt: time.Now()}
	checkedAt := start.receivedAt.Add(30 * time.Second)
	receipt := &Receipt{Commit: Commit{Header: &chain.Header{Height: 5, TimeMs: 1000}}}
	for _, test := range []struct {
		name     string
		latest   chain.Header
		expected bool
	}{
		{"committed after a stall", chain.Header{Height: 19, TimeMs: 3000}, true},
		{"age within the margin of the submission's", chain.Header{Height: 19, TimeMs: 27_000}, false},
		{"committed before an outage", chain.Header{Height: 19, TimeMs: 32_000}, false},
		{"latest block may have been proposed before the stall", chain.Header{Height: 18, TimeMs: 3000}, false},
	} {
		require.Equal(t, test.expected, start.precedesByAge(receipt, checkedAt, confirmedHeight, &test.latest), test.name)
	}
}
