package blocklog

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// mountainCheck finds the leaves that the file does not prove and the block log cannot supply again. It writes nothing.
type mountainCheck struct {
	// file is a reader of its own, and has no file if that is missing.
	file        *MountainRangeFile
	firstHeight uint64
	stored      []Gap
	isCancelled func() bool
	// missing and damaged are in increasing order. A missing node is zero, and a damaged one is not.
	missing, damaged []Gap
}

// CheckMountainRange verifies the hashes of the blocks of mountains that s no longer stores. skipped are the heights
// without a hash in a log that has installed a snapshot, which peers supply later. Each other fault is one error.
func CheckMountainRange(s *Store, mountains chain.MountainRange, isCancelled func() bool) (skipped []Gap, err error) {
	c := &mountainCheck{
		file: &MountainRangeFile{blocks: s}, firstHeight: mountains.FirstHeight, stored: ListRanges(s),
		isCancelled: isCancelled,
	}
	if file, err := s.fs.Open(mountainRangePath); err == nil {
		defer file.Close()
		c.file.file = file
	} else if !errors.Is(err, iofs.ErrNotExist) {
		return nil, err
	}
	for index, hash := range mountains.Peaks {
		c.checkNode(mountains.GetPeakSubtree(index), hash)
	}
	if readFileSize(s.fs, snapshotCertificatePath) > 0 {
		skipped, c.missing = c.missing, nil
	}
	for _, heights := range slices.Concat(c.damaged, c.missing) {
		err = errors.Join(err, fmt.Errorf("%s is %w: it does not prove the hashes of blocks %d to %d", mountainRangePath,
			ErrDamaged, heights.First, heights.Last))
	}
	return skipped, err
}

// checkNode checks the subtree below node, whose verified hash is expected.
func (c *mountainCheck) checkNode(node chain.Subtree, expected chain.Hash) {
	if node.Level == 0 || c.isDerivable(node) || c.isCancelled() || c.isCompleteTile(node, expected) {
		return
	}
	left, right := node.GetChildren()
	leftHash, rightHash := c.readNode(left), c.readNode(right)
	if chain.HashInterior(leftHash, rightHash) != expected { // The file is synced only before blocks are pruned.
		leftHash, rightHash = c.deriveNode(left), c.deriveNode(right)
	}
	if chain.HashInterior(leftHash, rightHash) == expected {
		c.checkNode(left, leftHash)
		c.checkNode(right, rightHash)
		return
	}
	faults := &c.damaged
	if leftHash.IsZero() || rightHash.IsZero() {
		faults = &c.missing
	}
	if heights, last := c.getHeights(node), len(*faults)-1; last >= 0 && (*faults)[last].Last+1 == heights.First {
		(*faults)[last].Last = heights.Last
	} else {
		*faults = append(*faults, heights)
	}
}

func (c *mountainCheck) getHeights(node chain.Subtree) Gap {
	start, end := node.GetLeafBounds()
	return Gap{First: c.firstHeight + start, Last: c.firstHeight + end - 1}
}

// isDerivable reports whether the block log has every block below node.
func (c *mountainCheck) isDerivable(node chain.Subtree) bool {
	heights := c.getHeights(node)
	return slices.ContainsFunc(c.stored, func(r Gap) bool { return r.Contains(heights.First) && r.Contains(heights.Last) })
}

// isCompleteTile verifies a whole tile of leaves with one read.
func (c *mountainCheck) isCompleteTile(node chain.Subtree, expected chain.Hash) bool {
	if node.Level != leafTileLevel || c.file.file == nil {
		return false
	}
	tile := c.file.readTile(newTileLayout(node))
	tile[len(tile)/2] = expected
	return selectValidNodes(tile, 0, len(tile), [][]chain.Hash{tile})
}

func (c *mountainCheck) readNode(node chain.Subtree) chain.Hash {
	if c.file.file == nil {
		return chain.Hash{}
	}
	return c.file.readNode(node)
}

// deriveNode computes node from the stored blocks below it, and takes its other parts from the file.
func (c *mountainCheck) deriveNode(node chain.Subtree) chain.Hash {
	heights := c.getHeights(node)
	hasBlock := slices.ContainsFunc(c.stored, func(r Gap) bool {
		return r.First <= heights.Last+1 && r.Last >= heights.First
	})
	var hash chain.Hash
	if hasBlock && node.Level == 0 {
		hash = readBlockHash(c.file.blocks, heights.First)
	} else if hasBlock && !c.isCancelled() {
		left, right := node.GetChildren()
		hash = combineNodes(c.deriveNode(left), c.deriveNode(right))
	}
	if hash.IsZero() {
		return c.readNode(node)
	}
	return hash
}
