package idindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"slices"
	"sort"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// A run file holds one 8-byte entry per record of consecutive segments, sorted: the prefix
// of the key, then the record's ordinal relative to the run. The entry of a superseded record may be a copy of
// the preceding entry; see deduplicator. The file consists of
//
//	pages    pageEntries entries, the page index and a CRC-32C; the last page is padded
//	fences   the first entry of each page
//	filter
//	trailer  version, first and end ordinal, digest of the last segment, CRC-32C from the fences on
//	salt     from version 2 on; the CRC-32C ends with it
const (
	unsaltedRunVersion = 1
	// hashedAliasRunVersion has the entry of a superseded alias record under getHashedAliasPrefix.
	hashedAliasRunVersion = 2
	runVersion            = 3

	ordinalBits  = 27
	prefixBits   = 64 - ordinalBits
	ordinalMask  = 1<<ordinalBits - 1
	pageBytes    = 1024
	pageEntries  = pageBytes/8 - 1
	trailerBytes = 1 + 8 + 8 + len(chain.Hash{}) + 4
	saltBytes    = 8
	runNameForm  = "%016x-%016x"
	// bufferPages is the unit of sequential reads and writes.
	bufferPages = 256
	// syncPages bounds the unsynced data of a large run, which would delay the consensus logs' syncs.
	syncPages = 32 * bufferPages
)

// runSalt is the secret on which the prefixes of a run depend. A search reads a record of every key with its prefix, so
// a signer must not be able to choose keys with one prefix. The salt of version 1 is 0, and its prefix is the start of
// the key.
type runSalt uint64

func (s runSalt) getPrefix(key []byte) uint64 {
	if s == 0 {
		return binary.BigEndian.Uint64(key) >> ordinalBits
	}
	const oddMultiplier = 0x9e3779b97f4a7c15
	return uint64(hashWithSeeds((*Key)(key), uint64(s), bits.ReverseBytes64(uint64(s)*oddMultiplier))) >> ordinalBits
}

// run is an open, immutable run file over the ordinals from first to end-1.
type run struct {
	first, end uint64
	lastDigest chain.Hash
	version    byte
	salt       runSalt
	path       string
	file       disk.File
	metadata   []byte // The file from the fences to the end of the trailer.
	fences     []byte
	filter     filter
}

func newRun(directory string, first, end uint64, lastDigest chain.Hash) *run {
	r := &run{
		first: first, end: end, lastDigest: lastDigest, path: directory + "/" + fmt.Sprintf(runNameForm, first, end),
		version: runVersion,
	}
	// The filter starts on a cache line of the allocation.
	fenceBytes := (r.getPageCount()*8/filterBlockBytes + 1) * filterBlockBytes
	metadataBytes := fenceBytes + getFilterBytes(r.getCount()) + trailerBytes
	r.metadata = make([]byte, metadataBytes, metadataBytes+saltBytes)
	r.fences, r.filter = r.metadata[:fenceBytes], r.metadata[fenceBytes:len(r.metadata)-trailerBytes]
	return r
}

func (r *run) getCount() int { return int(r.end - r.first) }

func (r *run) getPageCount() int { return (r.getCount() + pageEntries - 1) / pageEntries }

func (r *run) getFence(page int) uint64 { return binary.BigEndian.Uint64(r.fences[page*8:]) }

// buildTrailer returns the trailer, and the bytes that follow it.
func (r *run) buildTrailer() (trailer, encodedSalt []byte) {
	var w codec.Writer
	w.PutUint8(r.version)
	if r.version != unsaltedRunVersion {
		encodedSalt = binary.BigEndian.AppendUint64(nil, uint64(r.salt))
	}
	w.PutUint64(r.first)
	w.PutUint64(r.end)
	r.lastDigest.EncodeTo(&w)
	w.PutUint32(crc32.Update(crc32.Checksum(r.metadata[:len(r.metadata)-trailerBytes], checksumTable), checksumTable,
		slices.Concat(w.Buffer, encodedSalt)))
	return w.Buffer, encodedSalt
}

// load opens the file and reads its fences and filter.
func (r *run) load(fs disk.FS) (err error) {
	if r.file, err = fs.Open(r.path); err != nil {
		return err
	}
	offset := int64(r.getPageCount()) * pageBytes
	_, err = r.file.ReadAt(r.metadata, offset)
	stored := r.metadata[len(r.metadata)-trailerBytes:]
	r.version = min(stored[0], runVersion)
	if err == nil && r.version != unsaltedRunVersion {
		var encodedSalt [saltBytes]byte
		_, err = r.file.ReadAt(encodedSalt[:], offset+int64(len(r.metadata)))
		r.salt = runSalt(binary.BigEndian.Uint64(encodedSalt[:]))
	}
	if expected, _ := r.buildTrailer(); err == nil && string(expected) != string(stored) {
		err = &damageError{r.path, "its trailer does not match"}
	}
	if err != nil {
		return errors.Join(err, r.file.Close())
	}
	return nil
}

// readPages fills buffer from firstPage on, verifies it, and appends its entries to entries.
func (r *run) readPages(firstPage int, buffer []byte, entries []uint64) ([]uint64, error) {
	if err := readExactly(r.file, r.path, buffer, int64(firstPage)*pageBytes); err != nil {
		return nil, err
	}
	for page := firstPage; len(buffer) > 0; page, buffer = page+1, buffer[pageBytes:] {
		if binary.BigEndian.Uint32(buffer[pageBytes-8:]) != uint32(page) ||
			binary.BigEndian.Uint32(buffer[pageBytes-4:]) != crc32.Checksum(buffer[:pageBytes-4], checksumTable) {
			return nil, &damageError{r.path, fmt.Sprintf("page %d fails its checksum", page)}
		}
		for index := range min(pageEntries, r.getCount()-page*pageEntries) {
			entries = append(entries, binary.BigEndian.Uint64(buffer[index*8:]))
		}
	}
	return entries, nil
}

func (r *run) getOrdinal(entry uint64) uint64 { return r.first + entry&ordinalMask }

// findLastEntry returns the highest entry that is at most maxEntry. It reads at most one page.
func (r *run) findLastEntry(maxEntry uint64, pageBuffer []byte) (entry uint64, found bool, err error) {
	page := sort.Search(r.getPageCount(), func(page int) bool { return r.getFence(page) > maxEntry }) - 1
	if page < 0 {
		return 0, false, nil
	}
	var entryBuffer [pageEntries]uint64
	entries, err := r.readPages(page, pageBuffer, entryBuffer[:0])
	for _, entry := range slices.Backward(entries) {
		if entry <= maxEntry {
			return entry, true, nil
		}
	}
	return 0, false, err
}

// write creates the file from readEntries.
func (r *run) write(fs disk.FS, readEntries entryReader) (err error) {
	if r.file, err = fs.Create(r.path + disk.TemporarySuffix); err != nil {
		return err
	}
	if err = r.writeContents(readEntries); err == nil {
		// The directory is not synced: a run that a power loss removes is rebuilt.
		err = fs.Rename(r.path+disk.TemporarySuffix, r.path)
	}
	if err != nil {
		_ = fs.Remove(r.path + disk.TemporarySuffix) // On a full disk it holds the space that a restart needs.
		return errors.Join(err, r.file.Close())
	}
	return nil
}

func (r *run) writeContents(readEntries entryReader) error {
	pageCount := r.getPageCount()
	buffer, entryBuffer := make([]byte, 0, min(pageCount, bufferPages)*pageBytes), make([]uint64, pageEntries)
	for page := range pageCount {
		entries := entryBuffer[:min(pageEntries, r.getCount()-page*pageEntries)]
		if err := readEntries(entries); err != nil {
			return err
		}
		buffer = r.appendPage(buffer, page, entries)
		if len(buffer) < cap(buffer) && page+1 < pageCount {
			continue
		}
		_, err := r.file.WriteAt(buffer, int64(page+1)*pageBytes-int64(len(buffer)))
		if buffer = buffer[:0]; err == nil && (page+1)%syncPages == 0 {
			err = r.file.Sync()
		}
		if err != nil {
			return err
		}
	}
	trailer, encodedSalt := r.buildTrailer()
	copy(r.metadata[len(r.metadata)-trailerBytes:], trailer)
	if _, err := r.file.WriteAt(append(r.metadata, encodedSalt...), int64(pageCount)*pageBytes); err != nil {
		return err
	}
	return r.file.Sync()
}

func (r *run) appendPage(buffer []byte, page int, entries []uint64) []byte {
	start := len(buffer)
	binary.BigEndian.PutUint64(r.fences[page*8:], entries[0])
	for _, entry := range entries {
		buffer = binary.BigEndian.AppendUint64(buffer, entry)
		r.filter.add(entry >> ordinalBits)
	}
	buffer = append(buffer, make([]byte, (pageEntries-len(entries))*8)...)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(page))
	return binary.BigEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], checksumTable))
}
