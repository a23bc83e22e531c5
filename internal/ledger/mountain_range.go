package ledger

import (
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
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
