package firmhistory

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"path"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

const (
	// Directory holds the history, within the data directory.
	Directory = "history"
	// participantsDirectory has one directory like Directory for each participant.
	participantsDirectory = Directory + "/participants"
	// fileNameFormat has the first height, the last height and the size, so that Open needs only directory listings.
	fileNameFormat = "%020d-%020d-%d.segment"
	// damagedSuffix ends the name of a damaged segment once others cover its heights.
	damagedSuffix = ".damaged"
)

type segmentFile struct {
	directory, day          string
	firstHeight, lastHeight uint64
	byteCount               int64
}

func (f segmentFile) getPath() string {
	return path.Join(f.directory, f.day, fmt.Sprintf(fileNameFormat, f.firstHeight, f.lastHeight, f.byteCount))
}

func (f segmentFile) getHeights() heightSet { return newHeightRange(f.firstHeight, f.lastHeight) }

func isValidRange(firstHeight, lastHeight uint64) bool {
	return 0 < firstHeight && firstHeight <= lastHeight && lastHeight < 1<<63
}

func formatDay(header *chain.Header) string {
	return time.UnixMilli(header.TimeMs).UTC().Format(time.DateOnly)
}

// readSegment returns the content of the file in fs, which must be the segment of member that the name states.
func (f segmentFile) readSegment(fs disk.FS, member string) (segment *proof.Segment, frame []byte, err error) {
	log, err := recordlog.Open(fs, f.getPath())
	if err != nil {
		return nil, nil, err
	}
	frame, err = log.ReadFirstFrame()
	if err = errors.Join(err, log.Close()); err != nil {
		return nil, nil, err
	}
	segment, err = codec.Decode(frame[recordlog.FrameHeaderBytes:], proof.ReadSegment)
	if err != nil {
		return nil, nil, fmt.Errorf("%s is %w: %w", f.getPath(), blocklog.ErrDamaged, err)
	} else if segment.Firm != member || segment.FirstHeight != f.firstHeight || segment.GetLastHeight() != f.lastHeight {
		return nil, nil, fmt.Errorf("%s is %w: it has blocks %d to %d of %.64q", f.getPath(), blocklog.ErrDamaged,
			segment.FirstHeight, segment.GetLastHeight(), segment.Firm)
	}
	return segment, frame, nil
}

// listNames is ListDirectory, for which a missing directory is empty.
func listNames(fs disk.FS, directory string) ([]string, error) {
	names, err := fs.ListDirectory(directory)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// listSegmentFiles ignores files with other names. After an error it also returns the files of the readable days.
func listSegmentFiles(fs disk.FS, directory string) (files []segmentFile, err error) {
	days, err := listNames(fs, directory)
	for _, day := range days {
		if _, parseErr := time.Parse(time.DateOnly, day); parseErr != nil {
			continue
		}
		names, listErr := listNames(fs, path.Join(directory, day))
		err = errors.Join(err, listErr)
		for _, name := range names {
			file := segmentFile{directory: directory, day: day}
			_, scanErr := fmt.Sscanf(name, fileNameFormat, &file.firstHeight, &file.lastHeight, &file.byteCount)
			if scanErr == nil && isValidRange(file.firstHeight, file.lastHeight) && path.Base(file.getPath()) == name {
				files = append(files, file)
			}
		}
	}
	return files, err
}

// listMemberDirectories returns the directory of firm's history, and that of each participant in fs, by name.
func listMemberDirectories(fs disk.FS, firm string) (map[string]string, error) {
	directories := map[string]string{}
	names, err := listNames(fs, participantsDirectory)
	for _, name := range names {
		if chain.ValidateName("", name) == nil {
			directories[name] = path.Join(participantsDirectory, name)
		}
	}
	directories[firm] = Directory
	return directories, err
}

// ListSegmentPaths returns the files in fs of the segments that end at or below lastHeight, grouped by day.
func ListSegmentPaths(fs disk.FS, lastHeight uint64) (paths []string, err error) {
	directories, err := listMemberDirectories(fs, "")
	for _, directory := range directories {
		files, listErr := listSegmentFiles(fs, directory)
		err = errors.Join(err, listErr)
		for _, file := range files {
			if file.lastHeight <= lastHeight {
				paths = append(paths, file.getPath())
			}
		}
	}
	return paths, err
}
