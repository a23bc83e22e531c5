package proof

import (
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Excerpt proves some operations of one block. Their Merkle paths share most hashes, so it holds only those that do
// not follow from the operations themselves. Indexes and history segments store it in the same encoding.
type Excerpt struct {
	Commit chain.Commit
	// receipts are in order of index, without Path and Commit.
	receipts []chain.Receipt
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

// BuildExcerpt returns the excerpt of the operations at indexes, which are sorted and distinct. With isContentOnly it
// omits their approvals and preconditions, which the results tree does not cover.
func BuildExcerpt(block *chain.CommittedBlock, indexes []int, isContentOnly bool) *Excerpt {
	excerpt, batches, batchStart := &Excerpt{Commit: block.GetCommit()}, block.Batches, 0
	var leaves []treeNode
	for _, index := range indexes {
		for ; index >= batchStart+len(batches[0].Operations); batches = batches[1:] {
			batchStart += len(batches[0].Operations)
		}
		operation := batches[0].Operations[index-batchStart]
		if isContentOnly {
			operation = operation.GetContent()
		}
		leaves = append(leaves, treeNode{index: index})
		excerpt.receipts = append(excerpt.receipts, chain.Receipt{
			Signer: batches[0].Signer, Operation: operation, Result: block.Results[index], Index: index,
		})
	}
	visitMissingSiblings(leaves, len(block.Results), func(level, index int) chain.Hash {
		excerpt.siblings = append(excerpt.siblings, block.GetTree().GetNode(level, index^1))
		return chain.Hash{}
	}, nil)
	return excerpt
}

// EncodeTo appends the excerpt.
func (e *Excerpt) EncodeTo(w *codec.Writer) {
	e.Commit.EncodeTo(w)
	codec.PutList(w, e.siblings)
	w.PutUint32(uint32(len(e.receipts)))
	for index := range e.receipts {
		receipt := &e.receipts[index]
		w.PutString8(receipt.Signer)
		receipt.Operation.EncodeTo(w)
		receipt.Result.EncodeTo(w)
		w.PutUint32(uint32(receipt.Index))
	}
}

// ReadExcerpt decodes an Excerpt.
func ReadExcerpt(r *codec.Reader) *Excerpt {
	e := &Excerpt{Commit: chain.ReadCommit(r), siblings: codec.ReadList(r, len(chain.Hash{}), chain.ReadHash)}
	minIndex, operationCount := 0, e.Commit.Header.OperationCount
	e.receipts = codec.ReadList(r, chain.MinResultBytes, func(r *codec.Reader) chain.Receipt {
		receipt := chain.Receipt{
			Signer: r.ReadString8(), Operation: chain.ReadOperation(r), Result: chain.ReadResult(r),
			Index: int(r.ReadUint32()),
		}
		if receipt.Index < minIndex || receipt.Index >= operationCount {
			r.Fail("excerpt has operation index %d; expected %d to %d", receipt.Index, minIndex, operationCount-1)
		}
		minIndex = receipt.Index + 1
		return receipt
	})
	return e
}

// visitLevels passes the known nodes of each level below the root to onLevel, and returns the root. The excerpt must
// have an operation.
func (e *Excerpt) visitLevels(onLevel func(level int, row []treeNode)) (root chain.Hash) {
	leaves := make([]treeNode, len(e.receipts))
	for index := range e.receipts {
		receipt := &e.receipts[index]
		leaves[index] = treeNode{
			receipt.Index, receipt.Result.ComputeLeaf(receipt.Operation.ComputeDigest(receipt.Signer)),
		}
	}
	siblings := e.siblings
	takeSibling := func(int, int) (sibling chain.Hash) {
		if len(siblings) > 0 {
			sibling, siblings = siblings[0], siblings[1:]
		}
		return sibling
	}
	root = leaves[0].hash
	visitMissingSiblings(leaves, e.Commit.Header.OperationCount, takeSibling, func(level int, row []treeNode) {
		onLevel(level, row)
		if e.Commit.Header.OperationCount <= 2<<level {
			root = chain.HashInterior(row[0].hash, row[1].hash)
		}
	})
	return root
}

// BuildReceipts returns the unverified receipt of each operation, in order of index.
func (e *Excerpt) BuildReceipts() []chain.Receipt {
	if len(e.receipts) == 0 {
		return nil
	}
	return e.completeReceipts(slices.Clone(e.receipts))
}

// FindReceipt returns the unverified receipt of the operation with index in the block, or nil.
func (e *Excerpt) FindReceipt(index int) *chain.Receipt {
	offset := slices.IndexFunc(e.receipts, func(receipt chain.Receipt) bool { return receipt.Index == index })
	if offset < 0 {
		return nil
	}
	return &e.completeReceipts([]chain.Receipt{e.receipts[offset]})[0]
}

// completeReceipts sets the Commit and the Path of copies of the excerpt's receipts.
func (e *Excerpt) completeReceipts(receipts []chain.Receipt) []chain.Receipt {
	for index := range receipts {
		receipts[index].Commit = e.Commit
	}
	compareIndex := func(node treeNode, index int) int { return node.index - index }
	e.visitLevels(func(level int, row []treeNode) {
		for index := range receipts {
			if offset, exists := slices.BinarySearchFunc(row, (receipts[index].Index>>level)^1, compareIndex); exists {
				receipts[index].Path = append(receipts[index].Path, row[offset].hash)
			}
		}
	})
	return receipts
}

// BuildSparseBlock checks the operations against Commit, which the caller must have verified, and returns a block that
// has them at their indexes, with their results and Merkle paths. All other operations and results are zero values,
// and the batches have only Signer and Operations.
func (e *Excerpt) BuildSparseBlock() (*chain.CommittedBlock, error) {
	header := e.Commit.Header
	block := &chain.CommittedBlock{
		Block: &chain.Block{Manifest: &chain.Manifest{Header: header}}, Certificate: e.Commit.Certificate,
	}
	if len(e.receipts) == 0 {
		return block, nil
	}
	block.Results = make([]chain.Result, header.OperationCount)
	operations, nextIndex := make([]chain.Operation, e.receipts[len(e.receipts)-1].Index+1), 0
	for _, receipt := range e.receipts {
		operations[receipt.Index], block.Results[receipt.Index] = receipt.Operation, receipt.Result
		if nextIndex < receipt.Index {
			block.Batches = append(block.Batches, &chain.Batch{Operations: operations[nextIndex:receipt.Index]})
		}
		nextIndex = receipt.Index + 1
		block.Batches = append(block.Batches,
			&chain.Batch{Signer: receipt.Signer, Operations: operations[receipt.Index:nextIndex]})
	}
	block.Tree = chain.AllocateMerkleTree(make([]chain.Hash, header.OperationCount))
	root := e.visitLevels(func(level int, row []treeNode) {
		for _, node := range row {
			block.Tree.SetNode(level, node.index, node.hash)
		}
	})
	if root != header.ResultsRoot {
		return nil, fmt.Errorf("the excerpt of block %d does not match its results root", header.Height)
	}
	return block, nil
}
