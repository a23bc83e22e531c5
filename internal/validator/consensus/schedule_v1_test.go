package consensus_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
)

func buildEpochV1(t *testing.T, siteCount int, stakes []int) *chain.Epoch {
	latest := buildEpoch(t, siteCount, stakes)
	parameters := latest.Parameters
	parameters.ProtocolVersion = chain.ProtocolV1
	epoch, err := chain.NewEpoch(0, 1, parameters, nil, latest.Validators)
	require.NoError(t, err)
	return epoch
}

func buildHeaders(epoch *chain.Epoch, absentLists ...[]int) (headers []*chain.Header) {
	for _, absent := range absentLists {
		headers = append(headers, &chain.Header{
			EpochHash: epoch.GetHash(), Absent: buildGroup(chain.Ballot{}, absent...).Signers,
		})
	}
	return headers
}

func TestExclusionNeedsMajorityOfHeadersOfSameEpoch(t *testing.T) {
	epoch := buildEpochV1(t, 2, slices.Repeat([]int{1}, 9))
	headers := buildHeaders(epoch, []int{1, 2, 3}, []int{2, 3}, []int{3, 4})
	require.Equal(t, []int{2, 3},
		slices.Collect(consensus.NewSchedule(9, epoch, headers).GetExcluded().IterateIndexes()))
	headers[0].EpochHash = chain.Hash{}
	require.Equal(t, []int{3}, slices.Collect(consensus.NewSchedule(9, epoch, headers).GetExcluded().IterateIndexes()))
}

func TestHeadersExcludeAtMostOneThirdAndOnlyFromFirstRounds(t *testing.T) {
	epoch := buildEpochV1(t, 3, slices.Repeat([]int{1}, 6))
	everyone := []int{0, 1, 2, 3, 4, 5}
	headers := buildHeaders(epoch, everyone, everyone, everyone)
	for height := uint64(1); height < 100; height++ {
		schedule := consensus.NewSchedule(height, epoch, headers)
		require.Equal(t, []int{0, 1}, slices.Collect(schedule.GetExcluded().IterateIndexes()))
		for round := range int32(consensus.FilteredRoundCount) {
			require.False(t, schedule.GetExcluded().Has(schedule.GetProposer(round)))
			lateRound := round + consensus.FilteredRoundCount
			require.Equal(t, consensus.NewSchedule(height, epoch, nil).GetProposer(lateRound),
				schedule.GetProposer(lateRound))
		}
	}
}

func TestNewcomersAreExcludedWithinOneThirdOfStake(t *testing.T) {
	earlier, epoch := buildEpochV1(t, 2, slices.Repeat([]int{1}, 5)), buildEpochV1(t, 2, slices.Repeat([]int{1}, 9))
	earlier.Number++
	schedule := consensus.NewSchedule(9, epoch, buildHeaders(epoch, []int{1}, []int{1}))
	require.Equal(t, []int{1, 5, 6}, slices.Collect(schedule.ExcludeNewcomers(earlier).GetExcluded().IterateIndexes()))
	require.Equal(t, []int{1}, slices.Collect(schedule.ExcludeNewcomers(epoch).GetExcluded().IterateIndexes()))
}
