package ledger

import (
	"math/big"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// checkSuspensions returns the reason to reject a payment of kind from payer to the account credit, which may be empty.
func checkSuspensions(r *blockRun, payer, credit string, kind chain.Kind) chain.Reason {
	isBinding := kind == chain.KindAccept && r.protocol.BindsOpenHolds
	switch {
	case r.rules.HasSuspendedDebits(payer) && (!isBinding || r.rules.HasImposedDebitSuspension(payer)):
		return chain.ReasonPayerSuspended
	case r.rules.HasSuspendedCredits(chain.GetAccountFirm(credit)):
		return chain.ReasonPayeeSuspended
	}
	return chain.ReasonNone
}

// canReleaseOwnHold reports whether signer's answer is the reject of its own hold, which the payee cannot accept.
func canReleaseOwnHold(r *blockRun, signer string, answer, hold *chain.Operation) bool {
	payee := chain.GetAccountFirm(hold.Credit)
	return r.protocol.HasSchemeControls && answer.Kind == chain.KindReject && hold.GetPayer() == signer &&
		(r.rules.HasSuspendedCredits(payee) || !r.rules.ReceivesPayments(payee) ||
			r.protocol.SettlesEstateHolds && isFrozenHold(r, hold))
}

// checkKeyAccounts rejects an operation that one of signers' keys may not sign, since that is limited to other accounts.
func checkKeyAccounts(r *blockRun, signers signerKeys, operation *chain.Operation) chain.Reason {
	for member, keys := range signers {
		for _, key := range keys {
			permitted := r.rules.GetKeyRole(member, key).Accounts
			if len(permitted) == 0 {
				continue
			}
			isForbidden := func(account string) bool {
				return chain.GetAccountFirm(account) == member && !slices.Contains(permitted, account)
			}
			if operation.Kind == chain.KindIssue || operation.Kind == chain.KindDeclareIdentifiers ||
				slices.ContainsFunc(listControlledAccounts(r, operation), isForbidden) {
				return chain.ReasonAccountNotPermitted
			}
		}
	}
	return chain.ReasonNone
}

// listControlledAccounts returns the accounts for which a signature on operation stands.
func listControlledAccounts(r *blockRun, operation *chain.Operation) (accounts []string) {
	terms := operation.GetTerms()
	if terms.Debit == "" || operation.Kind.IsHoldAnswer() {
		accounts = append(accounts, terms.Credit)
	}
	accounts = append(accounts, terms.Debit)
	for _, leg := range operation.ListLegs() {
		if accounts = append(accounts, leg.Debit); r.getAttributes(leg.Credit).RequiresHolds {
			accounts = append(accounts, leg.Credit)
		}
	}
	return accounts
}

// recordIssuance adds amount, which is negative for a redemption, to the provable sums of issuer.
func recordIssuance(r *blockRun, issuer, currency string, amount int64) {
	if !r.protocol.HasSchemeControls {
		return
	}
	key := chain.SchemeRecordPrefix + chain.IssuanceRecords + currency + "/" + issuer
	value, _ := r.records.get(key)
	issued, redeemed := chain.DecodeSum(value, 0), chain.DecodeSum(value, 1)
	if amount > 0 {
		issued.Add(issued, big.NewInt(amount))
	} else {
		redeemed.Sub(redeemed, big.NewInt(amount))
	}
	r.records.put(key, chain.EncodeSums(issued, redeemed))
}

// recordSupplies makes the supply of each currency provable.
func recordSupplies(r *blockRun) {
	for currency, supply := range r.state.supply {
		r.records.put(chain.SchemeRecordPrefix+chain.SupplyRecords+currency, chain.EncodeSums(supply))
	}
}
