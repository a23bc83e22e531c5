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
func checkAcceptable(l *Ledger, batch *chain.Batch, s *state) error {
	rules := s.registry.governance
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
	if err := checkLaterRules(s, batch); err != nil {
		return fmt.Errorf("%w: %w", ErrUnacceptableBatch, err)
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
	for _, change := range prepared.ListChanges(batch) {
		// The ledger would reject it without a record, so that it could still apply after the activation.
		if err := governance.CheckProtocol(rules, change.Actions); err != nil {
			return fmt.Errorf("%w: %w; submit the change after the activation", ErrUnacceptableBatch, err)
		}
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

// buildChangeCharge returns the charge for the changes of batch in a block with timeMs, if they cost amount.
func buildChangeCharge(
	l *Ledger, rules *governance.State, batch *chain.Batch, amount, timeMs int64,
) quota.ChangeCharge {
	return quota.ChangeCharge{
		Signer: batch.Signer, Amount: amount, CostsVolume: rules.Protocol.ChargesStoredBytes,
		IsOwnChange: func() bool { return isOwnChange(l, batch, rules, timeMs) },
	}
}

// checkChangesPayable returns a *quota.ExceededError unless the signer of batch can pay for its changes at timeMs,
// after pending batches that cost pending: without the reserves for its own changes, or from them.
func checkChangesPayable(
	l *Ledger, s *state, batch *chain.Batch, pending quota.Cost, timeMs int64,
) (isReserved bool, err error) {
	cost, _ := prepared.GetCost(batch)
	if cost[quota.Governance] == 0 {
		return false, nil
	}
	rules, amount := s.registry.governance, cost[quota.Governance]+pending[quota.Governance]
	return s.usage.CheckChanges(rules, buildChangeCharge(l, rules, batch, amount, timeMs), timeMs)
}
