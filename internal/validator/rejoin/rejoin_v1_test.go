package rejoin

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func findFenceV1(view Chain, answeredHeights ...uint64) uint64 {
	var answers []Answer
	for _, height := range answeredHeights {
		answers = append(answers, Answer{Height: height})
	}
	fence, _ := findFences(buildAttempt(view, answers...), view)
	return fence
}

func TestFenceOfProtocol1NeedsAQuorumOfOthersAtHeightsThatTheValidatorHasReached(t *testing.T) {
	const fence = localHeight + pipelineDepth + 1
	equalStakes := []uint64{1, 1, 1, 1, 1, 1}
	for name, test := range map[string]struct {
		stakes, answeredHeights []uint64
		expectedFence           uint64
	}{
		"highest answer of the quorum":    {equalStakes, []uint64{8, 10, 9, 9, 0}, fence},
		"exactly two thirds":              {equalStakes, []uint64{10, 10, 10, 10}, 0},
		"not caught up":                   {equalStakes, []uint64{10, 10, 10, 10, 11}, 0},
		"false claim outside the quorum":  {[]uint64{1, 3, 3, 1}, []uint64{10, 10, math.MaxUint64}, fence},
		"many responders, little stake":   {[]uint64{1, 1, 1, 1, 9}, []uint64{10, 10, 10}, 0},
		"own stake is above one third":    {[]uint64{2, 1, 1, 1}, []uint64{10, 10, 10}, 0},
		"responders outside of the epoch": {[]uint64{1, 1, 1}, []uint64{10, 10, 10, 10}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			view := buildView(buildEpoch(t, 1, test.stakes...), LogLost)
			require.Equal(t, test.expectedFence, findFenceV1(view, test.answeredHeights...))
		})
	}
}

func TestFenceOfProtocol1CountsTheStakeOfTheEpochAtTheFirstHeightWithoutPrecommits(t *testing.T) {
	oldEpoch, newEpoch := buildEpoch(t, 1, 1, 1, 1, 1, 9), buildEpoch(t, 1, 1, 1, 1, 1)
	view := buildView(oldEpoch, LogLost)
	require.Zero(t, findFenceV1(view, 10, 10, 10))
	view.Epochs = []*chain.Epoch{oldEpoch, newEpoch, newEpoch}
	require.EqualValues(t, localHeight+pipelineDepth+1, findFenceV1(view, 10, 10, 10))
	view.Epochs = []*chain.Epoch{oldEpoch, oldEpoch, newEpoch}
	require.EqualValues(t, localHeight+pipelineDepth+2, findFenceV1(view, 10, 10, 10))
}
