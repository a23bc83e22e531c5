// Package waiver stores an operator's decision that ends a stall in which no rejoin fence can be found,
// because a third of stake has lost its signing logs. The operator accepts that the key's votes at the
// heights in flight are forgotten, so peers that show such votes no longer mark the new log lost, even
// if the fences are too low. The signing log itself marks how long the waiver lasts.
package waiver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

const (
	waiverPath    = signinglog.Directory + "/waiver"
	waiverVersion = 1
	checksumBytes = 4
)

// WriteStallHeight records a waiver for the stall after stallHeight.
func WriteStallHeight(directory disk.FS, stallHeight uint64) error {
	w := codec.Writer{Buffer: []byte{waiverVersion}}
	w.PutUint64(stallHeight)
	w.PutUint32(recordlog.ComputeChecksum(w.Buffer))
	return disk.ReplaceFile(directory, waiverPath, w.Buffer)
}

// ReadWaivedHeight returns the height through which forgotten votes are accepted, or 0 without a waiver.
// A damaged waiver counts as none, since too high a value would hide a restored log or a second instance.
func ReadWaivedHeight(directory disk.FS, pipelineDepth int) (uint64, error) {
	data, err := disk.ReadFile(directory, waiverPath)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	length := len(data) - checksumBytes
	if length < 1 || recordlog.ComputeChecksum(data[:length]) != binary.BigEndian.Uint32(data[length:]) {
		return 0, nil
	}
	r := codec.NewReader(data[:length])
	r.ReadVersion("waiver", waiverVersion)
	stallHeight := r.ReadUint64()
	if err := r.Finish(); err != nil {
		return 0, fmt.Errorf("%s: %w", waiverPath, err)
	}
	return stallHeight + uint64(pipelineDepth) + 1, nil
}
