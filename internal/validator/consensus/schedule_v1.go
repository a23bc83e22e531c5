package consensus

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// Under protocol 1 the first rounds leave out the validators that recent headers list as absent. A coalition of
// proposers can steer that schedule; journal/decisions/consensus/proposer-schedule.md has the attack.

// AbsenceHeaderCount is the number of consecutive headers whose majority excludes a validator.
const AbsenceHeaderCount = 3

// computeExcludedV1 excludes at most one third of stake.
func computeExcludedV1(epoch *chain.Epoch, headers []*chain.Header) (excluded chain.Bitmap) {
	var excludedStake uint64
	for index, validator := range epoch.Validators {
		reportCount := 0
		for _, header := range headers {
			if header.Absent.Has(index) && header.EpochHash == epoch.GetHash() {
				reportCount++
			}
		}
		if 2*reportCount > AbsenceHeaderCount && !epoch.ExceedsOneThird(excludedStake+validator.Stake) {
			excluded.Set(index)
			excludedStake += validator.Stake
		}
	}
	return excluded
}

// CountNewcomerHeights returns how many heights a new validator is excluded for. It may still be catching
// up, and headers can exclude it only after that many heights of its epoch.
func CountNewcomerHeights(pipelineDepth uint64) uint64 {
	return 2*pipelineDepth + AbsenceHeaderCount - 1
}

// ExcludeNewcomers also excludes, under protocol 1, the validators that are not in earlier, the epoch of
// CountNewcomerHeights ago, while the excluded stake stays within one third.
func (s Schedule) ExcludeNewcomers(earlier *chain.Epoch) Schedule {
	if earlier.Number == s.epoch.Number || s.epoch.Parameters.GetProtocol().HasRankedProposers {
		return s
	}
	excludedStake, _ := s.epoch.SumStake(s.excluded)
	s.excluded = slices.Clone(s.excluded)
	for index, validator := range s.epoch.Validators {
		_, wasMember := earlier.FindValidator(validator.Name)
		if !wasMember && !s.excluded.Has(index) && !s.epoch.ExceedsOneThird(excludedStake+validator.Stake) {
			s.excluded.Set(index)
			excludedStake += validator.Stake
		}
	}
	return s
}

// GetExcluded returns the validators that the first rounds leave out. Protocol 2 has none.
func (s Schedule) GetExcluded() chain.Bitmap { return s.excluded }

func (s Schedule) getEarlyProposerV1(round int32) int {
	var siteCount uint64
	for site := range s.epoch.Sites {
		if slices.ContainsFunc(s.epoch.GetSiteMembers(site), func(index int) bool { return !s.excluded.Has(index) }) {
			siteCount++
		}
	}
	step := s.height + uint64(round)
	offset := (step/siteCount + uint64(round)*lapsPerRound) * goldenRatio
	return findValidator(s.epoch, s.excluded, computeFraction(step, siteCount, offset))
}
