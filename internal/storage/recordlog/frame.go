package recordlog

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
)

const (
	// FrameHeaderBytes is the size of a frame header: salt (8), payload length (4), payload checksum
	// (4), and a checksum (4) of those fields and of the frame's offset in the file.
	FrameHeaderBytes = 20
	// fileHeaderBytes is the size of the file header: magic (4), version (4), salt (8), checksum (4).
	fileHeaderBytes = 20
	maxPayloadBytes = 1<<31 - 1
	formatVersion   = 1
	magic           = "WKRL"
)

// GenerateSalt returns a secret value that starts every frame of a file. It never leaves the machine,
// so bytes that a client places in a payload cannot imitate a frame.
func GenerateSalt() uint64 {
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // crypto/rand.Read never returns an error.
	return binary.BigEndian.Uint64(salt[:])
}

func encodeFileHeader(salt uint64) []byte {
	header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte(magic), formatVersion), salt)
	return binary.BigEndian.AppendUint32(header, ComputeChecksum(header))
}

func decodeFileHeader(name string, header []byte) (salt uint64, err error) {
	if !bytes.HasPrefix(header, []byte(magic)) || ComputeChecksum(header[:16]) != binary.BigEndian.Uint32(header[16:]) {
		return 0, fmt.Errorf("%s is %w: invalid file header", name, ErrDamaged)
	}
	if version := binary.BigEndian.Uint32(header[4:]); version != formatVersion {
		return 0, fmt.Errorf("%s has format version %d; this release supports %d", name, version, formatVersion)
	}
	return binary.BigEndian.Uint64(header[8:]), nil
}

func computeHeaderChecksum(header []byte, offset int64) uint32 {
	return ComputeChecksum(header[:16]) ^ uint32(offset) ^ uint32(offset>>32)
}

// fillFrameHeader writes the header of frame, which will be stored at offset, to its first bytes.
func fillFrameHeader(frame []byte, salt uint64, offset int64, knownRanges ...ChecksummedRange) []byte {
	binary.BigEndian.PutUint64(frame, salt)
	binary.BigEndian.PutUint32(frame[8:], uint32(len(frame)-FrameHeaderBytes))
	binary.BigEndian.PutUint32(frame[12:], computePayloadChecksum(frame, knownRanges))
	binary.BigEndian.PutUint32(frame[16:], computeHeaderChecksum(frame, offset))
	return frame
}

func isFrameHeader(header []byte, salt uint64, offset int64) bool {
	return binary.BigEndian.Uint64(header) == salt &&
		binary.BigEndian.Uint32(header[16:]) == computeHeaderChecksum(header, offset)
}

// NewFrame returns a buffer with space for a frame header. The caller appends the payload to it.
func NewFrame(payloadCapacity int) []byte {
	return make([]byte, FrameHeaderBytes, FrameHeaderBytes+payloadCapacity)
}
