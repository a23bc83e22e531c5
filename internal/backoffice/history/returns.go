package history

import (
	"bytes"
	"math"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// formatOriginalReference returns a text that equals no ISO 20022 reference.
func formatOriginalReference(payer, id string) string { return payer + "\x00" + id }

// addReturn lists a sent or received return under its ID, its RtrId and the references of its original. A late return
// is a transfer or a hold with an RtrId. addReturn ignores any other entry.
func (c *changes) addReturn(entry *client.Entry) {
	if entry.Kind != chain.KindReturn && (!isPaymentKind(entry.Kind) || entry.Details.FindElement("RtrId") == nil) {
		return
	}
	if entry.HasUnreadableDetails {
		c.markUnreadable()
	}
	references := identity.ListIdentifiers(entry.ID, entry.Details, "RtrId", "OrgnlUETR", "OrgnlTxId", "OrgnlEndToEndId")
	if entry.Kind == chain.KindReturn {
		references = append(references, formatOriginalReference(entry.OriginalSigner, entry.OriginalID))
		references = append(references, identity.ListIdentifiers(entry.OriginalID, entry.OriginalDetails,
			"PmtId/UETR", "PmtId/TxId", "PmtId/EndToEndId")...)
	}
	for _, reference := range references {
		c.batch.PutHashed(appendCursor(buildReferencePrefix(prefixReturn, reference), entry.Cursor), []byte(entry.Account))
	}
}

// retryReturnDecryption takes a key of any return. Once for each return that was indexed with unreadable details, it
// lists that under the references that the present keyring reveals.
func (c *changes) retryReturnDecryption(key, account []byte) error {
	cursor := decodeCursor(key)
	entryKey := buildEntryKey(string(account), cursor)
	value, err := c.index.tree.Get(entryKey)
	if err != nil {
		return err
	}
	entry, err := decodeEntry(string(account), entryKey, value, false)
	if err != nil || !entry.HasUnreadableDetails || !bytes.HasPrefix(key, buildReferencePrefix(prefixReturn, entry.ID)) {
		return err
	}
	if entry, err = c.index.decodeWholeEntry(string(account), entryKey, value); err == nil {
		c.addReturn(&entry.Entry)
	}
	return err
}

// ReadLatestReturns is ReadLatestReceived for the sent and received returns that have reference as their ID, or as the
// ID, UETR, TxId or EndToEndId of their original.
func (x *Lookups) ReadLatestReturns(reference string, onReturn func(*Received) (bool, error)) error {
	return readLatestPayments(x, buildReferencePrefix(prefixReturn, reference), onReturn)
}

// ReadSentReturns calls onReturn with the firm's own among the last limit returns of ReadLatestReturns. isComplete means
// that there are fewer than limit.
func (x *Lookups) ReadSentReturns(reference string, limit int, onReturn func(*Received) error) (isComplete bool, _ error) {
	err := x.scanLatest(buildReferencePrefix(prefixReturn, reference), func(key, account []byte) (bool, error) {
		if limit--; limit == 0 || decodeCursor(key).Side != client.SideDebit {
			return limit > 0, nil
		}
		payment, err := x.loadPayment(key, account)
		if err != nil {
			return false, err
		}
		return true, onReturn(payment)
	})
	return limit > 0, err
}

// SumReturns returns the minor units of the firm's operations of the kind return that name the ID of original, a
// received payment, and follow it. If its payer has reused that ID, they may include returns of other payments.
func (x *Lookups) SumReturns(original *client.Entry) (sum int64, err error) {
	reference := formatOriginalReference(original.Signer, original.ID)
	_, err = x.ReadSentReturns(reference, math.MaxInt, func(payment *Received) error {
		if payment.Kind == chain.KindReturn && payment.OriginalSigner == original.Signer &&
			payment.OriginalID == original.ID && payment.Cursor.IsAfter(original.Cursor) {
			sum += min(-payment.Amount, math.MaxInt64-sum)
		}
		return nil
	})
	return sum, err
}

// buildRejectedReturnPrefix derives its prefix from a text that equals no lookup key.
func buildRejectedReturnPrefix(messageID, reference string) []byte {
	return buildUsePrefix(messageID + "\x00" + reference)
}

// addRejectedReturn lists a rejected return under its MsgId with each reference of its original. It ignores any other
// use.
func (c *changes) addRejectedReturn(use *Use) {
	if use.Kind != chain.KindReturn || !use.isFailure() {
		return
	}
	references := identity.ListIdentifiers(use.OriginalID, use.Details, "OrgnlUETR", "OrgnlTxId", "OrgnlEndToEndId")
	for _, reference := range references {
		prefix := buildRejectedReturnPrefix(use.Details.GetText("MsgId"), reference)
		c.batch.PutHashed(appendCursor(prefix, use.Cursor), []byte{})
	}
}

// FindRejectedReturns returns the firm's last limit rejected returns from the message with messageID whose original has
// reference as its ID, or as a stated UETR, TxId or EndToEndId.
func (x *Lookups) FindRejectedReturns(messageID, reference string, limit int) (uses []*Use, err error) {
	err = x.scanLatest(buildRejectedReturnPrefix(messageID, reference), func(key, _ []byte) (bool, error) {
		x.mutex.RLock()
		defer x.mutex.RUnlock()
		use, err := x.loadUse(key)
		uses = append(uses, use)
		return len(uses) < limit, err
	})
	if err != nil {
		return nil, err
	}
	return uses, nil
}
