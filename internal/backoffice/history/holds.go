package history

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
)

// addHoldEvent records a hold, accept or reject. Keys sort by expiry, so that a query skips the expired holds, and
// then by hold, so that the end of a hold follows it.
func (c *changes) addHoldEvent(entry *Entry) {
	signer, id := entry.Signer, entry.ID
	if entry.Kind != chain.KindHold {
		signer, id = entry.OriginalSigner, entry.OriginalID
	}
	key := appendCursor(buildHoldPrefix(entry.Account, entry.ExpiresAtMs, signer, id), entry.Cursor)
	value := append(binary.BigEndian.AppendUint64(nil, uint64(entry.TimeMs)), byte(entry.Kind))
	c.batch.Put(key, value)
	c.addLongHoldEvent(key, value)
}

// addSnapshotHolds records the holds that were open at the snapshot, which has neither their details nor their block
// time. They are not among the account's entries.
func (c *changes) addSnapshotHolds(holds []chain.Hold, side client.Side) error {
	for _, hold := range holds {
		entry := &Entry{Entry: hold.BuildEntry(side)}
		entry.TimeMs = min(hold.CreatedAtMs, c.state.TimeMs)
		entry.HasUnreadableDetails = true
		account, err := c.loadAccount(entry.Account)
		if err != nil {
			return err
		}
		account.Currency = hold.Currency // The payee may have closed the account.
		encoded, err := encodeEntry(entry)
		if err != nil {
			return err
		}
		c.batch.Put(appendCursor([]byte{prefixOpening}, entry.Cursor), encoded)
		c.addHoldEvent(entry)
		c.addReceived(&entry.Entry)
		c.addExpiryEvent(&entry.Entry)
	}
	return nil
}

// findSnapshotHold returns a nil value unless the entry at cursor is a hold from the snapshot.
func findSnapshotHold(tree *btree.Tree, state *State, cursor client.Cursor) (key, value []byte, err error) {
	key = appendCursor([]byte{prefixOpening}, cursor)
	if !state.StartsAtGenesis {
		value, err = tree.Get(key)
	}
	return key, value, err
}

// loadOpeningEntry returns the entry at cursor, which may be that of a hold from the snapshot.
func (x *Lookups) loadOpeningEntry(account string, cursor client.Cursor) (_ *Entry, isFromSnapshot bool, err error) {
	key, value, err := findSnapshotHold(x.tree, &x.state, cursor)
	if err != nil {
		return nil, false, err
	}
	if value == nil {
		entry, err := x.getEntry(account, cursor)
		return entry, false, err
	}
	entry, err := decodeEntry(account, key, value, true)
	return entry, true, err
}

func buildHoldPrefix(account string, expiresAtMs int64, signer, id string) []byte {
	key := binary.BigEndian.AppendUint64(buildAccountPrefix(prefixHold, account), uint64(expiresAtMs))
	return append(append(append(append(key, signer...), 0), id...), 0)
}

// HoldEnd is how a hold has ended. The zero value means that it is open at the index's last block.
type HoldEnd struct {
	// Answer is the entry of the accept or reject, or nil.
	Answer    *Entry
	IsExpired bool
}

// IsReleased reports whether the hold has ended without a payment.
func (e HoldEnd) IsReleased() bool {
	return e.IsExpired || e.Answer != nil && e.Answer.Kind == chain.KindReject
}

// FindHoldEnd returns the end of the hold that an entry of the index opened.
func (x *Lookups) FindHoldEnd(hold *client.Entry) (HoldEnd, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	end, err := x.findHoldEnd(hold)
	return end, explainDamage(err)
}

func (x *Lookups) findHoldEnd(hold *client.Entry) (end HoldEnd, err error) {
	answer, err := findAnswerCursor(x.tree, hold)
	if answer.Side != 0 {
		end.Answer, err = x.getEntry(hold.Account, answer)
	}
	end.IsExpired = end.Answer == nil && x.state.TimeMs >= hold.ExpiresAtMs
	return end, err
}

// findAnswerCursor returns the cursor of the accept or reject of hold, or the zero cursor.
func findAnswerCursor(tree *btree.Tree, hold *client.Entry) (answer client.Cursor, err error) {
	prefix := buildHoldPrefix(hold.Account, hold.ExpiresAtMs, hold.Signer, hold.ID)
	err = tree.Ascend(prefix, appendCursor(slices.Clip(prefix), hold.Cursor), func(key, value []byte) (bool, error) {
		if client.Kind(value[8]) != chain.KindHold {
			answer = decodeCursor(key)
		}
		return answer.Side == 0, nil
	})
	return answer, err
}

// FindPaymentPosition returns the position of the operation that consumed the ID of an entry's payment, which for an
// accept or reject is its hold. The position is zero if the index lacks that hold.
func (s *Statement) FindPaymentPosition(entry *Entry) (client.Position, error) {
	s.index.mutex.RLock()
	defer s.index.mutex.RUnlock()
	return s.index.findPaymentPosition(&entry.Entry)
}

func (x *Lookups) findPaymentPosition(entry *client.Entry) (position client.Position, err error) {
	if !entry.Kind.IsHoldAnswer() {
		return client.Position{Height: entry.Cursor.Height, Index: entry.Cursor.Index}, nil
	}
	prefix := buildHoldPrefix(entry.Account, entry.ExpiresAtMs, entry.OriginalSigner, entry.OriginalID)
	endKey := appendCursor(slices.Clip(prefix), entry.Cursor)
	err = x.tree.Descend(prefix, endKey, func(key, value []byte) (bool, error) {
		if cursor := decodeCursor(key); client.Kind(value[8]) == chain.KindHold {
			position = client.Position{Height: cursor.Height, Index: cursor.Index}
		}
		return false, nil
	})
	return position, err
}

// HoldReferencePrefix starts the text of FormatHoldReference.
const HoldReferencePrefix = "hold-"

// FormatHoldReference returns the text by which the index finds the hold of an entry. Users get HoldReferencePrefix and
// FormatPosition.
func FormatHoldReference(cursor client.Cursor) string {
	return fmt.Sprintf("%s%d-%d", HoldReferencePrefix, cursor.Height, cursor.Index)
}
