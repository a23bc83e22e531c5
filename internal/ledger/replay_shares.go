package ledger

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// maxOverdraftCost exceeds the replay cost of a full batch of transfers. A full Replay bucket pays that much whatever
// its size.
const maxOverdraftCost = 1 << 20

func computeReplayCost(batch *chain.Batch) int64 {
	cost := prepared.GetMaxCost(batch)
	return cost.ConvertToReplay()[quota.Replay]
}

// computeMaxReplayCost returns the highest cost that a full Replay bucket with burst pays.
func computeMaxReplayCost(burst int64) int64 { return max(burst/2, maxOverdraftCost) }

// replayShares divides this validator's Replay bucket among the signers of the batches that it pays for. Any signer can
// use the upper half, and each has an equal share of the lower half. It decides nothing in consensus.
// Its values are the block times, in ms, at which the shares are full again.
type replayShares map[string]float64

// tryCharge reports whether proposer may pay cost for a batch of signer in a block with timeMs.
func (s replayShares) tryCharge(
	meter *quota.Meter, proposer, signer string, cost int64, memberCount int, timeMs int64,
) bool {
	level, burst, refillRate := meter.GetReplayLevel(proposer)
	if level-cost >= burst/2 || level == burst && cost <= computeMaxReplayCost(burst) {
		return true
	}
	msPerUnit := 1000 / float64(refillRate)
	fullAtMs := max(s[signer], float64(timeMs)) + float64(cost)*msPerUnit*float64(memberCount)
	if fullAtMs-float64(timeMs) > float64(burst/2)*msPerUnit {
		return false
	}
	s[signer] = fullAtMs
	return true
}
