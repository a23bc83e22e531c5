package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// pendingReplayBytes is how much a signer may have pending when it adds a batch that a proposer pays for.
const pendingReplayBytes = 4 * chain.MaxBatchBytes

// RefusalError means that every operation of a batch would be refused with Reason.
type RefusalError struct {
	Reason chain.Reason
	// LimitMs is the earliest or the latest creation time that could execute.
	LimitMs int64
}

func (e *RefusalError) Error() string {
	side := "before"
	if e.Reason == chain.ReasonCreatedInFuture {
		side = "after"
	}
	return fmt.Sprintf("%s: every operation of the batch was created %s %s",
		e.Reason, side, time.UnixMilli(e.LimitMs).UTC().Format(time.RFC3339))
}

// CheckBatch returns a *RefusalError if nothing in batch can execute.
func (l *Ledger) CheckBatch(batch *chain.Batch) error {
	committed := l.getContents().state
	isInTime := func(operation chain.Operation) bool { return operation.CreatedAtMs-MaxClockSkewMs <= batch.DeadlineMs }
	switch {
	case prepared.GetLatestCreationMs(batch) < committed.horizonMs:
		return &RefusalError{chain.ReasonCreatedTooLongAgo, committed.horizonMs}
	case !slices.ContainsFunc(batch.Operations, isInTime):
		return &RefusalError{chain.ReasonCreatedInFuture, batch.DeadlineMs + MaxClockSkewMs}
	}
	return nil
}

// CheckPending reports why batch may not join its signer's pending batches, which cost pending:
// ErrRequiresLaterProtocol or a *quota.ExceededError. A backlog that the quotas will not pay for soon would
// only fill every validator's mempool.
func (l *Ledger) CheckPending(batch *chain.Batch, pending quota.Cost) error {
	committed := l.getContents()
	protocol := committed.state.getProtocol()
	if err := CheckBatchProtocol(batch, *protocol); err != nil || !protocol.HasQuotas {
		return err
	}
	rules := committed.state.registry.governance
	cost := committed.state.computeLeastCost(batch)
	if pending.ConvertToReplay()[quota.Replay] > pendingReplayBytes {
		// Execute reports a failed read.
		records, _ := committed.indexes[selectBatchLog(batch)].FindAll([]idindex.Key{getBatchKey(batch)}, 0)
		if len(records) > 0 || prepared.GetLatestCreationMs(batch) < committed.state.horizonMs {
			return &quota.ExceededError{Member: batch.Signer, Quota: quota.Replay.String()}
		}
	}
	return committed.state.usage.CheckPending(rules, batch.Signer, cost, pending)
}

// BuildQuotaTest returns a function that reports whether a batch's signer can pay for it in a block with timeMs on top
// of parent, or of the committed state if parent is nil. It is cheaper than a Selection, and decides nothing in
// consensus.
func (l *Ledger) BuildQuotaTest(parent *Execution, timeMs int64) func(*chain.Batch) bool {
	base := l.state
	if parent != nil {
		base = parent.state
	}
	return func(batch *chain.Batch) bool {
		return base.usage.CanPay(base.registry.governance, batch.Signer, base.computeLeastCost(batch), timeMs)
	}
}

// computeLeastCost returns what the signer of batch pays if its other buckets are empty.
func (s *state) computeLeastCost(batch *chain.Batch) quota.Cost {
	cost, operationCount := prepared.GetCost(batch)
	if s.getProtocol().HasQuotaRelief && cost.HasOnlyCancels(operationCount) {
		return cost.ConvertToCancels()
	}
	return cost
}

// ListQuotaStatuses returns the committed use of every bucket that is not full, and of each member's accounts.
func (l *Ledger) ListQuotaStatuses() []quota.Status {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	rules := l.state.registry.governance
	statuses := l.state.usage.ListStatuses(rules)
	for name := range rules.IterateMembers() {
		if count := l.names.firmCounts[name]; count != nil && rules.Protocol.HasQuotas {
			fraction := float64(*count) / float64(rules.GetQuotas(name)[quota.Accounts])
			statuses = append(
				statuses,
				quota.Status{Member: name, Quota: quota.Accounts.String(), UsedFraction: fraction},
			)
		}
	}
	return statuses
}
