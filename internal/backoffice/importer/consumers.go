package importer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

const (
	// maxLookups bounds the concurrent reads of receipts and states.
	maxLookups = 32
	// maxCachedBlocks covers the blocks between which a file's payments alternate. Each takes up to about 6 MB.
	maxCachedBlocks = 8
	// maxPinnedOperations bounds the blocks that are read twice and then kept, at about 200 bytes for each operation.
	maxPinnedOperations = 2_000_000
)

// consumerReader reads the operations that have consumed a signer's IDs.
type consumerReader struct {
	client   *client.Client
	verifier *client.Verifier
	signer   string
	lookups  *semaphore.Weighted

	// mutex guards the caches, and is held during a read, so that the payments of one block or group share it.
	mutex  sync.Mutex
	blocks map[uint64]*client.CommittedBlock
	groups map[string]*client.Receipt
	// evictedBlocks has the heights that have left blocks. The rows of a sorted file alternate between all blocks, so
	// one that is read again stays here. pinnedOperationCount counts the operations of those.
	evictedBlocks        map[uint64]*client.CommittedBlock
	pinnedOperationCount int
}

func newConsumerReader(payer *client.Client, options *Options) *consumerReader {
	return &consumerReader{
		client: payer, verifier: options.Verifier, signer: options.Signer, lookups: semaphore.NewWeighted(maxLookups),
		blocks: make(map[uint64]*client.CommittedBlock), groups: make(map[string]*client.Receipt),
		evictedBlocks: make(map[uint64]*client.CommittedBlock),
	}
}

// readFromBlock returns the receipt of the operation at the position of c, or of the one that it is in conflict with.
// It returns nil if a block is unavailable or says that the operation has not consumed the ID. For a repeated file,
// reading blocks is much faster than one request per payment.
func (r *consumerReader) readFromBlock(ctx context.Context, c *candidate) *client.Receipt {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	receipt := r.loadReceipt(ctx, c.position)
	if receipt != nil && receipt.Result.Outcome == chain.OutcomeConflict { // The index has given this position.
		receipt = r.loadReceipt(ctx, receipt.GetPosition())
	}
	// The index also gives the position of a failed group that has not consumed the IDs of its legs.
	if receipt != nil && receipt.Signer == r.signer && hasGroupFailed(receipt) &&
		slices.ContainsFunc(receipt.Operation.ListLegs(), func(leg client.Operation) bool {
			return leg.ID == c.id && leg.GetPayer() == r.signer
		}) {
		return receipt
	}
	if receipt == nil || receipt.Result.IsRepeat() || receipt.Result.Outcome == chain.OutcomeRefused {
		return nil
	}
	protocol := r.verifier.GetLatestEpoch().Parameters.GetProtocol()
	if _, isFound := receipt.FindConsumer(protocol, r.signer, c.id); !isFound {
		return nil
	}
	return receipt
}

// loadReceipt returns nil if loadBlock does, or if no operation has that position. The caller holds the mutex.
func (r *consumerReader) loadReceipt(ctx context.Context, position client.Position) *client.Receipt {
	if block := r.loadBlock(ctx, position.Height); block != nil {
		return block.BuildReceipt(position.Index)
	}
	return nil
}

// loadBlock returns nil for a block that is unreadable, or for which the caches have no room. fetchReceipt reports a
// lasting failure. The caller holds the mutex.
func (r *consumerReader) loadBlock(ctx context.Context, height uint64) *client.CommittedBlock {
	if block, isCached := r.blocks[height]; isCached {
		return block
	}
	block, wasEvicted := r.evictedBlocks[height]
	if block != nil || wasEvicted && r.pinnedOperationCount >= maxPinnedOperations {
		return block
	}
	block, _ = r.client.GetBlock(ctx, height)
	if wasEvicted && block != nil {
		r.evictedBlocks[height] = block
		r.pinnedOperationCount += len(block.Results)
		return block
	}
	if len(r.blocks) == maxCachedBlocks {
		oldestHeight := slices.Min(slices.Collect(maps.Keys(r.blocks)))
		delete(r.blocks, oldestHeight)
		r.evictedBlocks[oldestHeight] = nil
	}
	r.blocks[height] = block
	return block
}

// findReceipt returns the receipt of the operation that consumed the ID of c.
func (r *consumerReader) findReceipt(ctx context.Context, c *candidate) (*client.Receipt, error) {
	if c.indexedOperation != nil {
		result := client.Result{Outcome: client.OutcomeSettled, Original: c.position}
		return &client.Receipt{Signer: r.signer, Operation: *c.indexedOperation, Result: result}, nil
	}
	if receipt := r.readFromBlock(ctx, c); receipt != nil {
		return receipt, nil
	}
	return r.fetchReceipt(ctx, c.id, c.position.Height)
}

// readCurrentUse calls read for the use of key's ID that is known to be at minHeight or later. Without a creation time,
// a validator can answer with a forgotten use; with one, the client asks another validator in that case.
func (r *consumerReader) readCurrentUse(
	ctx context.Context, key client.LookupKey, minHeight uint64, read func(client.LookupKey) (*client.Receipt, error),
) error {
	if err := r.lookups.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.lookups.Release(1)
	for _, key.CreatedAtMs = range []int64{0, time.Now().Add(r.verifier.GetClockLag()).UnixMilli()} {
		if receipt, err := read(key); err != nil || receipt.Commit.Header.Height >= minHeight {
			return err
		}
	}
	return fmt.Errorf("%w: the validators show only a use of the ID before block %d", client.ErrPruned, minHeight)
}

// fetchReceipt returns the receipt of the operation that is known to have consumed id, at minHeight or later.
func (r *consumerReader) fetchReceipt(
	ctx context.Context, id string, minHeight uint64,
) (receipt *client.Receipt, err error) {
	err = r.readCurrentUse(ctx, client.LookupKey{Signer: r.signer, ID: id}, minHeight,
		func(key client.LookupKey) (_ *client.Receipt, err error) {
			receipt, err = r.client.GetOperationStatus(ctx, key)
			return receipt, err
		})
	if err != nil {
		return nil, fmt.Errorf("read the operation that consumed id %q: %w", id, err)
	}
	receipt.Result = receipt.GetOwnResult() // Another member's group with that ID is no form of the signer's payment.
	return receipt, nil
}

// fetchHoldState returns the state of the hold of payer with id at position. indexed may be unknown.
func (r *consumerReader) fetchHoldState(
	ctx context.Context, payer, id string, position client.Position, indexed holdState,
) (holdState, error) {
	var state *client.PaymentState
	err := r.readCurrentUse(ctx, client.LookupKey{Signer: payer, ID: id}, position.Height,
		func(key client.LookupKey) (_ *client.Receipt, err error) {
			if state, err = r.client.GetPaymentState(ctx, key); err != nil {
				return nil, err
			}
			return state.Receipt, nil
		})
	if err != nil {
		return holdState{}, fmt.Errorf("read the state of payment %q: %w", id, err)
	}
	if state.Receipt.GetPosition() != position {
		return holdState{status: client.HoldEnded}, nil // The payer has used the ID again.
	}
	return resolveHoldState(state, indexed), nil
}

// fetchGroupReceipt is fetchReceipt for the ID of a group, which many payments share.
func (r *consumerReader) fetchGroupReceipt(ctx context.Context, id string) (receipt *client.Receipt, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if receipt = r.groups[id]; receipt != nil {
		return receipt, nil
	}
	if len(r.groups) == maxCachedBlocks {
		clear(r.groups)
	}
	r.groups[id], err = r.fetchReceipt(ctx, id, 0)
	return r.groups[id], err
}
