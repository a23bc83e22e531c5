package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestSummaryStatesWhatItsBlockDid(t *testing.T) {
	hold := &chain.Operation{Kind: chain.KindHold}
	summary := summarizeOperation("firm-000", hold)
	setSummaryResult(summary, chain.Result{Outcome: chain.OutcomeSettled}, chain.Position{Height: 9})
	require.Equal(t, "hold_opened", summary.GetOutcome())
	require.False(t, summary.GetIsRepeat())

	duplicate := chain.Result{
		Outcome: chain.OutcomeDuplicate, OriginalOutcome: chain.OutcomeSettled, Original: chain.Position{Height: 3},
	}
	setSummaryResult(summary, duplicate, chain.Position{Height: 9})
	require.Equal(t, "duplicate", summary.GetOutcome())
	require.Equal(t, "settled", summary.GetOriginalOutcome())
	require.True(t, summary.GetIsRepeat())
	require.EqualValues(t, 3, summary.GetHeight())
}
