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
	// PenalizedCount proposers are skipped although they are up.
	PenalizedCount int
	// UnhealthyCount is the number of validators that the failure detector suspects or has found failed.
	UnhealthyCount int
	// MarkedSignerCount signers have no allowance of unconfirmed batches in this validator's blocks.
	MarkedSignerCount int
	// PoorSourceCount peers have lately left a request for batches unanswered.
	PoorSourceCount int
}

func (c *components) getEstimates(view component.View, env *component.Environment, table *peers.Table) Estimates {
	estimates := Estimates{
		Lateness: env.GetLateness(), SchedulingDelay: env.GetPeakSchedulingDelay(), ProbeMargin: table.GetMargin(),
		BlockInterval: c.pipeline.GetBlockInterval(), MarkedSignerCount: c.pool.CountMarkedSigners(view.Now),
		PenalizedCount: c.selector.Penalties.CountPenalized(),
	}
	for _, p := range table.ListPeers() {
		if p.IsPoorSource(view.Now) {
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
