package importer

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/client"
)

// Prepare calls onOperation with the signed form of each payment that has no outcome yet, or with the one group of an
// all-or-nothing file. It returns the number of payments that have one. Once the operations are submitted, an import of
// the same file gives the results.
func (f *File) Prepare(ctx context.Context, onOperation func(client.Operation) error) (finishedCount int, err error) {
	r, err := f.startRun(ctx)
	if err != nil {
		return 0, err
	}
	defer r.stopSubmitting(nil)
	if err := context.Cause(r.submitCtx); err != nil {
		return 0, err
	} else if f.options.IsAtomic {
		return 0, r.prepareGroup(ctx, onOperation)
	}
	var bindings errgroup.Group
	bindings.SetLimit(maxBindings)
	err = f.readInstructions(func(i *instruction, _ int) error {
		switch {
		case !i.hasOutcome():
			return r.prepareInstruction(ctx, i, onOperation)
		case i.earlier.Reason == ReasonIncompleteHistory:
			return fmt.Errorf("line %d: cannot tell whether id %q was paid: %s", i.Line, i.Operation.ID, f.coverage.gap)
		case i.earlier.unboundMask != 0:
			bindings.Go(func() error {
				_, err := r.bindIdentifiers(ctx, i, i.earlier)
				return err
			})
		}
		finishedCount++
		return nil
	})
	if bindingErr := bindings.Wait(); err == nil {
		err = bindingErr
	}
	return finishedCount, err
}

func (r *run) prepareInstruction(ctx context.Context, i *instruction, onOperation func(client.Operation) error) error {
	// A prepared transfer has no deadline, and may be submitted at any time.
	operation, err := r.buildOperation(i)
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
	for _, i := range r.lastChunk {
		if i.hasOutcome() {
			return fmt.Errorf("line %d: an identifier of %q already has an outcome", i.Line, i.Operation.ID)
		}
	}
	group, err := r.buildGroup(ctx, r.lastChunk)
	if err != nil {
		return err
	}
	return onOperation(group)
}
