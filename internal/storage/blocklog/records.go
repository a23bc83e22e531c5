package blocklog

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// The record kinds. Every frame of a segment but the first holds a sequence of records: a kind, a
// height, a block hash and a length-prefixed body. The files have these layouts, with big-endian integers:
//
//	location     segment u64 | offset u64 | length u32 | checksum u32
//	first frame  chain ID | is_first u8 | list of (height u64 | block hash | location)
//	commit body  height u64 | location of the block | certificate bytes | list of results
//	index        version u8 = 1 | one location of a commit body per height, or zeros if its frame is lost
//	extent       version u8 = 1 | one location per height, with the height as its segment | a StoredBlock per height
//	epoch copy   each frame is a list of epoch changes
const (
	recordBlock  = 1 // The body is an encoded chain.Block.
	recordCommit = 2 // The body is a commitBody.

	locationBytes  = 24
	tentativeBytes = 40 + locationBytes
)

// location addresses a record's body. Its checksum lets a read skip the rest of the frame.
type location struct {
	segment  uint64 // A segment is named by the height of its first commit.
	offset   int64
	length   uint32
	checksum uint32
}

func newLocation(segment uint64, offset int64, body []byte) location {
	return location{segment, offset, uint32(len(body)), recordlog.ComputeChecksum(body)}
}

func (l location) EncodeTo(w *codec.Writer) {
	w.PutUint64(l.segment)
	w.PutInt64(l.offset)
	w.PutUint32(l.length)
	w.PutUint32(l.checksum)
}

func readLocation(r *codec.Reader) location {
	l := location{r.ReadUint64(), r.ReadInt64(), r.ReadUint32(), r.ReadUint32()}
	if l.offset < 0 || l.length > 8*chain.MaxBlockBytesLimit {
		r.Fail("location has offset %d and length %d", l.offset, l.length)
	}
	return l
}

func getSegmentPath(segment uint64) string {
	return fmt.Sprintf("%s/%020d%s", Directory, segment, segmentSuffix)
}

func getIndexPath(segment uint64) string {
	return fmt.Sprintf("%s/%020d%s", Directory, segment, indexSuffix)
}

// readRange reads bytes that must exist, so a missing or short file is damage.
func readRange(fs disk.FS, name string, offset int64, length uint32) ([]byte, error) {
	data := make([]byte, length)
	file, err := fs.Open(name)
	if err == nil {
		_, err = file.ReadAt(data, offset)
		err = errors.Join(err, file.Close())
	}
	if errors.Is(err, iofs.ErrNotExist) || errors.Is(err, io.EOF) {
		err = fmt.Errorf("%s is %w: read %d bytes at byte %d: %w", name, ErrDamaged, length, offset, err)
	}
	return data, recordlog.ClassifyReadError(name, err)
}

func (l location) readBody(fs disk.FS) ([]byte, error) {
	return l.readFrom(fs, getSegmentPath(l.segment))
}

func (l location) readFrom(fs disk.FS, name string) ([]byte, error) {
	body, err := readRange(fs, name, l.offset, l.length)
	if err == nil && recordlog.ComputeChecksum(body) != l.checksum {
		err = fmt.Errorf("%s is %w: checksum mismatch in %d bytes at byte %d", name, ErrDamaged, l.length, l.offset)
	}
	return body, err
}

// commitBody refers to the record of its block, so that the block's bytes are written once.
type commitBody struct {
	height      uint64
	block       location
	certificate []byte
	results     []byte
}

func appendCommitBody(w *codec.Writer, block *chain.CommittedBlock, blockLocation location) {
	w.PutUint64(block.Header.Height)
	blockLocation.EncodeTo(w)
	w.PutBytes32(codec.Encode(block.Certificate))
	codec.PutList(w, block.Results)
}

func readCommitBody(r *codec.Reader) commitBody {
	return commitBody{r.ReadUint64(), readLocation(r), r.ReadBytes32(), r.ReadFixed(r.CountRemainingBytes())}
}

// tentativeBlock is a stored block above the last commit.
type tentativeBlock struct {
	height   uint64
	hash     chain.Hash
	location location
}

func (t tentativeBlock) EncodeTo(w *codec.Writer) {
	w.PutUint64(t.height)
	t.hash.EncodeTo(w)
	t.location.EncodeTo(w)
}

func readTentativeBlock(r *codec.Reader) tentativeBlock {
	return tentativeBlock{r.ReadUint64(), chain.ReadHash(r), readLocation(r)}
}

// segmentStart is the first frame of a segment.
type segmentStart struct {
	chainID chain.Hash
	// isFirst is set if the segment continues no other, which makes all earlier segments obsolete.
	isFirst bool
	// inherited lists the blocks in earlier segments that were tentative when this one started.
	inherited []tentativeBlock
}

func (s segmentStart) EncodeTo(w *codec.Writer) {
	s.chainID.EncodeTo(w)
	w.PutBool(s.isFirst)
	codec.PutList(w, s.inherited)
}

func decodeSegmentStart(frame []byte) (segmentStart, error) {
	return codec.Decode(frame[recordlog.FrameHeaderBytes:], func(r *codec.Reader) segmentStart {
		return segmentStart{chain.ReadHash(r), r.ReadBool(), codec.ReadList(r, tentativeBytes, readTentativeBlock)}
	})
}

func readSegmentStart(fs disk.FS, segment uint64) (segmentStart, error) {
	log, err := recordlog.Open(fs, getSegmentPath(segment))
	if err != nil {
		return segmentStart{}, err
	}
	frame, err := log.ReadFirstFrame()
	if err = errors.Join(err, log.Close()); err != nil {
		return segmentStart{}, err
	}
	return decodeSegmentStart(frame)
}

// readBase returns the lowest height from which no block depends on a segment before segment.
func readBase(fs disk.FS, segment uint64) (uint64, error) {
	start, err := readSegmentStart(fs, segment)
	base := segment
	for _, block := range start.inherited {
		base = max(base, block.height+1)
	}
	return base, err
}

func buildFrame(value codec.Encoder) []byte {
	w := codec.Writer{Buffer: recordlog.NewFrame(0)}
	value.EncodeTo(&w)
	return w.Buffer
}
