package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/codec"
)

// Payment is a transfer, leg, hold or return that a lookup has found.
type Payment struct {
	// Entry is the payment's entry or, for a failed one, the debit entry that it would have made.
	client.Entry
	// Failed is the operation or leg of a payment that was rejected, cancelled or in conflict, and otherwise nil.
	Failed *client.Operation
	// IsConflict means that another operation had consumed the ID, so that the payment has no outcome of its own.
	IsConflict bool
}

// GetPosition returns the position of the payment's operation or group.
func (p *Payment) GetPosition() client.Position {
	return client.Position{Height: p.Cursor.Height, Index: p.Cursor.Index}
}

// listLookupTexts returns the texts under which the index finds the payment of an entry.
func listLookupTexts(entry *client.Entry) (texts []string) {
	amount := identity.GetEntryTerms(entry).Amount
	if entry.Cursor.Side == client.SideCredit {
		paths := []string{"PmtId/UETR", "PmtId/TxId", "PmtId/EndToEndId", "PmtId/InstrId"}
		for _, reference := range identity.ListIdentifiers(entry.ID, entry.Details, paths...) {
			texts = append(texts, buildReceivedText(reference))
		}
		if _, derived := identity.DeriveReferences(entry.ID); derived != "" && derived != entry.ID {
			texts = append(texts, buildReceivedText(derived))
		}
		if entry.Kind == chain.KindHold {
			texts = append(texts, buildReceivedText(FormatHoldReference(entry.Cursor)))
		}
		return texts
	}
	texts = listTransactionIDTexts(entry.Details)
	identifiers := identity.ListIdentifiers(entry.ID, entry.Details, "PmtId/UETR", "PmtId/TxId")
	if entry.Kind == chain.KindReturn {
		identifiers = append(identifiers, identity.DeriveReturnID(entry.OriginalSigner, entry.OriginalID, amount))
	}
	if uetr := identity.ParseCopyMemo(entry.Memo); uetr != "" {
		identifiers = append(identifiers, uetr)
	}
	for _, identifier := range identifiers {
		texts = append(texts, buildSentText(identifier, amount))
	}
	if id, isUETR := identity.NormalizeIdentifier(entry.ID); !isUETR {
		texts = append(texts, id)
	} else if entry.Details == nil && entry.Memo != "" {
		texts = append(texts, buildPublicText(identity.GetEntryTerms(entry), entry.Memo))
	}
	return texts
}

// buildSentText adds the amount to any identifier but a UETR, since a counter such as TxId 1 recurs in every file.
func buildSentText(identifier string, amount int64) string {
	if uetr, isUETR := identity.NormalizeIdentifier(identifier); isUETR {
		return uetr
	}
	return identifier + "\x00" + strconv.FormatInt(amount, 10)
}

func buildPublicText(terms chain.Terms, memo string) string {
	return fmt.Sprintf("\x01%s\x00%s\x00%d\x00%s", terms.Debit, terms.Credit, terms.Amount, memo)
}

func buildReceivedText(reference string) string {
	normalized, _ := identity.NormalizeIdentifier(reference)
	return "\x00" + normalized
}

func buildUnreadablePrefix(side client.Side, terms chain.Terms) []byte {
	return buildIdentifierPrefix(prefixUnreadable, side.String()+"\x00"+terms.Debit+"\x00"+terms.Credit)
}

// addLookupKeys makes the payment of an entry findable. prefix is prefixIdentifier, prefixFailedID or
// prefixConflictID. Unreadable details may hide any identifier, so such a payment is also listed by its accounts and
// amount.
func (c *changes) addLookupKeys(entry *client.Entry, prefix byte) {
	isSentReturn := entry.Kind == chain.KindReturn && entry.Cursor.Side == client.SideDebit
	if entry.Kind != client.KindTransfer && entry.Kind != chain.KindHold && !isSentReturn {
		return
	}
	account := []byte(entry.Account)
	for _, text := range listLookupTexts(entry) {
		c.batch.Put(appendCursor(buildIdentifierPrefix(prefix, text), entry.Cursor), account)
	}
	if entry.HasUnreadableDetails && !isSentReturn {
		terms := identity.GetEntryTerms(entry)
		key := binary.BigEndian.AppendUint64(buildUnreadablePrefix(entry.Cursor.Side, terms), uint64(terms.Amount))
		c.batch.Put(appendCursor(key, entry.Cursor), append([]byte{prefix}, account...))
		c.state.TriedKeys = 0
	}
}

func buildFailedPayment(
	firm string, operation *client.Operation, cursor client.Cursor, keyring *client.Keyring,
) *Payment {
	terms := operation.GetTerms()
	original := operation.GetOriginal()
	details, err := keyring.Decrypt(firm, operation)
	if operation.Memo != "" {
		details = nil // An entry has a public memo in Memo alone.
	}
	return &Payment{Failed: operation, Entry: client.Entry{
		Cursor: cursor, Kind: operation.Kind, Signer: firm, ID: operation.ID,
		Account: terms.Debit, Counterparty: terms.Credit, Currency: terms.Currency, Amount: -terms.Amount,
		Memo: operation.Memo, Details: details, HasUnreadableDetails: err != nil,
		OriginalSigner: original.GetPayer(), OriginalID: original.ID,
	}}
}

// loadPayment returns the payment that a lookup key with prefix refers to.
func (x *Index) loadPayment(prefix byte, account []byte, cursor client.Cursor) (*Payment, error) {
	if prefix == prefixIdentifier {
		entry, err := x.getEntry(string(account), cursor)
		if err != nil {
			return nil, err
		}
		return &Payment{Entry: entry.Entry}, nil
	}
	value, err := x.tree.Get(appendCursor([]byte{prefixFailed}, cursor))
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(bytes.Clone(value))
	timeMs := r.ReadInt64()
	groupID := r.ReadString8()
	operation := chain.ReadOperation(r)
	if err := r.Finish(); err != nil {
		return nil, newDamageError("the failed payment at %s has a %v", cursor, err)
	}
	payment := buildFailedPayment(x.state.Firm, &operation, cursor, x.keyring)
	payment.TimeMs = timeMs
	payment.GroupID = groupID
	payment.IsConflict = prefix == prefixConflictID
	return payment, nil
}

// PrepareLookups precedes every search for payments. It stores the lookup keys that an earlier release did not, and
// those of the payments that only the present keyring decrypts.
func (x *Index) PrepareLookups() error {
	if !x.state.HasBalances {
		return nil
	}
	pending := x.startChanges()
	if !x.state.HasLookupKeys || !x.state.HasTransactionIDKeys {
		err := pending.rewriteKeys(prefixEntry, func(key, value []byte) error {
			entry, err := decodeEntry(string(key[1:len(key)-cursorBytes-1]), key, value, true)
			if err == nil {
				pending.addLookupKeys(&entry.Entry, prefixIdentifier)
			}
			return err
		})
		if err != nil {
			return explainDamage(err)
		}
		pending.state.HasLookupKeys = true
		pending.state.HasTransactionIDKeys = true
	}
	var publicKeys string
	if x.keyring != nil {
		publicKeys = fmt.Sprint(x.keyring.ListPublicKeys())
	}
	if keys := uint64(identity.HashTexts(publicKeys)); pending.state.TriedKeys != keys {
		if err := pending.rewriteKeys(prefixUnreadable, pending.retryDecryption); err != nil {
			return explainDamage(err)
		}
		if err := pending.rewriteKeys(prefixUnreadableUse, pending.retryUseDecryption); err != nil {
			return explainDamage(err)
		}
		pending.state.TriedKeys = keys
	}
	if pending.state == x.state {
		return nil
	}
	return explainDamage(pending.commit())
}

func (c *changes) retryDecryption(key, value []byte) error {
	payment, err := c.index.loadPayment(value[0], value[1:], decodeCursor(key))
	if err == nil && !payment.HasUnreadableDetails {
		c.batch.Delete(bytes.Clone(key))
		c.addLookupKeys(&payment.Entry, value[0])
	}
	return err
}

// rewriteKeys calls visit for each record with prefix, and commits the changes that visit makes.
func (c *changes) rewriteKeys(prefix byte, visit func(key, value []byte) error) error {
	for next := []byte{prefix}; next != nil; {
		first := next
		next = nil
		err := c.index.tree.Ascend([]byte{prefix}, first, func(key, value []byte) (bool, error) {
			if c.isFull() {
				next = bytes.Clone(key)
				return false, nil
			}
			return true, visit(key, value)
		})
		if err == nil && c.batch.CountBytes() > 0 {
			err = c.commit()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findPayments returns the payments with a lookup text under each of prefixes.
func (x *Index) findPayments(text string, prefixes ...byte) (payments []*Payment, err error) {
	for _, prefix := range prefixes {
		err := x.tree.Ascend(buildIdentifierPrefix(prefix, text), nil, func(key, account []byte) (bool, error) {
			payment, err := x.loadPayment(prefix, account, decodeCursor(key))
			// The hash in a key ignores letter case.
			if err == nil && (payment.HasUnreadableDetails || slices.Contains(listLookupTexts(&payment.Entry), text)) {
				payments = append(payments, payment)
			}
			return true, err
		})
		if err != nil {
			return nil, explainDamage(err)
		}
	}
	return payments, nil
}

// FindSentPayments returns the firm's own payments, failed ones and conflicts included, that have identifier as their
// ID, UETR or TxId, or as the identity.DeriveReturnID of a return. Unless it is a UETR, they also have amount.
func (x *Index) FindSentPayments(identifier string, amount int64) ([]*Payment, error) {
	return x.findPayments(buildSentText(identifier, amount), prefixIdentifier, prefixFailedID, prefixConflictID)
}

// FindSentPaymentsByID returns the firm's own payments, failed ones included, that have id.
func (x *Index) FindSentPaymentsByID(id string) ([]*Payment, error) {
	text, _ := identity.NormalizeIdentifier(id)
	payments, err := x.findPayments(text, prefixIdentifier, prefixFailedID)
	return slices.DeleteFunc(payments, func(payment *Payment) bool { return payment.ID != id }), err
}

// FindPublicPayments returns the firm's own payments that have a UETR as their ID, terms and the public memo.
func (x *Index) FindPublicPayments(terms chain.Terms, memo string) ([]*Payment, error) {
	return x.findPayments(buildPublicText(terms, memo), prefixIdentifier, prefixFailedID, prefixConflictID)
}

// FindReceivedPayments returns the transfers and holds to the firm that have reference as their ID, UETR, TxId,
// EndToEndId, InstrId or FormatHoldReference.
func (x *Index) FindReceivedPayments(reference string) ([]*Payment, error) {
	return x.findPayments(buildReceivedText(reference), prefixIdentifier)
}

// FindUnreadablePayment returns the first payment for which isMatch is true, or nil. It searches the payments with
// unreadable details that the firm has sent (client.SideDebit) or received between the accounts of terms, with an
// amount from terms.Amount to maxAmount.
func (x *Index) FindUnreadablePayment(
	side client.Side, terms chain.Terms, maxAmount int64, isMatch func(*Payment) bool,
) (found *Payment, err error) {
	prefix := buildUnreadablePrefix(side, terms)
	first := binary.BigEndian.AppendUint64(slices.Clip(prefix), uint64(terms.Amount))
	err = x.tree.Ascend(prefix, first, func(key, value []byte) (bool, error) {
		if int64(binary.BigEndian.Uint64(key[len(prefix):])) > maxAmount {
			return false, nil
		}
		payment, err := x.loadPayment(value[0], value[1:], decodeCursor(key))
		if err == nil && isMatch(payment) {
			found = payment
		}
		return found == nil, err
	})
	return found, explainDamage(err)
}
