package ledgermodel

import (
	"maps"
	"math/big"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// signingKeys holds the role of each key that has signed an operation, by member.
type signingKeys map[string]map[chain.PublicKey]chain.KeyRole

// dailyKey identifies what one key has paid in one currency on one day.
type dailyKey struct {
	member, currency, date string
	key                    chain.PublicKey
}

// authorizeOperation also adds o to the daily totals, which the caller restores if o fails.
func (m *Model) authorizeOperation(batch *chain.Batch, o chain.Operation) (signingKeys, chain.Reason) {
	keys := signingKeys{batch.Signer: {batch.Key: m.Roles[batch.Signer][batch.Key]}}
	for _, approval := range o.ListApprovals() {
		message := chain.BuildApprovalMessage(m.chainID, o.ComputeDigest(batch.Signer), approval.Approver)
		check := chain.SignatureCheck{Key: approval.Key, Message: message, Signature: approval.Signature}
		if !m.canSign(approval.Approver, approval.Key) || !m.canSignKind(approval.Approver, approval.Key, o.Kind) ||
			!chain.VerifyAll(m.verifier, check) {
			return nil, chain.ReasonInvalidApproval
		}
		if keys[approval.Approver] == nil {
			keys[approval.Approver] = map[chain.PublicKey]chain.KeyRole{}
		}
		keys[approval.Approver][approval.Key] = m.Roles[approval.Approver][approval.Key]
	}
	if !m.areAccountsPermitted(keys, o) {
		return nil, chain.ReasonAccountNotPermitted
	}
	changesControl := o.Kind == chain.KindAllowTransfers || o.Kind == chain.KindDeclareIdentifiers ||
		o.Kind == chain.KindCloseAccount && m.Accounts[o.Debit].RequiresHolds
	switch ownKeys := keys[batch.Signer]; {
	case o.Amount > 0:
		o.Currency += o.GetOriginal().Currency
		return keys, m.checkRoles(batch.Signer, ownKeys, []chain.Operation{o})
	case changesControl && len(ownKeys) == 1 && len(ownKeys[batch.Key].Limits)+len(ownKeys[batch.Key].Accounts) > 0:
		return nil, chain.ReasonApprovalRequired
	}
	legs, legsByPayer := o.ListLegs(), map[string][]chain.Operation{}
	for _, leg := range legs {
		legsByPayer[leg.GetPayer()] = append(legsByPayer[leg.GetPayer()], leg)
	}
	for _, leg := range legs {
		payer := leg.GetPayer()
		if payments, isUnchecked := legsByPayer[payer]; isUnchecked {
			delete(legsByPayer, payer)
			if reason := m.checkRoles(payer, keys[payer], payments); reason != chain.ReasonNone {
				return nil, reason
			}
		}
	}
	return keys, chain.ReasonNone
}

// checkRoles checks one member's payments against those of its keys that have signed.
func (m *Model) checkRoles(
	member string, keys map[chain.PublicKey]chain.KeyRole, payments []chain.Operation,
) chain.Reason {
	isCovered := func(role chain.KeyRole, getBound func(chain.KeyLimit) int64) bool {
		coveredCount := 0
		for _, limit := range role.Limits {
			total := new(big.Int)
			for _, o := range payments {
				if o.Currency == limit.Currency {
					total, coveredCount = total.Add(total, big.NewInt(o.Amount)), coveredCount+1
				}
			}
			if bound := getBound(limit); bound > 0 && total.Cmp(big.NewInt(bound)) > 0 {
				return false
			}
		}
		return len(role.Limits) == 0 || coveredCount == len(payments)
	}
	var keyCount, exhaustedCount int
	var canPayAlone bool
	for key, role := range keys {
		switch {
		case !isCovered(role, func(limit chain.KeyLimit) int64 { return limit.MaxAmount }):
		case !m.addDailyTotals(member, key, payments):
			exhaustedCount++
		default:
			keyCount++
			canPayAlone = canPayAlone ||
				isCovered(role, func(limit chain.KeyLimit) int64 { return limit.ApprovalThreshold })
		}
	}
	switch {
	case canPayAlone || keyCount >= 2:
		return chain.ReasonNone
	case exhaustedCount > 0:
		return chain.ReasonDailyLimitExceeded
	case keyCount == 0 && len(keys) > 0:
		return chain.ReasonKeyLimitExceeded
	}
	return chain.ReasonApprovalRequired
}

// addDailyTotals adds all of payments to the totals of member's key, or none if that would exceed a daily limit.
func (m *Model) addDailyTotals(member string, key chain.PublicKey, payments []chain.Operation) (isAdded bool) {
	totals := maps.Clone(m.dailyTotals)
	for _, limit := range m.Roles[member][key].Limits {
		totalKey := dailyKey{member, limit.Currency, time.UnixMilli(m.timeMs).UTC().Format(time.DateOnly), key}
		for _, o := range payments {
			if o.Currency != limit.Currency || limit.DailyAmount == 0 {
				continue
			}
			if o.Amount > limit.DailyAmount-totals[totalKey] {
				return false
			}
			totals[totalKey] += o.Amount
		}
	}
	m.dailyTotals = totals
	return true
}
