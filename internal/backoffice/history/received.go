package history

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"math"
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
		c.putOpaqueKeys(entry, append([]byte{1}, account...))
		c.markUnreadable()
	} else if mayBePublicImport {
		c.putOpaqueKeys(entry, append([]byte{0}, account...))
	}
}

// putOpaqueKeys deletes the keys if value is nil.
func (c *changes) putOpaqueKeys(entry *client.Entry, value []byte) {
	key := appendCursor(buildNumberKey(prefixOpaque, max(entry.TimeMs, entry.ExpiresAtMs)), entry.Cursor)
	c.batch.Put(key, value)
	c.batch.Put(buildOpaqueKeyOfPayer(entry.Counterparty, key), value)
}

func buildOpaqueKeyOfPayer(payerAccount string, opaqueKey []byte) []byte {
	return append(buildAccountPrefix(prefixOpaqueOfPayer, payerAccount), opaqueKey[1:]...)
}

// retryReceivedDecryption lists an opaque payment under the references that only the present keyring reveals.
func (c *changes) retryReceivedDecryption(key, value []byte) error {
	if value[0] == 0 {
		return nil
	}
	payment, err := c.index.loadReceived(string(value[1:]), decodeCursor(key))
	if err == nil && !payment.HasUnreadableDetails {
		c.putOpaqueKeys(&payment.Entry, nil)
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

// loadPayment is loadReceived for a caller without the mutex.
func (x *Lookups) loadPayment(key, account []byte) (*Received, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.loadReceived(string(account), decodeCursor(key))
}

// ReceivedVisitor receives the payments of a scan.
type ReceivedVisitor interface {
	// NeedsPayment takes a payment without its details. Only if it returns true does VisitPayment follow.
	NeedsPayment(entry *client.Entry) bool
	VisitPayment(payment *Received) (continues bool)
}

// paymentScan passes the payments of one scan to its visitor.
type paymentScan struct {
	index   *Lookups
	ctx     context.Context
	visitor ReceivedVisitor
	// isOpaqueOnly omits the payments whose references are known.
	isOpaqueOnly bool
}

// visitPayment takes a key that ends with the payment's cursor.
func (s paymentScan) visitPayment(key, account []byte) (continues bool, err error) {
	entry, err := s.index.loadTerms(string(account), decodeCursor(key))
	if err = cmp.Or(err, s.ctx.Err()); err != nil || !s.visitor.NeedsPayment(&entry.Entry) {
		return true, err
	}
	payment, err := s.index.loadPayment(key, account)
	isVisited := err == nil
	if isVisited && s.isOpaqueOnly {
		isVisited, err = s.isOpaque(payment)
	}
	return !isVisited || s.visitor.VisitPayment(payment), err
}

// maxSampleCount payments suffice to explain why none matches.
const maxSampleCount = 8

// ReadReceived visits, newest first, payments that include each one with all of references as its ID, UETR, TxId,
// EndToEndId, InstrId or FormatHoldReference. They are those with the rarest reference or, if no payment has one of
// references, only a few with another.
func (x *Lookups) ReadReceived(ctx context.Context, references []string, visitor ReceivedVisitor) error {
	scan := paymentScan{index: x, ctx: ctx, visitor: visitor}
	prefix, limit, err := scan.findRarestPrefix(references)
	if prefix == nil {
		return err
	}
	return x.scanLatest(prefix, func(key, account []byte) (bool, error) {
		continues, err := scan.visitPayment(key, account)
		limit--
		return continues && limit > 0, err
	})
}

// findRarestPrefix returns nil if no payment has any of references. limit is the number of its payments to visit.
func (s paymentScan) findRarestPrefix(references []string) (_ []byte, limit int, _ error) {
	if len(references) == 1 {
		return buildReferencePrefix(prefixReceived, references[0]), math.MaxInt, nil
	}
	for maxCount := maxSampleCount; ; maxCount *= maxSampleCount {
		var commonPrefix []byte
		hasUnknownReference := false
		for _, reference := range references {
			count, prefix := 0, buildReferencePrefix(prefixReceived, reference)
			err := s.index.scanAscending(prefix, nil, func(_, _ []byte) (bool, error) {
				count++
				return count < maxCount, s.ctx.Err()
			})
			switch {
			case err != nil:
				return nil, 0, err
			case count == 0:
				hasUnknownReference = true
			case count < maxCount:
				return prefix, math.MaxInt, nil
			default:
				commonPrefix = prefix
			}
		}
		if commonPrefix == nil || hasUnknownReference {
			return commonPrefix, maxSampleCount, nil
		}
	}
}

// FindReceivedWith returns the payments at position that have reference, and needs no proof. Payers can state any text,
// a hold reference included, but not a position.
func (x *Lookups) FindReceivedWith(reference string, position client.Position) (payments []*Received, err error) {
	const legAndSideBytes = 2 + 1
	cursor := client.Cursor{Height: position.Height, Index: position.Index}
	first := appendCursor(buildReferencePrefix(prefixReceived, reference), cursor)
	err = x.scanAscending(first[:len(first)-legAndSideBytes], nil, func(key, account []byte) (bool, error) {
		payment, err := x.loadPayment(key, account)
		payments = append(payments, payment)
		return true, err
	})
	if err != nil {
		return nil, err
	}
	return payments, nil
}

// ReadLatestReceived calls onPayment with the payments that have reference, newest first, until it returns false.
func (x *Lookups) ReadLatestReceived(reference string, onPayment func(*Received) (bool, error)) error {
	return readLatestPayments(x, buildReferencePrefix(prefixReceived, reference), onPayment)
}

func readLatestPayments(x *Lookups, prefix []byte, onPayment func(*Received) (bool, error)) error {
	return x.scanLatest(prefix, func(key, account []byte) (bool, error) {
		payment, err := x.loadPayment(key, account)
		if err != nil {
			return false, err
		}
		return onPayment(payment)
	})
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

// ReadOpaquePayments visits each payment that may have had other references than the index shows, and that arrived or
// expires at sinceMs or later. It may omit those that are not from payerAccount, unless that is "".
func (x *Lookups) ReadOpaquePayments(
	ctx context.Context, payerAccount string, sinceMs int64, visitor ReceivedVisitor,
) error {
	prefix := []byte{prefixOpaque}
	if payerAccount != "" && x.GetState().HasScanKeys {
		prefix = buildAccountPrefix(prefixOpaqueOfPayer, payerAccount)
	}
	first := binary.BigEndian.AppendUint64(slices.Clip(prefix), uint64(max(sinceMs, 0)))
	scan := paymentScan{index: x, ctx: ctx, visitor: visitor, isOpaqueOnly: true}
	return x.scanAscending(prefix, first, func(key, value []byte) (bool, error) { return scan.visitPayment(key, value[1:]) })
}

func (s paymentScan) isOpaque(payment *Received) (bool, error) {
	if payment.Details != nil || payment.HasUnreadableDetails || payment.Memo != "" {
		return payment.Details == nil, nil
	}
	s.index.mutex.RLock()
	defer s.index.mutex.RUnlock()
	createdAtMs, err := s.index.findCreationTime(&payment.Entry)
	return err == nil && !client.IsGeneratedID(payment.ID, createdAtMs), err // A generated UUID is no UETR.
}

// HasReceivedPaymentsSince reports whether the index starts early enough to have each transfer that the firm has
// received at sinceMs or later, and each hold to it that was open then.
func (s State) HasReceivedPaymentsSince(sinceMs int64) bool {
	return s.StartsAtGenesis || s.HasBalances && s.StartMs <= sinceMs && s.hasAllHolds(sinceMs)
}
