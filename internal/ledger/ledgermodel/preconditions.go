package ledgermodel

import "github.com/wickerline/wickerline/chain"

// alias is what the forms of one payment share.
type alias struct {
	signer, idKey string
	amount        int64
}

// aliasUse is the latest form of a payment that has an outcome.
type aliasUse struct {
	id     string
	height uint64
}

// visitAliases calls visit for each payment of signer in an operation with a precondition.
func visitAliases(signer string, o chain.Operation, visit func(id string, shared alias, hasSecondID bool)) {
	payments := o.ListPayments()
	for index, key := range o.GetPrecondition().SecondKeys {
		payment := payments[index]
		ownKey := chain.ComputeIDKey(signer, payment.ID)
		if key == "" {
			key = ownKey
		}
		if o.Kind != chain.KindGroup || isOwner(signer, payment.Debit) {
			visit(payment.ID, alias{signer, key, payment.Amount}, key != ownKey)
		}
	}
}

func (m *Model) violatesPrecondition(signer string, o chain.Operation) (isViolated bool) {
	height := o.GetPrecondition().Height
	visitAliases(signer, o, func(id string, shared alias, hasSecondID bool) {
		use := m.aliasUses[shared]
		if use.height > height && use.id != id && (o.Kind != chain.KindReturn || !hasSecondID) {
			isViolated = true
		}
		for consumed, record := range m.Records {
			if hasSecondID && record.Position.Height > height && record.Operation.Kind != chain.KindCancel &&
				chain.ComputeIDKey(consumed.Signer, consumed.ID) == shared.idKey {
				isViolated = true
			}
		}
	})
	return isViolated
}

func (m *Model) recordAliases(signer string, o chain.Operation, outcome chain.Outcome, height uint64) {
	visitAliases(signer, o, func(id string, shared alias, hasSecondID bool) {
		if hasSecondID || outcome == chain.OutcomeCancelled {
			m.aliasUses[shared] = aliasUse{id, height}
		}
	})
}
