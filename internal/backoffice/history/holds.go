package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

// addHoldEvent records a hold, accept or reject. Keys sort by expiry, so that a query skips the expired holds, and
// then by hold, so that the end of a hold follows it.
func (c *changes) addHoldEvent(entry *Entry) {
	signer, id := entry.Signer, entry.ID
	if entry.Kind != chain.KindHold {
		signer, id = entry.OriginalSigner, entry.OriginalID
	}
	key := buildHoldPrefix(entry.Account, entry.ExpiresAtMs, signer, id)
	value := append(binary.BigEndian.AppendUint64(nil, uint64(entry.TimeMs)), byte(entry.Kind))
	c.batch.Put(appendCursor(key, entry.Cursor), value)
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

// loadOpeningEntry returns the entry at cursor, which may be that of a hold from the snapshot.
func (x *Lookups) loadOpeningEntry(account string, cursor client.Cursor) (_ *Entry, isFromSnapshot bool, err error) {
	key := appendCursor([]byte{prefixOpening}, cursor)
	var value []byte
	if !x.state.StartsAtGenesis {
		if value, err = x.tree.Get(key); err != nil {
			return nil, false, err
		}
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
	prefix := buildHoldPrefix(hold.Account, hold.ExpiresAtMs, hold.Signer, hold.ID)
	err = x.tree.Ascend(prefix, appendCursor(slices.Clip(prefix), hold.Cursor), func(key, value []byte) (bool, error) {
		if client.Kind(value[8]) == chain.KindHold {
			return true, nil
		}
		answer, err := x.getEntry(hold.Account, decodeCursor(key))
		end.Answer = answer
		return false, err
	})
	end.IsExpired = end.Answer == nil && x.state.TimeMs >= hold.ExpiresAtMs
	return end, err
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

// listOpenHolds returns the cursors of the holds of account that are open at the last instant before endMs.
func (x *Index) listOpenHolds(account string, endMs int64) (cursors []client.Cursor, err error) {
	prefix := buildAccountPrefix(prefixHold, account)
	var openHold []byte
	first := binary.BigEndian.AppendUint64(slices.Clip(prefix), uint64(endMs))
	err = x.tree.Ascend(prefix, first, func(key, value []byte) (bool, error) {
		switch hold := key[:len(key)-cursorBytes]; {
		case int64(binary.BigEndian.Uint64(value)) >= endMs:
		case client.Kind(value[8]) == chain.KindHold:
			openHold, cursors = hold, append(cursors, decodeCursor(key))
		case bytes.Equal(hold, openHold):
			openHold, cursors = nil, cursors[:len(cursors)-1]
		}
		return true, nil
	})
	return cursors, err
}

// addOpenHolds sets the holds of the statement.
func (s *Statement) addOpenHolds() error {
	s.HasAllHolds = s.index.state.hasAllHolds(s.Period.ToMs)
	cursors, err := s.index.listOpenHolds(s.Account, s.Period.ToMs)
	if err != nil {
		return err
	}
	for _, cursor := range cursors {
		hold, _, err := s.index.loadOpeningEntry(s.Account, cursor)
		if err != nil {
			return err
		}
		s.OpenHolds, s.HeldAmount = append(s.OpenHolds, hold), s.HeldAmount+max(-hold.HeldAmount, 0)
	}
	return nil
}

// hasAllHolds reports whether the index has every hold that is open at the last instant before endMs. A snapshot does
// not list the holds from before protocol 3. Release 0.1.0 had none.
func (s State) hasAllHolds(endMs int64) bool {
	return s.StartsAtGenesis || s.MigratedHeight > 0 || endMs > cmp.Or(s.AllHoldsFromMs, s.StartMs+chain.MaxExpiryMs)
}

// HasAllOpenHolds reports whether ListOpenHolds is complete.
func (x *Index) HasAllOpenHolds() bool { return x.state.hasAllHolds(x.state.TimeMs + 1) }

// HoldReferencePrefix starts the text of FormatHoldReference.
const HoldReferencePrefix = "hold-"

// FormatHoldReference returns the text by which the index finds the hold of an entry. Users get HoldReferencePrefix and
// FormatPosition.
func FormatHoldReference(cursor client.Cursor) string {
	return fmt.Sprintf("%s%d-%d", HoldReferencePrefix, cursor.Height, cursor.Index)
}

// OpenHolds is a list of the entries that opened holds.
type OpenHolds struct {
	index *Index
	holds []entryKey
}

type entryKey struct {
	account string
	cursor  client.Cursor
}

// ListOpenHolds returns the holds from (client.SideDebit) or to the firm's accounts that are open after the index's
// last block, by account and expiry.
func (x *Index) ListOpenHolds(side client.Side) (*OpenHolds, error) {
	open := &OpenHolds{index: x}
	return open, x.runQuery(func() error {
		for first := []byte{prefixHold}; ; {
			var account string
			err := x.tree.Ascend(first[:1], first, func(key, _ []byte) (bool, error) {
				account = string(key[1:bytes.IndexByte(key, 0)])
				return false, nil
			})
			if err != nil || account == "" {
				return err
			}
			cursors, err := x.listOpenHolds(account, x.state.TimeMs+1)
			if err != nil {
				return err
			}
			for _, cursor := range cursors {
				if cursor.Side == side {
					open.holds = append(open.holds, entryKey{account, cursor})
				}
			}
			first = append(append([]byte{prefixHold}, account...), 1) // After all keys of the account.
		}
	})
}

// GetCount returns the number of holds.
func (o *OpenHolds) GetCount() int { return len(o.holds) }

// ReadEntries calls onHold for each hold.
func (o *OpenHolds) ReadEntries(onHold func(*Entry) error) error {
	for _, key := range o.holds {
		hold, _, err := o.index.loadOpeningEntry(key.account, key.cursor)
		if err == nil {
			err = onHold(hold)
		}
		if err != nil {
			return explainDamage(err)
		}
	}
	return nil
}
