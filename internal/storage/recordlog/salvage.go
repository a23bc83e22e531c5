package recordlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// Salvage passes every valid frame of the file at name to visit, also those after damage. It changes nothing.
// isComplete is false if a page was unreadable or the salt is unknown, so that the file may hold further frames.
func Salvage(fs disk.FS, name string, visit Visitor) (isComplete bool, err error) {
	data, hasUnreadablePage, err := ReadIntactPages(fs, name)
	if err != nil {
		return false, err
	}
	salt := findSalt(data)
	for offset := FirstFrameOffset; salt != nil && offset < len(data); {
		distance := bytes.Index(data[offset:], salt)
		if distance < 0 {
			break
		}
		offset += distance
		frame := findFrame(data, offset)
		if len(frame) > FrameHeaderBytes {
			if err := visit(int64(offset), frame); err != nil {
				return false, err
			}
		}
		offset += max(len(frame), 1)
	}
	return salt != nil && !hasUnreadablePage, nil
}

// ReadIntactPages returns the contents of a file, with zeros for each page that the disk cannot read.
func ReadIntactPages(fs disk.FS, name string) (data []byte, hasUnreadablePage bool, err error) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, false, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.GetSize()
	if err != nil {
		return nil, false, err
	}
	data = make([]byte, size)
	offset := int64(0)
	for page := range slices.Chunk(data, disk.PageBytes) {
		if _, err := file.ReadAt(page, offset); disk.IsUnreadable(err) {
			clear(page)
			hasUnreadablePage = true
		} else if err != nil {
			return nil, false, err
		}
		offset += disk.PageBytes
	}
	return data, hasUnreadablePage, nil
}

// findSalt returns the salt of the file header, of the first frame or of the end marker, or else that of
// findCommonSalt.
func findSalt(data []byte) []byte {
	if len(data) < fileHeaderBytes {
		return nil
	}
	if salt, err := decodeFileHeader("", data[:fileHeaderBytes]); err == nil {
		return binary.BigEndian.AppendUint64(nil, salt)
	}
	// The checksum of the end marker may end in zeros, like the padding after it.
	markerOffset := len(bytes.TrimRight(data, "\x00")) - FrameHeaderBytes
	for _, offset := range []int{FirstFrameOffset, markerOffset, markerOffset + 1, markerOffset + 2, markerOffset + 3} {
		if offset >= FirstFrameOffset && findFrame(data, offset) != nil {
			return data[offset : offset+8]
		}
	}
	return findCommonSalt(data)
}

// findCommonSalt returns the salt of all valid frames that lie in no other one. The payload of a damaged frame could
// imitate a frame with a salt of its own, so the result is nil if two salts occur.
func findCommonSalt(data []byte) (salt []byte) {
	for offset := FirstFrameOffset; offset+FrameHeaderBytes <= len(data); {
		var frame []byte
		if isFrameHeader(data[offset:], binary.BigEndian.Uint64(data[offset:]), int64(offset)) {
			frame = findFrame(data, offset)
		}
		if frame != nil {
			if salt != nil && !bytes.HasPrefix(frame, salt) {
				return nil
			}
			salt = data[offset : offset+8]
		}
		offset += max(len(frame), 1)
	}
	return salt
}

// findFrame returns the frame at offset if it is valid under the salt with which it starts, and otherwise nil.
func findFrame(data []byte, offset int) []byte {
	if offset+FrameHeaderBytes > len(data) {
		return nil
	}
	frame, _ := readFrame(bytes.NewReader(data), binary.BigEndian.Uint64(data[offset:]), nil, int64(offset),
		int64(len(data)))
	return frame
}
