package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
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
// ErrRequiresLaterProtocol, ErrUnacceptableBatch, a *RefusalError or a *quota.ExceededError. A backlog that the quotas
// will not pay for soon would only fill every validator's mempool. No block may hold batch yet.
func (l *Ledger) CheckPending(batch *chain.Batch, pending quota.Cost) error {
	committed := l.getContents()
	protocol := committed.state.getProtocol()
	rules := committed.state.registry.governance
	err := cmp.Or(CheckBatchProtocol(batch, *protocol), checkAcceptable(l, batch, committed.state))
	if err != nil || !protocol.HasQuotas {
		return err
	}
	cost := committed.state.computeLeastCost(batch)
	usage := committed.state.usage
	if isReserved, err := checkChangesPayable(l, committed.state, batch, pending, usage.GetTimeMs()); err != nil {
		return err
	} else if isReserved {
		pending[quota.Governance] = rules.GetQuotas(batch.Signer).ComputeLeastOwnCost(pending[quota.Governance])
	}
	if err := committed.checkReplay(batch, pending); err != nil {
		return err
	}
	return usage.CheckPending(rules, batch.Signer, cost, pending)
}

// checkReplay refuses a batch that is too old to execute, if no proposer can ever pay for it or if pending is too large.
func (c contents) checkReplay(batch *chain.Batch, pending quota.Cost) error {
	switch {
	case prepared.GetLatestCreationMs(batch) >= c.state.horizonMs:
		return nil
	case computeReplayCost(batch) > computeMaxReplayCost(quota.GetReplayBurst(c.state.registry.governance)):
		return &RefusalError{chain.ReasonCreatedTooLongAgo, c.state.horizonMs}
	case pending.ConvertToReplay()[quota.Replay] > pendingReplayBytes:
		return &quota.ExceededError{Member: batch.Signer, Quota: quota.Replay.String()}
	}
	return nil
}

// BuildQuotaTest returns a function that reports whether a batch's signer can pay for it in a block with timeMs on top
// of parent, or of the committed state if parent is nil. It is cheaper than a Selection, and decides nothing in
// consensus. It is false for an obsolete batch, unless every proposer can pay for it. No block may hold the batch yet.
func (l *Ledger) BuildQuotaTest(parent *Execution, timeMs int64) func(*chain.Batch) bool {
	base := l.state
	if parent != nil {
		base = parent.state
	}
	rules := base.registry.governance
	return func(batch *chain.Batch) bool {
		switch {
		case checkAcceptable(l, batch, base) != nil:
			return false
		case !rules.Protocol.HasQuotas:
			return true
		case isObsolete(batch, rules, timeMs, base.horizonMs):
			// A bucket that is not scarce has this much above its lower half, from which any signer can take.
			return computeReplayCost(batch) <= quota.GetReplayBurst(rules)/4 && !base.usage.IsReplayScarce(rules)
		}
		_, err := checkChangesPayable(l, base, batch, quota.Cost{}, timeMs)
		return err == nil && base.usage.CanPay(rules, batch.Signer, base.computeLeastCost(batch), timeMs)
	}
}

// computeLeastCost returns what the signer of batch pays if its other buckets are empty.
func (s *state) computeLeastCost(batch *chain.Batch) quota.Cost {
	if relief, found := s.findReliefCost(batch); found && hasReliefCost(batch) {
		return relief
	}
	cost, _ := prepared.GetCost(batch)
	return cost
}

// ListQuotaStatuses returns the committed use of every bucket that is not full, and of each member's accounts.
func (l *Ledger) ListQuotaStatuses() []quota.Status {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	rules := l.state.registry.governance
	statuses := l.state.usage.ListStatuses(rules)
	for name := range rules.IterateMemberNames() {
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
