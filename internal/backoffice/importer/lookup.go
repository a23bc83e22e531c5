package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

const (
	// maxQueuedInstructions wait for one round of lookups, which costs two round trips to a second validator.
	maxQueuedInstructions = 4 * chain.MaxLookupIDs
	// maxCachedBlocks covers the blocks between which a file's payments alternate. Each takes up to about 6 MB.
	maxCachedBlocks = 8
)

func (v *validator) queueInstruction(i *instruction) error {
	if err := v.checkEarlierImports(i); err != nil {
		return err
	}
	if v.queue = append(v.queue, i); len(v.queue) < maxQueuedInstructions {
		return nil
	}
	return v.flushInstructions()
}

// flushInstructions completes the queued instructions from the ledger, and spools them.
func (v *validator) flushInstructions() (err error) {
	if v.options.Client != nil {
		err = cmp.Or(v.findConsumedIDs(), v.findReturnedPayments())
	}
	for _, i := range v.queue {
		if i.consumedAt.Height == 0 {
			v.hasNewPayments = true
			v.checkKeyRole(i.Line, &i.Operation)
		}
		if err == nil {
			v.buffer, err = i.appendEncoding(v.buffer[:0])
		}
		if err == nil {
			err = v.instructions.appendRecord(v.buffer)
		}
	}
	v.queue = v.queue[:0]
	return err
}

// findConsumedIDs keeps only the other IDs that are consumed, and locates each own ID that may be. For a new payment
// with one identifier, submitting it finds that out.
func (v *validator) findConsumedIDs() error {
	var ids []string
	for _, i := range v.queue {
		if ids = append(ids, i.otherIDs...); i.isKnown || len(i.otherIDs) > 0 || v.options.IsAtomic {
			ids = append(ids, i.submittedID)
		}
	}
	positions, err := v.options.Client.FindConsumedIDs(v.ctx, v.options.Signer, ids)
	if err != nil {
		return fmt.Errorf("look for earlier payments: %w", err)
	}
	positionsByID := make(map[string]client.Position)
	for index, position := range positions {
		if position.Height != 0 {
			positionsByID[ids[index]] = position
		}
	}
	for _, i := range v.queue {
		i.otherIDs = slices.DeleteFunc(i.otherIDs, func(id string) bool { return positionsByID[id].Height == 0 })
		i.consumedAt = positionsByID[i.submittedID]
	}
	return nil
}

func (v *validator) findReturnedPayments() error {
	problems := make([]string, len(v.queue))
	lookups, ctx := errgroup.WithContext(v.ctx)
	lookups.SetLimit(maxLookups)
	for index, i := range v.queue {
		if i.Original != nil {
			lookups.Go(func() (err error) {
				problems[index], err = v.findReturnedPayment(ctx, i)
				return err
			})
		}
	}
	err := lookups.Wait()
	for index, problem := range problems {
		if problem != "" {
			v.reportProblem(v.queue[index].Line, "%s", problem)
		}
	}
	return err
}

// readConsumer returns the receipt of the operation at the position where an instruction's ID is said to be consumed,
// or nil if that block is unreadable or says otherwise. Reading blocks is much faster than submitting repeats, and
// costs no quota. It is not safe for concurrent use.
func (r *run) readConsumer(i *instruction) *client.Receipt {
	height := i.consumedAt.Height
	if height == 0 {
		return nil
	}
	block, isCached := r.blocks[height]
	if !isCached {
		if len(r.blocks) == maxCachedBlocks {
			delete(r.blocks, slices.Min(slices.Collect(maps.Keys(r.blocks))))
		}
		block, _ = r.payer.GetBlock(r.submitCtx, height)
		r.blocks[height] = block
	}
	if block == nil {
		return nil
	}
	receipt := block.BuildReceipt(i.consumedAt.Index)
	if receipt == nil || receipt.Result.IsRepeat() || receipt.Result.Outcome == chain.OutcomeRefused {
		return nil
	}
	if _, isFound := receipt.FindOperation(r.file.options.Signer, i.submittedID); !isFound {
		return nil
	}
	return receipt
}

// fetchConsumer returns the receipt of the operation that is known to have consumed id.
func (r *run) fetchConsumer(ctx context.Context, id string) (*client.Receipt, error) {
	receipt, err := r.payer.GetOperationStatus(ctx, client.LookupKey{Signer: r.file.options.Signer, ID: id})
	if err != nil {
		return nil, fmt.Errorf("read the operation that consumed id %q: %w", id, err)
	}
	return receipt, nil
}
