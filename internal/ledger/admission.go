package ledger

import (
	"cmp"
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
// ErrRequiresLaterProtocol, ErrUnacceptableBatch or a *quota.ExceededError. A backlog that the quotas will not pay for
// soon would only fill every validator's mempool.
func (l *Ledger) CheckPending(batch *chain.Batch, pending quota.Cost) error {
	committed := l.getContents()
	protocol := committed.state.getProtocol()
	if err := CheckBatchProtocol(batch, *protocol); err != nil || !protocol.HasQuotas {
		return err
	}
	rules := committed.state.registry.governance
	if err := cmp.Or(checkAcceptable(batch, rules), committed.checkGroupIDs(batch)); err != nil {
		return err
	}
	cost := committed.state.computeLeastCost(batch)
	usage := committed.state.usage
	if canPay, isReserved := canPayChanges(l, committed.state, batch, pending, usage.GetTimeMs()); !canPay {
		return &quota.ExceededError{Member: batch.Signer, Quota: quota.Governance.String()}
	} else if isReserved {
		// Other changes that several validators have accepted at once may exceed what they can take from the bucket.
		pending[quota.Governance] /= 2
	}
	if pending.ConvertToReplay()[quota.Replay] > pendingReplayBytes {
		if committed.isCharged(batch) || prepared.GetLatestCreationMs(batch) < committed.state.horizonMs {
			return &quota.ExceededError{Member: batch.Signer, Quota: quota.Replay.String()}
		}
	}
	return usage.CheckPending(rules, batch.Signer, cost, pending)
}

// isCharged reports whether a committed block has charged the signer of batch for it. Execute reports a failed read.
func (c contents) isCharged(batch *chain.Batch) bool {
	records, _ := c.indexes[selectBatchLog(batch)].FindAll([]idindex.Key{getBatchKey(batch)}, 0)
	return len(records) > 0
}

// BuildQuotaTest returns a function that reports whether a batch's signer can pay for it in a block with timeMs on top
// of parent, or of the committed state if parent is nil. It is cheaper than a Selection, and decides nothing in
// consensus. It is false for a batch that the proposer pays for, unless every proposer can.
func (l *Ledger) BuildQuotaTest(parent *Execution, timeMs int64) func(*chain.Batch) bool {
	base := l.state
	if parent != nil {
		base = parent.state
	}
	rules := base.registry.governance
	isReplayScarce := base.usage.IsReplayScarce(rules)
	return func(batch *chain.Batch) bool {
		cost := base.computeLeastCost(batch)
		switch {
		case !rules.Protocol.HasQuotas:
			return true
		case checkAcceptable(batch, rules) != nil:
			return false
		case isObsolete(batch, rules, timeMs, base.horizonMs):
			return !isReplayScarce && cost.ConvertToReplay()[quota.Replay] <= maxOverdraftCost
		case isReplayScarce && l.isCharged(batch):
			return false
		}
		canPay, _ := canPayChanges(l, base, batch, quota.Cost{}, timeMs)
		return canPay && base.usage.CanPay(rules, batch.Signer, cost, timeMs)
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
