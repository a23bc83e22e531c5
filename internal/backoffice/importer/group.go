package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
)

func hashLegIDs(legIDs []string) string {
	hash := sha256.New()
	for _, id := range legIDs {
		fmt.Fprintln(hash, id)
	}
	return fmt.Sprintf("file-%x", hash.Sum(nil)[:15])
}

// maxGroupAttempts bounds the IDs of one file as a group.
const maxGroupAttempts = 8

// deriveGroupID returns the ID of an attempt to settle the file as a group. It follows from the signer and the IDs of
// the legs in any order, so that every machine finds an earlier outcome of the group.
func (f *File) deriveGroupID(attempt int) string {
	scope := fmt.Sprint(f.options.Signer, "\x00", attempt)
	return hashLegIDs(append([]string{scope}, slices.Sorted(slices.Values(f.legIDs))...))
}

// findEarlierGroups looks for the outcomes of the file as one group, also under the IDs of earlier releases, and
// selects the first unused ID. A group that met a used or old leg has consumed only its own ID.
func (v *fileValidator) findEarlierGroups() error {
	if len(v.legIDs) == 0 || len(v.legIDs) > chain.MaxGroupLegs {
		return nil
	}
	var ids []string
	for attempt := range maxGroupAttempts {
		ids = append(ids, v.deriveGroupID(attempt))
	}
	ids = append(ids, hashLegIDs(slices.Sorted(slices.Values(v.legIDs))), hashLegIDs(v.legIDs))
	positions, err := v.findPositions(ids)
	v.consumedGroupIDs = slices.Sorted(maps.Keys(positions))
	attempt := slices.IndexFunc(ids[:maxGroupAttempts], func(id string) bool { return positions[id].Height == 0 })
	v.groupID = ids[max(attempt, 0)]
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
	if c.id == i.own.id {
		ids = slices.Concat(ids, r.file.consumedGroupIDs)
	}
	for _, id := range ids {
		if receipt, err := r.consumers.fetchGroupReceipt(ctx, id); err != nil || hasGroupFailed(receipt) {
			return receipt, err
		}
	}
	return nil, nil
}

// listInstructions returns all instructions of a file that has few enough to be a group.
func (f *File) listInstructions() (instructions []*instruction, err error) {
	err = f.readInstructions(func(i *instruction, _ int) error {
		instructions = append(instructions, i)
		return nil
	})
	return instructions, err
}

// buildGroup returns the file's instructions as one operation.
func (f *File) buildGroup(
	ctx context.Context, payer *client.Client, instructions []*instruction,
) (group client.Operation, err error) {
	legs := make([]client.Operation, len(instructions))
	var createdAtMs, deadlineMs int64
	for index, i := range instructions {
		if legs[index], err = payer.EncryptDetails(ctx, f.buildTransfer(i)); err != nil {
			return group, err
		}
		createdAtMs = max(createdAtMs, i.submittedAtMs)
		if i.DeadlineMs != 0 && (deadlineMs == 0 || i.DeadlineMs < deadlineMs) {
			deadlineMs = i.DeadlineMs
		}
	}
	expiresAtMs := limitExpiry(createdAtMs+chain.MaxExpiryMs, createdAtMs, deadlineMs)
	if group, err = chain.BuildGroup(f.groupID, createdAtMs, expiresAtMs, legs); err == nil {
		err = f.addPrecondition(&group, instructions...)
	}
	return group, err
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
			// Prepare reports no results, so it would omit a pending payment as if that had an outcome.
			isPruned := errors.Is(err, client.ErrPruned) && !r.file.options.IsPrepared
			isFound = isFound || isPruned
			if _, isRefused := errors.AsType[*client.RefusedCopyError](err); isFound && isRefused || isPruned ||
				errors.Is(err, errNoCopy) {
				result = r.explainFailure(i, err, OutcomePending)
				err = nil
			}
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
	instructions, err := r.file.listInstructions()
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
		err = r.executeGroup(ctx, instructions, results)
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

// executeGroup submits instructions as a group, and sets those results that are then known.
func (r *run) executeGroup(ctx context.Context, instructions []*instruction, results []Result) error {
	group, err := r.file.buildGroup(ctx, r.payer, instructions)
	if err != nil {
		return err
	}
	receipt, err := r.payer.Submit(ctx, group)
	if err == nil && receipt.Result.Outcome == client.OutcomeConflict {
		receipt, err = r.consumers.fetchReceipt(ctx, group.ID, receipt.GetPosition().Height)
	}
	if err != nil {
		return err
	}
	if hasGroupFailed(receipt) {
		return r.finishFailedGroup(ctx, instructions, results)
	}
	if receipt.Result.Outcome != client.OutcomeSettled {
		return fmt.Errorf("the group was rejected with %s, which leaves its payments without an outcome",
			receipt.Result.Reason)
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
	r.file.consumedGroupIDs = append(r.file.consumedGroupIDs, r.file.groupID)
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
// account could not cover its net debit. A receipt names no leg, so this rests on the index's balances at the group.
func (r *run) explainGroupRejection(ctx context.Context, results []Result) {
	reason := chain.ReasonInsufficientFunds.String()
	shortAccounts := make(map[client.Position]map[string]bool)
	for index := range results {
		result := &results[index]
		if result.Reason != ReasonGroupRejected || result.ReasonText != reason {
			continue
		}
		if _, isKnown := shortAccounts[result.Position]; !isKnown {
			shortAccounts[result.Position] = r.findShortAccounts(ctx, computeNetDebits(result.group), result.Position)
		}
		if shortAccounts[result.Position][result.Operation.Debit] {
			result.Reason = reason
			result.ReasonText = ""
		}
	}
}

// computeNetDebits returns the accounts from which group takes more than it pays them, with the differences.
func computeNetDebits(group *client.Operation) map[string]*big.Int {
	netDebits := make(map[string]*big.Int)
	for _, leg := range group.ListLegs() {
		for account, amount := range map[string]int64{leg.Debit: leg.Amount, leg.Credit: -leg.Amount} {
			netDebits[account] = new(big.Int).Add(cmp.Or(netDebits[account], new(big.Int)), big.NewInt(amount))
		}
	}
	maps.DeleteFunc(netDebits, func(_ string, netDebit *big.Int) bool { return netDebit.Sign() <= 0 })
	return netDebits
}

// findShortAccounts returns the accounts that are known to have lacked their net debits in the group at position.
func (r *run) findShortAccounts(
	ctx context.Context, netDebits map[string]*big.Int, position client.Position,
) (isShort map[string]bool) {
	isShort = make(map[string]bool)
	options := &r.file.options
	if len(netDebits) <= 1 || options.ReopenIndex == nil {
		for name := range netDebits {
			isShort[name] = len(netDebits) == 1
		}
		return isShort
	}
	// Without the index, each leg keeps the reason of the group.
	index, err := options.ReopenIndex()
	if err != nil {
		return nil
	}
	defer index.Close()
	source := history.Source{Client: r.payer, Verifier: options.Verifier, Genesis: options.Genesis}
	if index.CatchUp(ctx, source, position.Height) != nil {
		return nil
	}
	for name, netDebit := range netDebits {
		balance, err := index.FindBalanceBefore(name, position)
		isShort[name] = err == nil && netDebit.Cmp(big.NewInt(balance)) > 0
	}
	return isShort
}
