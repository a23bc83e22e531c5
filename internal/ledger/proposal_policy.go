package ledger

import (
	"errors"
	"fmt"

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
func checkAcceptable(l *Ledger, batch *chain.Batch, rules *governance.State) error {
	if err := checkEarlierPayments(batch, rules); err != nil && !l.options.AdmitsEarlierPayments {
		return err
	}
	cost, _ := prepared.GetCost(batch)
	switch {
	case misusesScreeningKey(batch, rules):
		return fmt.Errorf("%w: key %s of %s is screening-only; sign changes and cancels with another key",
			ErrUnacceptableBatch, batch.Key, batch.Signer)
	case cost[quota.Governance] > 0 && rules.Protocol.HasQuotas && !rules.GetQuotas(batch.Signer).CanEverPay(cost):
		return fmt.Errorf("%w: its changes cost %d, which the quota governance of %s never allows; submit them singly",
			ErrUnacceptableBatch, cost[quota.Governance], batch.Signer)
	}
	return nil
}

// checkEarlierPayments refuses the payments for which the protocol in force can give a wrong result.
func checkEarlierPayments(batch *chain.Batch, rules *governance.State) error {
	if protocol := &rules.Protocol; protocol.HasPaymentIdentity && !protocol.RefusesUnprotectedIDs &&
		prepared.HasUnprotectedID(batch) {
		return fmt.Errorf("%w: in a batch of version 1, a payment with a chosen ID could pay twice; repeat it with the "+
			"same ID in a batch of version 2, which gets its outcome if it has one", ErrUnacceptableBatch)
	}
	return checkUpgradeOnly(batch, rules)
}

// checkUpgradeOnly admits, under protocols 1 to 4, only what leads out of them: governance, and the answers that end
// open holds. Their results are frozen, and wrong for some payments. See journal/decisions/protocol-5/upgrade-only-protocols.md.
func checkUpgradeOnly(batch *chain.Batch, rules *governance.State) error {
	if !rules.Protocol.IsUpgradeOnly {
		return nil
	}
	for index := range batch.Operations {
		if operation := &batch.Operations[index]; operation.Kind != chain.KindGovern && !operation.Kind.IsHoldAnswer() {
			return fmt.Errorf("%w: the chain runs protocol %d, under which this release admits only governance and "+
				"answers to holds; activate protocol %d first", ErrUnacceptableBatch, rules.Protocol.Version,
				chain.ProtocolV5)
		}
	}
	for _, change := range prepared.ListActivationChanges(batch) {
		for _, action := range change.Actions {
			if err := rules.CheckNewActivation(&action); err != nil {
				return fmt.Errorf("%w: %w", ErrUnacceptableBatch, err)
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
