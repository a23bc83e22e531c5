package ledger

import (
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

const manifestVersion = 1

// StateManifest is the state at one height, with accounts and ID records named by the digests of their
// parts. It is the root of a checkpoint and of a snapshot. A decoded manifest is authentic, and so
// is every part that passes Part.Verify, if GetHeader is certified.
type StateManifest struct {
	headers []*chain.Header
	state   *state
}

// GetHeader returns the header of the manifest's height.
func (m *StateManifest) GetHeader() *chain.Header { return m.headers[len(m.headers)-1] }

// ListHeaders returns the consecutive headers that end with GetHeader. The caller must not change the slice.
func (m *StateManifest) ListHeaders() []*chain.Header { return m.headers }

// GetNextEpoch returns the latest epoch that the state defines.
func (m *StateManifest) GetNextEpoch() *chain.Epoch { return m.state.registry.nextEpoch }

// EncodeTo appends the manifest.
func (m *StateManifest) EncodeTo(w *codec.Writer) {
	w.PutUint8(manifestVersion)
	codec.PutList(w, m.headers)
	m.state.EncodeTo(w)
}

// ReadStateManifest decodes a Manifest and checks that its last header authenticates all the rest.
func ReadStateManifest(r *codec.Reader) *StateManifest {
	const minHeaderBytes = 7 * hashBytes
	r.ReadVersion("ledger manifest", manifestVersion)
	m := &StateManifest{headers: codec.ReadList(r, minHeaderBytes, chain.ReadHeader), state: readState(r)}
	if r.GetError() != nil {
		return nil
	}
	if len(m.headers) == 0 || uint64(len(m.headers)) != min(m.state.height, recentHeaderCount) {
		r.Fail("manifest of height %d has %d headers", m.state.height, len(m.headers))
		return nil
	}
	for index, header := range m.headers[1:] {
		if header.ParentHash != m.headers[index].ComputeHash() {
			r.Fail("header %d of the manifest does not follow the previous one", header.Height)
		}
	}
	if header := m.GetHeader(); header.Height != m.state.height || header.StateHash != m.state.hash {
		r.Fail("state of the manifest does not match header %d", header.Height)
	}
	return m
}

type partKind uint8

const (
	partSegment partKind = iota
	partNames
	partBalances
	partRecords
)

// Part is an ID segment, a subtree of records, or the names or balances of one account group. Parts are
// addressed by content, and most never change, so manifests of different heights share them.
type Part struct {
	Digest chain.Hash
	Size   int
	// IsFinal means that later heights have the same part until it expires, so any peer may hold it.
	IsFinal bool
	kind    partKind
}

// ListParts returns the parts: ID segments from the oldest, then names, balances and records.
func (m *StateManifest) ListParts() []Part {
	parts := make([]Part, 0, len(m.state.logs[idLog].Sealed)+1+2*len(m.state.groups))
	addSegment := func(segment idindex.Segment, isSealed bool) {
		if segment.Count > 0 {
			parts = append(parts, Part{segment.Digest, segment.Count * idindex.RecordBytes, isSealed, partSegment})
		}
	}
	for _, log := range m.state.logs {
		for _, segment := range log.Sealed {
			addSegment(segment, true)
		}
		addSegment(log.Active, false)
	}
	for index, group := range m.state.groups {
		parts = append(parts, Part{group.namesDigest, group.nameBytes, index < len(m.state.groups)-1, partNames})
	}
	for index, group := range m.state.groups {
		accountCount := min(groupAccounts, m.state.accountCount-index*groupAccounts)
		parts = append(parts, Part{group.balanceRoot, accountCount * balanceBytes, false, partBalances})
	}
	for _, part := range m.state.recordParts {
		parts = append(parts, Part{part.digest, part.byteCount, false, partRecords})
	}
	return parts
}

// Verify checks that data is the part's content.
func (p Part) Verify(data []byte) error {
	if len(data) != p.Size {
		return fmt.Errorf("%w %s: it has %d bytes; expected %d", ErrInvalidPart, p.Digest, len(data), p.Size)
	}
	var digest chain.Hash
	switch p.kind {
	case partSegment:
		digest = idindex.ComputeSegmentDigest(data)
	case partNames:
		for record := range splitNameRecords(data) {
			digest = extendNamesDigest(digest, record)
		}
	case partBalances:
		var tree balanceTree
		tree.appendEncoded(data)
		copy(digest[:], tree.computeRoots(nil))
	case partRecords:
		subtree, err := statetree.DecodeRecords(data)
		if err != nil {
			return fmt.Errorf("%w %s: %w", ErrInvalidPart, p.Digest, err)
		}
		digest = subtree.GetHash()
	}
	if digest != p.Digest {
		return fmt.Errorf("%w %s: its contents have digest %s", ErrInvalidPart, p.Digest, digest)
	}
	return nil
}
