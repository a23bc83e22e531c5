package pipeline

import (
	"cmp"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
)

const (
	// The three timeouts of a round are capped so that recovery after any outage fits in 30 s.
	maxProposeTimeout = 6 * time.Second
	maxVoteTimeout    = 2 * time.Second
	// processingMargin covers execution and syncs on a loaded machine.
	processingMargin = 200 * time.Millisecond
	// fetchTimeout is the least time from a proposal's arrival to the propose timeout, since its data may be on its way.
	fetchTimeout = time.Second

	// clockTolerance bounds the difference between a new block's time and the local clock in round 0.
	// It doubles with each round, up to maxToleranceDoublings times.
	clockTolerance        = 2 * time.Second
	maxToleranceDoublings = 5
	// A proposal may be older by maxLinkWait if it has crossed a needed link, which loses the first ones.
	maxLinkWait = 12 * time.Second

	// The block interval is a part of the time from a proposal to its decision, so that pacedHeights heights are in
	// flight. A deeper pipeline is left for full blocks. Under protocol 1 one step of three, the precommit, is serial.
	pacedHeights   = 6
	pacedHeightsV1 = 3
	// intervalPerValidator bounds the CPU time that votes take where delays are short.
	minInterval          = 10 * time.Millisecond
	intervalPerValidator = 400 * time.Microsecond
	maxInterval          = 150 * time.Millisecond
)

// Options fix what the timing policy otherwise derives from measured delay. Zero fixes nothing.
type Options struct {
	// ProposeTimeout is the propose timeout of round 0.
	ProposeTimeout time.Duration
	// BlockInterval is the least interval between proposals.
	BlockInterval time.Duration
}

// roundTrips are the longest round trips to sites that are not slow.
type roundTrips struct {
	local   time.Duration // From this site.
	network time.Duration // Between any two sites.
}

// timingPolicy computes timeouts and the block interval from what it is told. It reads no clock.
type timingPolicy struct {
	options Options
	// decisionTime is the moving average of the time from a proposal to its decision in round 0.
	decisionTime time.Duration
}

func (t *timingPolicy) getTimeout(
	step chain.Step, round int32, parameters chain.Parameters, trips roundTrips, lateness time.Duration,
) time.Duration {
	base, limit := processingMargin/2+trips.local/2, maxVoteTimeout
	switch step {
	case chain.StepPrevote:
		base += trips.network // The missing voters may be fetching the block. A split round ends without this timeout.
	case chain.StepPropose:
		// The proposer may start its round one way later, and its proposal takes one way to arrive.
		// All sites use the same round trip, so that they time out together and the round does not split.
		derived := processingMargin + trips.network + getMinBlockInterval(parameters)/2 + lateness
		base, limit = cmp.Or(t.options.ProposeTimeout, derived), max(maxProposeTimeout, t.options.ProposeTimeout)
	default:
	}
	for count := int32(0); count < round && base < limit; count++ {
		base += base / 2
	}
	if step == chain.StepPrecommit && round >= consensus.ShortcutRoundCount {
		return 2 * min(base, limit) // A peer may lock until its prevote timeout, and must then be heard.
	}
	return min(base, limit)
}

// getFetchTimeout grows with round, since a fetch over a slow link takes several round trips.
func getFetchTimeout(round int32) time.Duration {
	return min(fetchTimeout+time.Duration(round)*(fetchTimeout/3), maxProposeTimeout)
}

func (t *timingPolicy) observeDecisionTime(sample time.Duration) {
	const gainDivisor = 8
	t.decisionTime += (min(sample, pacedHeights*maxInterval) - t.decisionTime) / gainDivisor
}

// getBlockInterval returns the least interval between proposals. After a full block transfers queue in the mempool
// anyway, and only the pipeline depth limits proposals.
func (t *timingPolicy) getBlockInterval(epoch *chain.Epoch, pipelineDepth uint64, isParentFull bool) time.Duration {
	heightCount := min(pipelineDepth, pacedHeights)
	if !epoch.Parameters.GetProtocol().ChainsPrecommits {
		heightCount = min(heightCount, pacedHeightsV1)
	}
	interval := min(t.decisionTime/time.Duration(heightCount), maxInterval)
	interval = max(interval, minInterval, time.Duration(len(epoch.Validators))*intervalPerValidator)
	if isParentFull {
		interval = 0
	}
	return max(cmp.Or(t.options.BlockInterval, interval), getMinBlockInterval(epoch.Parameters))
}

func getMinBlockInterval(parameters chain.Parameters) time.Duration {
	return time.Duration(parameters.MinBlockIntervalMs) * time.Millisecond
}

// isTimely compares a new block's time with the local clock at its arrival. A time up to forcedTimeMs is
// accepted even if it is ahead, since the proposer has no earlier choice.
func isTimely(blockTimeMs, arrivalMs, forcedTimeMs int64, round int32) bool {
	toleranceMs := (clockTolerance << min(round, maxToleranceDoublings)).Milliseconds()
	return blockTimeMs >= arrivalMs-toleranceMs && blockTimeMs <= max(arrivalMs+toleranceMs, forcedTimeMs)
}
