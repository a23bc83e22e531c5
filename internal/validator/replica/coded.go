package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// expectedProposalCount proposals span the longest round trip at the usual pace.
	expectedProposalCount = 6
	// shardWait delays the first fetch, since shards may arrive later than the smaller proposal.
	shardWait = 60 * time.Millisecond
)

// codedState serves relay.Options.CodedBlocks. Shards are accepted without that option too, so the
// validators of a network may differ in it.
type codedState struct {
	coder relay.BlockCoder
	// forwarded holds the pending batches that this validator accepted from clients.
	forwarded []forwardedBatch
}

type forwardedBatch struct {
	batch *chain.Batch
	// lastHeight is the highest height whose proposer was sent the batch.
	lastHeight uint64
}

// trackForwardedBatch records a batch that the router has just been given.
func (r *Replica) trackForwardedBatch(batch *chain.Batch) {
	if targets := r.router.ListForwardingTargets(); len(targets) > 0 {
		r.coded.forwarded = append(r.coded.forwarded, forwardedBatch{batch, targets[len(targets)-1].Height})
	}
}

// updateExpectedProposals predicts the proposals from nextHeight, and forwards again what the earlier
// ones have passed over.
func (r *Replica) updateExpectedProposals(nextHeight uint64) {
	if !r.options.Relay.CodedBlocks {
		return
	}
	active := r.getActive()
	interval := max(r.getPace(active.epoch, r.tip.isFull), time.Duration(active.epoch.Parameters.MinBlockIntervalMs)*time.Millisecond)
	proposedAt, completeHeight := r.tip.proposedAt, r.tip.height
	for _, state := range r.heights[:nextHeight-active.height] {
		if c := state.findLikelyWinner(); c != nil {
			proposedAt = max(proposedAt, c.proposedAt)
			if c.block != nil && state.height == completeHeight+1 {
				completeHeight++
			}
		}
	}
	var proposals []relay.ExpectedProposal
	for height := nextHeight; height < nextHeight+expectedProposalCount; height++ {
		proposedAt += interval
		if proposer, found := r.predictProposer(height); found {
			proposals = append(proposals, relay.ExpectedProposal{Height: height, Validator: proposer, At: proposedAt})
		}
	}
	r.router.SetExpectedProposals(proposals)
	r.forwardPassedOverBatches(completeHeight)
}

// forwardPassedOverBatches takes the height through which the contents of all blocks are known.
func (r *Replica) forwardPassedOverBatches(completeHeight uint64) {
	var passedOver []*chain.Batch
	r.coded.forwarded = slices.DeleteFunc(r.coded.forwarded, func(entry forwardedBatch) bool {
		if r.mempool.Get(entry.batch.ID) == nil {
			return true
		}
		isPassedOver := entry.lastHeight <= completeHeight && !r.isProposed(entry.batch.ID)
		if isPassedOver {
			passedOver = append(passedOver, entry.batch)
		}
		return isPassedOver
	})
	for _, batch := range passedOver {
		r.router.SendBatch(batch, true)
		r.trackForwardedBatch(batch)
	}
}

// sendCodedBlock spreads the batches of a new block while its proposal is still being synced.
func (r *Replica) sendCodedBlock(block *chain.Block) {
	if !r.options.Relay.CodedBlocks || len(block.Batches) == 0 {
		return
	}
	batches := new(wire.Batches)
	for _, batch := range block.Batches {
		batches.Encoded = append(batches.Encoded, batch.Encoded)
	}
	shards, err := r.coded.coder.EncodeBatches(block.Header.Height, batches)
	if err != nil {
		r.fail(fmt.Errorf("erasure-code block %d: %w", block.Header.Height, err))
		return
	}
	r.router.SendShards(shards)
}

func (r *Replica) handleShard(sender *peer, shard *wire.Shard) error {
	if shard.Height <= r.tip.height || shard.Height > r.tip.height+r.depth+deferredHeightRange {
		return nil
	}
	r.coded.coder.Prune(r.tip.height)
	batches, err := r.coded.coder.AddShard(sender.name, shard)
	if batches == nil {
		return err
	}
	r.handleBatches(sender, batches)
	return nil
}

// getFirstFetchDelay returns how long a candidate waits for batches that are already on their way.
func (r *Replica) getFirstFetchDelay() time.Duration {
	if r.options.Relay.CodedBlocks {
		return firstFetchDelay + shardWait
	}
	return firstFetchDelay
}
