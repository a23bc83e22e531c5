package blocklog

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// formatMarkerNames are empty files in a block log of the format versions 5 and 6. Each has the suffix of a segment and
// no height, so every earlier release refuses to open the log, and names that file.
var formatMarkerNames = []string{
	"format-5-needs-a-release-after-0.3.0" + segmentSuffix,
	"format-6-needs-a-release-after-0.4.0" + segmentSuffix,
}

// RaiseFormatVersion excludes the earlier releases once they would misread the log. Call it before storing a certified
// block or snapshot that announces nextEpoch. So a binary that its peers refuse changes no format.
func RaiseFormatVersion(s *Store, nextEpoch *chain.Epoch, addsGap bool) error {
	for s.formatMarkerCount < countRequiredMarkers(s, nextEpoch.Parameters.ProtocolVersion, addsGap) {
		file, err := s.fs.Create(Directory + "/" + formatMarkerNames[s.formatMarkerCount])
		if err == nil {
			err = errors.Join(file.Close(), s.fs.SyncDirectory(Directory)) // Only the name matters.
		}
		if err != nil {
			return fmt.Errorf("raise the format version of the block log: %w", err)
		}
		s.formatMarkerCount++
	}
	return nil
}

// countRequiredMarkers follows the protocol, since a release replays a later one's blocks by its own rules. Releases
// before 0.3.0, which can run protocols 1 to 3, also cut a log at a gap.
func countRequiredMarkers(s *Store, protocolVersion uint32, addsGap bool) int {
	switch {
	case protocolVersion >= chain.ProtocolV6:
		return 2
	case protocolVersion == chain.ProtocolV5, protocolVersion < chain.ProtocolV4 && (addsGap || hasGapRecord(s)):
		return 1
	}
	return 0
}

// countFormatMarkers returns how many of formatMarkerNames, from the first on, are among the file names.
func countFormatMarkers(names []string) (count int) {
	for count < len(formatMarkerNames) && slices.Contains(names, formatMarkerNames[count]) {
		count++
	}
	return count
}

// hasGapRecord also counts a gap that a backfill has closed, at which release 0.2.0 cuts the log too.
func hasGapRecord(s *Store) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.gaps) > 0
}

// CutSegmentSuffix returns the name or path of a segment without its suffix, and whether it is one.
func CutSegmentSuffix(name string) (stem string, isSegment bool) {
	stem, isSegment = strings.CutSuffix(name, segmentSuffix)
	return stem, isSegment && !slices.Contains(formatMarkerNames, path.Base(name))
}
