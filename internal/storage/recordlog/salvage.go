package recordlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// Salvage passes every valid frame of the file at name to visit, also those after damage. It changes nothing.
func Salvage(fs disk.FS, name string, visit Visitor) error {
	data, err := readIntactPages(fs, name)
	if err != nil {
		return err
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
				return err
			}
		}
		offset += max(len(frame), 1)
	}
	return nil
}

// readIntactPages returns the contents of a file, with zeros for each page that the disk cannot read.
func readIntactPages(fs disk.FS, name string) (data []byte, err error) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	data = make([]byte, size)
	offset := int64(0)
	for page := range slices.Chunk(data, pageBytes) {
		if _, err := file.ReadAt(page, offset); disk.IsUnreadable(err) {
			clear(page)
		} else if err != nil {
			return nil, err
		}
		offset += pageBytes
	}
	return data, nil
}

// findSalt returns the salt of the file header, of the first frame or of the end marker, or nil if all are invalid.
// It tries no other offset, since a payload could imitate a frame with a salt of its own.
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
	return nil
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
