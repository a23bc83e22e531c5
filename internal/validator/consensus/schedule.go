package consensus

import (
	"math/bits"

	"github.com/wickerline/wickerline/chain"
)

const (
	// FilteredRoundCount is the number of rounds whose proposer can be replaced. Later rounds rotate over all
	// validators, so that no wrong view of who is down can stop the chain.
	FilteredRoundCount = 3
	// ShortcutRoundCount is the number of rounds that end as soon as they cannot decide. Later ones run their timeouts, so
	// that the next proposer learns of every lock. A third of the stake rarely proposes that many rounds in a row.
	ShortcutRoundCount = 8
	// MaxRank is the rank of a round's last candidate. The scheduled proposer has rank 0.
	MaxRank = 15
	// RunLength consecutive heights have the same candidates under protocol 2. Within a run, a block need not wait until
	// its parent has crossed a link and has been executed again. See journal/decisions/consensus/throughput.md.
	RunLength = 2

	goldenRatio = 0x9E3779B97F4A7C15 // 2^64 divided by the golden ratio.
	// lapsPerRound keeps round 1 from reusing the proposer of the next height.
	lapsPerRound = 7919
	// Every lapsPerPhase laps, each site's sequence moves by a new pseudorandom phase. Otherwise the same
	// validators would always follow each other.
	lapsPerPhase = 64
)

// Schedule chooses the proposers of one height. Under protocol 2 it depends on the epoch and the height alone, so
// nothing that a validator proposes or signs changes it.
//
// The validators lie on a circle in site order, each with an arc proportional to its stake. Consecutive runs and
// rounds advance around the circle by one equal step per site, and each lap takes the next offset within the step
// from a low-discrepancy sequence. Proposals are therefore shared in proportion to stake and move to a neighbouring
// site. Each of the first rounds has further candidates, in the same way, who may propose with a skip certificate.
type Schedule struct {
	height   uint64
	epoch    *chain.Epoch
	excluded chain.Bitmap
}

// NewSchedule returns the schedule for height. Only protocol 1 reads headers: the AbsenceHeaderCount committed
// headers that end at height minus the pipeline depth, or fewer near genesis.
func NewSchedule(height uint64, epoch *chain.Epoch, headers []*chain.Header) Schedule {
	schedule := Schedule{height: height, epoch: epoch}
	if !epoch.Parameters.GetProtocol().HasRankedProposers {
		schedule.excluded = computeExcludedV1(epoch, headers)
	}
	return schedule
}

// MoveTo returns the schedule of another height of the epoch. Under protocol 1 that is a prediction.
func (s Schedule) MoveTo(height uint64) Schedule {
	s.height = height
	return s
}

// GetRunEnd returns the last height that has the candidates of height, under protocol 2.
func GetRunEnd(height uint64) uint64 { return (height/RunLength+1)*RunLength - 1 }

// GetProposer returns the index of the scheduled proposer of round.
func (s Schedule) GetProposer(round int32) int { return s.GetCandidate(round, 0) }

// GetMaxRank returns the highest rank of round's candidates.
func (s Schedule) GetMaxRank(round int32) int {
	if round >= FilteredRoundCount || !s.epoch.Parameters.GetProtocol().HasRankedProposers {
		return 0
	}
	return MaxRank
}

// GetCandidate returns the index of the validator with rank, from 0 to GetMaxRank, in round. One validator may have
// several ranks.
func (s Schedule) GetCandidate(round int32, rank int) int {
	step := s.height + uint64(round)
	if s.epoch.Parameters.GetProtocol().HasRankedProposers {
		step = s.height/RunLength + uint64(round)
	}
	switch {
	case round >= FilteredRoundCount:
		// Steps by site can resonate with the laps and return to one validator for many rounds.
		return findValidator(s.epoch, nil, step*goldenRatio)
	case !s.epoch.Parameters.GetProtocol().HasRankedProposers:
		return s.getEarlyProposerV1(round)
	}
	siteCount := uint64(len(s.epoch.Sites))
	lap := step / siteCount
	phase := mixBits(lap/lapsPerPhase*siteCount + step%siteCount)
	offset := phase + (lap+uint64(round)*lapsPerRound+uint64(rank))*goldenRatio
	// The first substitute is in the same site, so that each of the two learns at once of what the other does.
	return findValidator(s.epoch, nil, computeFraction(step+uint64(max(rank-1, 0)), siteCount, offset))
}

// IsCandidate reports whether validator has any rank in round.
func (s Schedule) IsCandidate(round int32, validator int) bool {
	for rank := range s.GetMaxRank(round) + 1 {
		if s.GetCandidate(round, rank) == validator {
			return true
		}
	}
	return false
}

// computeFraction returns, in units of 2^-64, the point on the circle at offset within step of stepCount.
func computeFraction(step, stepCount, offset uint64) uint64 {
	fraction, _ := bits.Div64(step%stepCount, offset, stepCount)
	return fraction
}

// findValidator returns the validator at fraction of the circle of those that are not excluded.
func findValidator(epoch *chain.Epoch, excluded chain.Bitmap, fraction uint64) int {
	excludedStake, _ := epoch.SumStake(excluded)
	point, _ := bits.Mul64(fraction, epoch.GetTotalStake()-excludedStake)
	for site := range epoch.Sites {
		for _, index := range epoch.GetSiteMembers(site) {
			if excluded.Has(index) {
				continue
			}
			if point < epoch.Validators[index].Stake {
				return index
			}
			point -= epoch.Validators[index].Stake
		}
	}
	panic("consensus: proposer point exceeds the total stake")
}

// mixBits is the output function of the SplitMix64 generator.
func mixBits(value uint64) uint64 {
	value *= goldenRatio
	value = (value ^ value>>30) * 0xBF58476D1CE4E5B9
	value = (value ^ value>>27) * 0x94D049BB133111EB
	return value ^ value>>31
}
