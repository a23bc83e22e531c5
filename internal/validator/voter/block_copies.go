package voter

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/validator/component"
)

// A lock outlasts the validator's machine in the remote signer, and binds the firm until its block is found. Any
// validator may have locked on a block for which this key has voted. So the signer gets a copy of each such block that
// stays undecided, and a process that lacks one loads it from there. No vote waits for that.
const (
	// blockCopyDelay exceeds the time from a vote to its decision, so a healthy chain copies nothing.
	blockCopyDelay = time.Second
	// blockCopyRetryDelay follows a failed call.
	blockCopyRetryDelay = 5 * time.Second
	// maxBlockCopies bounds the blocks of one height, apart from a locked one. The pipeline keeps no more.
	maxBlockCopies = 16
)

// UndecidedBlocks is the validator's own store of the blocks of the heights in flight.
type UndecidedBlocks interface {
	FindBlock(height uint64, hash chain.Hash) *chain.Block
	AddBlock(now time.Duration, block *chain.Block)
}

// blockCopy is the state of one block for which the key has voted.
type blockCopy struct {
	hash  chain.Hash
	dueAt time.Duration
	// isStored means that the signer has been given the block, and isLoaded that it has been asked for it.
	isStored, isLoaded bool
	// loaded is the signer's answer, until UndecidedBlocks has it.
	loaded *chain.Block
}

// CopyUndecidedBlocks starts the next call that stores a block in the remote signer, or loads one from it.
func (v *Voter) CopyUndecidedBlocks(view component.View, blocks UndecidedBlocks) {
	if !v.remote.isOpen || v.remote.isCopying || view.Now < v.remote.nextCopyAt {
		return
	}
	v.remote.nextCopyAt = view.Now + component.TickInterval
	for _, state := range v.heights {
		v.addBlockCopies(view.Now, state)
		for _, c := range state.blockCopies {
			if c.loaded != nil {
				blocks.AddBlock(view.Now, c.loaded)
				c.loaded = nil
			}
			if c.isStored || view.Now < c.dueAt || v.remote.isCopying {
				continue
			}
			if block := blocks.FindBlock(state.height, c.hash); block != nil || !c.isLoaded {
				v.copyBlock(state.height, c, block)
			}
		}
	}
}

func (v *Voter) addBlockCopies(now time.Duration, state *heightState) {
	lock := v.signer.GetLock(state.height)
	for _, vote := range v.signer.ListVotes(state.height) {
		hasRoom := len(state.blockCopies) < maxBlockCopies || lock != nil && lock.BlockHash == vote.BlockHash
		if !vote.BlockHash.IsZero() && hasRoom &&
			!slices.ContainsFunc(state.blockCopies, func(c *blockCopy) bool { return c.hash == vote.BlockHash }) {
			state.blockCopies = append(state.blockCopies, &blockCopy{hash: vote.BlockHash, dueAt: now + blockCopyDelay})
		}
	}
}

// copyBlock stores block, or loads it if it is nil.
func (v *Voter) copyBlock(height uint64, c *blockCopy, block *chain.Block) {
	remote := v.remote
	remote.isCopying = true
	v.env.RunAsync(func() func(component.View) {
		var loaded *chain.Block
		var err error
		if block != nil {
			err = remote.signer.StoreBlock(height, c.hash, codec.Encode(block))
		} else {
			loaded, err = loadBlock(remote.signer, height, c.hash)
		}
		return func(view component.View) {
			remote.isCopying = false
			remote.nextCopyAt = view.Now
			if err != nil {
				c.dueAt = view.Now + blockCopyRetryDelay
				return
			}
			c.isStored = block != nil || loaded != nil
			c.isLoaded = true
			c.loaded = loaded
		}
	})
}

// loadBlock returns nil if the signer has no copy, or a damaged one.
func loadBlock(signer component.RemoteSigner, height uint64, hash chain.Hash) (*chain.Block, error) {
	encoded, err := signer.LoadBlock(height, hash)
	block, decodeErr := codec.Decode(encoded, chain.ReadBlock)
	if decodeErr != nil || block.Header.Height != height || block.Header.ComputeHash() != hash {
		return nil, err
	}
	return block, err
}
