package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestOperationsOfDifferentBatchVersionsShareNoSubmission(t *testing.T) {
	var q queue[int]
	config := GetDefaultConfig()
	for index, isVersion2 := range []bool{false, false, true, true, false} {
		operation := chain.Operation{Kind: chain.KindTransfer}
		q.addOperation(time.Unix(1, 0), &config, chain.MaxBatchBytes, operation, isVersion2, index)
	}
	var tokens [][]int
	for _, sub := range q.unsent {
		tokens = append(tokens, sub.tokens)
	}
	require.Equal(t, [][]int{{0, 1}, {2, 3}, {4}}, tokens)
}
