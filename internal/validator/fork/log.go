package fork

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// Directory holds the evidence of forks, named by height, relative to the data directory.
	Directory = "forks"

	firstEvidenceSuffix = ".evidence"
	fileVersion         = 1
	checksumBytes       = 4
)

// Log is the content of Directory.
type Log struct {
	fs disk.FS
	legacyResolutions
	// evidenceSuffix ends the names of the evidence files of this incarnation.
	evidenceSuffix string
	// evidence is the lowest that is not resolved, and firstEvidence the highest, which stopped the validator. A peer
	// that has not stopped may accept only the latter, if keys have changed in between.
	evidence, firstEvidence *wire.Fork
	summary                 *Summary
}

func buildPath(height uint64, suffix string) string {
	return fmt.Sprintf("%s/%020d%s", Directory, height, suffix)
}

// listHeights returns the heights of the files with suffix that are at least minHeight, in ascending order.
func listHeights(directory disk.FS, suffix string, minHeight uint64) (heights []uint64, err error) {
	names, err := directory.ListDirectory(Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list %s: %w", Directory, err)
	}
	for _, name := range names {
		digits, hasSuffix := strings.CutSuffix(name, suffix)
		if height, err := strconv.ParseUint(digits, 10, 64); hasSuffix && err == nil && height >= minHeight {
			heights = append(heights, height)
		}
	}
	return heights, nil
}

// Open reads the evidence of a fork of incarnation. configured are the resolutions of the configuration file.
func Open(directory disk.FS, incarnation chain.Incarnation, configured ...wire.Resolution) (*Log, error) {
	l := &Log{fs: directory, evidenceSuffix: firstEvidenceSuffix}
	if len(incarnation.Restarts) > 0 {
		l.evidenceSuffix += "-" + incarnation.GetID().String()
	}
	if err := l.readResolutions(directory, incarnation, configured); err != nil {
		return nil, err
	}
	heights, err := listHeights(directory, l.evidenceSuffix, l.resolvedHeight+1)
	if err != nil {
		return nil, err
	}
	for _, height := range slices.Backward(heights) {
		path := buildPath(height, l.evidenceSuffix)
		evidence, err := readFile(directory, path, wire.ReadFork)
		if err == nil {
			err = l.setEvidence(evidence)
		}
		if err != nil {
			return nil, fmt.Errorf("read fork evidence %s; follow the runbook for forks: %w", path, err)
		}
	}
	return l, nil
}

func (l *Log) setEvidence(evidence *wire.Fork) error {
	summary, err := Summarize(evidence)
	if err != nil {
		return err
	}
	l.evidence = evidence
	l.firstEvidence = cmp.Or(l.firstEvidence, evidence)
	l.summary = &summary
	return nil
}

// GetSummary returns the fork that is not resolved, or nil. The caller must not change it.
func (l *Log) GetSummary() *Summary { return l.summary }

// NeedsEvidence reports whether a commit at height can be part of evidence that is new or lower than the recorded one.
func (l *Log) NeedsEvidence(height uint64) bool {
	return height > l.resolvedHeight && (l.evidence == nil || height < l.evidence.GetLastHeight())
}

// Record durably stores verified evidence.
func (l *Log) Record(evidence *wire.Fork) error {
	if err := l.setEvidence(evidence); err != nil {
		return err
	}
	return writeFile(l.fs, buildPath(l.summary.Height, l.evidenceSuffix), evidence)
}

func readFile[T any](directory disk.FS, path string, read func(*codec.Reader) T) (value T, err error) {
	data, err := disk.ReadFile(directory, path)
	if err != nil {
		return value, err
	}
	length := len(data) - checksumBytes
	if length < 0 || recordlog.ComputeChecksum(data[:length]) != binary.BigEndian.Uint32(data[length:]) {
		return value, recordlog.ErrDamaged
	}
	return codec.Decode(data[:length], func(r *codec.Reader) T {
		r.ReadVersion("fork file", fileVersion)
		return read(r)
	})
}

func writeFile(directory disk.FS, path string, value codec.Encoder) error {
	if err := directory.MakeDirectory(Directory); err != nil {
		return err
	}
	w := &codec.Writer{Buffer: []byte{fileVersion}}
	value.EncodeTo(w)
	w.PutUint32(recordlog.ComputeChecksum(w.Buffer))
	return disk.ReplaceFile(directory, path, w.Buffer)
}
