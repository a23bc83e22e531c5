package importer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

// buildGroup returns the file as one operation. Its ID follows from those of the legs, so that a second import has the
// first one's outcome, a rejection included.
func (f *File) buildGroup(
	ctx context.Context, payer *client.Client,
) (instructions []*instruction, group client.Operation, err error) {
	var legs []client.Operation
	var createdAtMs, deadlineMs int64
	hash := sha256.New()
	err = f.instructions.readRecords(func(record []byte) error {
		i, err := decodeInstruction(record)
		if err != nil {
			return err
		}
		leg := i.Operation
		leg.ID, leg.CreatedAtMs = i.submittedID, i.submittedAtMs
		leg, err = payer.EncryptDetails(ctx, leg)
		instructions, legs, createdAtMs = append(instructions, i), append(legs, leg), max(createdAtMs, leg.CreatedAtMs)
		if i.DeadlineMs != 0 && (deadlineMs == 0 || i.DeadlineMs < deadlineMs) {
			deadlineMs = i.DeadlineMs
		}
		fmt.Fprintln(hash, leg.ID)
		return err
	})
	if err == nil {
		expiresAtMs := limitExpiry(createdAtMs+chain.MaxExpiryMs, createdAtMs, deadlineMs)
		group, err = chain.BuildGroup(fmt.Sprintf("file-%x", hash.Sum(nil)[:15]), createdAtMs, expiresAtMs, legs)
	}
	return instructions, group, err
}

// Prepare returns an all-or-nothing file as a group for a second signature, and records its payments in the journal.
// Once that group is submitted, Submit on the same file gives the results.
func (f *File) Prepare(ctx context.Context, payer *client.Client) (client.Operation, error) {
	instructions, group, err := f.buildGroup(ctx, payer)
	for _, i := range instructions {
		if i.consumedAt.Height != 0 || len(i.otherIDs) > 0 {
			return group, fmt.Errorf("line %d: an identifier of %q already has an outcome", i.Line, i.Operation.ID)
		}
	}
	if err == nil {
		err = f.recordPayments()
	}
	return group, err
}

// findEarlierResults returns the result of each instruction that has one under any of its IDs, and their count.
func (r *run) findEarlierResults(
	ctx context.Context, instructions []*instruction,
) (results []Result, foundCount int, err error) {
	results = make([]Result, len(instructions))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxLookups)
	for index, i := range instructions {
		lookups.Go(func() error {
			result, isFound, err := r.findEarlierResult(ctx, i)
			if isFound || err != nil {
				results[index] = result
				return err
			}
			if i.consumedAt.Height == 0 {
				return nil
			}
			receipt, err := r.fetchConsumer(ctx, i.submittedID)
			if err == nil {
				results[index], err = r.interpretReceipt(ctx, i, receipt)
			}
			return err
		})
	}
	err = lookups.Wait()
	for _, result := range results {
		if result.Payment != nil {
			foundCount++
		}
	}
	return results, foundCount, err
}

// submitGroup settles all payments or none. If some already have an outcome, it submits nothing.
func (r *run) submitGroup(ctx context.Context, handleResult func(*Result)) error {
	instructions, group, err := r.file.buildGroup(ctx, r.payer)
	if err != nil {
		return fmt.Errorf("nothing was submitted: %w", err)
	}
	results, foundCount, err := r.findEarlierResults(ctx, instructions)
	if err != nil {
		return fmt.Errorf("nothing was submitted: %w", err)
	}
	var receipt *client.Receipt
	fallbackOutcome := OutcomeNotSubmitted
	if foundCount > 0 {
		err = fmt.Errorf("%d payments already have an outcome, so the file cannot settle as a whole; remove them "+
			"from it", foundCount)
	} else {
		receipt, err = r.payer.Submit(ctx, group)
		fallbackOutcome = OutcomePending
	}
	if err == nil && receipt.Result.Outcome == client.OutcomeConflict {
		// An earlier group had the same IDs with other content. No leg has an outcome, so it was rejected.
		receipt, err = r.fetchConsumer(ctx, group.ID)
	}
	isSame := true
	if err == nil && receipt.Operation.Kind == chain.KindGroup && receipt.Result.Outcome == client.OutcomeSettled {
		isSame, err = r.payer.IsSameOperation(r.file.options.Signer, receipt.Operation, group)
	}
	if err == nil && (receipt.Result.Reason == chain.ReasonLegIDUsed || !isSame) {
		err = errors.New("another submission used an ID of the file at the same time")
	}
	for index, i := range instructions {
		result := results[index]
		switch {
		case result.Payment != nil:
		case err != nil:
			result = r.explainFailure(i, err, fallbackOutcome)
		default:
			result, _ = r.buildResult(i, receipt, relationSame) // Only the state of a hold can fail.
		}
		handleResult(&result)
	}
	return nil
}
