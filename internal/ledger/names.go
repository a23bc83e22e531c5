package ledger

import (
	"bytes"
	"crypto/sha256"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// An account's slot is its index in order of opening. Its name and currency never change, and a
// closed account keeps its slot. A name record is the name's length, the name and the currency.
const (
	currencyBytes      = 3
	maxNameRecordBytes = 1 + chain.MaxNameLength + 1 + chain.MaxAccountNameLength + currencyBytes
	slotBits           = 25
	slotMask           = 1<<slotBits - 1
	// nameShards keeps each rehash short: at 16 million accounts a shard has 65,536.
	nameShards = 256
)

// nameSeed keeps firms from choosing names that collide in a nameTable. It affects no result.
var nameSeed = maphash.MakeSeed()

func appendNameRecord(data []byte, name, currency string) []byte {
	return append(append(append(data, byte(len(name))), name...), currency...)
}

func getRecordName(record []byte) []byte { return record[1 : 1+record[0]] }

func getRecordCurrency(record []byte) []byte { return record[1+record[0]:][:currencyBytes] }

func getRecordFirm(record []byte) []byte {
	firm, _, _ := bytes.Cut(getRecordName(record), []byte{'/'})
	return firm
}

// splitNameRecords yields each record of data. The last is truncated if data is malformed.
func splitNameRecords(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for len(data) > 0 {
			length := min(len(data), 1+int(data[0])+currencyBytes)
			if !yield(data[:length]) {
				return
			}
			data = data[length:]
		}
	}
}

func extendNamesDigest(previous chain.Hash, record []byte) chain.Hash {
	var buffer [len(tagNames) + hashBytes + maxNameRecordBytes]byte
	return sha256.Sum256(append(append(append(buffer[:0], tagNames...), previous[:]...), record...))
}

type nameGroup struct {
	records []byte
	offsets []uint32
}

// nameList maps slots to name records. It is append-only, so a shallow copy is a stable view.
type nameList []nameGroup

func (l nameList) getCount() int {
	if len(l) == 0 {
		return 0
	}
	return (len(l)-1)*groupAccounts + len(l[len(l)-1].offsets)
}

// getRecord returns bytes that start with the record of slot.
func (l nameList) getRecord(slot int) []byte {
	group := &l[slot/groupAccounts]
	return group.records[group.offsets[slot%groupAccounts]:]
}

func (l nameList) getName(slot int) []byte { return getRecordName(l.getRecord(slot)) }

// nameShard is an open-addressing hash table. A bucket is 0, or 7 bits of the name's hash above the
// slot plus 1.
type nameShard struct {
	buckets []uint32
	count   int
}

func (s *nameShard) insert(hash uint32, slot int) {
	mask := uint32(len(s.buckets) - 1)
	bucket := hash & mask
	for s.buckets[bucket] != 0 {
		bucket = (bucket + 1) & mask
	}
	s.buckets[bucket] = hash&^slotMask | uint32(slot+1)
}

func (s *nameShard) findSlot(hash uint32, isMatch func(slot int) bool) (slot int, found bool) {
	mask := uint32(len(s.buckets) - 1)
	for bucket := hash & mask; len(s.buckets) > 0 && s.buckets[bucket] != 0; bucket = (bucket + 1) & mask {
		if slot = int(s.buckets[bucket]&slotMask) - 1; (s.buckets[bucket]^hash)&^slotMask == 0 && isMatch(slot) {
			return slot, true
		}
	}
	return 0, false
}

// nameTable holds the names of the committed accounts, without a pointer per account.
type nameTable struct {
	list   nameList
	shards [nameShards]nameShard
	// firmCounts is the number of slots of each firm.
	firmCounts map[string]*int
}

func newNameTable(expectedCount int) *nameTable {
	t := &nameTable{firmCounts: map[string]*int{}}
	for index := 0; index < nameShards && expectedCount >= nameShards; index++ {
		t.growShard(&t.shards[index], expectedCount/nameShards)
	}
	return t
}

func (t *nameTable) getShard(hash uint64) *nameShard { return &t.shards[hash>>32%nameShards] }

func (t *nameTable) findSlot(name string) (slot int, found bool) {
	hash := maphash.String(nameSeed, name)
	return t.getShard(hash).findSlot(uint32(hash), func(slot int) bool { return string(t.list.getName(slot)) == name })
}

// add gives record the next slot.
func (t *nameTable) add(record []byte) {
	slot := t.list.getCount()
	if slot%groupAccounts == 0 {
		var group nameGroup
		if slot > 0 {
			group = nameGroup{
				make([]byte, 0, len(t.list[len(t.list)-1].records)*33/32), make([]uint32, 0, groupAccounts),
			}
		}
		t.list = append(t.list, group)
	}
	group := &t.list[len(t.list)-1]
	group.offsets = append(group.offsets, uint32(len(group.records)))
	group.records = append(group.records, record...)

	hash := maphash.Bytes(nameSeed, getRecordName(record))
	shard := t.getShard(hash)
	shard.count++
	t.growShard(shard, shard.count)
	shard.insert(uint32(hash), slot)

	firm := getRecordFirm(record)
	if count := t.firmCounts[string(firm)]; count != nil {
		*count++
	} else {
		t.firmCounts[string(firm)] = new(1)
	}
}

// growShard keeps shard at most three quarters full with count entries.
func (t *nameTable) growShard(shard *nameShard, count int) {
	if 4*count <= 3*len(shard.buckets) {
		return
	}
	size, previous := 2, shard.buckets
	for 4*count > 3*size {
		size *= 2
	}
	shard.buckets = make([]uint32, size)
	for _, bucket := range previous {
		if slot := int(bucket&slotMask) - 1; bucket != 0 {
			shard.insert(uint32(maphash.Bytes(nameSeed, t.list.getName(slot))), slot)
		}
	}
}

func (t *nameTable) freeze() nameList { return slices.Clone(t.list) }
