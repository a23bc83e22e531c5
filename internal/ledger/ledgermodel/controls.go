package ledgermodel

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// applySuspensions takes a change that has applied. It uses package governance only to decode it.
func (m *Model) applySuspensions(o chain.Operation) {
	change, err := governance.DecodePayload(o.Payload)
	if err != nil {
		return
	}
	for _, action := range change.Actions {
		switch {
		case action.Kind != governance.Suspend && action.Kind != governance.Resume:
		case change.Author == action.Name:
			m.ownScopes[action.Name] = action.Scope
		case action.Kind == governance.Resume:
			delete(m.ownScopes, action.Name)
			delete(m.suspendedScopes, action.Name)
		default:
			m.suspendedScopes[action.Name] = action.Scope
		}
	}
}

func (m *Model) isSuspended(member, scope string) bool {
	return coversScope(m.suspendedScopes[member], scope) || coversScope(m.ownScopes[member], scope)
}

func coversScope(suspended, scope string) bool {
	return suspended == scope || suspended == chain.ScopeAll
}

// isPayerSuspended reports whether a suspension of payer stops a payment. From protocol 6 on, its own stops no
// accept.
func isPayerSuspended(m *Model, payer string, isAccept bool) bool {
	if isAccept && m.ProtocolVersion >= chain.ProtocolV6 {
		return coversScope(m.suspendedScopes[payer], chain.ScopeDebits)
	}
	return m.isSuspended(payer, chain.ScopeDebits)
}

// areAccountsPermitted reports whether each of keys that is limited to accounts may sign o.
func (m *Model) areAccountsPermitted(keys signingKeys, o chain.Operation) bool {
	var accounts []string
	switch original := o.GetOriginal(); o.Kind {
	case chain.KindTransfer, chain.KindHold, chain.KindRedeem, chain.KindCloseAccount, chain.KindMessage:
		accounts = []string{o.Debit}
	case chain.KindOpenAccount, chain.KindRequireHolds, chain.KindAllowTransfers:
		accounts = []string{o.Credit}
	case chain.KindReturn:
		accounts = []string{original.Credit}
	case chain.KindAccept, chain.KindReject:
		accounts = []string{original.Credit, original.Debit}
	}
	for _, leg := range o.ListLegs() {
		accounts = append(accounts, leg.Debit)
		if m.Accounts[leg.Credit].RequiresHolds {
			accounts = append(accounts, leg.Credit)
		}
	}
	for member, roles := range keys {
		for _, role := range roles {
			isOutside := func(account string) bool { return isOwner(member, account) && !slices.Contains(role.Accounts, account) }
			if role.Accounts != nil && (o.Kind == chain.KindIssue || o.Kind == chain.KindDeclareIdentifiers ||
				slices.ContainsFunc(accounts, isOutside)) {
				return false
			}
		}
	}
	return true
}

// checkMessage applies the checks of a transfer that precede those of its currency.
func (m *Model) checkMessage(signer string, o chain.Operation) chain.Reason {
	if reason := m.checkAccounts(signer, o); reason != chain.ReasonCurrencyMismatch {
		return reason
	}
	return chain.ReasonNone // A message has no currency, so two existing accounts always mismatch.
}
