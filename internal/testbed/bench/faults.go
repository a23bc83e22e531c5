package bench

import (
	"context"
	"sync"

	"github.com/wickerline/wickerline/internal/testbed/audit"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// playFaults applies the faults of the local validators and of the emulated links. Each validator has
// its own queue, so that a slow stop or backup delays only that validator's later actions.
func (s *session) playFaults(ctx context.Context) {
	const linkQueue = ""
	queues := make(map[string][]workload.Fault)
	for _, fault := range s.workload.Faults {
		if fault.Action.IsLinkAction() && s.network.IsEmulated {
			queues[linkQueue] = append(queues[linkQueue], fault)
		} else if !fault.Action.IsLinkAction() && s.localValidators[fault.Target] != nil {
			queues[fault.Target] = append(queues[fault.Target], fault)
		}
	}
	var group sync.WaitGroup
	for _, queue := range queues {
		group.Go(func() {
			for index := 0; index < len(queue) && s.sleepUntil(ctx, queue[index].OffsetMs); index++ {
				s.applyFault(queue[index])
			}
		})
	}
	group.Wait()
}

func (s *session) applyFault(fault workload.Fault) {
	var err error
	if fault.Action.IsLinkAction() {
		err = s.network.ChangeLinks(fault.BuildLinkChange())
	} else {
		err = s.network.ApplyAction(string(fault.Action), fault.Target, fault.FormatValue())
	}
	s.appliedFaultCount.Add(1)
	switch {
	case err != nil && fault.Action == workload.ActionStop:
		s.findings.Add(audit.KindUnexpectedExit, "at offset %d ms: %v", fault.OffsetMs, err)
	case err != nil:
		s.findings.Add(audit.KindIncomplete, "fault %q at offset %d ms was not applied: %v", fault, fault.OffsetMs, err)
	case fault.Action == workload.ActionWipe || fault.Action == workload.ActionRestore:
		s.chain.ResetHeight(fault.Target)
	}
}
