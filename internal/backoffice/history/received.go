package history

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

// FindReceivedCandidates returns FindReceivedPayments of the first of references that few payments have, and at least
// one. The result includes each payment that has all references, at a cost that the rarest one determines.
func (x *Index) FindReceivedCandidates(references ...string) ([]*Payment, error) {
	const limitFactor = 8
	for limit, hasMore := limitFactor, true; hasMore; limit *= limitFactor {
		hasMore = false
		for _, reference := range references {
			count := 0
			prefix := buildIdentifierPrefix(prefixIdentifier, buildReceivedText(reference))
			err := x.tree.Ascend(prefix, nil, func(_, _ []byte) (bool, error) {
				count++
				return count < limit, nil
			})
			if err != nil {
				return nil, explainDamage(err)
			}
			if count > 0 && count < limit {
				return x.FindReceivedPayments(reference)
			}
			hasMore = hasMore || count == limit
		}
	}
	return nil, nil
}

// HasReceivedPaymentsSince reports whether x starts early enough to have each transfer that the firm has received at
// sinceMs or later, and each hold to it that was open then.
func HasReceivedPaymentsSince(x *Index, sinceMs int64) bool {
	return x.state.StartsAtGenesis || x.state.HasBalances && x.state.StartMs <= sinceMs && x.hasAllHolds(sinceMs)
}

// ReadReceivedPayments calls onPayment for each transfer that the firm has received at sinceMs or later, and for each
// hold to it that expires then or later, including those of a snapshot.
func ReadReceivedPayments(x *Index, sinceMs int64, onPayment func(*Payment) error) error {
	sinceMs = max(sinceMs, 0)
	heights, err := x.findHeights(Period{FromMs: sinceMs, ToMs: math.MaxInt64})
	if err != nil {
		return explainDamage(err)
	}
	return explainDamage(x.tree.Ascend([]byte{prefixAccount}, nil, func(accountKey, _ []byte) (bool, error) {
		account := string(accountKey[1:])
		first := buildHeightKey(account, heights.first)
		err := x.tree.Ascend(buildAccountPrefix(prefixEntry, account), first, func(key, value []byte) (bool, error) {
			if decodeCursor(key).Side != client.SideCredit {
				return true, nil
			}
			entry, err := x.decodeWholeEntry(account, key, value)
			if err != nil || entry.Kind != client.KindTransfer {
				return true, err
			}
			return true, onPayment(&Payment{Entry: entry.Entry})
		})
		if err != nil {
			return false, err
		}
		return true, readReceivedHolds(x, account, sinceMs, math.MaxUint64, onPayment)
	}))
}

// readReceivedHolds calls onHold for each hold to account, up to maxHeight, that expires at sinceMs or later.
func readReceivedHolds(x *Index, account string, sinceMs int64, maxHeight uint64, onHold func(*Payment) error) error {
	prefix := buildAccountPrefix(prefixHold, account)
	first := binary.BigEndian.AppendUint64(slices.Clip(prefix), uint64(sinceMs))
	return x.tree.Ascend(prefix, first, func(key, value []byte) (bool, error) {
		cursor := decodeCursor(key)
		if client.Kind(value[8]) != chain.KindHold || cursor.Side != client.SideCredit || cursor.Height > maxHeight {
			return true, nil
		}
		hold, err := x.getHold(account, cursor)
		if err != nil {
			return false, err
		}
		return true, onHold(&Payment{Entry: hold.Entry})
	})
}

// SnapshotHolds has the holds to the firm that were open at the snapshot at which an index starts.
// FindReceivedPayments does not find them.
type SnapshotHolds struct {
	byLookupText map[string][]*Payment
	cursors      map[client.Cursor]bool
}

// LoadSnapshotHolds returns the SnapshotHolds of x, which are empty if it starts at genesis.
func LoadSnapshotHolds(x *Index) (SnapshotHolds, error) {
	holds := SnapshotHolds{byLookupText: make(map[string][]*Payment), cursors: make(map[client.Cursor]bool)}
	var maxHeight uint64
	err := x.tree.Ascend([]byte{prefixOpening}, nil, func(key, _ []byte) (bool, error) {
		cursor := decodeCursor(key)
		holds.cursors[cursor] = true
		maxHeight = cursor.Height
		return true, nil
	})
	if err != nil || maxHeight == 0 {
		return holds, explainDamage(err)
	}
	// Only the key of a hold's event has its account.
	return holds, explainDamage(x.tree.Ascend([]byte{prefixAccount}, nil, func(key, _ []byte) (bool, error) {
		return true, readReceivedHolds(x, string(key[1:]), 0, maxHeight, func(hold *Payment) error {
			for _, text := range listLookupTexts(&hold.Entry) {
				holds.byLookupText[text] = append(holds.byLookupText[text], hold)
			}
			return nil
		})
	}))
}

// HasHold reports whether payment is one of the holds.
func (s SnapshotHolds) HasHold(payment *Payment) bool { return s.cursors[payment.Cursor] }

// FindHolds returns the holds that have one of references as their ID or FormatHoldReference.
func (s SnapshotHolds) FindHolds(references ...string) (holds []*Payment) {
	for _, reference := range references {
		for _, hold := range s.byLookupText[buildReceivedText(reference)] {
			if !slices.Contains(holds, hold) {
				holds = append(holds, hold)
			}
		}
	}
	return holds
}
