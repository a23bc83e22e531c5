package importer

import (
	"context"
	"fmt"

	"github.com/wickerline/wickerline/client"
)

// Prepare records the file's payments in the journal, and calls onOperation with the signed form of each one that has
// no outcome yet, or with the one group of an all-or-nothing file. It returns the number of payments that have one.
// Once the operations are submitted, Submit on the same file gives the results.
func (f *File) Prepare(
	ctx context.Context, payer *client.Client, onOperation func(client.Operation) error,
) (finishedCount int, err error) {
	r, err := f.startRun(ctx, payer)
	if err != nil {
		return 0, err
	}
	defer r.stopSubmitting(nil)
	if f.options.IsAtomic {
		return 0, r.prepareGroup(ctx, onOperation)
	}
	var pending []*instruction
	flushPending := func() error {
		results, foundCount, err := r.findEarlierResults(ctx, pending)
		finishedCount += foundCount
		for index := 0; index < len(pending) && err == nil; index++ {
			if results[index].Payment == nil {
				err = r.prepareInstruction(ctx, pending[index], onOperation)
			}
		}
		pending = pending[:0]
		return err
	}
	err = f.readInstructions(func(i *instruction, _ int) error {
		pending = append(pending, i)
		if len(pending) < maxSearches {
			return nil
		}
		return flushPending()
	})
	if err == nil {
		err = flushPending()
	}
	return finishedCount, err
}

func (r *run) prepareInstruction(ctx context.Context, i *instruction, onOperation func(client.Operation) error) error {
	// A prepared transfer has no deadline, and may be submitted at any time.
	operation, err := r.file.buildOperation(i)
	if err == nil && i.DeadlineMs != 0 && operation.ExpiresAtMs == 0 {
		err = fmt.Errorf("id %q must settle before %s, which only a hold or a group can enforce; prepare the file "+
			"with --hold or --atomic", i.Operation.ID, formatTime(i.DeadlineMs))
	}
	if err == nil {
		operation, err = r.payer.EncryptDetails(ctx, operation)
	}
	if err != nil {
		return fmt.Errorf("line %d: %w", i.Line, err)
	}
	return onOperation(operation)
}

func (r *run) prepareGroup(ctx context.Context, onOperation func(client.Operation) error) error {
	instructions, err := r.file.listInstructions()
	if err != nil {
		return err
	}
	results, _, err := r.findEarlierResults(ctx, instructions)
	if err != nil {
		return err
	}
	for _, result := range results {
		if result.Payment != nil {
			return fmt.Errorf("line %d: an identifier of %q already has an outcome", result.Line, result.Operation.ID)
		}
	}
	group, err := r.file.buildGroup(ctx, r.payer, instructions)
	if err != nil {
		return err
	}
	return onOperation(group)
}
