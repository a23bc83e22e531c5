package history

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof"
)

// ErrNoProof means that the index holds no proof of an operation.
var ErrNoProof = errors.New("the index has no proof")

// ProofAnchor is the certified descendant in an ancestry proof, with the incarnation in which it was verified.
type ProofAnchor struct {
	Height        uint64      `json:"height"`
	BlockHash     client.Hash `json:"block_hash"`
	IncarnationID client.Hash `json:"incarnation_id"`
}

// recordAnchor updates State.Anchor for a stored proof of block. CheckIncarnation has accepted any earlier anchor.
func (b *blockUses) recordAnchor(block *client.CommittedBlock) {
	if block.Certificate.Ancestry == nil {
		return
	}
	descendant := block.Certificate.Ancestry.Descendant.Certificate
	anchor := ProofAnchor{descendant.Height, descendant.BlockHash, b.incarnation.GetID()}
	if anchor.Height > b.state.Anchor.Height || anchor.IncarnationID != b.state.Anchor.IncarnationID {
		b.state.Anchor = anchor
	}
}

// addProof proves the operations behind the entries and the failures of block.
func (b *blockUses) addProof(block *client.CommittedBlock) {
	indexes := slices.Grow(b.failedIndexes, len(b.entries))
	for offset := range b.entries {
		indexes = append(indexes, b.entries[offset].Cursor.Index)
	}
	if len(indexes) > 0 {
		slices.Sort(indexes)
		excerpt := proof.BuildExcerpt(block, slices.Compact(indexes), true)
		b.batch.Put(buildNumberKey(prefixProof, block.Header.Height), codec.Encode(excerpt))
		b.recordAnchor(block)
	}
}

// extendProof adds the failures of block to the proof that an earlier release has stored, if any.
func (b *blockUses) extendProof(block *client.CommittedBlock) error {
	if len(b.failedIndexes) == 0 {
		return nil
	}
	receipts, _, err := b.index.decodeProof(block.Header.Height)
	for offset := range receipts {
		b.failedIndexes = append(b.failedIndexes, receipts[offset].Index)
	}
	b.addProof(block)
	return err
}

// decodeProof returns the receipts of the firm's operations at height, and an estimate of their size.
func (x *Lookups) decodeProof(height uint64) (receipts []client.Receipt, byteCount int, err error) {
	const receiptBytes = 1024 // With its Merkle path.
	value, err := x.tree.Get(buildNumberKey(prefixProof, height))
	if value != nil {
		var excerpt *proof.Excerpt
		if excerpt, err = codec.Decode(value, proof.ReadExcerpt); err == nil {
			receipts = excerpt.BuildReceipts()
		}
	}
	return receipts, len(value) + len(receipts)*receiptBytes, err
}

// GetReceipt returns the receipt of the operation behind the entry or the failure at cursor. The caller verifies it.
func (x *Lookups) GetReceipt(cursor client.Cursor) (*client.Receipt, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	receipt, err := x.findReceipt(cursor)
	if receipt == nil && err == nil {
		return nil, fmt.Errorf("%w of entry %s", ErrNoProof, cursor)
	}
	return receipt, explainDamage(err)
}

// findReceipt returns nil if the index has no proof of the entry at cursor.
func (x *Lookups) findReceipt(cursor client.Cursor) (*client.Receipt, error) {
	receipts, err := x.receipts.loadValue(cursor.Height, x.decodeProof)
	compareIndex := func(receipt client.Receipt, index int) int { return receipt.Index - index }
	if offset, exists := slices.BinarySearchFunc(receipts, cursor.Index, compareIndex); exists {
		return &receipts[offset], nil
	}
	return nil, err
}

// findCreationTime returns that of the operation or leg behind entry, or 0 if the index has no proof of it.
func (x *Lookups) findCreationTime(entry *client.Entry) (int64, error) {
	receipt, err := x.findReceipt(entry.Cursor)
	if receipt == nil {
		return 0, err
	}
	operation, _ := receipt.FindOperation(entry.Signer, entry.ID)
	return operation.CreatedAtMs, nil
}
