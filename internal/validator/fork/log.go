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

	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// Directory holds the evidence of forks and their resolutions, named by height, relative to the data directory.
	Directory = "forks"

	evidenceSuffix         = ".evidence"
	resolvedEvidenceSuffix = ".resolved-evidence"
	resolutionSuffix       = ".resolution"
	// checkedSuffix names a copy of a resolution whose kept branch the block log is known to be on.
	checkedSuffix = ".checked"
	// legacyResolutionSuffix names an empty file of format versions 2 and 3: forks through its height are resolved.
	legacyResolutionSuffix = ".resolved"
	fileVersion            = 1
	checksumBytes          = 4
)

// Log is the content of Directory.
type Log struct {
	fs disk.FS
	// legacyHeight is the height through which forks are resolved, with no record of the kept block.
	legacyHeight uint64
	resolutions  []wire.Resolution // In ascending order of height.
	// evidence is the lowest that is not resolved, and firstEvidence the highest, which stopped the validator. A peer
	// that has not stopped may accept only the latter, if keys have changed in between.
	evidence, firstEvidence *wire.Fork
	summary                 *Summary
	// unprovenRanges holds the results of Resolver.recordUnprovenRange.
	unprovenRanges HeightRanges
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

// Open reads the resolutions and the fork that is not resolved. It first applies those of configured that the directory
// lacks, as an empty or restored one does.
func Open(directory disk.FS, configured ...wire.Resolution) (*Log, error) {
	l := &Log{fs: directory}
	if err := l.readResolutions(); err != nil {
		return nil, err
	}
	for _, resolution := range configured {
		if !slices.Contains(l.resolutions, resolution) {
			if err := l.addResolution(resolution); err != nil {
				return nil, err
			}
		}
	}
	if err := l.readUnprovenRanges(); err != nil {
		return nil, err
	}
	heights, err := listHeights(directory, evidenceSuffix, l.legacyHeight+1)
	if err != nil {
		return nil, err
	}
	for _, height := range slices.Backward(heights) {
		path := buildPath(height, evidenceSuffix)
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

// ReadResolutions returns the resolutions that directory holds, and changes nothing.
func ReadResolutions(directory disk.FS) ([]wire.Resolution, error) {
	l := &Log{fs: directory}
	err := l.readResolutions()
	return l.resolutions, err
}

// readResolutions skips a damaged file, since the configuration or the peers supply its resolution again.
func (l *Log) readResolutions() error {
	heights, err := listHeights(l.fs, legacyResolutionSuffix, 0)
	if err != nil {
		return err
	}
	l.legacyHeight = slices.Max(append(heights, 0))
	heights, err = listHeights(l.fs, resolutionSuffix, 0)
	for _, height := range heights {
		if resolution, err := readFile(l.fs, buildPath(height, resolutionSuffix), wire.ReadResolution); err == nil {
			l.resolutions = append(l.resolutions, resolution)
		}
	}
	return err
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
	return height > l.legacyHeight && (l.evidence == nil || height < l.evidence.Second.Header.Height)
}

// Record durably stores verified evidence.
func (l *Log) Record(evidence *wire.Fork) error {
	if err := l.setEvidence(evidence); err != nil {
		return err
	}
	return writeFile(l.fs, buildPath(l.summary.Height, evidenceSuffix), evidence)
}

// retireEvidence renames the evidence at and above minHeight, which stays on disk and no longer stops the node.
func (l *Log) retireEvidence(minHeight uint64) error {
	heights, err := listHeights(l.fs, evidenceSuffix, minHeight)
	for _, height := range heights {
		err = errors.Join(err, l.fs.Rename(buildPath(height, evidenceSuffix), buildPath(height, resolvedEvidenceSuffix)))
	}
	if err == nil && len(heights) > 0 {
		err = l.fs.SyncDirectory(Directory)
	}
	if err == nil && l.summary != nil && l.summary.Height >= minHeight {
		*l = Log{fs: l.fs, legacyHeight: l.legacyHeight, resolutions: l.resolutions, unprovenRanges: l.unprovenRanges}
	}
	return err
}

// readResolvedEvidence returns the lowest readable evidence from minHeight that retireEvidence has renamed, or nil.
func readResolvedEvidence(directory disk.FS, minHeight uint64) *wire.Fork {
	heights, _ := listHeights(directory, resolvedEvidenceSuffix, minHeight)
	for _, height := range heights {
		if evidence, err := readFile(directory, buildPath(height, resolvedEvidenceSuffix), wire.ReadFork); err == nil {
			return evidence
		}
	}
	return nil
}

// addResolution durably stores resolution, and retires the evidence at and above its height.
func (l *Log) addResolution(resolution wire.Resolution) error {
	err := l.retireEvidence(resolution.Height)
	if err == nil {
		err = writeFile(l.fs, buildPath(resolution.Height, resolutionSuffix), resolution)
	}
	if err != nil {
		return fmt.Errorf("save the resolution of the fork at height %d: %w", resolution.Height, err)
	}
	l.resolutions = slices.DeleteFunc(l.resolutions, func(r wire.Resolution) bool { return r.Height == resolution.Height })
	l.resolutions = append(l.resolutions, resolution)
	slices.SortFunc(l.resolutions, func(a, b wire.Resolution) int { return cmp.Compare(a.Height, b.Height) })
	return nil
}

// isChecked reports whether markChecked has stored resolution.
func (l *Log) isChecked(resolution wire.Resolution) bool {
	stored, err := readFile(l.fs, buildPath(resolution.Height, checkedSuffix), wire.ReadResolution)
	return err == nil && stored.HasSameBlock(resolution)
}

func (l *Log) markChecked(resolution wire.Resolution) error {
	return writeFile(l.fs, buildPath(resolution.Height, checkedSuffix), resolution)
}

// IsReplaced reports whether an operator's resolution replaces earlier. A kept block at or above its height may be on
// the branch that it abandons, and its own block at a lower height comes from a mistyped height.
func IsReplaced(earlier, resolution wire.Resolution) bool {
	return earlier.Height >= resolution.Height || earlier.BlockHash == resolution.BlockHash
}

// Resolve records an operator's resolution, and deletes those for which IsReplaced is true.
func Resolve(directory disk.FS, resolution wire.Resolution) error {
	heights, err := listHeights(directory, resolutionSuffix, 0)
	for _, height := range heights {
		path := buildPath(height, resolutionSuffix)
		earlier, readErr := readFile(directory, path, wire.ReadResolution)
		if readErr != nil {
			earlier = wire.Resolution{Height: height}
		}
		if IsReplaced(earlier, resolution) {
			err = errors.Join(err, directory.Remove(path))
		}
	}
	if err != nil {
		return err
	}
	return (&Log{fs: directory}).addResolution(resolution)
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
