// Package idindex remembers the outcome of every operation ID for the retention period.
//
// The canonical data is a log of fixed-size records in execution order, cut into segments by rules
// that every validator applies alike (Log). It is hashed into the ledger state, expires in whole
// segments, and travels in snapshots as it is. Lookups use local, derived structures: hash tables
// for the segments in memory (Table), and sorted runs behind Bloom filters for those on disk. Their
// layout depends on local timing and never affects an answer.
package idindex

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/shorthash"
)

const (
	tagKey     = chain.IDKeyTag
	tagSegment = "wickerline/1/id-segment\x00"
	tagLog     = "wickerline/1/id-log\x00"
	tagSealed  = "wickerline/1/id-sealed\x00"
	tagLink    = "wickerline/1/id-sealed-link\x00"
	tagRange   = "wickerline/1/id-sealed-range\x00"
)

// The layout of a record.
const (
	keyBytes       = chain.IDKeyBytes
	heightOffset   = keyBytes + len(ContentDigest{})
	indexOffset    = heightOffset + 6
	outcomeOffset  = indexOffset + 4
	checksumOffset = outcomeOffset + 2
	// RecordBytes is the size of an encoded record.
	RecordBytes = checksumOffset + 4
	// The flags are set in the outcome byte.
	renewalFlag = 0x80
	bindingFlag = 0x40
	// The kind is the first of the index's four bytes. No block has 2^24 operations.
	kindShift = 24
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Key identifies an ID within its signer's scope.
type Key [keyBytes]byte

// ContentDigest is a prefix of an operation's digest. A signer who found two operations with one
// ContentDigest could show a payee a settled receipt for the one that never executed, so it keeps
// 80 bits of collision resistance.
type ContentDigest [20]byte

// ComputeKey returns the key of a valid signer name and ID.
func ComputeKey(signer, id string) Key {
	var buffer [len(tagKey) + 1 + chain.MaxNameLength + chain.MaxIDLength]byte
	digest := sha256.Sum256(append(appendKeyPrefix(buffer[:0], signer), id...))
	return Key(digest[:])
}

// ComputeKeys writes the key of each operation of batch to the start of keys.
func ComputeKeys(keys []Key, batch *chain.Batch) {
	queue := shorthash.AcquireQueue()
	defer queue.Finish()
	for index := range batch.Operations {
		AddKey(queue, &keys[index], batch.Signer, batch.Operations[index].ID)
	}
}

// AddKey makes queue set key to ComputeKey(signer, id).
func AddKey(queue *shorthash.Queue, key *Key, signer, id string) {
	queue.Add(key[:], append(appendKeyPrefix(queue.GetBuffer(), signer), id...))
}

func appendKeyPrefix(input []byte, signer string) []byte {
	return append(append(append(input, tagKey...), byte(len(signer))), signer...)
}

// Record is the final outcome of an ID.
type Record struct {
	Key      Key
	Content  ContentDigest
	Position chain.Position
	Outcome  chain.Outcome
	Reason   chain.Reason
	// Kind is that of the operation at Position. It is 0 in a record from before protocol 5.
	Kind chain.Kind
	// IsBinding means that Key is not the ID of the operation at Position; see BuildBinding.
	IsBinding bool
	// IsRenewal marks a copy of an earlier record, which a later block appended to keep it longer.
	IsRenewal bool
	// Ordinal is the record's index in its log. A lookup sets it; it is not encoded.
	Ordinal uint64
}

// BuildBinding returns a record that gives key the outcome of r. In place of a digest it holds consumer, the position of
// the operation that carried key.
func (r *Record) BuildBinding(key Key, consumer chain.Position) *Record {
	binding := &Record{
		Key: key, Position: r.Position, Outcome: r.Outcome, Reason: r.Reason, Kind: r.Kind, IsBinding: true,
		IsRenewal: r.IsRenewal,
	}
	binary.BigEndian.PutUint64(binding.Content[:], consumer.Height)
	binary.BigEndian.PutUint32(binding.Content[8:], uint32(consumer.Index))
	return binding
}

// sharedFlagOffset follows the consumer in the Content of a binding.
const sharedFlagOffset = 12

// MarkAsShared marks a binding whose key is that of a shared chain.FoldedID.
func (r *Record) MarkAsShared() { r.Content[sharedFlagOffset] = 1 }

// IsShared reports whether the record's key may stand for several distinct operations.
func (r *Record) IsShared() bool { return r.IsBinding && r.Content[sharedFlagOffset] != 0 }

// GetConsumer returns the position of the operation whose receipt shows that the record's identifier is used.
func (r *Record) GetConsumer() chain.Position {
	if !r.IsBinding {
		return r.Position
	}
	return chain.Position{
		Height: binary.BigEndian.Uint64(r.Content[:]), Index: int(binary.BigEndian.Uint32(r.Content[8:])),
	}
}

func (r *Record) appendTo(data []byte) []byte {
	start := len(data)
	data = append(append(data, r.Key[:]...), r.Content[:]...)
	data = binary.BigEndian.AppendUint16(data, uint16(r.Position.Height>>32))
	data = binary.BigEndian.AppendUint32(data, uint32(r.Position.Height))
	data = binary.BigEndian.AppendUint32(data, uint32(r.Kind)<<kindShift|uint32(r.Position.Index))
	data = append(data, byte(r.Outcome), byte(r.Reason))
	if r.IsBinding {
		data[start+outcomeOffset] |= bindingFlag
	}
	if r.IsRenewal {
		data[start+outcomeOffset] |= renewalFlag
	}
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data[start:], checksumTable))
}

func decodeHeight(record []byte) uint64 { return binary.BigEndian.Uint64(record[heightOffset:]) >> 16 }

func isRenewal(record []byte) bool { return record[outcomeOffset]&renewalFlag != 0 }

func decodeRecord(record []byte, ordinal uint64) Record {
	return Record{
		Key: Key(record), Content: ContentDigest(record[keyBytes:]),
		Position: chain.Position{
			Height: decodeHeight(record), Index: int(binary.BigEndian.Uint32(record[indexOffset:]) % (1 << kindShift)),
		},
		Outcome: chain.Outcome(record[outcomeOffset] &^ (renewalFlag | bindingFlag)),
		Reason:  chain.Reason(record[outcomeOffset+1]), Kind: chain.Kind(record[indexOffset]),
		IsBinding: record[outcomeOffset]&bindingFlag != 0,
		IsRenewal: isRenewal(record), Ordinal: ordinal,
	}
}

func hasValidChecksum(record []byte) bool {
	return crc32.Checksum(record[:checksumOffset], checksumTable) == binary.BigEndian.Uint32(record[checksumOffset:])
}
