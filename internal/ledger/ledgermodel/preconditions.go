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
		own := m.aliasUses[alias{signer, chain.ComputeIDKey(signer, id), shared.amount}]
		if own.height > height && own.id != id && o.Kind != chain.KindReturn && m.ProtocolVersion >= chain.ProtocolV4 {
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

// mayBeUndecidable reports whether the ledger may have forgotten an ID from above the height of o's precondition. It
// forgets IDs in segments, each of which spans a 16th of the retention period or 1 s.
func (m *Model) mayBeUndecidable(o chain.Operation) bool {
	spanMs := max(m.genesis.Parameters.IDRetentionMs/16, 1000)
	return m.ProtocolVersion >= chain.ProtocolV4 && o.Precondition != "" &&
		m.blockTimes[o.GetPrecondition().Height+1] < m.getHorizonMs()-maxClockSkewMs+spanMs
}

func (m *Model) recordAliases(signer string, o chain.Operation, outcome chain.Outcome, height uint64) {
	visitAliases(signer, o, func(id string, shared alias, hasSecondID bool) {
		if hasSecondID || outcome == chain.OutcomeCancelled {
			m.aliasUses[shared] = aliasUse{id, height}
		}
	})
}
