package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// ErrUnacceptableBatch means that honest validators neither pool nor propose a batch in this form, although a block
// with it may be valid.
var ErrUnacceptableBatch = errors.New("batch is not accepted")

func isChange(operation chain.Operation) bool { return operation.Kind == chain.KindGovern }

// misusesScreeningKey reports whether batch would take from Governance or Cancels for a key that can use neither.
func misusesScreeningKey(batch *chain.Batch, rules *governance.State) bool {
	cost, _ := prepared.GetCost(batch)
	return cost[quota.Governance]+cost[quota.Cancels] > 0 && rules.GetKeyRole(batch.Signer, batch.Key).IsScreeningOnly
}

// checkAcceptable returns ErrUnacceptableBatch, with a step that works, or nil.
func checkAcceptable(batch *chain.Batch, rules *governance.State) error {
	cost, _ := prepared.GetCost(batch)
	switch {
	case misusesScreeningKey(batch, rules):
		return fmt.Errorf("%w: key %s of %s is screening-only; sign changes and cancels with another key",
			ErrUnacceptableBatch, batch.Key, batch.Signer)
	case cost[quota.Governance] == 0:
		return nil
	case rules.Protocol.HasQuotas && !rules.GetQuotas(batch.Signer).CanEverPay(cost):
		return fmt.Errorf("%w: its changes cost %d, which the quota governance of %s never allows; submit them singly",
			ErrUnacceptableBatch, cost[quota.Governance], batch.Signer)
	}
	if err := checkSchedules(batch, rules); err != nil {
		return err
	}
	if rules.Protocol.ChecksKeyPerOperation || !rules.GetKeyRole(batch.Signer, batch.Key).IsRestricted() {
		return nil
	}
	// A change could revoke the key, which would then have no limits.
	rest := batch.Operations[slices.IndexFunc(batch.Operations, isChange):]
	if slices.ContainsFunc(rest, func(operation chain.Operation) bool { return !isChange(operation) }) {
		return fmt.Errorf("%w: before protocol %d, only changes may follow a change under a key with limits; "+
			"submit the change in a batch of its own", ErrUnacceptableBatch, chain.ProtocolV4)
	}
	return nil
}

// checkSchedules refuses a new vote that protocol 2 or 3 would settle although it can no longer postpone them.
func checkSchedules(batch *chain.Batch, rules *governance.State) error {
	if !rules.Protocol.HasQuotas || rules.Parameters.GetProtocol().RejectsLateSchedules {
		return nil
	}
	for _, change := range prepared.ListActivationChanges(batch) {
		for index := range change.Actions {
			err := rules.CheckSchedule(&change.Actions[index])
			if err != nil && rules.IsAuthorized(change, change.ExpiresAt.UnixMilli()) {
				return fmt.Errorf("%w: %w; propose any other actions of the change without activate_protocol",
					ErrUnacceptableBatch, err)
			}
		}
	}
	return nil
}

// isOwnChange reports whether batch is one new change that its signer has authored with every key that this needs.
// Whoever has only a payment key cannot make such a batch, so it can use the reserve of Governance.
func isOwnChange(l *Ledger, batch *chain.Batch, rules *governance.State, timeMs int64) bool {
	change := prepared.FindOwnChange(batch, l.options.Verifier)
	return change != nil && change.ChainID == l.chainID && rules.IsAuthorized(change, timeMs)
}

// canPayChanges reports whether the signer of batch can pay for its changes at timeMs, after pending batches that cost
// pending: without the reserve of Governance, or from it.
func canPayChanges(l *Ledger, s *state, batch *chain.Batch, pending quota.Cost, timeMs int64) (canPay, isReserved bool) {
	rules := s.registry.governance
	cost, _ := prepared.GetCost(batch)
	if cost[quota.Governance] == 0 ||
		s.usage.LeavesReserve(rules, batch.Signer, cost[quota.Governance]+pending[quota.Governance], timeMs) {
		return true, false
	}
	isReserved = isOwnChange(l, batch, rules, timeMs)
	return isReserved, isReserved
}
