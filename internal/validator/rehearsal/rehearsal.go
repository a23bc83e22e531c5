// Package rehearsal tests whether the chain keeps its block rate without this validator. The validator announces a
// stop, is muted, and resumes as soon as a block is late. It keeps receiving, and keeps serving its clients.
// See journal/decisions/protocol-5/stop-rehearsal.md.
package rehearsal

import (
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

const (
	// MinObservation and ObservedBlockCount must both pass before StatePassed. The count exceeds the heights that this
	// validator may have voted in, and the three after which a peer counts as absent.
	MinObservation     = 5 * time.Second
	ObservedBlockCount = 1 + chain.MaxPipelineDepth + 3
	// RetryDelay is the least time from a failed rehearsal to the next one.
	RetryDelay = 10 * time.Second

	// While muted, the mean block interval may be maxSlowdown times the baseline, or minAllowedInterval if that is more.
	maxSlowdown        = 2
	minAllowedInterval = 100 * time.Millisecond
	// maxLateness is how far the blocks may fall behind that interval.
	maxLateness = 1500 * time.Millisecond
	// baselineBlockCount is the number of recent blocks that give the baseline.
	baselineBlockCount = 32
	// maxProposalWait exceeds the time from a proposal to its prevote quorum, also on overloaded machines.
	maxProposalWait = 3 * time.Second
	// maxExclusionWait bounds the time in which the peers learn to skip this validator.
	maxExclusionWait = 3 * time.Second
)

// State is the progress of a rehearsal.
type State string

// The states. The validator is muted in StateObserving and StatePassed.
const (
	StateIdle State = "idle"
	// StatePreparing waits for the validator's open proposals, which requests to skip it could overtake.
	StatePreparing State = "preparing"
	// StateAnnounced waits until the peers skip the validator as a proposer.
	StateAnnounced State = "announced"
	StateObserving State = "observing"
	// StatePassed lasts until the stop reservation ends or a block is late, so that the rehearsal of another
	// validator tests the absence of both.
	StatePassed State = "passed"
	StateFailed State = "failed"
)

// Status describes the latest rehearsal.
type Status struct {
	State State `json:"state"`
	// Detail has the measurements of StatePassed, the reason for StateFailed, or what StateObserving waits for.
	Detail string `json:"detail,omitempty"`
}

// Pipeline tells when the validator can leave without failing a round.
type Pipeline interface {
	HasOpenProposal() bool
	IsSelfExcluded(stopHeight uint64) bool
}

type commitSample struct{ decidedAt, latency time.Duration }

// Rehearsal is the state machine. It lasts as long as the process.
type Rehearsal struct {
	env        *component.Environment
	peers      *peers.Table
	blockPace  time.Duration
	status     Status
	isStartDue bool

	baseline []commitSample // The latest blocks that were decided while this validator took part, oldest first.
	retryAt  monotonic.Optional

	epoch           *chain.Epoch
	allowedInterval time.Duration
	// deadline ends StatePreparing and StateAnnounced. In a muted state, the next block is late then.
	deadline time.Duration
	// startedAt and startHeight are from the announcement, and later from the start of the observation.
	startedAt   time.Duration
	startHeight uint64
	// earlierReservers had a stop reservation when this validator was muted. Later ones wait for this one.
	earlierReservers []string
}

// New returns a rehearsal in StateIdle. blockPace is the least interval of this validator's own proposals.
func New(env *component.Environment, table *peers.Table, blockPace time.Duration) *Rehearsal {
	return &Rehearsal{env: env, peers: table, blockPace: blockPace, status: Status{State: StateIdle}}
}

// GetStatus returns the state of the latest rehearsal.
func (r *Rehearsal) GetStatus() Status { return r.status }

// IsAnnounced reports whether the validator tells its peers that it is stopping.
func (r *Rehearsal) IsAnnounced() bool { return r.status.State == StateAnnounced || r.IsMuted() }

// IsMuted reports whether the validator must not vote, relay or serve other validators.
func (r *Rehearsal) IsMuted() bool {
	return r.status.State == StateObserving || r.status.State == StatePassed
}

// IsRunning reports whether Advance has anything to do.
func (r *Rehearsal) IsRunning() bool { return r.status.State == StatePreparing || r.IsAnnounced() }

// Start makes the next Advance begin a rehearsal, or repeat the observation of a running one. Within RetryDelay of a
// failure, the state remains StateFailed.
func (r *Rehearsal) Start() {
	switch {
	case r.IsMuted():
		r.status = Status{State: StateObserving}
		r.isStartDue = true
	case !r.IsRunning() && (!r.retryAt.IsSet() || r.retryAt.IsReached(r.env.Clock.GetMonotonic())):
		r.status = Status{State: StatePreparing}
		r.isStartDue = true
	}
}

func (r *Rehearsal) completeStart(view component.View) {
	r.isStartDue = false
	if r.IsMuted() {
		r.startObservation(view)
		return
	}
	r.epoch = view.Epoch
	r.deadline = view.Now + maxProposalWait
	minInterval := time.Duration(view.Epoch.Parameters.MinBlockIntervalMs) * time.Millisecond
	r.allowedInterval = max(maxSlowdown*max(r.computeBaselineInterval(), minInterval, r.blockPace), minAllowedInterval)
}

// computeBaselineInterval returns the mean interval of the recent blocks, or their median latency if that is less, as
// on an idle chain. The peers of a stopping validator commit blocks without pause.
func (r *Rehearsal) computeBaselineInterval() time.Duration {
	if len(r.baseline) < 2 {
		return 0
	}
	var latencies []time.Duration
	for _, sample := range r.baseline {
		latencies = append(latencies, sample.latency)
	}
	slices.Sort(latencies)
	elapsed := r.baseline[len(r.baseline)-1].decidedAt - r.baseline[0].decidedAt
	return min(elapsed/time.Duration(len(r.baseline)-1), latencies[len(latencies)/2])
}

// RecordDecision takes a decided block with the time since its proposal, which is 0 for a downloaded one.
func (r *Rehearsal) RecordDecision(now, latency time.Duration) {
	if r.IsMuted() {
		r.deadline = min(r.deadline, now+maxLateness) + r.allowedInterval
	} else if latency > 0 && !r.IsAnnounced() {
		r.baseline = recent.Append(r.baseline, commitSample{now, latency}, baselineBlockCount)
	}
}

// Advance moves a running rehearsal on. It reports whether IsAnnounced has changed, which the peers must learn.
func (r *Rehearsal) Advance(view component.View, pipeline Pipeline) (hasChanged bool) {
	wasAnnounced := r.IsAnnounced()
	if r.isStartDue {
		r.completeStart(view)
	}
	isDue := r.env.HasReached(view.Now, r.deadline)
	switch {
	case r.env.HasReached(view.Now, r.peers.OwnStopReservedUntil):
		r.status = Status{StateIdle, "the stop reservation has ended"}
	case view.Epoch != r.epoch || view.Self == component.NoValidator || view.IsSuspended:
		r.recordFailure(view.Now, "the epoch has changed, or this validator is not a voting member of it")
	case !r.peers.CanPeersCommit(view):
		r.recordFailure(view.Now, "the connected peers are no quorum")
	case r.status.State == StatePreparing:
		if isDue || !pipeline.HasOpenProposal() {
			r.status.State = StateAnnounced
			r.startHeight = view.Height
			r.deadline = view.Now + maxExclusionWait
		}
	case r.status.State == StateAnnounced:
		if isDue || pipeline.IsSelfExcluded(r.startHeight) {
			r.deadline = view.Now + maxLateness + r.allowedInterval
			r.startObservation(view)
		}
	case isDue:
		r.recordFailure(view.Now, fmt.Sprintf("%s, and the mean interval must stay below %s",
			r.describeObservation(view), r.allowedInterval.Round(time.Millisecond)))
	case r.status.State == StateObserving:
		r.advanceObservation(view)
	}
	if r.IsRunning() {
		r.env.WakeAt(r.deadline)
	}
	r.env.Outbox.IsMuted = r.IsMuted()
	return r.IsAnnounced() != wasAnnounced
}

func (r *Rehearsal) recordFailure(now time.Duration, reason string) {
	r.status = Status{StateFailed, reason}
	r.retryAt.Set(now + RetryDelay)
}

func (r *Rehearsal) startObservation(view component.View) {
	r.status = Status{State: StateObserving}
	r.startedAt = view.Now
	r.startHeight = view.Height
	r.earlierReservers = nil
	for _, p := range r.peers.ListPeers() {
		if r.peers.HasReservedStop(view.Now, p) {
			r.earlierReservers = append(r.earlierReservers, p.Name)
		}
	}
}

// advanceObservation counts only blocks that lack the votes of earlierReservers too.
func (r *Rehearsal) advanceObservation(view component.View) {
	for _, name := range r.earlierReservers {
		p, index := r.peers.FindPeer(name), component.FindIndex(view.Epoch, name)
		if p != nil && index != component.NoValidator && r.peers.HasReservedStop(view.Now, p) &&
			!r.peers.Participation.HasStoppedVoting(view, index) {
			r.status.Detail = name + " may be about to stop, and still votes"
			r.startedAt = view.Now
			r.startHeight = view.Height
			return
		}
	}
	r.status.Detail = ""
	elapsed, blockCount := view.Now-r.startedAt, view.Height-r.startHeight
	if elapsed >= MinObservation && blockCount >= ObservedBlockCount &&
		elapsed <= time.Duration(blockCount)*r.allowedInterval {
		r.status = Status{StatePassed, r.describeObservation(view)}
	}
}

func (r *Rehearsal) describeObservation(view component.View) string {
	return fmt.Sprintf("%d blocks committed in %s without this validator", view.Height-r.startHeight,
		(view.Now - r.startedAt).Round(100*time.Millisecond))
}
