// Package recordlog is the append-only file format of the block log and the signing log.
//
// Each Append writes one checksummed frame and syncs it before the next one is written, so only the
// last frame can be torn. After the sync it writes an empty frame, the end marker, which the next
// Append overwrites. A valid frame header anywhere after an invalid frame therefore proves that the
// invalid frame had been synced: that is damage. Without one it is a torn tail.
package recordlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// ErrDamaged means that synced data is no longer valid.
var ErrDamaged = errors.New("damaged")

// FirstFrameOffset is the offset of the frame that Create writes.
const FirstFrameOffset = fileHeaderBytes

// A sync that changes the file size also commits the file system's journal, which takes twice as long.
// An Append that extends the file therefore adds zeros for the next ones: a quarter of the size, in
// whole pages, up to maxPaddingBytes.
const maxPaddingBytes = 64 << 10

// minDirectBytes is the frame size from which the page cache costs more than a write of its own. See
// journal/decisions/storage/block-log-writes.md.
const minDirectBytes = 256 << 10

var padding [maxPaddingBytes]byte

// Log is an open file. It is not safe for concurrent use. After any error the caller must stop
// appending: a later sync can succeed without covering the failed write.
type Log struct {
	name string
	file disk.File
	salt uint64
	// endOffset follows the last valid frame, which starts at lastFrameOffset.
	endOffset, lastFrameOffset int64
	hasEndMarker               bool
	// paddedSize is the file size after the last Append that added zeros.
	paddedSize int64
}

// Create atomically and durably replaces the file at name with a log that holds frame, which
// NewFrame allocated.
func Create(fs disk.FS, name string, salt uint64, frame []byte) (*Log, error) {
	return CreateBound(fs, name, salt, func(disk.Identity) []byte { return frame })
}

// CreateBound is Create with a frame that depends on the identity of the new file.
func CreateBound(fs disk.FS, name string, salt uint64, buildFrame func(disk.Identity) []byte) (*Log, error) {
	log := &Log{name: name, salt: salt}
	err := disk.ReplaceFileFunc(fs, name, func(file disk.File) error {
		identity, err := file.GetIdentity()
		if err != nil {
			return err
		}
		frame := buildFrame(identity)
		log.endOffset = int64(FirstFrameOffset + len(frame))
		_, err = file.WriteAt(slices.Concat(encodeFileHeader(salt), fillFrameHeader(frame, salt, FirstFrameOffset),
			log.buildEndMarker()), 0)
		return err
	})
	if err == nil {
		log.file, err = fs.Open(name)
	}
	if err != nil {
		return nil, err
	}
	return log, nil
}

// Open opens the file at name without modifying it. Call Scan and then Recover before Append.
func Open(fs disk.FS, name string) (*Log, error) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	log := &Log{name: name, file: file, endOffset: FirstFrameOffset}
	header := make([]byte, fileHeaderBytes)
	if _, err = file.ReadAt(header, 0); err == nil || errors.Is(err, io.EOF) {
		log.salt, err = decodeFileHeader(name, header)
	}
	if err != nil {
		return nil, errors.Join(ClassifyReadError(name, err), file.Close())
	}
	return log, nil
}

// ClassifyReadError returns the error of a read of the file at name, which wraps ErrDamaged if the bytes are lost.
func ClassifyReadError(name string, err error) error {
	if disk.IsUnreadable(err) {
		return fmt.Errorf("%s is %w: %w", name, ErrDamaged, err)
	}
	return err
}

// Visitor receives a frame, header included, that is valid only during the call. Its error ends the
// scan before that frame.
type Visitor func(frameOffset int64, frame []byte) error

// Scan passes each valid frame to visit. It returns nil at the end of the log or at a torn tail, and
// an error that wraps ErrDamaged at damage.
func (l *Log) Scan(visit Visitor) error {
	size, err := l.file.GetSize()
	if err != nil {
		return err
	}
	var frame []byte
	for {
		if frame, err = readFrame(l.file, l.salt, frame, l.endOffset, size); err != nil {
			return ClassifyReadError(l.name, err)
		}
		if len(frame) <= FrameHeaderBytes {
			break
		}
		if err := visit(l.endOffset, frame); err != nil {
			l.hasEndMarker = true // The last frame was synced, since this one follows it.
			return fmt.Errorf("%s, frame at byte %d: %w", l.name, l.endOffset, err)
		}
		l.lastFrameOffset, l.endOffset = l.endOffset, l.endOffset+int64(len(frame))
	}
	l.hasEndMarker = len(frame) == FrameHeaderBytes
	isFollowed, err := l.hasFrameHeader(l.endOffset+1, size)
	if err == nil && (isFollowed || !l.HasFrames()) {
		return l.newDamageError(l.endOffset)
	}
	return ClassifyReadError(l.name, err)
}

// ReadFirstFrame returns the frame that Create wrote, header included.
func (l *Log) ReadFirstFrame() ([]byte, error) {
	size, err := l.file.GetSize()
	if err != nil {
		return nil, err
	}
	frame, err := readFrame(l.file, l.salt, nil, FirstFrameOffset, size)
	if err == nil && frame == nil {
		err = l.newDamageError(FirstFrameOffset)
	}
	return frame, ClassifyReadError(l.name, err)
}

func (l *Log) newDamageError(offset int64) error {
	return fmt.Errorf("%s is %w: the synced frame at byte %d is invalid", l.name, ErrDamaged, offset)
}

// readFrame reads the frame at offset into buffer. It returns nil if the frame is invalid.
func readFrame(file io.ReaderAt, salt uint64, buffer []byte, offset, fileSize int64) ([]byte, error) {
	if offset+FrameHeaderBytes > fileSize {
		return nil, nil
	}
	frame := slices.Grow(buffer[:0], FrameHeaderBytes)[:FrameHeaderBytes]
	if _, err := file.ReadAt(frame, offset); err != nil {
		return nil, err
	}
	length := int64(binary.BigEndian.Uint32(frame[8:]))
	if !isFrameHeader(frame, salt, offset) || offset+FrameHeaderBytes+length > fileSize {
		return nil, nil
	}
	frame = slices.Grow(frame, int(length))[:FrameHeaderBytes+length]
	if _, err := file.ReadAt(frame[FrameHeaderBytes:], offset+FrameHeaderBytes); err != nil {
		return nil, err
	}
	if ComputeChecksum(frame[FrameHeaderBytes:]) != binary.BigEndian.Uint32(frame[12:]) {
		return nil, nil
	}
	return frame, nil
}

// hasFrameHeader reports whether a valid frame header starts at or after offset.
func (l *Log) hasFrameHeader(offset, fileSize int64) (bool, error) {
	const chunkBytes = 1 << 20
	salt := binary.BigEndian.AppendUint64(nil, l.salt)
	for ; offset+FrameHeaderBytes <= fileSize; offset += chunkBytes {
		chunk := make([]byte, min(chunkBytes+FrameHeaderBytes, fileSize-offset))
		if _, err := l.file.ReadAt(chunk, offset); err != nil {
			return false, err
		}
		for start := 0; ; start++ {
			distance := bytes.Index(chunk[start:], salt)
			if start += distance; distance < 0 || start+FrameHeaderBytes > len(chunk) {
				break
			}
			if isFrameHeader(chunk[start:], l.salt, offset+int64(start)) {
				return true, nil
			}
		}
	}
	return false, nil
}

// HasFrames reports whether Scan accepted at least one frame.
func (l *Log) HasFrames() bool { return l.endOffset > FirstFrameOffset }

// Recover cuts the file after the last frame that Scan accepted, and makes it durable. A last frame
// without an end marker is written again first: if its sync failed in an earlier process, Linux
// still returns it from the page cache, but no later sync writes it.
func (l *Log) Recover() error {
	if !l.hasEndMarker {
		frame := make([]byte, l.endOffset-l.lastFrameOffset)
		if _, err := l.file.ReadAt(frame, l.lastFrameOffset); err != nil {
			return err
		}
		if _, err := l.file.WriteAt(frame, l.lastFrameOffset); err != nil {
			return err
		}
	}
	if err := l.file.Truncate(l.endOffset); err != nil {
		return err
	}
	return l.syncAndMark()
}

// Append writes and syncs frame, which has space for its header and then a payload, at GetSize. knownRanges are ascending
// and disjoint parts of the payload. A large frame is written faster if disk.AlignBuffer has aligned it.
func (l *Log) Append(frame []byte, knownRanges ...ChecksummedRange) error {
	if length := len(frame) - FrameHeaderBytes; length < 1 || length > maxPayloadBytes {
		return fmt.Errorf("frame payload for %s has %d bytes; expected 1 to %d", l.name, length, maxPayloadBytes)
	}
	if err := l.writeFrame(fillFrameHeader(frame, l.salt, l.endOffset, knownRanges...)); err != nil {
		return err
	}
	l.endOffset += int64(len(frame))
	if length := min(l.endOffset/4/disk.PageBytes*disk.PageBytes, maxPaddingBytes); length > 0 &&
		l.endOffset+FrameHeaderBytes > l.paddedSize {
		if _, err := l.file.WriteAt(padding[:length], l.endOffset); err != nil {
			return err
		}
		l.paddedSize = l.endOffset + length
	}
	return l.syncAndMark()
}

// writeFrame bypasses the page cache for the whole pages of a large frame. No direct write covers a synced frame's page.
func (l *Log) writeFrame(frame []byte) error {
	if len(frame) < minDirectBytes {
		_, err := l.file.WriteAt(frame, l.endOffset)
		return err
	}
	directStart := disk.PageBytes - l.endOffset%disk.PageBytes
	directEnd := int64(len(frame)) - (l.endOffset+int64(len(frame)))%disk.PageBytes
	if _, err := l.file.WriteAt(frame[:directStart], l.endOffset); err != nil {
		return err
	}
	if _, err := l.file.WriteDirectAt(frame[directStart:directEnd], l.endOffset+directStart); err != nil {
		return err
	}
	_, err := l.file.WriteAt(frame[directEnd:], l.endOffset+directEnd)
	return err
}

func (l *Log) syncAndMark() error {
	if err := l.file.Sync(); err != nil {
		return err
	}
	_, err := l.file.WriteAt(l.buildEndMarker(), l.endOffset)
	return err
}

func (l *Log) buildEndMarker() []byte { return fillFrameHeader(NewFrame(0), l.salt, l.endOffset) }

// GetSize returns the offset of the next frame.
func (l *Log) GetSize() int64 { return l.endOffset }

// GetIdentity returns the identity of the file.
func (l *Log) GetIdentity() (disk.Identity, error) { return l.file.GetIdentity() }

// Close closes the file. It accepts a nil Log.
func (l *Log) Close() error {
	if l == nil {
		return nil
	}
	return l.file.Close()
}
