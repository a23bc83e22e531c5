package consensus_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
)

func buildHeaders(epoch *chain.Epoch, absentLists ...[]int) (headers []*chain.Header) {
	for _, absent := range absentLists {
		headers = append(headers, &chain.Header{EpochHash: epoch.GetHash(), Absent: buildGroup(chain.Ballot{}, absent...).Signers})
	}
	return headers
}

func TestProposalsAreProportionalToStakeOverHeightsAndOverRounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const sampleCount = 3000
		stakes := rapid.SliceOfN(rapid.IntRange(1, 50), 1, 12).Draw(t, "stakes")
		epoch := buildEpoch(t, rapid.IntRange(1, 8).Draw(t, "siteCount"), stakes)
		height := rapid.Uint64Range(1, 1<<62).Draw(t, "height")
		byHeight, byRound := make([]float64, len(stakes)), make([]float64, len(stakes))
		for offset := range sampleCount {
			byHeight[consensus.NewSchedule(height+uint64(offset), epoch, nil).GetProposer(0)]++
			byRound[consensus.NewSchedule(height, epoch, nil).GetProposer(int32(offset))]++
		}
		for index, stake := range stakes {
			share := float64(stake) / float64(epoch.GetTotalStake())
			require.InDelta(t, share, byHeight[index]/sampleCount, 0.01)
			require.InDelta(t, share, byRound[index]/sampleCount, 0.02)
		}
	})
}

func TestConsecutiveHeightsAndFirstRoundsVisitEqualSitesInOrder(t *testing.T) {
	epoch := buildEpoch(t, 6, slices.Repeat([]int{1}, 120))
	for height := uint64(6); height < 200; height++ { // The first lap starts exactly on the boundaries of the sites.
		for round := range int32(consensus.FilteredRoundCount) {
			proposer := consensus.NewSchedule(height, epoch, nil).GetProposer(round)
			require.Equal(t, (int(height)+int(round))%6, epoch.GetSiteIndex(proposer))
		}
	}
}

func TestExclusionNeedsMajorityOfHeadersOfSameEpoch(t *testing.T) {
	epoch := buildEpoch(t, 2, slices.Repeat([]int{1}, 9))
	headers := buildHeaders(epoch, []int{1, 2, 3}, []int{2, 3}, []int{3, 4})
	require.Equal(t, []int{2, 3}, slices.Collect(consensus.NewSchedule(9, epoch, headers).GetExcluded().IterateIndexes()))
	headers[0].EpochHash = chain.Hash{}
	require.Equal(t, []int{3}, slices.Collect(consensus.NewSchedule(9, epoch, headers).GetExcluded().IterateIndexes()))
}

func TestHeadersExcludeAtMostOneThirdAndOnlyFromFirstRounds(t *testing.T) {
	epoch := buildEpoch(t, 3, slices.Repeat([]int{1}, 6))
	everyone := []int{0, 1, 2, 3, 4, 5}
	headers := buildHeaders(epoch, everyone, everyone, everyone)
	for height := uint64(1); height < 100; height++ {
		schedule := consensus.NewSchedule(height, epoch, headers)
		require.Equal(t, []int{0, 1}, slices.Collect(schedule.GetExcluded().IterateIndexes()))
		for round := range int32(consensus.FilteredRoundCount) {
			require.False(t, schedule.GetExcluded().Has(schedule.GetProposer(round)))
			lateRound := round + consensus.FilteredRoundCount
			require.Equal(t, consensus.NewSchedule(height, epoch, nil).GetProposer(lateRound), schedule.GetProposer(lateRound))
		}
	}
}

// With one third of stake down, in one contiguous arc or spread over all sites, a running proposer
// must follow within a few rounds for every number of sites.
func TestFaultyThirdHoldsFewConsecutiveRounds(t *testing.T) {
	for siteCount := 1; siteCount <= 12; siteCount++ {
		epoch := buildEpoch(t, siteCount, slices.Repeat([]int{1}, 120))
		var circle []int
		for site := range epoch.Sites {
			circle = append(circle, epoch.GetSiteMembers(site)...)
		}
		for name, isFaulty := range map[string]func(int) bool{
			"arc":    func(validator int) bool { return slices.Index(circle, validator) < 39 },
			"spread": func(validator int) bool { return validator < 39 },
		} {
			longestRun := 0
			for height := uint64(1); height < 500; height++ {
				schedule, round := consensus.NewSchedule(height, epoch, nil), int32(0)
				for isFaulty(schedule.GetProposer(round)) {
					round++
				}
				longestRun = max(longestRun, int(round))
			}
			require.LessOrEqual(t, longestRun, 8, "%d sites, %s", siteCount, name)
		}
	}
}

func TestNewcomersAreExcludedWithinOneThirdOfStake(t *testing.T) {
	earlier, epoch := buildEpoch(t, 2, slices.Repeat([]int{1}, 5)), buildEpoch(t, 2, slices.Repeat([]int{1}, 9))
	earlier.Number++
	schedule := consensus.NewSchedule(9, epoch, buildHeaders(epoch, []int{1}, []int{1}))
	require.Equal(t, []int{1, 5, 6}, slices.Collect(schedule.ExcludeNewcomers(earlier).GetExcluded().IterateIndexes()))
	require.Equal(t, []int{1}, slices.Collect(schedule.ExcludeNewcomers(epoch).GetExcluded().IterateIndexes()))
}
