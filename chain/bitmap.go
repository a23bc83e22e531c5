package chain

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Bitmap is a set of validator indexes. Index i is bit i%8 of byte i/8; the last byte is nonzero.
type Bitmap []byte

// Has reports whether index is in the set.
func (b Bitmap) Has(index int) bool {
	return index >= 0 && index/8 < len(b) && b[index/8]&(1<<(index%8)) != 0
}

// Set adds index.
func (b *Bitmap) Set(index int) {
	for len(*b) <= index/8 {
		*b = append(*b, 0)
	}
	(*b)[index/8] |= 1 << (index % 8)
}

// CountIndexes returns the size of the set.
func (b Bitmap) CountIndexes() (count int) {
	for _, octet := range b {
		count += bits.OnesCount8(octet)
	}
	return count
}

// IterateIndexes yields the indexes in increasing order.
func (b Bitmap) IterateIndexes() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := range len(b) * 8 {
			if b.Has(index) && !yield(index) {
				return
			}
		}
	}
}

// EncodeTo appends a one-byte length and the bytes.
func (b Bitmap) EncodeTo(w *codec.Writer) { w.PutString8(string(b)) }

// ReadBitmap decodes a Bitmap.
func ReadBitmap(r *codec.Reader) Bitmap {
	octets := r.ReadBytes8()
	if len(octets) == 0 {
		return nil
	}
	if octets[len(octets)-1] == 0 {
		r.Fail("bitmap ends with a zero byte")
	}
	return slices.Clone(octets)
}
