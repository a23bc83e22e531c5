package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

func hashLegIDs(legIDs []string) string {
	hash := sha256.New()
	for _, id := range legIDs {
		fmt.Fprintln(hash, id)
	}
	return fmt.Sprintf("file-%x", hash.Sum(nil)[:15])
}

// getGroupID returns the ID of the file as a group. It follows from the IDs of the legs in any order, so that every
// machine finds an earlier outcome of the group.
func (f *File) getGroupID() string { return hashLegIDs(slices.Sorted(slices.Values(f.legIDs))) }

// findEarlierGroup looks for an outcome of the file as one group, also under the ID of release 0.2.0, which depended on
// the order of the rows.
func (v *fileValidator) findEarlierGroup() error {
	if len(v.legIDs) == 0 || len(v.legIDs) > chain.MaxGroupLegs {
		return nil
	}
	ids := []string{v.getGroupID(), hashLegIDs(v.legIDs)}
	positions, err := v.findPositions(ids)
	for _, id := range ids {
		if positions[id].Height != 0 {
			v.consumedGroupID = id
		}
	}
	return err
}

// hasGroupFailed reports whether the receipt of a group's ID denies payment to all its legs. A group that met a used or
// old ID says nothing about the other legs.
func hasGroupFailed(receipt *client.Receipt) bool {
	result := receipt.Result
	return result.Outcome == client.OutcomeCancelled ||
		result.Outcome == client.OutcomeRejected && result.Reason.ConsumesLegs()
}

// findFailedGroup returns the receipt of a rejected or cancelled group that had the ID of c as a leg, or nil.
func (r *run) findFailedGroup(ctx context.Context, i *instruction, c *candidate) (*client.Receipt, error) {
	ids := c.groupIDs
	if c.id == i.own.id && r.file.consumedGroupID != "" {
		ids = append(slices.Clip(ids), r.file.consumedGroupID)
	}
	for _, id := range ids {
		if receipt, err := r.consumers.fetchGroupReceipt(ctx, id); err != nil || hasGroupFailed(receipt) {
			return receipt, err
		}
	}
	return nil, nil
}

// buildGroup returns the file as one operation.
func (f *File) buildGroup(
	ctx context.Context, payer *client.Client,
) (instructions []*instruction, group client.Operation, err error) {
	var legs []client.Operation
	var createdAtMs, deadlineMs int64
	err = f.readInstructions(func(i *instruction, _ int) error {
		leg, err := payer.EncryptDetails(ctx, f.buildTransfer(i))
		instructions = append(instructions, i)
		legs = append(legs, leg)
		createdAtMs = max(createdAtMs, leg.CreatedAtMs)
		if i.DeadlineMs != 0 && (deadlineMs == 0 || i.DeadlineMs < deadlineMs) {
			deadlineMs = i.DeadlineMs
		}
		return err
	})
	if err == nil {
		expiresAtMs := limitExpiry(createdAtMs+chain.MaxExpiryMs, createdAtMs, deadlineMs)
		group, err = chain.BuildGroup(f.getGroupID(), createdAtMs, expiresAtMs, legs)
	}
	if err == nil {
		err = f.addPrecondition(&group, instructions...)
	}
	return instructions, group, err
}

// findEarlierResults returns the result of each instruction that has one under any of its IDs, and their count.
func (r *run) findEarlierResults(
	ctx context.Context, instructions []*instruction,
) (results []Result, foundCount int, err error) {
	results = make([]Result, len(instructions))
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(maxSearches)
	for index, i := range instructions {
		searches.Go(func() error {
			result, isFound, err := r.findEarlierResult(ctx, i)
			if isFound && err == nil {
				results[index] = result
			}
			return err
		})
	}
	err = searches.Wait()
	for _, result := range results {
		if result.Payment != nil {
			foundCount++
		}
	}
	return results, foundCount, err
}

var errLegIDUsed = errors.New("another submission used an ID of the file at the same time")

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
	fallbackOutcome := OutcomeNotSubmitted
	if foundCount > 0 {
		err = fmt.Errorf("%d payments already have an outcome, so the file cannot settle as a whole; remove them "+
			"from it", foundCount)
	} else {
		fallbackOutcome = OutcomePending
		err = r.executeGroup(ctx, instructions, group, results)
	}
	r.explainGroupRejection(ctx, results)
	for index, i := range instructions {
		if results[index].Payment == nil {
			results[index] = r.explainFailure(i, cmp.Or(err, errLegIDUsed), fallbackOutcome)
		}
		handleResult(&results[index])
	}
	return nil
}

// executeGroup submits group, and sets those results that are then known.
func (r *run) executeGroup(
	ctx context.Context, instructions []*instruction, group client.Operation, results []Result,
) error {
	receipt, err := r.payer.Submit(ctx, group)
	if err == nil && receipt.Result.Outcome == client.OutcomeConflict {
		receipt, err = r.consumers.fetchReceipt(ctx, group.ID)
	}
	if err != nil {
		return err
	}
	if hasGroupFailed(receipt) {
		return r.finishFailedGroup(ctx, instructions, results)
	}
	if receipt.Result.Outcome != client.OutcomeSettled {
		return errLegIDUsed
	}
	if isSame, err := r.payer.IsSameOperation(r.file.options.Signer, receipt.Operation, group); !isSame {
		return cmp.Or(err, errLegIDUsed)
	}
	for index, i := range instructions {
		results[index], _ = r.buildResult(ctx, i, &i.own, receipt) // Only the state of a hold can fail.
	}
	return nil
}

// finishFailedGroup sets each result from the state of the leg's own ID, which is consumed by then.
func (r *run) finishFailedGroup(ctx context.Context, instructions []*instruction, results []Result) error {
	r.isGroupSubmitted = true
	r.file.consumedGroupID = r.file.getGroupID()
	positions, err := r.payer.FindConsumedIDs(ctx, r.file.options.Signer, r.file.legIDs)
	if err != nil {
		return err
	}
	for index, i := range instructions {
		i.own.position = positions[index]
	}
	found, _, err := r.findEarlierResults(ctx, instructions)
	copy(results, found)
	return err
}

// explainGroupRejection gives insufficient_funds to the legs of a group that was rejected for it, if their debit
// account cannot cover its net debit. A receipt names no leg, so this rests on the present balances.
func (r *run) explainGroupRejection(ctx context.Context, results []Result) {
	reason := chain.ReasonInsufficientFunds.String()
	netDebits := make(map[string]*big.Int)
	for index := range results {
		if results[index].Reason != ReasonGroupRejected || results[index].ReasonText != reason {
			return
		}
		leg := &results[index].Operation
		for account, amount := range map[string]int64{leg.Debit: leg.Amount, leg.Credit: -leg.Amount} {
			netDebits[account] = new(big.Int).Add(cmp.Or(netDebits[account], new(big.Int)), big.NewInt(amount))
		}
	}
	isShort := make(map[string]bool)
	for name, netDebit := range netDebits {
		if netDebit.Sign() > 0 {
			account, _, err := r.payer.GetAccount(ctx, name)
			isShort[name] = err == nil && netDebit.Cmp(big.NewInt(account.Balance-account.Held)) > 0
		}
	}
	for index := range results {
		if result := &results[index]; isShort[result.Operation.Debit] {
			result.Reason = reason
			result.ReasonText = ""
		}
	}
}
