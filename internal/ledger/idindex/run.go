package idindex

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"runtime"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// A run file holds one entry per record of consecutive segments, sorted. The entry of a superseded record may be a
// copy of the preceding entry; see deduplicator. The file consists of
//
//	pages    entries, the page index and a CRC-32C; the last page is padded
//	fences   the first entry of each page
//	filter
//	trailer  version, first and end ordinal, digest of the last segment, CRC-32C from the fences on
//	salt     from version 2 on; the CRC-32C ends with it
const (
	unsaltedRunVersion = 1
	// hashedAliasRunVersion has the entry of a superseded alias record under hashAliasRecord.
	hashedAliasRunVersion = 2
	// narrowRunVersion is the last with narrowLayout.
	narrowRunVersion = 3
	runVersion       = 4

	trailerBytes = 1 + 8 + 8 + len(chain.Hash{}) + 4
	saltBytes    = 8
	runNameForm  = "%016x-%016x"
	// bufferBytes is the unit of sequential reads and writes.
	bufferBytes = 256 << 10
	// syncBytes bounds the unsynced data of a large run, which would delay the consensus logs' syncs.
	syncBytes = 32 * bufferBytes
)

// runSalt is the secret on which the prefixes of a run depend. A search reads a record of every key with its prefix, so
// a signer must not be able to choose keys with one prefix. The salt of version 1 is 0, and its prefix is the start of
// the key.
type runSalt uint64

func (s runSalt) hashKey(key []byte) uint64 {
	if s == 0 {
		return binary.BigEndian.Uint64(key)
	}
	const oddMultiplier = 0x9e3779b97f4a7c15
	return uint64(hashWithSeeds((*Key)(key), uint64(s), bits.ReverseBytes64(uint64(s)*oddMultiplier)))
}

// runFormat is what runs must share to merge.
type runFormat struct {
	version byte
	salt    runSalt
	runLayout
}

func newRunFormat(version byte, salt runSalt) runFormat {
	if version <= narrowRunVersion {
		return runFormat{version, salt, narrowLayout}
	}
	return runFormat{version, salt, wideLayout}
}

func (f *runFormat) computePrefix(key []byte) uint64 { return f.getPrefix(f.salt.hashKey(key)) }

// run is an open, immutable run file over the ordinals from first to end-1.
type run struct {
	runFormat
	first, end uint64
	lastDigest chain.Hash
	path       string
	file       disk.File
	// memory holds fences and filter, and is the file from the end of the pages to the trailer.
	memory *runMemory
	fences []byte
	filter filter
}

func newRun(directory string, format runFormat, first, end uint64, lastDigest chain.Hash) *run {
	return &run{runFormat: format, first: first, end: end, lastDigest: lastDigest, path: getRunPath(directory, first, end)}
}

func getRunPath(directory string, first, end uint64) string {
	return directory + "/" + fmt.Sprintf(runNameForm, first, end)
}

func (r *run) getCount() int { return int(r.end - r.first) }

func (r *run) getPageCount() int { return (r.getCount() + r.getPageEntries() - 1) / r.getPageEntries() }

func (r *run) getPageOffset(page int) int64 { return int64(page) * int64(r.pageBytes) }

func (r *run) countPageEntries(page int) int {
	return min(r.getPageEntries(), r.getCount()-page*r.getPageEntries())
}

func (r *run) getOrdinal(e entry) uint64 { return r.first + e.offset }

func (r *run) allocateMemory() (err error) {
	// The filter starts on a cache line of the allocation.
	fenceBytes := (r.getPageCount()*r.getEntryBytes()/filterBlockBytes + 1) * filterBlockBytes
	if r.memory, err = allocateRunMemory(fenceBytes + getFilterBytes(r.getCount())); err == nil {
		r.fences, r.filter = r.memory.data[:fenceBytes], r.memory.data[fenceBytes:]
	}
	return err
}

// buildTrailer returns the trailer and the salt.
func (r *run) buildTrailer() []byte {
	var w codec.Writer
	var encodedSalt []byte
	w.PutUint8(r.version)
	if r.version != unsaltedRunVersion {
		encodedSalt = binary.BigEndian.AppendUint64(nil, uint64(r.salt))
	}
	w.PutUint64(r.first)
	w.PutUint64(r.end)
	r.lastDigest.EncodeTo(&w)
	w.PutUint32(crc32.Update(crc32.Checksum(r.memory.data, checksumTable), checksumTable,
		slices.Concat(w.Buffer, encodedSalt)))
	runtime.KeepAlive(r)
	return append(w.Buffer, encodedSalt...)
}

// load opens the file and reads its format, fences and filter. The position of the version depends on the layout.
func (r *run) load(fs disk.FS) (err error) {
	if r.file, err = fs.Open(r.path); err != nil {
		return err
	}
	if err = r.readMetadata(wideLayout); err == nil || r.readMetadata(narrowLayout) == nil {
		return nil
	}
	return errors.Join(err, r.file.Close())
}

func (r *run) readMetadata(layout runLayout) error {
	r.runLayout = layout
	if err := r.allocateMemory(); err != nil {
		return err
	}
	offset := r.getPageOffset(r.getPageCount())
	trailerOffset, stored := offset+int64(len(r.memory.data)), make([]byte, trailerBytes, trailerBytes+saltBytes)
	if err := readExactly(r.file, r.path, stored, trailerOffset); err != nil {
		return err
	}
	var salt runSalt
	if stored[0] != unsaltedRunVersion {
		stored = stored[:cap(stored)]
		if err := readExactly(r.file, r.path, stored, trailerOffset); err != nil {
			return err
		}
		salt = runSalt(binary.BigEndian.Uint64(stored[trailerBytes:]))
	}
	r.runFormat = newRunFormat(min(stored[0], runVersion), salt)
	if err := readExactly(r.file, r.path, r.memory.data, offset); err != nil {
		return err
	}
	if r.runLayout != layout || string(r.buildTrailer()) != string(stored) {
		return &damageError{r.path, "its trailer does not match"}
	}
	return nil
}

// readPages fills buffer from firstPage on, and verifies it.
func (r *run) readPages(firstPage int, buffer []byte) error {
	if err := readExactly(r.file, r.path, buffer, r.getPageOffset(firstPage)); err != nil {
		return err
	}
	for page, size := firstPage, r.pageBytes; len(buffer) > 0; page, buffer = page+1, buffer[size:] {
		if binary.BigEndian.Uint32(buffer[size-8:]) != uint32(page) ||
			binary.BigEndian.Uint32(buffer[size-4:]) != crc32.Checksum(buffer[:size-4], checksumTable) {
			return &damageError{r.path, fmt.Sprintf("page %d fails its checksum", page)}
		}
	}
	return nil
}

// findPage returns the page with the highest entry that is at most limit, or -1.
func (r *run) findPage(limit entry) int {
	defer runtime.KeepAlive(r)
	return r.findLastEntry(r.fences, r.getPageCount(), limit)
}

// write creates the file from readEntries.
func (r *run) write(fs disk.FS, readEntries entryReader) (err error) {
	if err = r.allocateMemory(); err != nil {
		return err
	}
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
	pageCount, writer := r.getPageCount(), sequentialWriter{file: r.file}
	buffer := make([]byte, 0, min(pageCount*r.pageBytes, bufferBytes))
	entryBuffer := make([]entry, r.countPageEntries(0))
	for page := range pageCount {
		entries := entryBuffer[:r.countPageEntries(page)]
		if err := readEntries(entries); err != nil {
			return err
		}
		if buffer = r.appendPage(buffer, page, entries); len(buffer) == cap(buffer) || page+1 == pageCount {
			if err := writer.writeBytes(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
	for data := range slices.Chunk(r.memory.data, syncBytes) {
		if err := writer.writeBytes(data); err != nil {
			return err
		}
	}
	if err := writer.writeBytes(r.buildTrailer()); err != nil {
		return err
	}
	return r.file.Sync()
}

func (r *run) appendPage(buffer []byte, page int, entries []entry) []byte {
	layout, entryBytes, keyFilter := r.runLayout, r.getEntryBytes(), r.filter
	data := buffer[len(buffer):][:r.pageBytes]
	layout.putEntry(r.fences[page*entryBytes:], entries[0])
	for index, e := range entries {
		layout.putEntry(data[index*entryBytes:], e)
		keyFilter.add(layout.buildProbe(e.prefix))
	}
	clear(data[len(entries)*entryBytes:])
	binary.BigEndian.PutUint32(data[len(data)-8:], uint32(page))
	binary.BigEndian.PutUint32(data[len(data)-4:], crc32.Checksum(data[:len(data)-4], checksumTable))
	return buffer[:len(buffer)+len(data)]
}

// sequentialWriter appends to a new file, and syncs it after every syncBytes.
type sequentialWriter struct {
	file               disk.File
	offset, syncedSize int64
}

func (w *sequentialWriter) writeBytes(data []byte) error {
	_, err := w.file.WriteAt(data, w.offset)
	if w.offset += int64(len(data)); err != nil || w.offset-w.syncedSize < syncBytes {
		return err
	}
	w.syncedSize = w.offset
	return w.file.Sync()
}
