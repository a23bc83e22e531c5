package blocklog

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// A tile is the unit in which the mountain range is checked and exchanged: a node and the levels directly below it, in
// order from the left. One of at most leafTileLevel reaches the leaves, and is contiguous in the file. A higher one has
// upperTileDepth levels, since each of its nodes costs a read.
const (
	leafTileLevel  = 10
	upperTileDepth = 5
)

// tileLayout locates the nodes of the tile below root.
type tileLayout struct {
	root        chain.Subtree
	bottomLevel uint8
}

func newTileLayout(root chain.Subtree) tileLayout {
	if root.Level <= leafTileLevel {
		return tileLayout{root, 0}
	}
	return tileLayout{root, max(leafTileLevel, root.Level-upperTileDepth)}
}

func (l tileLayout) countNodes() int { return 2<<(l.root.Level-l.bottomLevel) - 1 }

// getBottomNode returns the node at the even index in the tile.
func (l tileLayout) getBottomNode(index int) chain.Subtree {
	return chain.Subtree{Level: l.bottomLevel, Index: l.root.Index<<(l.root.Level-l.bottomLevel) + uint64(index/2)}
}

// getPosition returns the position in the file of the node at index in the tile.
func (l tileLayout) getPosition(index int) int64 {
	return getNodePosition(l.getBottomNode(0)) + int64(index)<<l.bottomLevel
}

// iterateRuns calls action for each part of tile that is contiguous in the file.
func (l tileLayout) iterateRuns(tile []chain.Hash, action func(position int64, nodes []chain.Hash)) {
	if l.bottomLevel == 0 {
		action(l.getPosition(0), tile)
		return
	}
	for index := range tile {
		action(l.getPosition(index), tile[index:index+1])
	}
}

func (f *MountainRangeFile) readTile(layout tileLayout) []chain.Hash {
	tile := make([]chain.Hash, layout.countNodes())
	layout.iterateRuns(tile, f.readNodes)
	return tile
}

// ReadTile returns the unverified tile below root for a peer, or nil if root starts beyond mountains.
func (f *MountainRangeFile) ReadTile(mountains chain.MountainRange, root chain.Subtree) (tile []chain.Hash, err error) {
	if mountains.LeafCount>>root.Level == 0 || root.Index > (mountains.LeafCount-1)>>root.Level {
		return nil, nil
	}
	err = f.runLocked(mountains, func() { tile = f.readTile(newTileLayout(root)) })
	return tile, err
}

// TileStatus is the result of RepairTile.
type TileStatus struct {
	// Root is that of the tile that was checked: the one with the leaf, or the highest above it that is incomplete.
	Root       chain.Subtree
	IsComplete bool
	// HasChanged means that nodes were repaired or added.
	HasChanged bool
}

// RepairTile verifies the path to the block at height, which mountains contains, and the tile with that block. It
// replaces invalid nodes with those that follow from the block log, or are in peerTile. That is a result of ReadTile
// for the Root of the previous status, or nil.
func (f *MountainRangeFile) RepairTile(
	mountains chain.MountainRange, height uint64, peerTile []chain.Hash,
) (status TileStatus, err error) {
	err = f.runLocked(mountains, func() {
		defer func() { status.HasChanged = status.HasChanged || f.derivedLeafCount >= maxDerivedLeaves }()
		for {
			d := f.descendToLevel(mountains, height, leafTileLevel)
			if d.node == status.Root && status.HasChanged { // An upper tile that still hides the path.
				status.IsComplete = false
				return
			}
			isComplete, hasChanged := f.mergeTile(newTileLayout(d.node), d.hash, mountains.FirstHeight, peerTile)
			status = TileStatus{d.node, isComplete, status.HasChanged || hasChanged}
			if d.node.Level <= leafTileLevel || !hasChanged || f.err != nil {
				status.IsComplete = isComplete && d.node.Level <= leafTileLevel
				return
			}
		}
	})
	return status, err
}

func (f *MountainRangeFile) mergeTile(
	layout tileLayout, rootHash chain.Hash, firstHeight uint64, peerTile []chain.Hash,
) (isComplete, hasChanged bool) {
	stored := f.readTile(layout)
	merged := slices.Clone(stored)
	merged[len(merged)/2] = rootHash
	sources := [][]chain.Hash{stored}
	if len(peerTile) == len(stored) {
		sources = append(sources, peerTile)
	}
	if isComplete = selectValidNodes(merged, 0, len(merged), sources); !isComplete {
		sources = append(sources, f.deriveTile(layout, merged, firstHeight))
		isComplete = selectValidNodes(merged, 0, len(merged), sources)
	}
	if hasChanged = !slices.Equal(merged, stored); hasChanged {
		layout.iterateRuns(merged, func(position int64, nodes []chain.Hash) { f.writeNodes(position, nodes...) })
	}
	return isComplete, hasChanged
}

// selectValidNodes takes the subtree in tile[start:end], whose root is verified, and sets each pair of children to one
// from sources that hashes to its parent. It reports whether it found them all.
func selectValidNodes(tile []chain.Hash, start, end int, sources [][]chain.Hash) (isComplete bool) {
	if end-start == 1 {
		return true
	}
	root := (start + end) / 2
	left, right := (start+root)/2, (root+1+end)/2
	for _, leftSource := range sources {
		for _, rightSource := range sources {
			if chain.HashInterior(leftSource[left], rightSource[right]) == tile[root] {
				tile[left] = leftSource[left]
				tile[right] = rightSource[right]
				isLeftComplete := selectValidNodes(tile, start, root, sources)
				return selectValidNodes(tile, root+1, end, sources) && isLeftComplete
			}
		}
	}
	return false
}

// deriveTile returns a copy of tile that is recomputed from below: from the block log, or from the lower tiles.
func (f *MountainRangeFile) deriveTile(layout tileLayout, tile []chain.Hash, firstHeight uint64) []chain.Hash {
	derived, stored := slices.Clone(tile), ListRanges(f.blocks)
	setIfKnown := func(index int, hash chain.Hash) {
		if !hash.IsZero() {
			derived[index] = hash
		}
	}
	for index := 0; index < len(derived); index += 2 {
		if node := layout.getBottomNode(index); node.Level == 0 {
			setIfKnown(index, readBlockHash(f.blocks, firstHeight+node.Index))
		} else {
			left, right := node.GetChildren()
			setIfKnown(index, combineNodes(f.deriveNode(left, firstHeight, stored), f.deriveNode(right, firstHeight, stored)))
		}
	}
	for distance := 1; distance <= len(derived)/2; distance *= 2 {
		for index := 2*distance - 1; index < len(derived); index += 4 * distance {
			setIfKnown(index, combineNodes(derived[index-distance], derived[index+distance]))
		}
	}
	return derived
}
