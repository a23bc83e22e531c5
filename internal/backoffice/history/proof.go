package history

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/codec"
)

// ErrNoProof means that the index holds no proof of an operation.
var ErrNoProof = errors.New("the index has no proof")

// blockProof proves the firm's operations in one block. Their Merkle paths share most hashes, so it holds only those
// that do not follow from the operations themselves.
type blockProof struct {
	commit chain.Commit
	// receipts are in order of index. Their Path and Commit are not encoded.
	receipts []client.Receipt
	// siblings are in the order in which visitMissingSiblings names them.
	siblings []chain.Hash
}

// treeNode is a node of a results tree at some level.
type treeNode struct {
	index int
	hash  chain.Hash
}

// visitMissingSiblings computes the results tree above nodes, which are sorted leaves. For each level from the leaves
// it calls getSibling for each node whose sibling is not among the nodes, and then onLevel with all of them.
func visitMissingSiblings(
	nodes []treeNode, leafCount int, getSibling func(level, index int) chain.Hash,
	onLevel func(level int, row []treeNode),
) {
	var row []treeNode
	for level, width := 0, leafCount; width > 1; level, width = level+1, (width+1)/2 {
		row = row[:0]
		for offset, node := range nodes {
			if node.index%2 == 1 && (offset == 0 || nodes[offset-1].index != node.index-1) {
				row = append(row, treeNode{node.index - 1, getSibling(level, node.index)})
			}
			row = append(row, node)
			next := node.index + 1
			if next%2 == 1 && next < width && (offset+1 == len(nodes) || nodes[offset+1].index != next) {
				row = append(row, treeNode{next, getSibling(level, node.index)})
			}
		}
		nodes = nodes[:0]
		for offset := 0; offset < len(row); offset += 2 {
			nodes = append(nodes, treeNode{row[offset].index / 2, row[offset].hash})
			if onLevel != nil && offset+1 < len(row) {
				nodes[len(nodes)-1].hash = chain.HashInterior(row[offset].hash, row[offset+1].hash)
			}
		}
		if onLevel != nil {
			onLevel(level, row)
		}
	}
}

func buildBlockProof(block *client.CommittedBlock, entries []client.Entry) *blockProof {
	proof, batches, batchStart := &blockProof{commit: block.GetCommit()}, block.Batches, 0
	var leaves []treeNode
	for offset := range entries {
		index := entries[offset].Cursor.Index
		if offset > 0 && index == entries[offset-1].Cursor.Index {
			continue
		}
		for ; index >= batchStart+len(batches[0].Operations); batches = batches[1:] {
			batchStart += len(batches[0].Operations)
		}
		leaves = append(leaves, treeNode{index: index})
		proof.receipts = append(proof.receipts, client.Receipt{
			Signer: batches[0].Signer, Operation: batches[0].Operations[index-batchStart].GetContent(),
			Result: block.Results[index], Index: index,
		})
	}
	visitMissingSiblings(leaves, len(block.Results), func(level, index int) chain.Hash {
		proof.siblings = append(proof.siblings, block.GetTree().GetNode(level, index^1))
		return chain.Hash{}
	}, nil)
	return proof
}

func (p *blockProof) EncodeTo(w *codec.Writer) {
	p.commit.EncodeTo(w)
	codec.PutList(w, p.siblings)
	w.PutUint32(uint32(len(p.receipts)))
	for index := range p.receipts {
		receipt := &p.receipts[index]
		w.PutString8(receipt.Signer)
		receipt.Operation.EncodeTo(w)
		receipt.Result.EncodeTo(w)
		w.PutUint32(uint32(receipt.Index))
	}
}

// readReceipts decodes a blockProof and completes its receipts.
func readReceipts(r *codec.Reader) []client.Receipt {
	commit := chain.ReadCommit(r)
	siblings := codec.NewReader(r.ReadFixed(r.ReadCount(len(chain.Hash{})) * len(chain.Hash{})))
	receipts := codec.ReadList(r, chain.MinResultBytes, func(r *codec.Reader) client.Receipt {
		return client.Receipt{
			Signer: r.ReadString8(), Operation: chain.ReadOperation(r), Result: chain.ReadResult(r),
			Index:  int(r.ReadUint32()),
			Commit: commit,
		}
	})
	if r.GetError() != nil {
		return nil
	}
	leaves := make([]treeNode, len(receipts))
	for index := range receipts {
		receipt := &receipts[index]
		leaves[index] = treeNode{
			receipt.Index, receipt.Result.ComputeLeaf(receipt.Operation.ComputeDigest(receipt.Signer)),
		}
	}
	readSibling := func(int, int) chain.Hash { return chain.ReadHash(siblings) }
	visitMissingSiblings(leaves, commit.Header.OperationCount, readSibling, func(level int, row []treeNode) {
		for index := range receipts {
			compareIndex := func(node treeNode, index int) int { return node.index - index }
			if offset, exists := slices.BinarySearchFunc(row, (receipts[index].Index>>level)^1, compareIndex); exists {
				receipts[index].Path = append(receipts[index].Path, row[offset].hash)
			}
		}
	})
	return receipts
}

// decodeProof returns the receipts of the firm's operations at height, and an estimate of their size.
func (x *Index) decodeProof(height uint64) (receipts []client.Receipt, byteCount int, err error) {
	const receiptBytes = 1024 // With its Merkle path.
	value, err := x.tree.Get(buildNumberKey(prefixProof, height))
	if value != nil {
		receipts, err = codec.Decode(value, readReceipts)
	}
	return receipts, len(value) + len(receipts)*receiptBytes, err
}

// GetReceipt returns the receipt of the operation behind the entry at cursor. The caller verifies it.
func (x *Index) GetReceipt(cursor client.Cursor) (*client.Receipt, error) {
	receipts, err := x.receipts.loadValue(cursor.Height, x.decodeProof)
	if err != nil {
		return nil, explainDamage(err)
	}
	compareIndex := func(receipt client.Receipt, index int) int { return receipt.Index - index }
	if offset, exists := slices.BinarySearchFunc(receipts, cursor.Index, compareIndex); exists {
		return &receipts[offset], nil
	}
	return nil, fmt.Errorf("%w of entry %s", ErrNoProof, cursor)
}
