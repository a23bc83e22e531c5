package blocklog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// ErrSkipped is the ErrPruned of a height in a Gap.
var ErrSkipped = fmt.Errorf("%w: a snapshot has skipped it", ErrPruned)

// Gap is a range of heights that SkipTo has left between two segments, or that lies between an extent and the first
// segment. RestoreBlocks can fill it.
type Gap struct {
	First uint64 `json:"first_height"`
	Last  uint64 `json:"last_height"`
}

// Contains reports whether height is in the gap.
func (g Gap) Contains(height uint64) bool { return g.First <= height && height <= g.Last }

// getGapPath names the file that holds the first height of the gap before segment.
func getGapPath(segment uint64) string {
	return fmt.Sprintf("%s/%020d%s", Directory, segment, gapSuffix)
}

func (g Gap) writeFile(fs disk.FS) error {
	return disk.ReplaceFile(fs, getGapPath(g.Last+1), binary.BigEndian.AppendUint64(nil, g.First))
}

// loadGaps reads the gaps that listFiles has found. A gap file has no checksum, so the index of the preceding segment
// gives a lower limit: no gap hides a stored block.
func (s *Store) loadGaps() {
	var gaps []Gap
	for _, gap := range s.gaps {
		index, found := slices.BinarySearch(s.segments, gap.Last+1)
		if !found || index == 0 {
			continue
		}
		data, err := disk.ReadFile(s.fs, getGapPath(gap.Last+1))
		if err == nil && len(data) == 8 && binary.BigEndian.Uint64(data) <= gap.Last {
			gap.First = binary.BigEndian.Uint64(data)
		}
		previous := s.segments[index-1]
		findIndexEnd := func() uint64 { return previous + uint64(len(readIndex(s.fs, previous))/locationBytes) }
		if findIndexEnd() != gap.First {
			s.rebuildIndex(previous)
			gap.First = max(gap.First, findIndexEnd())
		}
		gaps = append(gaps, gap)
	}
	s.gaps = gaps
}

// ListGaps returns, in increasing order, the parts of the gaps that RestoreBlocks has not filled.
func (s *Store) ListGaps() (gaps []Gap) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	candidates := []Gap{{First: s.base, Last: s.logBase - 1}}
	for _, gap := range s.gaps {
		candidates = append(candidates, Gap{First: max(gap.First, s.logBase), Last: gap.Last})
	}
	for _, unfilled := range candidates {
		for _, e := range s.extents {
			if e.first > unfilled.Last {
				break
			}
			if e.first > unfilled.First {
				gaps = append(gaps, Gap{First: unfilled.First, Last: e.first - 1})
			}
			unfilled.First = max(unfilled.First, e.last+1)
		}
		if unfilled.First <= unfilled.Last {
			gaps = append(gaps, unfilled)
		}
	}
	return gaps
}

// ListRanges returns the heights of the stored blocks, in increasing order. They include damaged ones.
func ListRanges(s *Store) (ranges []Gap) {
	first, last := s.GetRange()
	for _, gap := range append(s.ListGaps(), Gap{First: last + 1, Last: last + 1}) {
		if first < gap.First && gap.First <= last+1 {
			ranges = append(ranges, Gap{First: first, Last: gap.First - 1})
		}
		first = max(first, gap.Last+1)
	}
	return ranges
}

// HasGapAbove reports whether a gap separates the block at height from the last one. They may then be of different
// branches, since a snapshot does not name its ancestors.
func HasGapAbove(blocks *Store, height uint64) bool {
	return slices.ContainsFunc(blocks.ListGaps(), func(gap Gap) bool { return gap.Last > height })
}

// isObsoleteGap reports whether the log holds no block from belowHeight that would leave its range if segment were its
// first, because belowHeight lies in the gap before segment.
func (s *Store) isObsoleteGap(segment, belowHeight uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	base := extendDownward(s.extents, segment)
	return slices.ContainsFunc(s.gaps, func(gap Gap) bool { return gap.Last+1 == segment && gap.Contains(belowHeight) }) &&
		!slices.ContainsFunc(s.extents, func(e extent) bool { return belowHeight <= e.last && e.last < base })
}
