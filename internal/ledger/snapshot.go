package ledger

import (
	"slices"

	"github.com/wickerline/wickerline/internal/idindex"
)

// Snapshot is an immutable view of the committed state at one height. It is safe for concurrent use.
type Snapshot struct {
	Manifest *Manifest

	names        nameList
	balancePages [][]byte
	segments     []idindex.SegmentData // Those that are not yet in files.
}

// TakeSnapshot freezes the committed state, which must be above genesis. It copies only page
// pointers; later commits copy the balance pages that they change.
func (l *Ledger) TakeSnapshot() *Snapshot {
	return &Snapshot{
		Manifest: &Manifest{headers: l.headers, state: l.state},
		names:    l.names.freeze(), balancePages: l.balances.freeze(), segments: l.ids.Freeze(),
	}
}

// getPartData returns the content of a part of the manifest, or nil for a segment that is in its file.
func (s *Snapshot) getPartData(part Part) []byte {
	switch part.kind {
	case partNames:
		return s.names[part.group].records
	case partBalances:
		const groupPages = groupAccounts / pageAccounts
		pages := s.balancePages[part.group*groupPages:]
		return slices.Concat(pages[:min(groupPages, len(pages))]...)
	}
	for _, segment := range s.segments {
		if segment.Digest == part.Digest {
			return segment.Records
		}
	}
	return nil
}
