package ledgermodel

import (
	"math/big"

	"github.com/wickerline/wickerline/chain"
)

// signingKeys holds the role of each key that has signed an operation, by member.
type signingKeys map[string]map[chain.PublicKey]chain.KeyRole

func (m *Model) authorizeOperation(batch *chain.Batch, o chain.Operation) (signingKeys, chain.Reason) {
	keys := signingKeys{batch.Signer: {batch.Key: m.Roles[batch.Signer][batch.Key]}}
	for _, approval := range o.ListApprovals() {
		message := chain.BuildApprovalMessage(m.chainID, o.ComputeDigest(batch.Signer), approval.Approver)
		check := chain.SignatureCheck{Key: approval.Key, Message: message, Signature: approval.Signature}
		if !m.canSign(approval.Approver, approval.Key) || !chain.VerifyAll(m.verifier, check) {
			return nil, chain.ReasonInvalidApproval
		}
		if keys[approval.Approver] == nil {
			keys[approval.Approver] = map[chain.PublicKey]chain.KeyRole{}
		}
		keys[approval.Approver][approval.Key] = m.Roles[approval.Approver][approval.Key]
	}
	endsScreening := o.Kind == chain.KindAllowTransfers ||
		o.Kind == chain.KindCloseAccount && m.Accounts[o.Debit].RequiresHolds
	switch ownKeys := keys[batch.Signer]; {
	case o.Amount > 0:
		o.Currency += o.GetOriginal().Currency
		return keys, checkRoles(ownKeys, []chain.Operation{o})
	case endsScreening && len(ownKeys) == 1 && len(ownKeys[batch.Key].Limits) > 0:
		return nil, chain.ReasonApprovalRequired
	}
	legs, legsByPayer := o.ListLegs(), map[string][]chain.Operation{}
	for _, leg := range legs {
		legsByPayer[leg.GetPayer()] = append(legsByPayer[leg.GetPayer()], leg)
	}
	for _, leg := range legs {
		if reason := checkRoles(keys[leg.GetPayer()], legsByPayer[leg.GetPayer()]); reason != chain.ReasonNone {
			return nil, reason
		}
	}
	return keys, chain.ReasonNone
}

// checkRoles checks one member's payments against those of its keys that have signed.
func checkRoles(keys map[chain.PublicKey]chain.KeyRole, payments []chain.Operation) chain.Reason {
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
	keyCount, canPayAlone := 0, false
	for _, role := range keys {
		if isCovered(role, func(limit chain.KeyLimit) int64 { return limit.MaxAmount }) {
			keyCount++
			canPayAlone = canPayAlone ||
				isCovered(role, func(limit chain.KeyLimit) int64 { return limit.ApprovalThreshold })
		}
	}
	switch {
	case canPayAlone || keyCount >= 2:
		return chain.ReasonNone
	case keyCount == 0 && len(keys) > 0:
		return chain.ReasonKeyLimitExceeded
	}
	return chain.ReasonApprovalRequired
}
