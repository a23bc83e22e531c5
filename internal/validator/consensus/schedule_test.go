package consensus_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/internal/validator/consensus"
)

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

func TestConsecutiveRunsAndFirstRoundsVisitEqualSitesInOrder(t *testing.T) {
	epoch := buildEpoch(t, 6, slices.Repeat([]int{1}, 120))
	for height := uint64(6 * consensus.RunLength); height < 200; height++ { // The first lap starts exactly on the boundaries of the sites.
		for round := range int32(consensus.FilteredRoundCount) {
			proposer := consensus.NewSchedule(height, epoch, nil).GetProposer(round)
			require.Equal(t, (int(height)/consensus.RunLength+int(round))%6, epoch.GetSiteIndex(proposer))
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

func TestHeightsOfARunShareTheirProposer(t *testing.T) {
	schedule := consensus.NewSchedule(0, buildEpoch(t, 6, slices.Repeat([]int{1}, 120)), nil)
	for height := uint64(1); height < 100; height++ {
		isSame := schedule.MoveTo(height).GetProposer(0) == schedule.MoveTo(height-1).GetProposer(0)
		require.Equal(t, height%consensus.RunLength != 0, isSame)
	}
}

func TestHeadersChangeNothingUnderProtocol2(t *testing.T) {
	epoch := buildEpoch(t, 3, slices.Repeat([]int{1}, 9))
	headers := buildHeaders(epoch, []int{1, 2, 3}, []int{1, 2, 3}, []int{1, 2, 3})
	for height := uint64(1); height < 100; height++ {
		require.Equal(t, consensus.NewSchedule(height, epoch, nil), consensus.NewSchedule(height, epoch, headers))
	}
}

func TestFirstSubstituteIsInTheSameSiteAndTheNextOnesFollowTheCircle(t *testing.T) {
	epoch := buildEpoch(t, 6, slices.Repeat([]int{1}, 120))
	for height := uint64(1); height < 500; height++ {
		schedule := consensus.NewSchedule(height, epoch, nil)
		require.NotEqual(t, schedule.GetCandidate(0, 0), schedule.GetCandidate(0, 1))
		for rank := range consensus.MaxRank + 1 {
			site := (epoch.GetSiteIndex(schedule.GetProposer(0)) + max(rank-1, 0)) % 6
			require.Equal(t, site, epoch.GetSiteIndex(schedule.GetCandidate(0, rank)))
		}
	}
}

// Under protocol 1, the firms with equal indexes in their sites always propose six blocks in a row.
func TestOneFirmOfEachSiteRarelyProposesThreeRunsInARow(t *testing.T) {
	const heightCount = 50_000
	epoch, runLength, longRunCount := buildEpoch(t, 6, slices.Repeat([]int{1}, 120)), 0, 0
	for height := range uint64(heightCount) {
		if runLength++; consensus.NewSchedule(height*consensus.RunLength, epoch, nil).GetProposer(0)/6 != 2 {
			runLength = 0
		} else if runLength == 3 {
			longRunCount++
		}
	}
	require.Less(t, longRunCount, heightCount/1000)
}
