package ledger

import (
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// signerKeys holds the distinct keys that have signed an operation, by their firm or issuer.
type signerKeys map[string][]chain.PublicKey

// authorization is the keys that have signed an operation, and what it adds to their daily totals if it settles.
type authorization struct {
	signers      signerKeys
	dailyCharges []dailyCharge
}

// verifyApprovals returns the batch's key and those of the approvals, or nil if an approval is invalid.
func (r *blockRun) verifyApprovals(batch *chain.Batch, operation *chain.Operation) signerKeys {
	signers, digest := signerKeys{batch.Signer: {batch.Key}}, operation.ComputeDigest(batch.Signer)
	var checks []chain.SignatureCheck
	for _, approval := range operation.ListApprovals() {
		if !r.rules.HasPaymentKey(approval.Approver, approval.Key) ||
			r.rules.GetKeyRole(approval.Approver, approval.Key).IsScreeningOnly && !operation.Kind.IsHoldAnswer() {
			return nil
		}
		checks = append(checks, approval.GetSignatureCheck(r.ledger.chainID, digest))
		if !slices.Contains(signers[approval.Approver], approval.Key) {
			signers[approval.Approver] = append(signers[approval.Approver], approval.Key)
		}
	}
	r.workCount += len(checks)
	if !chain.VerifyAllInOnePass(r.ledger.options.Verifier, checks...) {
		return nil
	}
	return signers
}

// authorizeOperation checks an operation's approvals, and its amounts against the roles of its keys.
func (r *blockRun) authorizeOperation(batch *chain.Batch, operation *chain.Operation) (*authorization, chain.Reason) {
	granted := &authorization{signers: r.verifyApprovals(batch, operation)}
	if granted.signers == nil {
		return nil, chain.ReasonInvalidApproval
	}
	if reason := checkKeyAccounts(r, granted.signers, operation); reason != chain.ReasonNone {
		return nil, reason
	}
	switch operation.Kind {
	case chain.KindTransfer, chain.KindHold, chain.KindReturn, chain.KindIssue, chain.KindRedeem:
		terms := operation.GetTerms()
		return granted, r.checkKeyRoles(granted, batch.Signer, map[string]uint64{terms.Currency: uint64(terms.Amount)})
	case chain.KindGroup:
		return granted, r.authorizeLegs(granted, operation.ListLegs())
	case chain.KindAllowTransfers, chain.KindDeclareIdentifiers, chain.KindCloseAccount:
		// A closed account reopens without the hold requirement.
		changesControl := operation.Kind != chain.KindCloseAccount || r.getAttributes(operation.Debit).RequiresHolds
		hasOneKey := len(granted.signers[batch.Signer]) == 1
		if changesControl && hasOneKey && r.rules.GetKeyRole(batch.Signer, batch.Key).IsRestricted() {
			return nil, chain.ReasonApprovalRequired
		}
	}
	return granted, chain.ReasonNone
}

// authorizeLegs applies each payer's limits to the sum of its legs, so that splitting evades none.
func (r *blockRun) authorizeLegs(granted *authorization, legs []chain.Operation) chain.Reason {
	var payers []string
	totals := map[string]map[string]uint64{}
	for index := range legs {
		leg, payer := &legs[index], legs[index].GetPayer()
		if totals[payer] == nil {
			totals[payer], payers = map[string]uint64{}, append(payers, payer)
		}
		// The sum saturates just above every possible limit.
		totals[payer][leg.Currency] = min(totals[payer][leg.Currency]+uint64(leg.Amount), math.MaxInt64+1)
	}
	for _, payer := range payers {
		if granted.signers[payer] == nil {
			return chain.ReasonApprovalRequired
		}
		if reason := r.checkKeyRoles(granted, payer, totals[payer]); reason != chain.ReasonNone {
			return reason
		}
	}
	return chain.ReasonNone
}

// checkKeyRoles checks totals against the roles of owner's keys in granted, to which it adds their daily charges.
func (r *blockRun) checkKeyRoles(granted *authorization, owner string, totals map[string]uint64) chain.Reason {
	keys := granted.signers[owner]
	roles := make([]chain.KeyRole, len(keys))
	for index, key := range keys {
		roles[index] = r.rules.GetKeyRole(owner, key)
	}
	coveringIndexes, reason := chain.CheckKeyRoles(roles, totals, func(index int, currency string) int64 {
		return r.records.getInteger(r.dailyTotals.getRecordKey(owner, keys[index], currency))
	})
	for _, index := range coveringIndexes {
		for _, limit := range roles[index].Limits {
			if total := totals[limit.Currency]; total > 0 && limit.DailyAmount > 0 {
				charge := dailyCharge{r.dailyTotals.getRecordKey(owner, keys[index], limit.Currency), int64(total)}
				granted.dailyCharges = append(granted.dailyCharges, charge)
			}
		}
	}
	return reason
}
