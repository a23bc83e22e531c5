package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

// The keys of prefixHold sort by expiry, so every later hold follows those that are open at a time. Level n, from 1,
// therefore repeats the events that precede their hold's expiry by more than holdLevelStartsMs[n]. An event before a
// time, whose hold expires that long after it, is in that level. A scan reads each range of expiries from the highest
// such level, and so meets no hold that was opened much later than it lasts. An instant payment is only in level 0.
var holdLevelStartsMs = [...]int64{0, 1 << 17, 1 << 22, 1 << 27, 1 << 32} // 2 minutes, 70 minutes, 37 hours, 50 days.

func buildHoldLevelPrefix(account string, level int) []byte {
	if level == 0 {
		return buildAccountPrefix(prefixHold, account)
	}
	return append(buildAccountPrefix(prefixLongHold, account), byte(level))
}

// addLongHoldEvent takes a record of prefixHold.
func (c *changes) addLongHoldEvent(key, value []byte) {
	account, suffix, _ := bytes.Cut(key[1:], []byte{0})
	remainingMs := int64(binary.BigEndian.Uint64(suffix)) - int64(binary.BigEndian.Uint64(value))
	for level := 1; level < len(holdLevelStartsMs) && remainingMs > holdLevelStartsMs[level]; level++ {
		c.batch.Put(append(buildHoldLevelPrefix(string(account), level), suffix...), bytes.Clone(value))
	}
}

// scanOpenHolds calls onHold, by expiry, for each hold of account that is open at the last instant before endMs.
func (x *Index) scanOpenHolds(ctx context.Context, account string, endMs int64, onHold func(client.Cursor) error) error {
	startsMs := holdLevelStartsMs[:]
	if !x.GetState().HasScanKeys {
		startsMs = startsMs[:1]
	}
	// openKey is that of a hold whose answer, if any, is the next event.
	var openKey []byte
	replaceOpenKey := func(nextKey []byte) (err error) {
		if openKey != nil {
			err = onHold(decodeCursor(openKey))
		}
		openKey = nextKey
		return err
	}
	for level, startMs := range startsMs {
		prefix, limitMs := buildHoldLevelPrefix(account, level), int64(math.MaxInt64)
		if level+1 < len(startsMs) {
			limitMs = endMs + startsMs[level+1]
		}
		first := binary.BigEndian.AppendUint64(slices.Clip(prefix), uint64(endMs+startMs))
		err := x.scanAscending(prefix, first, func(key, value []byte) (bool, error) {
			switch {
			case int64(binary.BigEndian.Uint64(key[len(prefix):])) >= limitMs:
				return false, nil
			case int64(binary.BigEndian.Uint64(value)) >= endMs:
			case client.Kind(value[8]) == chain.KindHold:
				return true, cmp.Or(replaceOpenKey(key), ctx.Err())
			case len(key) == len(openKey) && bytes.HasPrefix(openKey, key[:len(key)-cursorBytes]):
				openKey = nil
			}
			return true, ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	return explainDamage(replaceOpenKey(nil))
}

// loadHold returns the entry that has opened a hold, with its details.
func (x *Index) loadHold(account string, cursor client.Cursor) (*Entry, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	hold, _, err := x.loadOpeningEntry(account, cursor)
	return hold, err
}

func (s *Statement) sumOpenHolds() error {
	return s.index.scanOpenHolds(s.ctx, s.Account, s.Period.ToMs, func(cursor client.Cursor) error {
		hold, err := s.index.loadTerms(s.Account, cursor)
		if err != nil {
			return err
		} else if hold.HeldAmount < 0 {
			s.OutgoingHolds.Add(-hold.HeldAmount)
			s.HeldAmount -= hold.HeldAmount
		} else {
			s.IncomingHolds.Add(hold.HeldAmount)
		}
		return nil
	})
}

// ReadOpenHolds calls onHold, by expiry, with each outgoing and incoming hold that is open at the period's end.
func (s *Statement) ReadOpenHolds(onHold func(*Entry) error) error {
	if s.OutgoingHolds.Count+s.IncomingHolds.Count == 0 {
		return nil
	}
	return s.index.scanOpenHolds(s.ctx, s.Account, s.Period.ToMs, func(cursor client.Cursor) error {
		hold, err := s.index.loadHold(s.Account, cursor)
		if err != nil {
			return err
		}
		return onHold(hold)
	})
}

// hasAllHolds reports whether the index has every hold that is open at the last instant before endMs. A snapshot does
// not list the holds from before protocol 3. Release 0.1.0 had none.
func (s State) hasAllHolds(endMs int64) bool {
	return s.StartsAtGenesis || s.MigratedHeight > 0 || endMs > cmp.Or(s.AllHoldsFromMs, s.StartMs+chain.MaxExpiryMs)
}

// HasAllOpenHolds reports whether ListOpenHolds is complete.
func (x *Index) HasAllOpenHolds() bool { return x.state.hasAllHolds(x.state.TimeMs + 1) }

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
func (x *Index) ListOpenHolds(ctx context.Context, side client.Side) (*OpenHolds, error) {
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
			err = x.scanOpenHolds(ctx, account, x.state.TimeMs+1, func(cursor client.Cursor) error {
				if cursor.Side == side {
					open.holds = append(open.holds, entryKey{account, cursor})
				}
				return nil
			})
			if err != nil {
				return err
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
		hold, err := o.index.loadHold(key.account, key.cursor)
		if err == nil {
			err = onHold(hold)
		}
		if err != nil {
			return explainDamage(err)
		}
	}
	return nil
}
