package btree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/wickerline/wickerline/internal/codec"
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

// Visitor receives each pair of a scan, which ends at false or an error. It may keep both slices, and must not
// modify them or commit.
type Visitor func(key, value []byte) (continues bool, err error)

// Get returns the value of key, or nil.
func (t *Tree) Get(key []byte) (value []byte, err error) {
	for _, changes := range [...]*layer{t.staged, t.committing} {
		if changes == nil {
			continue
		}
		if staged, isStaged := changes.Get(newStagedPair(pair{key: key})); isStaged {
			return staged.value, nil
		}
	}
	err = t.scanLayers(scan{key, key, +1, func(foundKey, foundValue []byte) (bool, error) {
		if len(foundKey) == len(key) {
			value = foundValue
		}
		return false, nil
	}})
	return value, err
}

// Ascend visits the keys that start with prefix and are not less than first, in ascending order.
func (t *Tree) Ascend(prefix, first []byte, visit Visitor) error {
	if bytes.Compare(first, prefix) < 0 {
		first = prefix
	}
	return t.scanLayers(scan{prefix, first, +1, visit}, t.staged, t.committing)
}

// Descend visits the keys that start with prefix and are less than end, which has that prefix, in descending order.
func (t *Tree) Descend(prefix, end []byte, visit Visitor) error {
	return t.scanLayers(scan{prefix, end, -1, visit}, t.staged, t.committing)
}

type scan struct {
	prefix, bound []byte
	step          int
	visit         Visitor
}

func (t *Tree) scanNode(target reference, s *scan) (continues bool, err error) {
	current, err := t.readNode(target)
	if err != nil {
		return false, err
	}
	index, isLeaf := current.countBelow(s.bound), current.getLevel() == 0
	if s.step < 0 {
		index--
	} else if !isLeaf {
		index = max(index-1, 0)
	}
	for continues = true; continues && err == nil && index >= 0 && index < current.getCount(); index += s.step {
		if p := current.getPair(index); !isLeaf {
			continues, err = t.scanNode(decodeReference(p.value), s)
		} else if continues = bytes.HasPrefix(p.key, s.prefix); continues {
			continues, err = s.visit(p.key, p.value)
		}
	}
	return continues, err
}
