package history

import (
	"encoding/binary"
	"hash/fnv"
	"io"
	"os"
	"slices"
)

// Release 0.1.0 stored the index with bbolt, which follows the offsets in its pages without bounds checks and so
// crashes on damage. This file reads that format, as written on a little-endian machine, with checks.
const (
	boltMagic           = 0xed0cdaed
	boltPageHeaderBytes = 16 // Page number u64, flags u16, count u16, further pages u32.
	boltElementBytes    = 16
	boltBucketBytes     = 16 // Root page u64, or 0 if the page follows; sequence u64.
	boltMetaBytes       = 64
	boltBranchFlag      = 1
	boltLeafFlag        = 2
	maxBoltDepth        = 16
	maxBoltNodeBytes    = 64 << 20
)

type boltFile struct {
	file      *os.File
	pageBytes int64
	// rootBucket lists the buckets.
	rootBucket []byte
	// remainingReads ends a traversal that damage has sent in a cycle.
	remainingReads  int64
	lastTransaction uint64
}

// readBoltMetaAt returns the meta page at offset, or nil if there is no valid one.
func readBoltMetaAt(file io.ReaderAt, offset int64) []byte {
	meta, checksum := make([]byte, boltMetaBytes), fnv.New64a()
	_, _ = file.ReadAt(meta, offset+boltPageHeaderBytes) // A failure shows in the checksum.
	checksum.Write(meta[:56])
	isValid := binary.LittleEndian.Uint32(meta) == boltMagic &&
		binary.LittleEndian.Uint64(meta[56:]) == checksum.Sum64() &&
		(offset == 0 || offset == int64(binary.LittleEndian.Uint32(meta[8:])))
	if !isValid {
		return nil
	}
	return meta
}

// findSecondBoltMeta searches a file whose first meta page is damaged. The second follows it at the page size of the
// machine that created the file, after nothing but zeros. In a file of format version 2, those offsets can hold the
// bytes of a payer, but only after the B-tree's own.
func findSecondBoltMeta(file io.ReaderAt) []byte {
	const paddingStart = boltPageHeaderBytes + boltMetaBytes
	if meta := readBoltMetaAt(file, 4<<10); meta != nil {
		return meta
	}
	for _, offset := range []int64{16 << 10, 64 << 10} {
		padding := make([]byte, offset-paddingStart)
		if _, err := file.ReadAt(padding, paddingStart); err != nil || slices.Max(padding) != 0 {
			return nil
		}
		if meta := readBoltMetaAt(file, offset); meta != nil {
			return meta
		}
	}
	return nil
}

// readBoltMeta returns the valid meta page with the latest transaction, or nil.
func readBoltMeta(file io.ReaderAt) []byte {
	first := readBoltMetaAt(file, 0)
	if first == nil {
		return findSecondBoltMeta(file)
	}
	second := readBoltMetaAt(file, int64(binary.LittleEndian.Uint32(first[8:])))
	if second != nil && binary.LittleEndian.Uint64(second[48:]) > binary.LittleEndian.Uint64(first[48:]) {
		return second
	}
	return first
}

func isVersion1(file *os.File) bool { return readBoltMeta(file) != nil }

func openBoltFile(file *os.File) *boltFile {
	meta := readBoltMeta(file)
	return &boltFile{
		file: file, pageBytes: int64(binary.LittleEndian.Uint32(meta[8:])), rootBucket: meta[16:32],
		remainingReads:  int64(binary.LittleEndian.Uint64(meta[40:])),
		lastTransaction: binary.LittleEndian.Uint64(meta[48:]),
	}
}

type boltVisitor func(key, value []byte) error

// visitBucket visits the pairs of a bucket in stored order.
func (b *boltFile) visitBucket(bucket []byte, visit boltVisitor) error {
	if len(bucket) < boltBucketBytes {
		return newDamageError("a bucket is missing")
	}
	if root := binary.LittleEndian.Uint64(bucket); root != 0 {
		return b.visitPage(root, 0, visit)
	}
	return b.visitNode(bucket[boltBucketBytes:], 0, visit)
}

func (b *boltFile) visitPage(number uint64, depth int, visit boltVisitor) error {
	header := make([]byte, boltPageHeaderBytes)
	_, err := b.file.ReadAt(header, int64(number)*b.pageBytes)
	byteCount := (int64(binary.LittleEndian.Uint32(header[12:])) + 1) * b.pageBytes
	b.remainingReads--
	if err != nil || binary.LittleEndian.Uint64(header) != number || byteCount > maxBoltNodeBytes ||
		depth > maxBoltDepth || b.remainingReads < 0 {
		return newDamageError("page %d is not readable as part of a bucket", number)
	}
	data := make([]byte, byteCount)
	if _, err := b.file.ReadAt(data, int64(number)*b.pageBytes); err != nil {
		return newDamageError("page %d: %v", number, err)
	}
	return b.visitNode(data, depth, visit)
}

func (b *boltFile) visitNode(data []byte, depth int, visit boltVisitor) (err error) {
	if len(data) < boltPageHeaderBytes {
		return newDamageError("a page has %d bytes", len(data))
	}
	flags, count := binary.LittleEndian.Uint16(data[8:]), int(binary.LittleEndian.Uint16(data[10:]))
	if flags != boltBranchFlag && flags != boltLeafFlag || boltPageHeaderBytes+count*boltElementBytes > len(data) {
		return newDamageError("a page has flags %#x and %d elements", flags, count)
	}
	for index := 0; index < count && err == nil; index++ {
		element := data[boltPageHeaderBytes+index*boltElementBytes:]
		if flags == boltBranchFlag {
			err = b.visitPage(binary.LittleEndian.Uint64(element[8:]), depth+1, visit)
			continue
		}
		keyStart := int64(binary.LittleEndian.Uint32(element[4:]))
		valueStart := keyStart + int64(binary.LittleEndian.Uint32(element[8:]))
		end := valueStart + int64(binary.LittleEndian.Uint32(element[12:]))
		if end > int64(len(element)) {
			return newDamageError("a record extends beyond its page")
		}
		err = visit(element[keyStart:valueStart], element[valueStart:end])
	}
	return err
}
