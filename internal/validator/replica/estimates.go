package replica

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// Estimates holds the values by which a validator adapts its timing. docs/internals/timing.md explains each.
type Estimates struct {
	Lateness, SchedulingDelay, ProbeMargin time.Duration
	BlockInterval, BatchGap                time.Duration
	BaseDelay                              time.Duration
	TargetBytes, CommitRate, SharedRate    int
	// Lag is this validator's, and SlowCount the number of validators that are slow by theirs.
	Lag       time.Duration
	SlowCount int
	// PenalizedCount proposers are skipped although they are up.
	PenalizedCount int
	// UnhealthyCount is the number of validators that the failure detector suspects or has found failed.
	UnhealthyCount int
	// MarkedSignerCount signers have no allowance of unconfirmed batches in this validator's blocks.
	MarkedSignerCount int
	// UnverifiedBytes of peers' batches are on their way to the mempool.
	UnverifiedBytes int
	// PoorSourceCount peers have lately left a request for batches unanswered.
	PoorSourceCount int
}

func (c *components) getEstimates(view component.View, env *component.Environment, table *peers.Table) Estimates {
	estimates := Estimates{
		Lateness: env.GetLateness(), SchedulingDelay: env.GetPeakSchedulingDelay(), ProbeMargin: table.GetMargin(),
		BlockInterval: c.pipeline.GetBlockInterval(), MarkedSignerCount: c.pool.CountMarkedSigners(view.Now),
		UnverifiedBytes: c.receiver.GetHeldBytes(),
		PenalizedCount:  c.selector.Penalties.CountPenalized(),
		Lag:             table.Lags.GetOwnLag(), SlowCount: len(table.Lags.ListSlow(view.Epoch)),
	}
	for _, p := range table.ListPeers() {
		if p.HasRecentTimeout(view.Now) {
			estimates.PoorSourceCount++
		}
	}
	if credits := c.admission.GetCredits(); credits != nil {
		estimates.BatchGap = credits.BatchGap
		estimates.CommitRate = credits.CommitRate
		estimates.SharedRate = credits.SharedRate
		estimates.BaseDelay = credits.BaseDelay
		estimates.TargetBytes = credits.TargetBytes
	}
	for index := range view.Epoch.Validators {
		if table.GetVerdict(view, index) != peers.VerdictHealthy {
			estimates.UnhealthyCount++
		}
	}
	return estimates
}

// sampleLag returns the time that this machine adds to a proposal: the waits for its thread, an execution and a
// signature. It holds no wait for a message, so no peer can raise it by being late.
func (c *components) sampleLag(env *component.Environment) time.Duration {
	return env.GetPeakSchedulingDelay() + c.log.ExecutionTimes.GetLatestDuration() + c.voter.GetSigningDelay()
}
