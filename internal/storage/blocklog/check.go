package blocklog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// CheckFileNames reports the files that the listing of a block log shows to be missing, one error each. Open would
// remove that evidence, and take the remaining segments for the whole log. isEndUncertain means that the last
// segment has an index of a release up to 0.3.0, which a crash and the loss of the next segment both leave.
func CheckFileNames(fs disk.FS) (isEndUncertain bool, err error) {
	names, err := fs.ListDirectory(Directory)
	if err != nil {
		return false, err
	}
	var firstSegment, lastSegment, lastIndex string // The names are sorted, and the heights in them have one width.
	for _, name := range names {
		if stem, isSegment := CutSegmentSuffix(name); isSegment {
			firstSegment, lastSegment = cmp.Or(firstSegment, name), stem
		} else if stem, isIndex := strings.CutSuffix(name, indexSuffix); isIndex {
			lastIndex = stem
		}
	}
	switch {
	case lastSegment == "":
		err = fmt.Errorf("%s/ has no segment", Directory)
	case lastIndex > lastSegment, lastIndex == lastSegment && slices.Contains(names, firstSegmentName):
		err = fmt.Errorf("the segments after %s/%s%s are missing", Directory, lastSegment, segmentSuffix)
	case lastIndex == lastSegment:
		isEndUncertain = true
	}
	if firstSegment != "" {
		err = errors.Join(err, checkFirstSegment(fs, Directory+"/"+firstSegment))
	}
	return isEndUncertain, err
}

// CheckFrames reports each sealed segment with an invalid frame that no block's read shows. Open has checked the last
// segment, and other damage fails the read of a block until that is repaired.
func CheckFrames(s *Store, isCancelled func() bool) (problems error) {
	s.mutex.Lock()
	segments := s.segments
	s.mutex.Unlock()
	base, lastHeight := s.GetRange()
	for index := 0; index+1 < len(segments) && !isCancelled(); index++ {
		err := scanFrames(s.fs, getSegmentPath(segments[index]))
		// The first commits of the next segment may refer to blocks in this one.
		last := min(segments[index+1]+chain.MaxPipelineDepth, lastHeight)
		for height := max(segments[index], base); errors.Is(err, ErrDamaged) && height <= last; height++ {
			if _, readErr := s.readFromSegment(height); errors.Is(readErr, ErrDamaged) {
				err = nil
			}
		}
		if errors.Is(err, ErrDamaged) {
			err = fmt.Errorf("%w; it affects no committed block", err)
		}
		problems = errors.Join(problems, err)
	}
	return problems
}

// scanFrames returns the error of recordlog.Log.Scan for the file at name.
func scanFrames(fs disk.FS, name string) error {
	log, err := recordlog.Open(fs, name)
	if err != nil {
		return err
	}
	return errors.Join(log.Scan(func(int64, []byte) error { return nil }), log.Close())
}
