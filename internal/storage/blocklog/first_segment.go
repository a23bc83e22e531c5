package blocklog

import (
	"bytes"
	"errors"
	"fmt"
	iofs "io/fs"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// firstSegmentPath holds the path of the first segment that the last removal of segments has kept. It is written before
// that removal, so a log that starts later has lost segments. Releases up to 0.3.0 do not write it, and their start
// removes it as a gap file without a segment. So it exists only if this release was the last to change the log. Its
// name follows formatMarkerName, so that a release which refuses the log has not removed it.
const (
	firstSegmentName = "log-start" + gapSuffix
	firstSegmentPath = Directory + "/" + firstSegmentName
)

func writeFirstSegment(fs disk.FS, segment uint64) error {
	if err := disk.ReplaceFile(fs, firstSegmentPath, []byte(getSegmentPath(segment)+"\n")); err != nil {
		return fmt.Errorf("record the first segment of the block log: %w", err)
	}
	return nil
}

// ensureFirstSegment gives the record to a log of an earlier release, and replaces one that contradicts the log. The
// validator fetches lost blocks again, or reports their gap.
func ensureFirstSegment(fs disk.FS, segment uint64) error {
	recorded, err := disk.ReadFile(fs, firstSegmentPath)
	if err != nil || string(recorded) != getSegmentPath(segment)+"\n" {
		return writeFirstSegment(fs, segment)
	}
	return nil
}

// checkFirstSegment fails if the log starts with the segment at path, and was never pruned that far.
func checkFirstSegment(fs disk.FS, path string) error {
	recorded, err := disk.ReadFile(fs, firstSegmentPath)
	switch {
	case errors.Is(err, iofs.ErrNotExist):
		return nil
	case err == nil && string(recorded) < path+"\n": // The heights in the paths have one width.
		return fmt.Errorf("the segments before %s are missing, and were not pruned, unless %s is damaged: the log "+
			"started with %.40q", path, firstSegmentPath, bytes.TrimSpace(recorded))
	}
	return err
}
