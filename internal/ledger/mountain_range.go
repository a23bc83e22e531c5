package ledger

import (
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

// FindAncestorHash returns the Input.AncestorHash of height if headers, which are consecutive, include that ancestor.
// Otherwise it returns zero.
func FindAncestorHash(headers []*chain.Header, height uint64) chain.Hash {
	for _, header := range headers {
		if header.Height+chain.MountainRangeLag == height {
			return header.ComputeHash()
		}
	}
	return chain.Hash{}
}

// extendMountainRange appends the ancestor of input to the record of the mountain range.
func extendMountainRange(run *blockRun, input Input) error {
	if !run.protocol.HasMountainRange || input.Height <= chain.MountainRangeLag {
		return nil
	}
	height := input.Height - chain.MountainRangeLag
	hash := input.AncestorHash
	if hash.IsZero() {
		hash = FindAncestorHash(run.ledger.headers, input.Height)
	}
	if hash.IsZero() {
		return fmt.Errorf("block %d has no AncestorHash, and block %d is not committed", input.Height, height)
	}
	extended := decodeMountainRange(run.records.get(chain.MountainRangeKey)).AppendBlock(height, hash)
	run.records.put(chain.MountainRangeKey, string(codec.Encode(extended)))
	return nil
}

func decodeMountainRange(record string, isPresent bool) chain.MountainRange {
	if !isPresent {
		return chain.MountainRange{}
	}
	return chain.ReadMountainRange(codec.NewReader([]byte(record)))
}

// GetMountainRange returns that of the committed state. It is empty before protocol 5.
func (r recordReader) GetMountainRange() chain.MountainRange {
	return decodeMountainRange(r.GetRecord(chain.MountainRangeKey))
}

// Ancestry is what one committed state shows of its earlier blocks. It is zero before protocol 5.
type Ancestry struct {
	// Headers end with the state's own, and include the blocks after Range.
	Headers []*chain.Header
	Range   chain.MountainRange
	// StateProof shows Range against the last of Headers.
	StateProof []byte
}

// GetTip returns the last of Headers.
func (a Ancestry) GetTip() *chain.Header { return a.Headers[len(a.Headers)-1] }

// GetAncestry returns that of the committed state.
func (r recordReader) GetAncestry() Ancestry {
	committed := r.getCommitted()
	w, err := committed.beginProof()
	if err != nil || !committed.state.getProtocol().HasMountainRange {
		return Ancestry{}
	}
	records := committed.state.records
	putRecordRange(w, records, chain.MountainRangeKey, chain.GetNextKey(chain.MountainRangeKey))
	return Ancestry{committed.headers, decodeMountainRange(statetree.FindRecord(records, chain.MountainRangeKey)), w.Buffer}
}
