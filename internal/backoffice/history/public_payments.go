package history

import (
	"encoding/binary"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// A payment with a UETR as its ID and no private details does not state its TxId. Its precondition has the hash of
// that. Without a precondition, it may have had any.

// The first bytes of further keys. Each value is the prefix of the payment's other keys, and the account.
const (
	prefixSecondKey     = 'm' // Hash of the second key of the precondition and the amount, cursor.
	prefixUnconditional = 'n' // Hash of the terms, block time, cursor: a payment without a precondition.
)

func buildSecondKeyPrefix(secondKey string, amount int64) []byte {
	return binary.BigEndian.AppendUint64(append([]byte{prefixSecondKey}, secondKey...), uint64(amount))
}

func buildUnconditionalPrefix(terms chain.Terms) []byte {
	return buildIdentifierPrefix(prefixUnconditional, buildPublicText(terms, ""))
}

// addPublicPayments adds those keys for the firm's payments in operation. prefix says how the operation ended.
func (c *changes) addPublicPayments(operation *client.Operation, cursor client.Cursor, timeMs int64, prefix byte) {
	// RestoreFailedPayments also reads the blocks before a snapshot, of which the index has no entries.
	if operation.Kind == chain.KindReturn || operation.EncryptedDetails != "" || timeMs < c.state.StartMs {
		return
	}
	secondKeys := operation.GetPrecondition().SecondKeys
	for index, payment := range operation.ListPayments() {
		terms := payment.GetTerms()
		_, isUETR := identity.NormalizeIdentifier(payment.ID)
		hasUETR := isUETR || identity.ParseCopyMemo(payment.Memo) != ""
		if !hasUETR || payment.EncryptedDetails != "" || chain.GetAccountFirm(terms.Debit) != c.state.Firm {
			continue
		}
		if operation.Kind == chain.KindGroup {
			cursor.Leg = index + 1
		}
		var key []byte
		switch {
		case secondKeys != nil && secondKeys[index] != "":
			key = buildSecondKeyPrefix(secondKeys[index], terms.Amount)
		case secondKeys == nil && prefix == prefixIdentifier && !client.IsGeneratedID(payment.ID, payment.CreatedAtMs):
			key = binary.BigEndian.AppendUint64(buildUnconditionalPrefix(terms), uint64(timeMs))
		default:
			continue
		}
		c.batch.Put(appendCursor(key, cursor), append([]byte{prefix}, terms.Debit...))
	}
}

// addPrunedPublicPayments records the payments without details at firstHeight to lastHeight as unconditional, since
// only their blocks had their preconditions.
func (c *changes) addPrunedPublicPayments(firstHeight, lastHeight uint64) error {
	return c.rewriteKeys(prefixEntry, func(key, value []byte) error {
		cursor := decodeCursor(key)
		if cursor.Height < firstHeight || cursor.Height > lastHeight || cursor.Side != client.SideDebit {
			return nil
		}
		entry, err := decodeEntry(string(key[1:len(key)-cursorBytes-1]), key, value, true)
		if err != nil {
			return err
		}
		_, isUETR := identity.NormalizeIdentifier(entry.ID)
		isPayment := entry.Kind == chain.KindTransfer || entry.Kind == chain.KindHold
		if isUETR && isPayment && entry.Details == nil && !entry.HasUnreadableDetails {
			prefix := buildUnconditionalPrefix(identity.GetEntryTerms(&entry.Entry))
			c.batch.Put(appendCursor(binary.BigEndian.AppendUint64(prefix, uint64(entry.TimeMs)), cursor),
				append([]byte{prefixIdentifier}, entry.Account...))
		}
		return nil
	})
}

func loadPayments(x *Index, prefix, first []byte) (payments []*Payment, err error) {
	err = x.tree.Ascend(prefix, first, func(key, value []byte) (bool, error) {
		payment, err := x.loadPayment(value[0], value[1:], decodeCursor(key))
		payments = append(payments, payment)
		return true, err
	})
	if err != nil {
		return nil, explainDamage(err)
	}
	return payments, nil
}

// FindPaymentsBySecondID returns the firm's own payments of amount that have a UETR as their ID or in the memo
// of a copy, no private details, and a precondition with secondID.
func (x *Index) FindPaymentsBySecondID(secondID string, amount int64) ([]*Payment, error) {
	return loadPayments(x, buildSecondKeyPrefix(chain.ComputeIDKey(x.state.Firm, secondID), amount), nil)
}

// FindUnconditionalPayments returns the firm's own transfers and holds with terms that have a UETR as their ID, no
// private details and no known precondition, and that executed at sinceMs or later. They are in the order of their blocks.
func (x *Index) FindUnconditionalPayments(terms chain.Terms, sinceMs int64) ([]*Payment, error) {
	prefix := buildUnconditionalPrefix(terms)
	payments, err := loadPayments(x, prefix, binary.BigEndian.AppendUint64(slices.Clip(prefix), uint64(max(sinceMs, 0))))
	// The hash in a key ignores letter case.
	return slices.DeleteFunc(payments, func(p *Payment) bool { return identity.GetEntryTerms(&p.Entry) != terms }), err
}
