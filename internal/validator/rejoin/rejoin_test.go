package rejoin

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

const (
	pipelineDepth = 3
	startTime     = time.Second
)

func buildEpoch(t *testing.T, stakes ...uint64) *chain.Epoch {
	genesis := ledgertest.NewGenesis(len(stakes), 0)
	for index, stake := range stakes {
		genesis.Firms[index].Stake = stake
	}
	epoch, err := genesis.BuildEpoch()
	require.NoError(t, err)
	return epoch
}

func buildView(epoch *chain.Epoch, height uint64) Chain {
	return Chain{Height: height, PipelineDepth: pipelineDepth, GetEpoch: func(uint64) *chain.Epoch { return epoch }, ProgressAt: startTime}
}

// buildAttempt returns the attempt of firm 0, with answers from firms 1 and up.
func buildAttempt(answeredHeights ...uint64) *Attempt {
	attempt := NewAttempt(ledgertest.GetFirmName(0), 1)
	for index, height := range answeredHeights {
		attempt.AddAnswer(ledgertest.GetFirmName(index+1), height)
	}
	return attempt
}

func TestFenceNeedsAQuorumOfOthersAtHeightsThatTheValidatorHasReached(t *testing.T) {
	equalStakes := []uint64{1, 1, 1, 1, 1, 1}
	for name, test := range map[string]struct {
		stakes, answeredHeights    []uint64
		localHeight, expectedFence uint64
	}{
		"highest answer of the quorum":    {equalStakes, []uint64{8, 10, 9, 9, 0}, 12, 10 + pipelineDepth + 1},
		"exactly two thirds":              {equalStakes, []uint64{10, 10, 10, 10}, 10, 0},
		"not caught up":                   {equalStakes, []uint64{10, 10, 10, 10, 11}, 10, 0},
		"false claim outside the quorum":  {[]uint64{1, 3, 3, 1}, []uint64{10, 10, math.MaxUint64}, 20, 10 + pipelineDepth + 1},
		"many responders, little stake":   {[]uint64{1, 1, 1, 1, 9}, []uint64{10, 10, 10}, 10, 0},
		"own stake is above one third":    {[]uint64{2, 1, 1, 1}, []uint64{10, 10, 10}, 10, 0},
		"responders outside of the epoch": {[]uint64{1, 1, 1}, []uint64{10, 10, 10, 10}, 10, 0},
	} {
		t.Run(name, func(t *testing.T) {
			fence, found := buildAttempt(test.answeredHeights...).FindFence(buildView(buildEpoch(t, test.stakes...), test.localHeight))
			require.Equal(t, test.expectedFence, fence)
			require.Equal(t, test.expectedFence != 0, found)
		})
	}
}

func TestOwnAndRepeatedAnswersAreIgnored(t *testing.T) {
	attempt, view := buildAttempt(10, 10), buildView(buildEpoch(t, 1, 1, 1, 1), 10)
	attempt.AddAnswer(ledgertest.GetFirmName(0), 10)
	attempt.AddAnswer(ledgertest.GetFirmName(3), 11)
	attempt.AddAnswer(ledgertest.GetFirmName(3), 10)
	_, found := attempt.FindFence(view)
	require.False(t, found)
}

func TestFenceCountsTheStakeOfTheEpochTwoHeightsAboveTheAnswers(t *testing.T) {
	oldEpoch, newEpoch := buildEpoch(t, 1, 1, 1, 1, 9), buildEpoch(t, 1, 1, 1, 1)
	for newStartHeight, isExpected := range map[uint64]bool{12: true, 13: false} {
		view := buildView(nil, 10)
		view.GetEpoch = func(height uint64) *chain.Epoch {
			if height >= newStartHeight {
				return newEpoch
			}
			return oldEpoch
		}
		_, found := buildAttempt(10, 10, 10).FindFence(view)
		require.Equal(t, isExpected, found, "new epoch from height %d", newStartHeight)
	}
	_, found := buildAttempt(10, 10, 10).FindFence(buildView(nil, 10))
	require.False(t, found, "the epoch is unknown")
}

func TestResumingWaitsForAnswersAndForAStall(t *testing.T) {
	const never = time.Minute
	for name, test := range map[string]struct {
		answeredHeights    []uint64
		isNeeded, isMoving bool
		expectedDelay      time.Duration
	}{
		"needed, and all answered":       {answeredHeights: []uint64{10, 10, 10}, isNeeded: true},
		"needed, and one is silent":      {answeredHeights: []uint64{10, 10}, isNeeded: true, expectedDelay: answerTimeout},
		"needed, without a quorum":       {answeredHeights: []uint64{10}, isNeeded: true, expectedDelay: never},
		"needed, but behind":             {answeredHeights: []uint64{10, 11, 11}, isNeeded: true, expectedDelay: never},
		"not needed, on a stalled chain": {answeredHeights: []uint64{10, 10, 10}, expectedDelay: stallTimeout},
		"moving chain, with a fence":     {answeredHeights: []uint64{10, 10, 10}, isMoving: true, expectedDelay: never},
		"moving chain, without a fence":  {answeredHeights: []uint64{10, 10}, isMoving: true, expectedDelay: fenceTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			attempt, view := buildAttempt(test.answeredHeights...), buildView(buildEpoch(t, 1, 1, 1, 1), 10)
			view.IsNeeded = test.isNeeded
			attempt.FindFence(view)
			var delay time.Duration
			for ; delay < never && !attempt.CanResume(startTime+delay, view); delay += 100 * time.Millisecond {
				if test.isMoving {
					view.ProgressAt = startTime + delay
				}
			}
			require.Equal(t, test.expectedDelay, delay)
		})
	}
}
