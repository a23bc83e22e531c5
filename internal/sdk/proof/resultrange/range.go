// Package resultrange builds and checks the compact proofs of consecutive results that replace one receipt per
// operation. It does not depend on the API's messages, so a replica can use it.
package resultrange

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const hashBytes = len(chain.Hash{})

// Range is the results of consecutive operations of one block, with the Merkle paths of the first and the last.
type Range struct {
	FirstIndex uint32
	// LastPath is empty for a single result.
	Results, FirstPath, LastPath []byte
}

// Build proves the count results of block that start at firstIndex.
func Build(block *chain.CommittedBlock, firstIndex, count int) Range {
	resultRange := Range{
		FirstIndex: uint32(firstIndex),
		Results:    EncodeResults(block.Results[firstIndex : firstIndex+count]),
		FirstPath:  encodePath(block.GetTree().BuildPath(firstIndex)),
	}
	if count > 1 {
		resultRange.LastPath = encodePath(block.GetTree().BuildPath(firstIndex + count - 1))
	}
	return resultRange
}

// EncodeResults concatenates the encodings of results.
func EncodeResults(results []chain.Result) []byte {
	w := codec.Writer{Buffer: make([]byte, 0, len(results)*chain.MinResultBytes)}
	for _, result := range results {
		result.EncodeTo(&w)
	}
	return w.Buffer
}

// DecodeResults reads the output of EncodeResults, and fails if it holds more than maxCount results.
func DecodeResults(data []byte, maxCount int) ([]chain.Result, error) {
	results := make([]chain.Result, 0, min(maxCount, len(data)/chain.MinResultBytes))
	r := codec.NewReader(data)
	for len(results) < maxCount && r.CountRemainingBytes() > 0 && r.GetError() == nil {
		results = append(results, chain.ReadResult(r))
	}
	return results, r.Finish()
}

func encodePath(path []chain.Hash) []byte {
	encoded := make([]byte, 0, len(path)*hashBytes)
	for _, hash := range path {
		encoded = append(encoded, hash[:]...)
	}
	return encoded
}

// Verify checks the range against the header of commit, as the results of the operations of
// batch from offset on, and returns their receipts. The caller verifies commit.
func (r Range) Verify(commit chain.Commit, batch *chain.Batch, offset int) ([]chain.Receipt, error) {
	results, err := DecodeResults(r.Results, len(batch.Operations)-offset)
	if err != nil {
		return nil, fmt.Errorf("decode results: %w", err)
	}
	header, firstIndex := commit.Header, int(r.FirstIndex)
	if len(results) == 0 || firstIndex < 0 || firstIndex > header.OperationCount-len(results) {
		return nil, fmt.Errorf("%d results from index %d do not fit block %d", len(results), firstIndex, header.Height)
	}
	leaves := make([]chain.Hash, len(results))
	for index, result := range results {
		leaves[index] = result.ComputeLeaf(batch.OperationDigests[offset+index])
	}
	receipts := make([]chain.Receipt, len(results))
	for index, result := range results {
		receipts[index] = chain.Receipt{
			Signer: batch.Signer, Operation: batch.Operations[offset+index].GetContent(), Result: result,
			Index: firstIndex + index, Commit: commit,
		}
		if err := receipts[index].CheckTime(); err != nil {
			return nil, err
		}
	}
	lastPath := r.LastPath
	if len(results) == 1 {
		lastPath = r.FirstPath
	}
	root, err := fillPaths(receipts, leaves, header.OperationCount, r.FirstPath, lastPath)
	if err != nil || root != header.ResultsRoot {
		return nil, errors.Join(
			fmt.Errorf("results from index %d do not match block %d", firstIndex, header.Height),
			err,
		)
	}
	return receipts, nil
}

// fillPaths rebuilds the part of the tree above the consecutive leaves nodes, sets the path of each
// receipt and returns the root. Only the siblings at the two edges come from firstPath and lastPath.
func fillPaths(
	receipts []chain.Receipt,
	nodes []chain.Hash,
	leafCount int,
	firstPath, lastPath []byte,
) (chain.Hash, error) {
	depth := 0
	for width := leafCount; width > 1; width = (width + 1) / 2 {
		depth++
	}
	paths := make([]chain.Hash, depth*len(receipts))
	for index := range receipts {
		receipts[index].Path = paths[index*depth : index*depth : (index+1)*depth]
	}
	firstSiblings, lastSiblings := codec.NewReader(firstPath), codec.NewReader(lastPath)
	row := make([]chain.Hash, 0, len(nodes)+2)
	for level, width := 0, leafCount; width > 1; level, width = level+1, (width+1)/2 {
		first, last := receipts[0].Index>>level, receipts[len(receipts)-1].Index>>level
		row = row[:0]
		if first^1 < width {
			if sibling := chain.ReadHash(firstSiblings); first%2 == 1 {
				row = append(row, sibling)
			}
		}
		row = append(row, nodes...)
		if last^1 < width {
			if sibling := chain.ReadHash(lastSiblings); last%2 == 0 {
				row = append(row, sibling)
			}
		}
		for index := range receipts {
			if receipt := &receipts[index]; (receipt.Index>>level)^1 < width {
				receipt.Path = append(receipt.Path, row[((receipt.Index>>level)^1)-(first&^1)])
			}
		}
		nodes = nodes[:0]
		for index := 0; index+1 < len(row); index += 2 {
			nodes = append(nodes, chain.HashInterior(row[index], row[index+1]))
		}
		if len(row)%2 == 1 {
			nodes = append(nodes, row[len(row)-1])
		}
	}
	return nodes[0], errors.Join(firstSiblings.Finish(), lastSiblings.Finish())
}
