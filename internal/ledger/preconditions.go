package ledger

import (
	"encoding/binary"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// A payment can come in forms with different IDs, which only its payer can compare. A precondition names the last block
// that the payer has compared, and the ledger refuses the operation if a later one has a candidate. See
// journal/decisions/clients/payment-preconditions.md.

const tagAliasKey = "wickerline/3/alias-key\x00"

// paymentAlias relates a payment to its other forms. Its record in idLog names the latest form that has an outcome.
type paymentAlias struct {
	// ownKey is that of the payment's ID. sharedKey is that of its second ID, or else ownKey.
	ownKey, sharedKey idindex.Key
	// recordKey is in the signer's scope, whatever sharedKey is, so no member can write the records of another.
	recordKey idindex.Key
	amount    int64
}

func (a *paymentAlias) hasSecondID() bool { return a.sharedKey != a.ownKey }

func (a *paymentAlias) getRecordContent() (content idindex.ContentDigest) {
	copy(content[:], a.ownKey[:])
	return content
}

type paymentAliases []paymentAlias

func computeAliasKey(signer string, idKey idindex.Key, amount int64) idindex.Key {
	digest := chain.ComputeHash(tagAliasKey, []byte{byte(len(signer))}, []byte(signer), idKey[:],
		binary.BigEndian.AppendUint64(nil, uint64(amount)))
	return idindex.Key(digest[:])
}

// listAliases returns the aliases of the payments in operation that signer pays.
func listAliases(signer string, operation *chain.Operation, secondKeys []string) (aliases paymentAliases) {
	for index, payment := range operation.ListPayments() {
		if operation.Kind == chain.KindGroup && payment.GetPayer() != signer {
			continue
		}
		alias := paymentAlias{ownKey: idindex.ComputeKey(signer, payment.ID), amount: payment.Amount}
		alias.sharedKey = alias.ownKey
		copy(alias.sharedKey[:], secondKeys[index])
		alias.recordKey = computeAliasKey(signer, alias.sharedKey, payment.Amount)
		aliases = append(aliases, alias)
	}
	return aliases
}

// checkPrecondition reports whether the precondition of signer's operation holds, and returns its aliases.
func checkPrecondition(r *blockRun, signer string, operation *chain.Operation) (aliases paymentAliases, isMet bool) {
	precondition := operation.GetPrecondition()
	aliases = listAliases(signer, operation, precondition.SecondKeys)
	if len(aliases) > 0 && precondition.Height < r.forgottenHeight { // The ledger cannot tell what followed that height.
		return nil, false
	}
	var keys []idindex.Key
	var owners []*paymentAlias
	for index := range aliases {
		alias := &aliases[index]
		if alias.hasSecondID() {
			keys = append(keys, alias.sharedKey)
			owners = append(owners, alias)
		}
		// Returns of one amount and original share their second ID, and two with IDs of their own are two returns.
		if !alias.hasSecondID() || operation.Kind != chain.KindReturn {
			keys = append(keys, alias.recordKey)
			owners = append(owners, alias)
		}
		// Another form may have this payment's ID as its second ID.
		if alias.hasSecondID() && operation.Kind != chain.KindReturn && r.protocol.BoundsPreconditions {
			keys = append(keys, computeAliasKey(signer, alias.ownKey, alias.amount))
			owners = append(owners, alias)
		}
	}
	for index, record := range r.findRecords(idLog, keys) {
		isOwnRecord := record.Key != owners[index].sharedKey && record.Content == owners[index].getRecordContent()
		if record.Position.Height > precondition.Height && !isOwnRecord {
			return nil, false
		}
	}
	return aliases, true
}

// addRecords makes the payments of an operation with outcome visible to the preconditions of their other forms. The
// record of its ID does that for a payment without a second ID, unless a cancel has consumed that ID.
func (aliases paymentAliases) addRecords(table *idindex.Table, position chain.Position, outcome chain.Outcome) {
	for index := range aliases {
		if alias := &aliases[index]; alias.hasSecondID() || outcome == chain.OutcomeCancelled {
			table.Add(&idindex.Record{
				Key: alias.recordKey, Content: alias.getRecordContent(), Position: position,
				Outcome: chain.OutcomeRefused, Reason: chain.ReasonPreconditionFailed,
			})
		}
	}
}
