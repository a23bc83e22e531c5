package btree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// node is the encoding of sorted pairs: level u8 | count u32 | 2*count+1 offsets u32 | keys and values.
// A leaf has level 0. In a branch, each value is the reference to a child and each key is that child's first.
type node []byte

const (
	nodeHeaderBytes = 1 + 4
	offsetBytes     = 4
	emptyNodeBytes  = nodeHeaderBytes + offsetBytes
)

type pair struct{ key, value []byte }

func (p pair) countBytes() int { return 2*offsetBytes + len(p.key) + len(p.value) }

func appendNode(buffer []byte, level uint8, pairs []pair) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, level), uint32(len(pairs)))
	offset := emptyNodeBytes + 2*offsetBytes*len(pairs)
	for _, p := range pairs {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(offset))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(offset+len(p.key)))
		offset += len(p.key) + len(p.value)
	}
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(offset))
	for _, p := range pairs {
		buffer = append(append(buffer, p.key...), p.value...)
	}
	return buffer
}

func (n node) getLevel() uint8 { return n[0] }

func (n node) getCount() int { return int(binary.BigEndian.Uint32(n[1:])) }

func (n node) getField(index int) []byte {
	offsets := n[nodeHeaderBytes+index*offsetBytes:]
	start, end := binary.BigEndian.Uint32(offsets), binary.BigEndian.Uint32(offsets[offsetBytes:])
	return n[start:end:end]
}

// isWellFormed reports whether n has a pair, and every field lies within it. A checksum does not show that, since a bit
// may have flipped in memory before it was computed.
func (n node) isWellFormed() bool {
	if len(n) < emptyNodeBytes || n.getCount() == 0 || n.getCount() > (len(n)-emptyNodeBytes)/(2*offsetBytes) {
		return false
	}
	tableEnd := emptyNodeBytes + 2*offsetBytes*n.getCount()
	previous := tableEnd
	for position := nodeHeaderBytes; position < tableEnd; position += offsetBytes {
		offset := int(binary.BigEndian.Uint32(n[position:]))
		if offset < previous {
			return false
		}
		previous = offset
	}
	return previous == len(n)
}

func (n node) getPair(index int) pair { return pair{n.getField(2 * index), n.getField(2*index + 1)} }

func (n node) listPairs() []pair {
	pairs := make([]pair, n.getCount())
	for index := range pairs {
		pairs[index] = n.getPair(index)
	}
	return pairs
}

// countBelow returns the number of keys that are less than key.
func (n node) countBelow(key []byte) int {
	return sort.Search(n.getCount(), func(index int) bool { return bytes.Compare(n.getField(2*index), key) >= 0 })
}

func decodeReference(value []byte) reference { return readReference(codec.NewReader(value)) }

var emptyLeaf = node(appendNode(nil, 0, nil))

func (t *Tree) readNode(target reference) (node, error) {
	if target == (reference{}) {
		return emptyLeaf, nil
	}
	if cached := t.cache.findNode(target); cached != nil {
		return cached, nil
	}
	data, err := t.readVerified(target)
	if err != nil {
		return nil, err
	}
	if !node(data).isWellFormed() {
		return nil, fmt.Errorf("%w: page %d is not a node", ErrDamaged, target.page)
	}
	t.cache.addNode(target, data)
	return data, nil
}
