package consensus

import (
	"math/bits"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

const (
	// AbsenceHeaderCount is the number of consecutive headers whose majority excludes a validator.
	AbsenceHeaderCount = 3
	// FilteredRoundCount is the number of rounds that honour exclusions. Later rounds rotate over
	// all validators, so that biased headers cannot stop the chain.
	FilteredRoundCount = 3

	goldenRatio = 0x9E3779B97F4A7C15 // 2^64 divided by the golden ratio.
)

// Schedule chooses the proposers of one height.
//
// The validators lie on a circle in site order, each with an arc proportional to its stake.
// Consecutive heights and rounds advance around the circle by one equal step per site, and each lap
// starts at the next offset of a low-discrepancy sequence. Proposals are therefore shared in
// proportion to stake and move to a neighbouring site, without any state carried between heights.
type Schedule struct {
	height   uint64
	epoch    *chain.Epoch
	excluded chain.Bitmap
}

// NewSchedule returns the schedule for height. headers are the AbsenceHeaderCount committed headers
// that end at height minus the pipeline depth, or fewer near genesis. At most one third of stake is
// excluded, so honest validators always keep a share of the first rounds.
func NewSchedule(height uint64, epoch *chain.Epoch, headers []*chain.Header) Schedule {
	schedule := Schedule{height: height, epoch: epoch}
	var excludedStake uint64
	for index, validator := range epoch.Validators {
		reportCount := 0
		for _, header := range headers {
			if header.Absent.Has(index) && header.EpochHash == epoch.GetHash() {
				reportCount++
			}
		}
		if 2*reportCount > AbsenceHeaderCount && !epoch.ExceedsOneThird(excludedStake+validator.Stake) {
			schedule.excluded.Set(index)
			excludedStake += validator.Stake
		}
	}
	return schedule
}

// CountNewcomerHeights returns how many heights a new validator is excluded for. It may still be catching
// up, and headers can exclude it only after that many heights of its epoch.
func CountNewcomerHeights(pipelineDepth uint64) uint64 {
	return 2*pipelineDepth + AbsenceHeaderCount - 1
}

// ExcludeNewcomers also excludes the validators that are not in earlier, the epoch of
// CountNewcomerHeights ago, while the excluded stake stays within one third.
func (s Schedule) ExcludeNewcomers(earlier *chain.Epoch) Schedule {
	if earlier.Number == s.epoch.Number {
		return s
	}
	excludedStake, _ := s.epoch.SumStake(s.excluded)
	s.excluded = slices.Clone(s.excluded)
	for index, validator := range s.epoch.Validators {
		if _, wasMember := earlier.FindValidator(validator.Name); !wasMember && !s.excluded.Has(index) && !s.epoch.ExceedsOneThird(excludedStake+validator.Stake) {
			s.excluded.Set(index)
			excludedStake += validator.Stake
		}
	}
	return s
}

// GetExcluded returns the validators that the first rounds skip.
func (s Schedule) GetExcluded() chain.Bitmap { return s.excluded }

// GetProposer returns the index of the proposer of round.
func (s Schedule) GetProposer(round int32) int {
	candidates := make([]int, 0, len(s.epoch.Validators))
	var siteCount, totalStake uint64
	for site := range s.epoch.Sites {
		previousLength := len(candidates)
		for _, index := range s.epoch.GetSiteMembers(site) {
			if round >= FilteredRoundCount || !s.excluded.Has(index) {
				candidates = append(candidates, index)
				totalStake += s.epoch.Validators[index].Stake
			}
		}
		if len(candidates) > previousLength {
			siteCount++
		}
	}
	// A different lap per round keeps round 1 from reusing the proposer of the next height.
	const lapsPerRound = 7919
	slot := s.height + uint64(round)
	offset := (slot/siteCount + uint64(round)*lapsPerRound) * goldenRatio
	fraction, _ := bits.Div64(slot%siteCount, offset, siteCount)
	if round >= FilteredRoundCount {
		// Steps by site can resonate with the laps and return to one validator for many rounds.
		fraction = slot * goldenRatio
	}
	point, _ := bits.Mul64(fraction, totalStake)
	for _, index := range candidates {
		stake := s.epoch.Validators[index].Stake
		if point < stake {
			return index
		}
		point -= stake
	}
	panic("consensus: proposer point exceeds the total stake")
}

// MoveTo returns the schedule of another height under the same exclusions, as a prediction.
func (s Schedule) MoveTo(height uint64) Schedule {
	s.height = height
	return s
}
