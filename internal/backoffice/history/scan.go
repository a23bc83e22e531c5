package history

import (
	"bytes"
	"slices"
	"sync"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
)

// Other members choose how many records a scan meets, and how large their details are. So a scan holds the mutex only
// while it lists a few records, decodes details only for an entry that it uses, and keeps none of them. See
// journal/decisions/clients/cost-of-a-request.md.

// recordsPerLock bounds the time for which a scan delays updates, and with them all other lookups.
const recordsPerLock = 64

// scanAscending is btree.Tree.Ascend for a caller without the mutex. visit runs without it too.
func (x *Lookups) scanAscending(prefix, first []byte, visit btree.Visitor) error {
	return scanRecords(&x.mutex, visit, func(lastKey []byte, add btree.Visitor) error {
		if lastKey != nil {
			first = append(slices.Clip(lastKey), 0)
		}
		return x.tree.Ascend(prefix, first, add)
	})
}

// scanLatest is scanAscending for the keys that are prefix and a cursor, newest first.
func (x *Lookups) scanLatest(prefix []byte, visit btree.Visitor) error {
	return scanRecords(&x.mutex, visit, func(lastKey []byte, add btree.Visitor) error {
		if lastKey == nil {
			lastKey = appendCursor(slices.Clip(prefix), client.Cursor{Height: x.state.Height + 1})
		}
		return x.tree.Descend(prefix, lastKey, add)
	})
}

// scanRecords calls listRecords under mutex for the records that follow lastKey, which is nil at first.
func scanRecords(
	mutex *sync.RWMutex, visit btree.Visitor, listRecords func(lastKey []byte, add btree.Visitor) error,
) error {
	var records [][2][]byte
	var lastKey []byte
	for limit := 2; ; limit = min(4*limit, recordsPerLock) { // Most scans end at once, and a record may have 32 KB.
		records = records[:0]
		mutex.RLock()
		err := listRecords(lastKey, func(key, value []byte) (bool, error) {
			records = append(records, [2][]byte{key, value})
			return len(records) < limit, nil
		})
		mutex.RUnlock()
		continues := true
		for index := 0; index < len(records) && continues && err == nil; index++ {
			continues, err = visit(records[index][0], records[index][1])
		}
		if err != nil || !continues || len(records) < limit {
			return explainDamage(err)
		}
		lastKey = records[limit-1][0]
	}
}

// loadTerms is loadOpeningEntry without the details, for a caller without the mutex.
func (x *Lookups) loadTerms(account string, cursor client.Cursor) (*Entry, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.loadBareEntry(account, cursor)
}

// loadBareEntry is loadOpeningEntry without the details.
func (x *Lookups) loadBareEntry(account string, cursor client.Cursor) (*Entry, error) {
	key, value, err := findSnapshotHold(x.tree, &x.state, cursor)
	if value == nil && err == nil {
		value, err = x.tree.Get(buildEntryKey(account, cursor))
	}
	if err != nil {
		return nil, err
	}
	return decodeEntry(account, key, value, false)
}

// EstimateMemory returns the bytes that the decoded details of entry occupy, which are up to 20 times their encoding.
func EstimateMemory(entry *client.Entry) (byteCount int) {
	for _, details := range [...]*chain.Details{entry.Details, entry.OriginalDetails} {
		if details != nil {
			byteCount += estimateElements(details.Elements)
		}
	}
	return byteCount
}

func estimateElements(elements []chain.Element) int {
	const elementBytes = 56
	byteCount := elementBytes * cap(elements)
	for index := range elements {
		element := &elements[index]
		byteCount += len(element.Name) + len(element.Text) + estimateElements(element.Children)
	}
	return byteCount
}

// addScanKeys adds the keys of prefixLongHold and prefixOpaqueOfPayer that an earlier release has omitted. The caller
// has excluded other updates.
func (x *Index) addScanKeys() error {
	if x.state.HasScanKeys {
		return nil
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	pending := x.startChanges()
	err := pending.rewriteKeys(prefixHold, func(key, value []byte) error {
		pending.addLongHoldEvent(key, value)
		return nil
	})
	if err == nil {
		err = pending.rewriteKeys(prefixOpaque, func(key, value []byte) error {
			entry, err := x.loadBareEntry(string(value[1:]), decodeCursor(key))
			if err == nil {
				pending.batch.Put(buildOpaqueKeyOfPayer(entry.Counterparty, key), bytes.Clone(value))
			}
			return err
		})
	}
	if err == nil {
		pending.state.HasScanKeys = true
		err = pending.commit()
	}
	return explainDamage(err)
}
