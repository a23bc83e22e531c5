package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// Received is a transfer, leg or hold to one of the firm's accounts.
type Received struct {
	client.Entry
	// End is that of a hold at the index's last block.
	End HoldEnd
	// IsFromSnapshot marks a hold that was open at the snapshot at which the index starts. It has no details.
	IsFromSnapshot bool
}

func isReceivedPayment(entry *client.Entry) bool {
	return entry.Cursor.Side == client.SideCredit && (entry.Kind == client.KindTransfer || entry.Kind == chain.KindHold)
}

// buildReferencePrefix has a short hash, since the caller compares the references of what it finds.
func buildReferencePrefix(prefix byte, reference string) []byte {
	normalized, _ := identity.NormalizeIdentifier(reference)
	digest := sha256.Sum256([]byte(normalized))
	return append(append(make([]byte, 0, 9+cursorBytes), prefix), digest[:8]...)
}

// addReceived lists a received payment under its references, and as opaque if it may have had others. It also lists
// returns, and ignores any other entry.
func (c *changes) addReceived(entry *client.Entry) {
	if c.addReturn(entry); !isReceivedPayment(entry) {
		return
	}
	references := identity.ListIdentifiers(entry.ID, entry.Details,
		"PmtId/UETR", "PmtId/TxId", "PmtId/EndToEndId", "PmtId/InstrId")
	uetr, transactionID := identity.DeriveReferences(entry.ID)
	if transactionID != "" && transactionID != entry.ID {
		references = append(references, transactionID)
	}
	if entry.Kind == chain.KindHold {
		references = append(references, FormatHoldReference(entry.Cursor))
	}
	account := []byte(entry.Account)
	for _, reference := range references {
		c.batch.PutHashed(appendCursor(buildReferencePrefix(prefixReceived, reference), entry.Cursor), account)
	}
	// Before protocol 5, an import could drop the details. A transaction with an EndToEndId then had a public memo.
	mayBePublicImport := !c.state.HasProtocol5Block && entry.Details == nil && (entry.Memo != "" || uetr != "")
	if entry.HasUnreadableDetails {
		c.batch.Put(buildOpaqueKey(entry), append([]byte{1}, account...))
		c.markUnreadable()
	} else if mayBePublicImport {
		c.batch.Put(buildOpaqueKey(entry), append([]byte{0}, account...))
	}
}

func buildOpaqueKey(entry *client.Entry) []byte {
	return appendCursor(buildNumberKey(prefixOpaque, max(entry.TimeMs, entry.ExpiresAtMs)), entry.Cursor)
}

// retryReceivedDecryption lists an opaque payment under the references that only the present keyring reveals.
func (c *changes) retryReceivedDecryption(key, value []byte) error {
	if value[0] == 0 {
		return nil
	}
	payment, err := c.index.loadReceived(string(value[1:]), decodeCursor(key))
	if err == nil && !payment.HasUnreadableDetails {
		c.batch.Delete(bytes.Clone(key))
		c.addReceived(&payment.Entry)
	}
	return err
}

func (x *Lookups) loadReceived(account string, cursor client.Cursor) (*Received, error) {
	entry, isFromSnapshot, err := x.loadOpeningEntry(account, cursor)
	if err != nil {
		return nil, err
	}
	payment := &Received{Entry: entry.Entry, IsFromSnapshot: isFromSnapshot}
	if payment.Kind == chain.KindHold {
		payment.End, err = x.findHoldEnd(&payment.Entry)
	}
	return payment, err
}

// FindReceived returns, in block order, payments that include each one with all of references as its ID, UETR, TxId,
// EndToEndId, InstrId or FormatHoldReference. The rarest reference that any payment has determines them and the cost.
func (x *Lookups) FindReceived(references ...string) ([]*Received, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	prefix, err := x.findRarestPrefix(references)
	if prefix == nil {
		return nil, explainDamage(err)
	}
	return x.loadPayments(prefix)
}

// FindHold is FindReceived for the hold reference of position. It omits the payments at other positions, whose payers
// can state that text too.
func (x *Lookups) FindHold(position client.Position) ([]*Received, error) {
	const legAndSideBytes = 2 + 1
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	cursor := client.Cursor{Height: position.Height, Index: position.Index}
	key := appendCursor(buildReferencePrefix(prefixReceived, FormatHoldReference(cursor)), cursor)
	return x.loadPayments(key[:len(key)-legAndSideBytes])
}

func (x *Lookups) loadPayments(prefix []byte) (payments []*Received, err error) {
	err = x.tree.Ascend(prefix, nil, func(key, account []byte) (bool, error) {
		payment, err := x.loadReceived(string(account), decodeCursor(key))
		payments = append(payments, payment)
		return true, err
	})
	if err != nil {
		return nil, explainDamage(err)
	}
	return payments, nil
}

// FindLatestReceived is FindReceived for the last limit payments with reference, newest first.
func (x *Lookups) FindLatestReceived(reference string, limit int) ([]*Received, error) {
	return x.loadLatestPayments(buildReferencePrefix(prefixReceived, reference), limit)
}

func (x *Lookups) loadLatestPayments(prefix []byte, limit int) ([]*Received, error) {
	return loadLatest(x, prefix, limit, func(key, account []byte) (*Received, error) {
		return x.loadReceived(string(account), decodeCursor(key))
	})
}

// findRarestPrefix returns nil if no payment has any of references.
func (x *Lookups) findRarestPrefix(references []string) ([]byte, error) {
	const limitFactor = 8
	for limit, hasMore := limitFactor, true; hasMore; limit *= limitFactor {
		hasMore = false
		for _, reference := range references {
			count := 0
			prefix := buildReferencePrefix(prefixReceived, reference)
			err := x.tree.Ascend(prefix, nil, func(_, _ []byte) (bool, error) {
				count++
				return count < limit, nil
			})
			if err != nil {
				return nil, err
			} else if count > 0 && count < limit {
				return prefix, nil
			}
			hasMore = hasMore || count == limit
		}
	}
	return nil, nil
}

// FindReceivedAt returns the payments of the operation at position, if the index has its proof.
func (x *Lookups) FindReceivedAt(position client.Position) (payments []*Received, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	receipt, err := x.findReceipt(client.Cursor{Height: position.Height, Index: position.Index})
	if receipt == nil {
		return nil, explainDamage(err)
	}
	receipt.VisitEntries(x.state.Firm, func(entry client.Entry, _ *client.Operation) {
		if err == nil && isReceivedPayment(&entry) {
			var payment *Received
			payment, err = x.loadReceived(entry.Account, entry.Cursor)
			payments = append(payments, payment)
		}
	})
	if err != nil {
		return nil, explainDamage(err)
	}
	return payments, nil
}

// ReadOpaquePayments calls onPayment, which must not use x, for each payment that may have had other references than
// the index shows, and that arrived or expires at sinceMs or later.
func (x *Lookups) ReadOpaquePayments(sinceMs int64, onPayment func(*Received)) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	first := binary.BigEndian.AppendUint64([]byte{prefixOpaque}, uint64(max(sinceMs, 0)))
	return explainDamage(x.tree.Ascend(slices.Clip(first[:1]), first, func(key, value []byte) (bool, error) {
		payment, err := x.loadReceived(string(value[1:]), decodeCursor(key))
		if err != nil || payment.Details != nil {
			return true, err
		}
		if !payment.HasUnreadableDetails && payment.Memo == "" { // A generated UUID is no UETR.
			createdAtMs, err := x.findCreationTime(&payment.Entry)
			if err != nil || client.IsGeneratedID(payment.ID, createdAtMs) {
				return true, err
			}
		}
		onPayment(payment)
		return true, nil
	}))
}

// HasReceivedPaymentsSince reports whether the index starts early enough to have each transfer that the firm has
// received at sinceMs or later, and each hold to it that was open then.
func (s State) HasReceivedPaymentsSince(sinceMs int64) bool {
	return s.StartsAtGenesis || s.HasBalances && s.StartMs <= sinceMs && s.hasAllHolds(sinceMs)
}
