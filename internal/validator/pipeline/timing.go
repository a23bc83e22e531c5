package pipeline

import (
	"cmp"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

const (
	// The three timeouts of a round are capped so that recovery after any outage fits in 30 s.
	maxProposeTimeout = 6 * time.Second
	maxVoteTimeout    = 2 * time.Second
	// processingMargin covers execution and syncs on a loaded machine.
	processingMargin = 200 * time.Millisecond
	// fetchExtension is added once to the propose timeout while a proposal's data is on its way.
	fetchExtension  = time.Second
	maxProposeSlack = 2 * time.Second

	// clockTolerance bounds the difference between a new block's time and the local clock in round 0.
	// It doubles with each round, up to maxToleranceDoublings times.
	clockTolerance        = 2 * time.Second
	maxToleranceDoublings = 5

	intervalPercent   = 108
	queueDrainDivisor = 3
	// schedulingDelayFactor turns the wait for the CPU, beyond the lateness of an idle machine's timers, into a
	// block interval. A new validator assumes initialSchedulingDelay. See journal/cpu.md.
	schedulingDelayFactor                       = 120
	idleSchedulingDelay, initialSchedulingDelay = 700 * time.Microsecond, 2 * time.Millisecond
	// A machine whose cores are busy beyond spareBusyPercent adds intervalPerBusyPercent for each further percent. Its
	// timers are still on time then, but it has nothing left for a burst or a repair. See journal/cpu.md.
	spareBusyPercent, intervalPerBusyPercent = 40, 5 * time.Millisecond
	// A short CPU lengthens the interval only until blocks have amortizedBlockBytes. Their transfers then cost several
	// times as much as their votes, and larger blocks would only delay the thread further. See journal/throughput.md.
	amortizedBlockBytes = 768 << 10
	// pacedHeights heights are in flight at the usual interval. A deeper pipeline is left for full blocks.
	pacedHeights = 6
	// minInterval and intervalPerValidator bound the CPU that consensus takes where delays are short.
	minInterval          = 10 * time.Millisecond
	intervalPerValidator = 400 * time.Microsecond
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
	// Moving averages of the time from a precommit to the decision, and of the time for which a prevote
	// quorum waits for the previous height.
	precommitCycle, queueDelay time.Duration
	// windowInterval is a moving average of the time from a proposal to its decision, divided by the number of
	// heights in flight, up to pacedHeights.
	windowInterval time.Duration
	// schedulingDelay rises with component.Environment.GetSchedulingDelay, and falls slowly. It moves only with
	// decisions, so that the load after an idle period does not meet the shortest interval.
	schedulingDelay time.Duration
	// busyPercent is component.Environment.BusyPercent at the last decision.
	busyPercent int
	// commitRate is the recent rate of commits in bytes per second.
	commitRate int
	// proposeSlack grows while proposals arrive after their timeout, and decays otherwise.
	proposeSlack time.Duration
}

func newTimingPolicy(options Options) timingPolicy {
	return timingPolicy{options: options, schedulingDelay: initialSchedulingDelay}
}

func (t *timingPolicy) getTimeout(
	step chain.Step, round int32, parameters chain.Parameters, trips roundTrips,
) time.Duration {
	base, limit := processingMargin/2+trips.local/2, maxVoteTimeout
	if step == chain.StepPropose {
		// The proposer may start its round one way later, and its proposal takes one way to arrive.
		// All sites use the same round trip, so that they time out together and the round does not split.
		derived := processingMargin + trips.network + getMinBlockInterval(parameters)/2 + t.proposeSlack
		base, limit = cmp.Or(t.options.ProposeTimeout, derived), max(maxProposeTimeout, t.options.ProposeTimeout)
	}
	for count := int32(0); count < round && base < limit; count++ {
		base += base / 2
	}
	if step == chain.StepPrecommit && round >= consensus.FilteredRoundCount {
		return 2 * min(base, limit) // A peer may lock until its prevote timeout, and must then be heard.
	}
	return min(base, limit)
}

// observeProposal takes whether a height's first proposal was valid and its round failed all the same.
func (t *timingPolicy) observeProposal(wasLate bool) {
	if wasLate {
		t.proposeSlack = min(2*t.proposeSlack+processingMargin/2, maxProposeSlack)
	} else {
		t.proposeSlack -= t.proposeSlack / 32
	}
}

// observePrecommitCycle takes the time from this validator's precommit to the decision. Where precommits
// follow height order, that time is the shortest sustainable interval between blocks.
func (t *timingPolicy) observePrecommitCycle(sample, queueDelay time.Duration, trips roundTrips) {
	const gainDivisor, minStep = 8, 10 * time.Millisecond
	if t.precommitCycle == 0 {
		t.precommitCycle = min(sample, trips.network/2)
	}
	t.precommitCycle += (min(sample, t.precommitCycle*3/2+minStep, peers.MaxRoundTrip) - t.precommitCycle) / gainDivisor
	t.queueDelay += (min(queueDelay, t.precommitCycle) - t.queueDelay) / gainDivisor
}

// observeLoad takes what limits the rate of heights with chained precommits.
func (t *timingPolicy) observeLoad(windowInterval, schedulingDelay time.Duration, commitRate int) {
	const gainDivisor, decayDivisor = 8, 48
	t.commitRate = commitRate
	t.windowInterval += (min(windowInterval, t.precommitCycle) - t.windowInterval) / gainDivisor
	t.schedulingDelay = max(schedulingDelay, t.schedulingDelay-t.schedulingDelay/decayDivisor)
}

// getBlockInterval returns the least interval between proposals. For precommits in height order it is just above
// the precommit cycle, since faster proposals would only queue, and longer while there is a queue to drain.
// Chained precommits shorten it as far as the heights in flight and the CPU allow. After a full block the
// queue is in the mempool anyway, and only the pipeline depth limits proposals.
func (t *timingPolicy) getBlockInterval(epoch *chain.Epoch, isParentFull bool) time.Duration {
	interval := t.precommitCycle*intervalPercent/100 + t.queueDelay/queueDrainDivisor
	if epoch.Parameters.UsesProtocolV2() {
		cpuInterval := max(schedulingDelayFactor*(t.schedulingDelay-idleSchedulingDelay),
			time.Duration(t.busyPercent-spareBusyPercent)*intervalPerBusyPercent)
		amortizedInterval := amortizedBlockBytes * time.Second / time.Duration(max(t.commitRate, 1))
		interval = min(interval, max(t.windowInterval, min(cpuInterval, amortizedInterval)))
	}
	if isParentFull {
		interval = 0
	}
	interval = max(interval, minInterval, time.Duration(len(epoch.Validators))*intervalPerValidator)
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
