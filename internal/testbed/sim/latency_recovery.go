package sim

import (
	"time"

	"github.com/wickerline/wickerline/internal/testbed/workload"
)

const recoveryPollInterval = 50 * time.Millisecond

// recoveryMeter measures how long honest validators take to vote at the chain's height after a fault has ended.
type recoveryMeter struct {
	// startedAt holds, for each machine that has not recovered, the time of its last start, resume or link change.
	startedAt map[*machine]time.Duration
	longest   time.Duration
}

// measureRecovery follows fault, and ends the measurements that it interrupts.
func (r *latencyRun) measureRecovery(fault workload.Fault) {
	if r.recovery.startedAt == nil {
		r.recovery.startedAt = map[*machine]time.Duration{}
		r.pollRecovery()
	}
	for _, m := range r.selectMachines((*machine).isHonest) {
		switch isTarget := m.name == fault.Target; {
		case fault.Action == workload.ActionHeal && m.process != nil && !m.process.isPaused,
			isTarget && (fault.Action == workload.ActionStart || fault.Action == workload.ActionResume):
			r.recovery.startedAt[m] = r.now
		case fault.Action.IsLinkAction(), isTarget && fault.Action != workload.ActionBackup &&
			fault.Action != workload.ActionSlow:
			delete(r.recovery.startedAt, m)
		}
	}
}

func (r *latencyRun) pollRecovery() {
	for m, startedAt := range r.recovery.startedAt {
		r.recovery.longest = max(r.recovery.longest, r.now-startedAt)
		isLevel := m.getHeight()+uint64(r.config.pipelineDepth) >= r.history.getHeight()
		if isLevel && m.isReady() && m.process.replica.GetStatus().Signing {
			delete(r.recovery.startedAt, m)
		}
	}
	r.scheduleAfter(recoveryPollInterval, r.pollRecovery)
}
