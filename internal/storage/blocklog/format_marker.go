package blocklog

import (
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// formatMarkerName is an empty file in a block log of format version 5. It has the suffix of a segment and no height, so
// every earlier release refuses to open the log, and names this file.
const formatMarkerName = "format-5-needs-a-release-after-0.3.0" + segmentSuffix

// RaiseFormatVersion excludes the earlier releases once they would misread the log: from protocol 5 on, and under an
// upgrade-only protocol if the log has a gap or addsGap is set, since releases before 0.3.0 cut it there. Call it before
// storing a certified block or snapshot that announces nextEpoch. So a binary that its peers refuse changes no format.
func RaiseFormatVersion(s *Store, nextEpoch *chain.Epoch, addsGap bool) error {
	protocol := nextEpoch.Parameters.GetProtocol()
	if s.hasFormatMarker || protocol.Version == chain.ProtocolV4 ||
		protocol.IsUpgradeOnly && !addsGap && !hasGapRecord(s) {
		return nil
	}
	file, err := s.fs.Create(Directory + "/" + formatMarkerName)
	if err == nil {
		err = errors.Join(file.Close(), s.fs.SyncDirectory(Directory)) // Only the name matters.
	}
	if err != nil {
		return fmt.Errorf("raise the format version of the block log: %w", err)
	}
	s.hasFormatMarker = true
	return nil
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
	return stem, isSegment && path.Base(name) != formatMarkerName
}
