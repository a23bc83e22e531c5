package blocklog

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"slices"
	"sync"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// mountainRangePath holds every node of the chain.MountainRange, in order from the left, and is never pruned. A node that
// is unknown is zero. The file has no checksums and no metadata: each use verifies its nodes from the peaks, which the
// ledger supplies. So a hole after a snapshot, an unsynced write, damage and a node of another branch are one case.
const mountainRangePath = Directory + "/mountain-range"

const (
	hashBytes = len(chain.Hash{})
	// maxDerivedLeaves bounds the reads of the block log in one call, which holds the mutex. RepairTile continues the work.
	maxDerivedLeaves = 1 << 14
)

// ErrMissingAncestry means that the file lacks a node above a block, which peers must supply.
var ErrMissingAncestry = errors.New("hashes of earlier blocks are missing")

// MountainRangeFile is safe for concurrent use. Every method but Close takes the range of a committed state.
type MountainRangeFile struct {
	blocks *Store

	mutex sync.Mutex
	// file is nil until a range has a leaf.
	file     disk.File
	isClosed bool
	// err is the first failed write or sync. A failed read gives unknown nodes.
	err error
	// extendedLeafCount is that of the latest range that extendTo has completed.
	extendedLeafCount uint64
	// derivedLeafCount counts the leaves that deriveNode has stored in the present call.
	derivedLeafCount int
}

// getNodePosition returns the index of node in an in-order traversal, in which each subtree is contiguous.
func getNodePosition(node chain.Subtree) int64 { return int64((2*node.Index+1)<<node.Level - 1) }

// runLocked opens the file, extends it to mountains and calls action, unless the range is empty.
func (f *MountainRangeFile) runLocked(mountains chain.MountainRange, action func()) error {
	if mountains.LeafCount == 0 {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.openFile(); err != nil {
		return fmt.Errorf("open %s: %w", mountainRangePath, err)
	}
	f.derivedLeafCount = 0
	f.extendTo(mountains)
	action()
	return f.err
}

func (f *MountainRangeFile) openFile() error {
	switch {
	case f.isClosed:
		return iofs.ErrClosed
	case f.file != nil:
		return nil
	}
	file, err := f.blocks.fs.Open(mountainRangePath)
	if errors.Is(err, iofs.ErrNotExist) {
		file, err = f.blocks.fs.Create(mountainRangePath)
	}
	if err != nil {
		return err
	}
	if err := f.blocks.fs.SyncDirectory(Directory); err != nil {
		return errors.Join(err, file.Close())
	}
	f.file = file
	return nil
}

// readNodes fills nodes from position on, with zero for what the file lacks.
func (f *MountainRangeFile) readNodes(position int64, nodes []chain.Hash) {
	data := make([]byte, len(nodes)*hashBytes)
	if _, err := f.file.ReadAt(data, position*int64(hashBytes)); err != nil && !errors.Is(err, io.EOF) {
		clear(data)
	}
	for index := range nodes {
		nodes[index] = chain.Hash(data[index*hashBytes:])
	}
}

func (f *MountainRangeFile) writeNodes(position int64, nodes ...chain.Hash) {
	data := make([]byte, 0, len(nodes)*hashBytes)
	for index := range nodes {
		data = append(data, nodes[index][:]...)
	}
	if _, err := f.file.WriteAt(data, position*int64(hashBytes)); err != nil && f.err == nil {
		f.err = fmt.Errorf("write %s: %w", mountainRangePath, err)
	}
}

func (f *MountainRangeFile) readNode(node chain.Subtree) chain.Hash {
	var hash [1]chain.Hash
	f.readNodes(getNodePosition(node), hash[:])
	return hash[0]
}

// replaceNode writes hash unless the file has it.
func (f *MountainRangeFile) replaceNode(node chain.Subtree, hash chain.Hash) {
	if f.readNode(node) != hash {
		f.writeNodes(getNodePosition(node), hash)
	}
}

// extendTo stores the peaks of mountains, and the new nodes below them that follow from the block log.
func (f *MountainRangeFile) extendTo(mountains chain.MountainRange) {
	if mountains.LeafCount <= f.extendedLeafCount {
		return
	}
	stored := ListRanges(f.blocks)
	for index, hash := range mountains.Peaks {
		peak := mountains.GetPeakSubtree(index)
		f.deriveNode(peak, mountains.FirstHeight, stored)
		f.replaceNode(peak, hash)
	}
	f.extendedLeafCount = mountains.LeafCount
}

// deriveNode returns the stored hash of node. If that is unknown it computes and stores it, as far as the blocks in the
// ranges of stored allow. The result is not verified.
func (f *MountainRangeFile) deriveNode(node chain.Subtree, firstHeight uint64, stored []Gap) chain.Hash {
	hash := f.readNode(node)
	start, end := node.GetLeafBounds()
	// Sync stores the leaves directly below the first block after a snapshot.
	hasBlock := func(r Gap) bool {
		return r.First <= firstHeight+end+chain.MountainRangeLag && r.Last >= firstHeight+start
	}
	if !hash.IsZero() || f.derivedLeafCount >= maxDerivedLeaves || !slices.ContainsFunc(stored, hasBlock) {
		return hash
	}
	if node.Level == 0 {
		hash = readBlockHash(f.blocks, firstHeight+node.Index)
	} else {
		left, right := node.GetChildren()
		hash = combineNodes(f.deriveNode(left, firstHeight, stored), f.deriveNode(right, firstHeight, stored))
	}
	if !hash.IsZero() {
		f.writeNodes(getNodePosition(node), hash)
		if node.Level == 0 {
			f.derivedLeafCount++
		}
	}
	return hash
}

// combineNodes returns the parent of two nodes, or zero if one is unknown.
func combineNodes(left, right chain.Hash) chain.Hash {
	if left.IsZero() || right.IsZero() {
		return chain.Hash{}
	}
	return chain.HashInterior(left, right)
}

// descent is a verified node on the way from a peak to a leaf.
type descent struct {
	node chain.Subtree
	hash chain.Hash
	// siblings are those of the nodes from below the peak to node.
	siblings []chain.Hash
}

// descendToLevel follows the path to the block at height until minLevel, or a node whose children fail verification.
func (f *MountainRangeFile) descendToLevel(mountains chain.MountainRange, height uint64, minLevel uint8) descent {
	peakIndex := mountains.FindPeak(height)
	d := descent{node: mountains.GetPeakSubtree(peakIndex), hash: mountains.Peaks[peakIndex]}
	for d.node.Level > minLevel {
		left, right := d.node.GetChildren()
		leftHash, rightHash := f.readNode(left), f.readNode(right)
		if chain.HashInterior(leftHash, rightHash) != d.hash {
			break
		}
		if (height-mountains.FirstHeight)>>left.Level == left.Index {
			d = descent{left, leftHash, append(d.siblings, rightHash)}
		} else {
			d = descent{right, rightHash, append(d.siblings, leftHash)}
		}
	}
	return d
}

// ProveBlock returns the hash of the block at height, and its path to the root of mountains.
func (f *MountainRangeFile) ProveBlock(
	mountains chain.MountainRange, height uint64,
) (hash chain.Hash, path []chain.Hash, err error) {
	if !mountains.ContainsHeight(height) {
		return hash, nil, fmt.Errorf("block %d is outside the mountain range of %d blocks from height %d",
			height, mountains.LeafCount, mountains.FirstHeight)
	}
	var d descent
	if err := f.runLocked(mountains, func() { d = f.descendToLevel(mountains, height, 0) }); err != nil {
		return hash, nil, err
	}
	if d.node.Level > 0 {
		return hash, nil, fmt.Errorf("prove block %d: %w", height, ErrMissingAncestry)
	}
	slices.Reverse(d.siblings)
	return d.hash, mountains.ExtendPath(d.siblings, mountains.FindPeak(height)), nil
}

// ReadLeaves returns the unverified hashes of the blocks of subtree that mountains contains.
func (f *MountainRangeFile) ReadLeaves(
	mountains chain.MountainRange, subtree chain.Subtree,
) (leaves []chain.Hash, err error) {
	start, end := subtree.GetLeafBounds()
	nodes := make([]chain.Hash, 2*(min(end, mountains.LeafCount)-start))
	err = f.runLocked(mountains, func() { f.readNodes(getNodePosition(chain.Subtree{Index: start}), nodes) })
	for pair := range slices.Chunk(nodes, 2) {
		leaves = append(leaves, pair[0])
	}
	return leaves, err
}

// Sync extends the file to mountains and makes it durable, which must precede the pruning of its blocks. It also stores
// the hashes of headers, which are the last blocks of the same state. After a snapshot nothing else may name them.
func (f *MountainRangeFile) Sync(mountains chain.MountainRange, headers []*chain.Header) error {
	err := f.runLocked(mountains, func() {
		for _, header := range headers {
			if header.Height >= mountains.FirstHeight {
				f.replaceNode(chain.Subtree{Index: header.Height - mountains.FirstHeight}, header.ComputeHash())
			}
		}
	})
	if err != nil || mountains.LeafCount == 0 {
		return err
	}
	if err := f.file.Sync(); err != nil { // Without the mutex, so that it delays no proof.
		return fmt.Errorf("sync %s: %w", mountainRangePath, err)
	}
	return nil
}

func (f *MountainRangeFile) closeFile() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	wasOpen := f.file != nil && !f.isClosed
	f.isClosed = true
	if !wasOpen {
		return nil
	}
	return f.file.Close()
}
