package fork

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// Directory holds one file per fork and per resolution, named by height, relative to the data directory.
	Directory = "forks"

	evidenceSuffix   = ".evidence"
	resolutionSuffix = ".resolved"
	evidenceVersion  = 1
	checksumBytes    = 4
)

// Log is the content of Directory. No file in it is ever replaced or removed.
type Log struct {
	fs disk.FS
	// resolvedHeight is the height through which an operator has resolved forks.
	resolvedHeight uint64
	evidence       *wire.Fork
	summary        *Summary
}

func buildPath(height uint64, suffix string) string {
	return fmt.Sprintf("%s/%020d%s", Directory, height, suffix)
}

func parseHeight(name, suffix string) uint64 {
	digits, hasSuffix := strings.CutSuffix(name, suffix)
	if height, err := strconv.ParseUint(digits, 10, 64); hasSuffix && err == nil {
		return height
	}
	return 0
}

// Open reads the lowest fork that is not resolved.
func Open(directory disk.FS) (*Log, error) {
	names, err := directory.ListDirectory(Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list %s: %w", Directory, err)
	}
	l := &Log{fs: directory}
	for _, name := range names {
		l.resolvedHeight = max(l.resolvedHeight, parseHeight(name, resolutionSuffix))
	}
	for _, name := range names {
		if height := parseHeight(name, evidenceSuffix); height > l.resolvedHeight {
			if err := l.readEvidence(buildPath(height, evidenceSuffix)); err != nil {
				return nil, fmt.Errorf(
					"read fork evidence %s/%s; follow the runbook for forks: %w",
					Directory,
					name,
					err,
				)
			}
			break
		}
	}
	return l, nil
}

func (l *Log) readEvidence(path string) error {
	data, err := disk.ReadFile(l.fs, path)
	if err != nil {
		return err
	}
	length := len(data) - checksumBytes
	if length < 0 || recordlog.ComputeChecksum(data[:length]) != binary.BigEndian.Uint32(data[length:]) {
		return recordlog.ErrDamaged
	}
	evidence, err := codec.Decode(data[:length], func(r *codec.Reader) *wire.Fork {
		r.ReadVersion("fork evidence", evidenceVersion)
		return wire.ReadFork(r)
	})
	if err != nil {
		return err
	}
	return l.setEvidence(evidence)
}

func (l *Log) setEvidence(evidence *wire.Fork) error {
	summary, err := Summarize(evidence)
	if err == nil {
		l.evidence, l.summary = evidence, &summary
	}
	return err
}

// GetSummary returns the fork that is not resolved, or nil. The caller must not change it.
func (l *Log) GetSummary() *Summary { return l.summary }

// NeedsEvidence reports whether a fork at height would be new, and so is worth verifying.
func (l *Log) NeedsEvidence(height uint64) bool {
	return l.evidence == nil && height > l.resolvedHeight
}

// Record durably stores verified evidence.
func (l *Log) Record(evidence *wire.Fork) error {
	if err := l.setEvidence(evidence); err != nil {
		return err
	}
	w := &codec.Writer{Buffer: []byte{evidenceVersion}}
	evidence.EncodeTo(w)
	w.PutUint32(recordlog.ComputeChecksum(w.Buffer))
	return writeFile(l.fs, buildPath(l.summary.Height, evidenceSuffix), w.Buffer)
}

// Resolve records that the members have chosen a branch, so that conflicts at heights up to throughHeight no
// longer stop the validator. The evidence stays.
func Resolve(directory disk.FS, throughHeight uint64) error {
	return writeFile(directory, buildPath(throughHeight, resolutionSuffix), nil)
}

func writeFile(directory disk.FS, path string, data []byte) error {
	if err := directory.MakeDirectory(Directory); err != nil {
		return err
	}
	return disk.ReplaceFile(directory, path, data)
}
