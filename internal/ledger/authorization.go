package ledger

import (
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// signerKeys holds the distinct keys that have signed an operation, by their firm or issuer.
type signerKeys map[string][]chain.PublicKey

// verifyApprovals returns the batch's key and those of the approvals, or nil if an approval is invalid.
func (r *blockRun) verifyApprovals(batch *chain.Batch, operation *chain.Operation) signerKeys {
	signers, digest := signerKeys{batch.Signer: {batch.Key}}, operation.ComputeDigest(batch.Signer)
	var checks []chain.SignatureCheck
	for _, approval := range operation.ListApprovals() {
		if !r.rules.HasPaymentKey(approval.Approver, approval.Key) {
			return nil
		}
		checks = append(checks, approval.GetSignatureCheck(r.ledger.chainID, digest))
		if !slices.Contains(signers[approval.Approver], approval.Key) {
			signers[approval.Approver] = append(signers[approval.Approver], approval.Key)
		}
	}
	if !chain.VerifyAll(r.ledger.options.Verifier, checks...) {
		return nil
	}
	return signers
}

// authorizeOperation checks an operation's approvals, and its amounts against the roles of its keys.
func (r *blockRun) authorizeOperation(batch *chain.Batch, operation *chain.Operation) (signerKeys, chain.Reason) {
	signers := r.verifyApprovals(batch, operation)
	if signers == nil {
		return nil, chain.ReasonInvalidApproval
	}
	switch keys := signers[batch.Signer]; operation.Kind {
	case chain.KindTransfer, chain.KindHold, chain.KindReturn, chain.KindIssue, chain.KindRedeem:
		terms := operation.GetTerms()
		return signers, r.checkKeyRoles(batch.Signer, keys, map[string]uint64{terms.Currency: uint64(terms.Amount)})
	case chain.KindGroup:
		return signers, r.authorizeLegs(operation.ListLegs(), signers)
	case chain.KindAllowTransfers, chain.KindCloseAccount: // A closed account reopens without the hold requirement.
		endsScreening := operation.Kind == chain.KindAllowTransfers || r.getAttributes(operation.Debit).RequiresHolds
		if endsScreening && len(keys) == 1 && r.rules.GetKeyRole(batch.Signer, batch.Key).IsRestricted() {
			return nil, chain.ReasonApprovalRequired
		}
	}
	return signers, chain.ReasonNone
}

// authorizeLegs applies each payer's limits to the sum of its legs, so that splitting evades none.
func (r *blockRun) authorizeLegs(legs []chain.Operation, signers signerKeys) chain.Reason {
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
		if signers[payer] == nil {
			return chain.ReasonApprovalRequired
		}
		if reason := r.checkKeyRoles(payer, signers[payer], totals[payer]); reason != chain.ReasonNone {
			return reason
		}
	}
	return chain.ReasonNone
}

// checkKeyRoles requires one of owner's keys that may pay totals alone, or two whose limits cover them.
func (r *blockRun) checkKeyRoles(owner string, keys []chain.PublicKey, totals map[string]uint64) chain.Reason {
	coveringKeyCount := 0
	for _, key := range keys {
		role, isWithinLimits, isWithinThresholds := r.rules.GetKeyRole(owner, key), true, true
		for currency, total := range totals {
			limit, isPermitted := role.FindLimit(currency)
			isWithinLimits = isWithinLimits && isPermitted && isWithinBound(total, limit.MaxAmount)
			isWithinThresholds = isWithinThresholds && isWithinBound(total, limit.ApprovalThreshold)
		}
		if !isWithinLimits {
			continue
		}
		if coveringKeyCount++; isWithinThresholds || coveringKeyCount == 2 {
			return chain.ReasonNone
		}
	}
	if coveringKeyCount == 0 {
		return chain.ReasonKeyLimitExceeded
	}
	return chain.ReasonApprovalRequired
}

// isWithinBound treats a bound of 0 as none.
func isWithinBound(total uint64, bound int64) bool { return bound == 0 || total <= uint64(bound) }
