package ledger

import (
	"cmp"
	"errors"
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

// ErrCommittedBatch means that a committed block holds a batch, and that no mempool takes a second copy.
var ErrCommittedBatch = errors.New("batch has committed, and the quota replay has no space for it")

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
// ErrRequiresLaterProtocol, ErrUnacceptableBatch, ErrCommittedBatch, a *RefusalError or a *quota.ExceededError. A backlog
// that the quotas will not pay for soon would only fill every validator's mempool.
func (l *Ledger) CheckPending(batch *chain.Batch, pending quota.Cost) error {
	committed := l.getContents()
	protocol := committed.state.getProtocol()
	rules := committed.state.registry.governance
	err := cmp.Or(CheckBatchProtocol(batch, *protocol), checkAcceptable(l, batch, rules))
	if err != nil || !protocol.HasQuotas {
		return err
	}
	cost := committed.state.computeLeastCost(batch)
	usage := committed.state.usage
	if canPay, isReserved := canPayChanges(l, committed.state, batch, pending, usage.GetTimeMs()); !canPay {
		return &quota.ExceededError{Member: batch.Signer, Quota: quota.Governance.String()}
	} else if isReserved {
		pending[quota.Governance] = rules.GetQuotas(batch.Signer).ComputeLeastOwnCost(pending[quota.Governance])
	}
	if err := committed.checkReplay(batch, pending); err != nil {
		return err
	}
	return usage.CheckPending(rules, batch.Signer, cost, pending)
}

// checkReplay refuses a batch for which a proposer would have to pay, if none ever can or if pending is too large.
func (c contents) checkReplay(batch *chain.Batch, pending quota.Cost) error {
	isPayable := computeReplayCost(batch) <= computeMaxReplayCost(quota.GetReplayBurst(c.state.registry.governance))
	if isPayable && pending.ConvertToReplay()[quota.Replay] <= pendingReplayBytes {
		return nil
	}
	switch {
	case c.isCharged(batch):
		return ErrCommittedBatch
	case prepared.GetLatestCreationMs(batch) >= c.state.horizonMs:
		return nil
	case isPayable:
		return &quota.ExceededError{Member: batch.Signer, Quota: quota.Replay.String()}
	}
	return &RefusalError{chain.ReasonCreatedTooLongAgo, c.state.horizonMs}
}

// isCharged reports whether a committed block has charged the signer of batch for it.
func (c contents) isCharged(batch *chain.Batch) bool { return c.findBatchHeight(batch) > 0 }

// findBatchHeight returns 0 after a failed read too, which Execute reports.
func (c contents) findBatchHeight(batch *chain.Batch) uint64 {
	records, _ := c.indexes[selectBatchLog(batch)].FindAll([]idindex.Key{getBatchKey(batch)}, 0)
	return records[0].Position.Height
}

// FindBatchHeight returns the height of the committed block that has charged the signer for batch, or 0 if none is
// known. Protocol 1 records none.
func (r recordReader) FindBatchHeight(batch *chain.Batch) uint64 {
	return r.getCommitted().findBatchHeight(batch)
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
	// A bucket that is not scarce has this much above its lower half, from which any signer can take.
	spareReplay := quota.GetReplayBurst(rules) / 4
	if base.usage.IsReplayScarce(rules) {
		spareReplay = 0
	}
	return func(batch *chain.Batch) bool {
		canProposersPay := computeReplayCost(batch) <= spareReplay
		switch {
		case checkAcceptable(l, batch, rules) != nil:
			return false
		case !rules.Protocol.HasQuotas:
			return true
		case isObsolete(batch, rules, timeMs, base.horizonMs):
			return canProposersPay
		case !canProposersPay && l.isCharged(batch):
			return false
		}
		canPay, _ := canPayChanges(l, base, batch, quota.Cost{}, timeMs)
		return canPay && base.usage.CanPay(rules, batch.Signer, base.computeLeastCost(batch), timeMs)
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
