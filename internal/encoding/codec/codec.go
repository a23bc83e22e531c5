// Package codec implements the canonical binary encoding of all signed, hashed, stored and
// transmitted values: big-endian fixed-width integers, varints and length-prefixed byte strings. A value
// has exactly one encoding.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Writer appends encoded fields to Buffer. The zero value is ready for use.
type Writer struct {
	Buffer []byte
}

// Grow reserves space for byteCount more bytes.
func (w *Writer) Grow(byteCount int) { w.Buffer = slices.Grow(w.Buffer, byteCount) }

// PutUint8 appends one byte.
func (w *Writer) PutUint8(value uint8) { w.Buffer = append(w.Buffer, value) }

// PutUint16 appends two bytes.
func (w *Writer) PutUint16(value uint16) { w.Buffer = binary.BigEndian.AppendUint16(w.Buffer, value) }

// PutUint32 appends four bytes.
func (w *Writer) PutUint32(value uint32) { w.Buffer = binary.BigEndian.AppendUint32(w.Buffer, value) }

// PutUint64 appends eight bytes.
func (w *Writer) PutUint64(value uint64) { w.Buffer = binary.BigEndian.AppendUint64(w.Buffer, value) }

// PutInt32 appends four bytes in two's complement.
func (w *Writer) PutInt32(value int32) { w.PutUint32(uint32(value)) }

// PutInt64 appends eight bytes in two's complement.
func (w *Writer) PutInt64(value int64) { w.PutUint64(uint64(value)) }

// PutUvarint appends 1 to 10 bytes with 7 bits each, the lowest first.
func (w *Writer) PutUvarint(value uint64) { w.Buffer = binary.AppendUvarint(w.Buffer, value) }

// PutVarint is PutUvarint of the zigzag form of value.
func (w *Writer) PutVarint(value int64) { w.Buffer = binary.AppendVarint(w.Buffer, value) }

// PutBool appends 0 or 1.
func (w *Writer) PutBool(value bool) {
	if value {
		w.PutUint8(1)
	} else {
		w.PutUint8(0)
	}
}

// PutFixed appends value without a length prefix.
func (w *Writer) PutFixed(value []byte) { w.Buffer = append(w.Buffer, value...) }

// PutString8 appends value with a one-byte length. The caller has validated the length.
func (w *Writer) PutString8(value string) {
	w.PutUint8(uint8(len(value)))
	w.Buffer = append(w.Buffer, value...)
}

// PutString16 appends value with a two-byte length. The caller has validated the length.
func (w *Writer) PutString16(value string) {
	w.PutUint16(uint16(len(value)))
	w.Buffer = append(w.Buffer, value...)
}

// PutBytes32 appends value with a four-byte length.
func (w *Writer) PutBytes32(value []byte) {
	w.PutUint32(uint32(len(value)))
	w.PutFixed(value)
}

// Reader decodes fields from a buffer. After the first error every method returns a zero value, so
// a decoder checks the error once, with Finish. Returned byte slices alias the buffer.
type Reader struct {
	buffer []byte
	offset int
	err    error
}

// NewReader returns a Reader at the start of buffer.
func NewReader(buffer []byte) *Reader { return &Reader{buffer: buffer} }

// Fail records a decoding error unless one is already recorded.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w at byte %d: %s", ErrMalformed, r.offset, fmt.Sprintf(format, arguments...))
	}
}

// GetError returns the first decoding error.
func (r *Reader) GetError() error { return r.err }

// GetOffset returns the number of bytes consumed.
func (r *Reader) GetOffset() int { return r.offset }

// CountRemainingBytes returns the number of bytes not yet consumed.
func (r *Reader) CountRemainingBytes() int { return len(r.buffer) - r.offset }

// GetBytesFrom returns the bytes consumed since offset.
func (r *Reader) GetBytesFrom(offset int) []byte { return r.buffer[offset:r.offset:r.offset] }

// Finish returns the first decoding error, or an error if bytes remain.
func (r *Reader) Finish() error {
	if r.CountRemainingBytes() > 0 {
		r.Fail("%d trailing bytes", r.CountRemainingBytes())
	}
	return r.err
}

// ReadFixed returns the next length bytes, or nil after an error.
func (r *Reader) ReadFixed(length int) []byte {
	rest := r.buffer[r.offset:]
	if r.err != nil || uint(length) > uint(len(rest)) {
		r.failTruncated(length)
		return nil
	}
	r.offset += length
	return rest[:length:length]
}

//go:noinline
func (r *Reader) failTruncated(length int) {
	r.Fail("field of %d bytes exceeds the remaining %d", length, r.CountRemainingBytes())
}

// ReadInto fills destination.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadFixed(len(destination))) }

func (r *Reader) readInteger(length int) (value uint64) {
	for _, octet := range r.ReadFixed(length) {
		value = value<<8 | uint64(octet)
	}
	return value
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if r.err != nil || r.offset >= len(r.buffer) {
		r.failTruncated(1)
		return 0
	}
	r.offset++
	return r.buffer[r.offset-1]
}

// ReadUint16 reads two bytes.
func (r *Reader) ReadUint16() uint16 { return uint16(r.readInteger(2)) }

// ReadUint32 reads four bytes.
func (r *Reader) ReadUint32() uint32 { return uint32(r.readInteger(4)) }

// ReadUint64 reads eight bytes.
func (r *Reader) ReadUint64() uint64 { return r.readInteger(8) }

// ReadInt32 reads four bytes in two's complement.
func (r *Reader) ReadInt32() int32 { return int32(r.ReadUint32()) }

// ReadInt64 reads eight bytes in two's complement.
func (r *Reader) ReadInt64() int64 { return int64(r.ReadUint64()) }

// ReadUvarint reads the output of PutUvarint. It fails on any longer form of the same value.
func (r *Reader) ReadUvarint() uint64 {
	if r.err != nil {
		return 0
	}
	value, length := binary.Uvarint(r.buffer[r.offset:])
	if length <= 0 || length > 1 && r.buffer[r.offset+length-1] == 0 {
		r.Fail("varint is truncated, padded or above 64 bits")
		return 0
	}
	r.offset += length
	return value
}

// ReadVarint reads the output of PutVarint.
func (r *Reader) ReadVarint() int64 {
	value := r.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadLength is ReadUvarint for a value from 0 to limit.
func (r *Reader) ReadLength(limit int) int {
	length := r.ReadUvarint()
	if length > uint64(limit) {
		r.Fail("value %d exceeds the limit %d", length, limit)
		return 0
	}
	return int(length)
}

// ReadBool reads 0 or 1 and fails on any other value.
func (r *Reader) ReadBool() bool {
	value := r.ReadUint8()
	if value > 1 {
		r.Fail("boolean has value %d", value)
	}
	return value == 1
}

// ReadBytes8 reads a byte string with a one-byte length.
func (r *Reader) ReadBytes8() []byte { return r.ReadFixed(int(r.ReadUint8())) }

// ReadBytes16 reads a byte string with a two-byte length.
func (r *Reader) ReadBytes16() []byte { return r.ReadFixed(int(r.ReadUint16())) }

// ReadBytes32 reads a byte string with a four-byte length.
func (r *Reader) ReadBytes32() []byte { return r.ReadFixed(int(r.ReadUint32())) }

// ReadString8 reads a copy of a string with a one-byte length.
func (r *Reader) ReadString8() string { return string(r.ReadBytes8()) }

// ReadString16 reads a copy of a string with a two-byte length.
func (r *Reader) ReadString16() string { return string(r.ReadBytes16()) }

// ReadVersion reads a one-byte format version and fails unless it equals expected.
func (r *Reader) ReadVersion(format string, expected uint8) {
	if version := r.ReadUint8(); version != expected {
		r.Fail("%s format version is %d; this release supports %d", format, version, expected)
	}
}

// ReadCount reads a four-byte element count. It fails if the remaining bytes cannot hold that many
// elements of minElementBytes, which bounds the caller's allocation by the input size.
func (r *Reader) ReadCount(minElementBytes int) int {
	count := r.ReadUint32() // Compared unsigned: a 32-bit int would turn negative.
	if uint64(count) > uint64(r.CountRemainingBytes()/minElementBytes) {
		r.Fail("count %d exceeds the remaining %d bytes", count, r.CountRemainingBytes())
		return 0
	}
	return int(count)
}

// Encoder is a value with a canonical encoding.
type Encoder interface {
	EncodeTo(*Writer)
}

// Encode returns the canonical encoding of value.
func Encode(value Encoder) []byte {
	var writer Writer
	value.EncodeTo(&writer)
	return writer.Buffer
}

// Decode applies read to all of data.
func Decode[T any](data []byte, read func(*Reader) T) (T, error) {
	reader := NewReader(data)
	value := read(reader)
	if err := reader.Finish(); err != nil {
		var zero T
		return zero, err
	}
	return value, nil
}

// PutEach appends a four-byte count, and calls put for each element.
func PutEach[T any](w *Writer, elements []T, put func(T)) {
	w.PutUint32(uint32(len(elements)))
	for _, element := range elements {
		put(element)
	}
}

// PutList is PutEach for elements that encode themselves.
func PutList[T Encoder](w *Writer, elements []T) {
	PutEach(w, elements, func(element T) { element.EncodeTo(w) })
}

// ReadList reads a list written by PutList. An empty list is nil.
func ReadList[T any](r *Reader, minElementBytes int, read func(*Reader) T) []T {
	count := r.ReadCount(minElementBytes)
	if count == 0 {
		return nil
	}
	elements := make([]T, 0, count)
	for len(elements) < count && r.err == nil {
		elements = append(elements, read(r))
	}
	return elements
}
