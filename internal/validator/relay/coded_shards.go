package relay

import (
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// maxAssemblies bounds the shard sets in memory; a new one replaces the oldest.
	maxAssemblies = 32
	// maxAssembliesPerPeer keeps one peer's invented sets from replacing the real ones.
	maxAssembliesPerPeer = 8
)

type assembly struct {
	set        wire.ShardSet
	firstPeer  string
	shards     [][]byte // nil once the payload is restored.
	shardCount int
}

// BlockCoder splits the batches of blocks into shards and restores them. The zero value is ready to use.
type BlockCoder struct {
	encoders   map[int]reedsolomon.Encoder // By the number of data shards.
	assemblies []*assembly
}

func (c *BlockCoder) getEncoder(set wire.ShardSet) (encoder reedsolomon.Encoder, err error) {
	dataCount := set.GetDataCount()
	if c.encoders == nil {
		c.encoders = map[int]reedsolomon.Encoder{}
	}
	if c.encoders[dataCount] == nil {
		c.encoders[dataCount], err = reedsolomon.New(dataCount, set.GetTotalCount()-dataCount, reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	}
	return c.encoders[dataCount], err
}

// EncodeBatches returns the shards of the batches of a block at height.
func (c *BlockCoder) EncodeBatches(height uint64, batches *wire.Batches) ([]*wire.Shard, error) {
	payload := wire.EncodeFrame(0, batches)
	set := wire.ShardSet{Height: height, PayloadBytes: len(payload)}
	encoder, err := c.getEncoder(set)
	if err != nil {
		return nil, err
	}
	padded := make([]byte, set.GetTotalCount()*set.GetShardBytes())
	copy(padded, payload)
	parts := slices.Collect(slices.Chunk(padded, set.GetShardBytes()))
	if err := encoder.Encode(parts); err != nil {
		return nil, err
	}
	leaves, shards := make([]chain.Hash, len(parts)), make([]*wire.Shard, len(parts))
	for index, part := range parts {
		leaves[index] = wire.HashShard(part)
	}
	tree := chain.NewMerkleTree(leaves)
	set.Root = tree.GetRoot()
	for index, part := range parts {
		shards[index] = &wire.Shard{ShardSet: set, Index: index, Path: tree.BuildPath(index), Data: part}
	}
	c.addAssembly(&assembly{set: set}) // The local site sends these shards back.
	return shards, nil
}

func (c *BlockCoder) addAssembly(a *assembly) {
	c.assemblies = append(slices.Delete(c.assemblies, 0, max(0, len(c.assemblies)+1-maxAssemblies)), a)
}

// Prune drops the shard sets at or below decidedHeight.
func (c *BlockCoder) Prune(decidedHeight uint64) {
	c.assemblies = slices.DeleteFunc(c.assemblies, func(a *assembly) bool { return a.set.Height <= decidedHeight })
}

// AddShard returns the batches of shard's set if shard completes it, and otherwise nil.
func (c *BlockCoder) AddShard(peer string, shard *wire.Shard) (*wire.Batches, error) {
	var found *assembly
	peerCount := 0
	for _, a := range c.assemblies {
		if a.set == shard.ShardSet {
			found = a
		} else if a.firstPeer == peer {
			peerCount++
		}
	}
	switch {
	case found == nil && peerCount >= maxAssembliesPerPeer, found != nil && (found.shards == nil || found.shards[shard.Index] != nil):
		return nil, nil
	case !shard.IsInSet():
		return nil, fmt.Errorf("shard %d at height %d does not match its root", shard.Index, shard.Height)
	case found == nil:
		found = &assembly{set: shard.ShardSet, firstPeer: peer, shards: make([][]byte, shard.GetTotalCount())}
		c.addAssembly(found)
	}
	found.shards[shard.Index] = slices.Clone(shard.Data) // The copy does not retain the frame.
	if found.shardCount++; found.shardCount < shard.GetDataCount() {
		return nil, nil
	}
	parts := found.shards
	found.shards = nil
	return c.restoreBatches(shard.ShardSet, parts)
}

func (c *BlockCoder) restoreBatches(set wire.ShardSet, parts [][]byte) (*wire.Batches, error) {
	encoder, err := c.getEncoder(set)
	if err != nil {
		return nil, err
	}
	if err := encoder.ReconstructData(parts); err != nil {
		return nil, err
	}
	frame, err := wire.DecodeFrame(slices.Concat(parts[:set.GetDataCount()]...)[:set.PayloadBytes])
	if err == nil && len(frame.Messages) == 1 {
		if batches, isBatches := frame.Messages[0].(*wire.Batches); isBatches {
			return batches, nil
		}
	}
	return nil, fmt.Errorf("shards at height %d do not hold a list of batches", set.Height)
}
