package chain

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// MaxKeptBlocks bounds RestartRecord.KeptBlocks.
	MaxKeptBlocks = 1 << 20
	// MaxRestarts bounds Genesis.Restarts.
	MaxRestarts = 64

	tagRestart = "wickerline/1/restart\x00"
)

// KeptBlock identifies a block of the branch that a restart continues.
type KeptBlock struct {
	Height uint64 `json:"height"`
	Hash   Hash   `json:"hash"`
}

// EncodeTo appends the block's height and hash.
func (b KeptBlock) EncodeTo(w *codec.Writer) {
	w.PutUint64(b.Height)
	b.Hash.EncodeTo(w)
}

// RestartRecord is the members' choice of a branch after a fork. It invalidates every earlier vote above CommonHeight,
// except the votes for KeptBlocks. The caller must not modify it after the first call of GetID.
type RestartRecord struct {
	// Previous is the ID of the incarnation that the record ends.
	Previous Hash `json:"previous_incarnation"`
	// CommonHeight is the last height at which all branches agree, or a lower bound of it.
	CommonHeight uint64 `json:"common_height"`
	// KeptBlocks are above CommonHeight, in ascending order of height. The next incarnation extends the last one.
	KeptBlocks []KeptBlock `json:"kept_blocks"`

	id     Hash
	idOnce sync.Once
}

// EncodeTo appends the record.
func (r *RestartRecord) EncodeTo(w *codec.Writer) {
	r.Previous.EncodeTo(w)
	w.PutUint64(r.CommonHeight)
	codec.PutList(w, r.KeptBlocks)
}

// GetID returns the ID of the incarnation that the record starts.
func (r *RestartRecord) GetID() Hash {
	r.idOnce.Do(func() { r.id = ComputeHash(tagRestart, codec.Encode(r)) })
	return r.id
}

// GetLastKeptBlock returns the parent of the first block of the next incarnation.
func (r *RestartRecord) GetLastKeptBlock() KeptBlock { return r.KeptBlocks[len(r.KeptBlocks)-1] }

// KeepsBlock reports whether the earlier votes for blockHash at height remain valid.
func (r *RestartRecord) KeepsBlock(height uint64, blockHash Hash) bool {
	index, isListed := slices.BinarySearchFunc(r.KeptBlocks, height, func(block KeptBlock, height uint64) int {
		return cmp.Compare(block.Height, height)
	})
	return height <= r.CommonHeight || isListed && r.KeptBlocks[index].Hash == blockHash
}

func (r *RestartRecord) validateKeptBlocks() error {
	if count := len(r.KeptBlocks); count == 0 || count > MaxKeptBlocks {
		return fmt.Errorf("kept_blocks has %d entries; expected 1 to %d", count, MaxKeptBlocks)
	}
	previousHeight := r.CommonHeight
	for index, block := range r.KeptBlocks {
		if block.Height <= previousHeight || block.Height > math.MaxInt64/2 || block.Hash.IsZero() {
			return fmt.Errorf("kept_blocks[%d] has height %d and hash %s; expected a height above %d and below 2^62, "+
				"and a hash that is not zero", index, block.Height, block.Hash, previousHeight)
		}
		previousHeight = block.Height
	}
	return nil
}

// VoteDomain determines the ID in the signed bytes of each ballot. It is an Incarnation, or the chain ID (a Hash) of a
// chain without restart records.
type VoteDomain interface{ getIncarnation() Incarnation }

func (h Hash) getIncarnation() Incarnation { return Incarnation{ChainID: h} }

// Incarnation is a chain with its restart records, oldest first.
type Incarnation struct {
	ChainID  Hash
	Restarts []*RestartRecord
}

func (i Incarnation) getIncarnation() Incarnation { return i }

// GetID returns the ID of the last restart record, or ChainID if there is none.
func (i Incarnation) GetID() Hash {
	if len(i.Restarts) == 0 {
		return i.ChainID
	}
	return i.Restarts[len(i.Restarts)-1].GetID()
}

// ListIDs returns the IDs of this and all earlier incarnations, latest first.
func (i Incarnation) ListIDs() []Hash {
	ids := []Hash{i.GetID()}
	for _, record := range slices.Backward(i.Restarts) {
		ids = append(ids, record.Previous)
	}
	return ids
}

// GetKeptHeight returns the height through which earlier incarnations have decided the blocks, or 0. No validator
// signs at or below it.
func (i Incarnation) GetKeptHeight() uint64 {
	if len(i.Restarts) == 0 {
		return 0
	}
	return i.Restarts[len(i.Restarts)-1].GetLastKeptBlock().Height
}

// KeepsBlock reports whether a block that was committed in the incarnation with earlierID belongs to this one.
func (i Incarnation) KeepsBlock(earlierID Hash, height uint64, blockHash Hash) bool {
	for _, record := range slices.Backward(i.Restarts) {
		if record.GetID() == earlierID {
			return true
		} else if !record.KeepsBlock(height, blockHash) {
			return false
		}
	}
	return earlierID == i.ChainID
}

// selectID returns the ID that a valid signature of ballot covers: that of the latest record that does not keep the
// ballot's block. A vote of an abandoned branch therefore fails every signature check, and no receiver needs a filter.
func (i Incarnation) selectID(ballot Ballot) Hash {
	for _, record := range slices.Backward(i.Restarts) {
		if !record.KeepsBlock(ballot.Height, ballot.BlockHash) {
			return record.GetID()
		}
	}
	return i.ChainID
}

// Validate checks each record, and that it names the incarnation before it.
func (i Incarnation) Validate() error {
	if len(i.Restarts) > MaxRestarts {
		return fmt.Errorf("restarts has %d records; the limit is %d", len(i.Restarts), MaxRestarts)
	}
	previousID := i.ChainID
	for index, record := range i.Restarts {
		if record == nil || record.Previous != previousID {
			return fmt.Errorf("restarts[%d] must have previous_incarnation %s", index, previousID)
		}
		if err := record.validateKeptBlocks(); err != nil {
			return fmt.Errorf("restarts[%d]: %w", index, err)
		}
		previousID = record.GetID()
	}
	return nil
}
