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
		call := Call[int]{Operation: operation, Token: index, IsVersion2: isVersion2, ReceivedAt: time.Unix(1, 0)}
		q.addCall(&config, chain.MaxBatchBytes, &call, classPayments, time.Time{})
	}
	var tokens [][]int
	for _, sub := range q.unsent {
		tokens = append(tokens, sub.tokens)
	}
	require.Equal(t, [][]int{{0, 1}, {2, 3}, {4}}, tokens)
}
