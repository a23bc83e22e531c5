package blocklog

import (
	"encoding/binary"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// maxRetainedFrameBytes bounds the buffer that a segment keeps between appends.
const maxRetainedFrameBytes = 16 << 20

// segment is an open segment file with the state that its frames produce.
type segment struct {
	firstHeight uint64
	log         *recordlog.Log
	start       segmentStart
	commits     []location // Of each height from firstHeight, or zero if lost. Only appended to, so readers share it.
	tentative   []tentativeBlock
	// frameBuffer is the memory that the next append reuses.
	frameBuffer []byte
}

func createSegment(fs disk.FS, salt, firstHeight uint64, start segmentStart) (*segment, error) {
	log, err := recordlog.Create(fs, getSegmentPath(firstHeight), salt, buildFrame(start))
	return &segment{firstHeight: firstHeight, log: log, start: start, tentative: slices.Clone(start.inherited)}, err
}

func (s *segment) getNextHeight() uint64 { return s.firstHeight + uint64(len(s.commits)) }

func (s *segment) addCommit(commit location) {
	s.commits = append(s.commits, commit)
	s.tentative = slices.DeleteFunc(s.tentative, func(block tentativeBlock) bool {
		return block.height < s.getNextHeight()
	})
}

// addTentativeBlock replaces an earlier copy, since a block is stored again if that copy was damaged or unreadable.
func (s *segment) addTentativeBlock(added tentativeBlock) {
	s.tentative = slices.DeleteFunc(s.tentative, func(block tentativeBlock) bool { return block.hash == added.hash })
	s.tentative = append(s.tentative, added)
}

// frameWriter builds the frame of one append.
type frameWriter struct {
	codec.Writer
	bodies []recordlog.ChecksummedRange
}

// beginFrame returns a frame without a payload, aligned for the end of the log.
func (s *segment) beginFrame(records []pendingRecord) *frameWriter {
	capacity := disk.PageBytes + recordlog.FrameHeaderBytes
	for _, record := range records {
		capacity += record.estimateBytes()
	}
	buffer := s.frameBuffer
	if len(buffer) < capacity {
		buffer = make([]byte, capacity+capacity/4)
	}
	if len(buffer) <= maxRetainedFrameBytes {
		s.frameBuffer = buffer
	}
	frame := disk.AlignBuffer(buffer, s.log.GetSize())[:recordlog.FrameHeaderBytes]
	return &frameWriter{Writer: codec.Writer{Buffer: frame}}
}

// appendRecords writes and syncs records as one frame.
func (s *segment) appendRecords(records []pendingRecord) error {
	w := s.beginFrame(records)
	for _, record := range records {
		if record.commit == nil {
			body := s.appendRecord(w, recordBlock, record, func() { record.block.EncodeTo(&w.Writer) })
			s.addTentativeBlock(tentativeBlock{record.block.Header.Height, record.hash, body})
			continue
		}
		index := slices.IndexFunc(s.tentative, func(block tentativeBlock) bool { return block.hash == record.hash })
		s.addCommit(s.appendRecord(w, recordCommit, record, func() {
			appendCommitBody(&w.Writer, record.commit, s.tentative[index].location)
		}))
	}
	return s.log.Append(w.Buffer, w.bodies...)
}

func (s *segment) appendRecord(w *frameWriter, kind uint8, record pendingRecord, appendBody func()) location {
	w.PutUint8(kind)
	w.PutUint64(record.block.Header.Height)
	record.hash.EncodeTo(&w.Writer)
	w.PutUint32(0)
	bodyOffset := len(w.Buffer)
	appendBody()
	body := newLocation(s.firstHeight, s.log.GetSize()+int64(bodyOffset), w.Buffer[bodyOffset:])
	binary.BigEndian.PutUint32(w.Buffer[bodyOffset-4:], body.length)
	w.bodies = append(w.bodies, recordlog.ChecksummedRange{Start: bodyOffset, End: len(w.Buffer), Checksum: body.checksum})
	return body
}

// replayFrame applies a stored frame, wholly or not at all. isSalvage means that earlier frames may be lost.
func (s *segment) replayFrame(frameOffset int64, frame []byte, isSalvage bool) (err error) {
	if frameOffset == recordlog.FirstFrameOffset {
		s.start, err = decodeSegmentStart(frame)
		s.tentative = slices.Clone(s.start.inherited)
		return err
	}
	next := *s
	next.tentative = slices.Clone(s.tentative)
	r := codec.NewReader(frame)
	r.ReadFixed(recordlog.FrameHeaderBytes)
	for r.CountRemainingBytes() > 0 {
		kind, height, hash, body := r.ReadUint8(), r.ReadUint64(), chain.ReadHash(r), r.ReadBytes32()
		// The bytes before the frame bound the number of lost commits.
		for isSalvage && kind == recordCommit && height > next.getNextHeight() && len(next.commits) < int(frameOffset) {
			next.addCommit(location{})
		}
		if kind != recordBlock && (kind != recordCommit || height != next.getNextHeight()) {
			r.Fail("record has kind %d and height %d; the next commit is at height %d",
				kind, height, next.getNextHeight())
		}
		if r.GetError() != nil {
			return r.GetError()
		}
		bodyLocation := newLocation(s.firstHeight, frameOffset+int64(r.GetOffset()-len(body)), body)
		if kind == recordBlock {
			next.addTentativeBlock(tentativeBlock{height, hash, bodyLocation})
			continue
		}
		next.addCommit(bodyLocation)
	}
	*s = next
	return nil
}

// salvageSegment returns the state that all valid frames of the file at name produce. Its log is not open.
// isComplete is that of recordlog.Salvage.
func salvageSegment(fs disk.FS, name string, firstHeight uint64) (salvaged *segment, isComplete bool, err error) {
	salvaged = &segment{firstHeight: firstHeight}
	isComplete, err = recordlog.Salvage(fs, name, func(frameOffset int64, frame []byte) error {
		return salvaged.replayFrame(frameOffset, frame, true)
	})
	return salvaged, isComplete, err
}
