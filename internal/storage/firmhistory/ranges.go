package firmhistory

import (
	"cmp"
	"slices"

	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// heightSet is disjoint ranges of heights, in increasing order. It is replaced, never modified.
type heightSet []blocklog.Gap

// newHeightRange returns the heights from first through last, which may be none.
func newHeightRange(first, last uint64) heightSet {
	if first > last {
		return nil
	}
	return heightSet{{First: first, Last: last}}
}

// mergeRanges returns the union of ranges, which it sorts.
func mergeRanges(ranges []blocklog.Gap) (union heightSet) {
	slices.SortFunc(ranges, func(a, b blocklog.Gap) int { return cmp.Compare(a.First, b.First) })
	for _, next := range ranges {
		if last := len(union) - 1; last >= 0 && next.First <= union[last].Last+1 {
			union[last].Last = max(union[last].Last, next.Last)
		} else {
			union = append(union, next)
		}
	}
	return union
}

func (s heightSet) subtractHeights(other heightSet) (difference heightSet) {
	for _, remainder := range s {
		for _, removed := range other {
			if removed.First > remainder.Last {
				break
			} else if removed.Last >= remainder.First {
				difference = append(difference, newHeightRange(remainder.First, removed.First-1)...)
				remainder.First = removed.Last + 1
			}
		}
		difference = append(difference, newHeightRange(remainder.First, remainder.Last)...)
	}
	return difference
}

func (s heightSet) intersectHeights(other heightSet) heightSet {
	return s.subtractHeights(s.subtractHeights(other))
}

func (s heightSet) containsHeight(height uint64) bool {
	return slices.ContainsFunc(s, func(heights blocklog.Gap) bool { return heights.Contains(height) })
}
