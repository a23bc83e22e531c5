package ledger

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// Snapshot is an immutable view of the committed state at one height. It is safe for concurrent use.
type Snapshot struct {
	Manifest *StateManifest

	names    nameList
	balances balancePages
	segments [logCount][]idindex.SegmentData // Those that were not yet in files.
}

// buildSnapshot copies only page pointers; later commits copy the balance pages that they change. The
// caller holds Ledger.mutex.
func (c *contents) buildSnapshot() *Snapshot {
	snapshot := &Snapshot{
		Manifest: &StateManifest{headers: c.headers, state: c.state},
		names:    c.names.freeze(), balances: c.balances.freeze(),
	}
	for kind, index := range c.indexes {
		snapshot.segments[kind] = index.Freeze()
	}
	return snapshot
}

// TakeSnapshot returns the committed state, or nil at genesis, without I/O. Its files are kept until
// ReleaseSnapshot.
func (l *Ledger) TakeSnapshot() *Snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.state.height == 0 {
		return nil
	}
	snapshot := l.buildSnapshot()
	l.files.pinParts(snapshot.Manifest)
	return snapshot
}

// ReleaseSnapshot lets the next checkpoint remove the files that only snapshot needs.
func (l *Ledger) ReleaseSnapshot(snapshot *Snapshot) { l.files.unpinParts(snapshot.Manifest) }

// findPartData returns the content of the part with digest, or nil unless it is in memory.
func (s *Snapshot) findPartData(digest chain.Hash) []byte {
	for index, group := range s.Manifest.state.groups {
		switch digest {
		case group.namesDigest:
			return s.names[index].records
		case group.balanceRoot:
			return s.balances.getGroup(index).encode()
		}
	}
	for _, subtree := range s.Manifest.state.records.AppendSubtrees(nil, recordPartBytes) {
		if subtree.GetHash() == digest {
			return statetree.Records.EncodeEntries(subtree)
		}
	}
	for _, segment := range slices.Concat(s.segments[:]...) {
		if segment.Digest == digest {
			return segment.Records
		}
	}
	return nil
}

// CountEncodedBytes returns how many bytes ReadPart encodes for any request for the part with digest.
func (s *Snapshot) CountEncodedBytes(digest chain.Hash) int {
	for _, group := range s.Manifest.state.groups {
		if group.balanceRoot == digest {
			return groupAccounts * balanceBytes
		}
	}
	for _, part := range s.Manifest.state.recordParts {
		if part.digest == digest {
			return part.byteCount
		}
	}
	return 0
}

// ReadPart returns up to maxBytes from offset of the part with digest, from snapshot (which may be nil) or from the
// files. It returns nothing if neither has the part. It verifies a file only once the requests add up to its size.
// With the error for a damaged sealed ID segment it returns what is readable, for the SegmentRecovery of a peer.
func (l *Ledger) ReadPart(snapshot *Snapshot, digest chain.Hash, offset int64, maxBytes int) (data []byte, err error) {
	if snapshot != nil {
		if data = snapshot.findPartData(digest); data != nil {
			data = data[min(offset, int64(len(data))):]
			return data[:min(maxBytes, len(data))], nil
		}
	}
	file, err := l.files.fs.Open(getPartPath(digest))
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	size, err := file.GetSize()
	if err == nil && offset < size {
		data = make([]byte, min(int64(maxBytes), size-offset))
		if _, err = file.ReadAt(data, offset); disk.IsUnreadable(err) {
			err = errors.Join(err, readAvailablePages(file, data, offset))
		}
	}
	err = errors.Join(err, file.Close())
	if err != nil || l.files.requestCounts.addRequest(digest.String(), int64(maxBytes), size) {
		err = errors.Join(err, verifyServedPart(l, digest))
	}
	if err != nil {
		if _, isDamagedSegment := l.files.damagedDigests.Load(digest); !isDamagedSegment {
			data = nil
		}
		return data, fmt.Errorf("read part %s: %w", digest, err)
	}
	return data, nil
}
