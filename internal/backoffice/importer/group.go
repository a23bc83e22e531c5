package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
)

// A valid all-or-nothing file is one chunk.
const _ = uint(chunkSize - chain.MaxGroupLegs)

// buildGroup returns instructions as one operation. Its ID is new each time, since the identifiers of its legs
// make it idempotent.
func (f *File) buildGroup(ctx context.Context, instructions []*instruction) (group client.Operation, err error) {
	removeRepeatedSharedKeys(instructions)
	legs := make([]client.Operation, len(instructions))
	var createdAtMs int64
	deadlineMs := findEarliestDeadline(instructions)
	for index, i := range instructions {
		leg := f.buildTransfer(i)
		leg.CheckedThroughMs = f.checkedThroughMs // Or the client adds an alias, under a blinding key that may be stale.
		if legs[index], err = f.importer.config.Client.EncryptDetails(ctx, leg); err != nil {
			return group, err
		}
		legs[index].CheckedThroughMs = 0
		createdAtMs = max(createdAtMs, i.Operation.CreatedAtMs)
	}
	createdAtMs = max(createdAtMs, min(f.blockTimeMs, cmp.Or(deadlineMs, math.MaxInt64)-1))
	var entropy [10]byte
	_, _ = rand.Read(entropy[:]) // It never fails.
	expiresAtMs := limitExpiry(createdAtMs+chain.MaxExpiryMs, createdAtMs, deadlineMs)
	group, err = chain.BuildGroup(chain.FormatGeneratedID(createdAtMs, entropy), createdAtMs, expiresAtMs, legs)
	group.CheckedThroughMs = f.checkedThroughMs
	return group, err
}

// findEarliestDeadline returns 0 if none of instructions has a deadline.
func findEarliestDeadline(instructions []*instruction) (deadlineMs int64) {
	for _, i := range instructions {
		if i.DeadlineMs != 0 && (deadlineMs == 0 || i.DeadlineMs < deadlineMs) {
			deadlineMs = i.DeadlineMs
		}
	}
	return deadlineMs
}

// shareDeadline gives the earliest deadline of an all-or-nothing request to each of its payments.
func (v *fileValidator) shareDeadline() {
	deadlineMs := findEarliestDeadline(v.lastChunk)
	if deadlineMs != 0 && v.options.IsAtomic && v.options.RejectsLatePayments {
		for _, i := range v.lastChunk {
			i.DeadlineMs = deadlineMs
			v.dateBeforeDeadline(i)
		}
	}
}

// repeatUnusedSearches makes the searches for the legs of a group consistent. index may have stored a copy of the group
// between two of them, and then has all its legs.
func (v *fileValidator) repeatUnusedSearches(searches []paymentSearch, index *history.Index) {
	if !slices.ContainsFunc(searches, func(search paymentSearch) bool { return search.found.hasUse() }) {
		return
	}
	for offset := range searches {
		if !searches[offset].found.hasUse() {
			searches[offset] = v.searchPayment(v.lastChunk[offset], index)
		}
	}
}

// checkGroupIsWhole reports an all-or-nothing file in which only some payments are new. No repeat could give the others
// an outcome.
func (v *fileValidator) checkGroupIsWhole() {
	for _, i := range v.lastChunk {
		if i.hasOutcome() {
			v.reportColumnProblem(i.Line, "id", "id %q already has the outcome %s, and the payment on line %d is new, so they "+
				"cannot settle as one group; remove one of them or, if this one has failed, give it new identifiers",
				i.Operation.ID, strings.TrimSpace(i.earlier.Outcome+" "+i.earlier.Reason), v.firstNewLine)
		}
	}
}

// submitGroup settles all payments or none. If some already have an outcome, it submits nothing.
func (r *run) submitGroup(ctx context.Context, handleResult func(*Result)) {
	defer r.importer.RetainIndex()()
	legs := make([]*submission, len(r.lastChunk))
	for index, i := range r.lastChunk {
		legs[index] = &submission{instruction: new(*i), done: make(chan struct{})}
	}
	// status and err apply to the legs without a use.
	status := Status{Outcome: OutcomeNotSubmitted}
	var err error
	if countUsedLegs(legs) == 0 {
		status, err = r.executeGroup(ctx, legs)
	}
	if usedCount := countUsedLegs(legs); usedCount > 0 {
		err = fmt.Errorf("%d payments already have an outcome, so the file cannot settle as a whole; remove them "+
			"from it", usedCount)
	}
	for _, s := range legs {
		if s.hasOutcome() {
			r.reportEarlierUse(s)
		}
	}
	results := make([]*Result, len(legs))
	for index, s := range legs {
		if s.hasOutcome() {
			results[index] = r.waitForResult(ctx, s)
		}
	}
	// This stops the import, so it follows the bindings.
	for index, s := range legs {
		if !s.hasOutcome() {
			r.finishSubmission(s, status, err)
			results[index] = r.waitForResult(ctx, s)
		}
		handleResult(results[index])
	}
}

func countUsedLegs(legs []*submission) (count int) {
	for _, s := range legs {
		if s.hasOutcome() {
			count++
		}
	}
	return count
}

var errLegIDUsed = errors.New("another submission used an identifier of the file at the same time")

// executeGroup returns the status of the group's legs. If it has met a used identifier, it resolves legs again.
func (r *run) executeGroup(ctx context.Context, legs []*submission) (Status, error) {
	unsent := Status{Outcome: OutcomeNotSubmitted}
	group, err := r.buildGroup(ctx, r.lastChunk)
	for index := 0; index < len(legs) && err == nil; index++ {
		err = r.checkDeadline(legs[index].instruction)
	}
	if err != nil {
		return unsent, err
	}
	receipt, err := r.payer.Submit(ctx, group)
	if r.isLateAndRefused(legs[0].instruction, err) {
		for _, s := range legs {
			s.planCancel()
		}
	}
	if err != nil {
		return Status{Outcome: OutcomePending}, err
	}
	if status, hasOutcome := convertGroupReceipt(receipt, len(legs)); hasOutcome {
		for _, s := range legs {
			s.receipt = receipt
		}
		return status, nil
	} else if result := receipt.Result; result.Reason != chain.ReasonLegIDUsed {
		return unsent, fmt.Errorf("the group is %s with %q, which leaves its payments without an outcome", result.Outcome,
			result.Reason)
	}
	for _, s := range legs {
		if s.earlier, _, err = r.resolveAtHeight(ctx, s.instruction, receipt.Commit.Header.Height); err != nil {
			return unsent, err
		}
	}
	return unsent, errLegIDUsed
}

// convertGroupReceipt returns the status of the legs of a group, unless it leaves them without an outcome.
func convertGroupReceipt(receipt *client.Receipt, legCount int) (status Status, hasOutcome bool) {
	result := receipt.Result
	kind := chain.KindGroup
	if legCount == 1 {
		kind = chain.KindTransfer
	}
	hasOutcome = result.Outcome == client.OutcomeSettled ||
		result.Outcome == client.OutcomeRejected && result.Reason.ConsumesLegs()
	return convertResult(result, kind, receipt.GetPosition()), hasOutcome
}

// shortAccounts caches, by the position of a group that lacked funds, the accounts that are known to have lacked them.
type shortAccounts map[client.Position]map[string]bool

func (s *Status) isUnfundedGroup() bool {
	return s.Reason == ReasonGroupRejected && s.ReasonText == chain.ReasonInsufficientFunds.String()
}

// explainRejection gives insufficient_funds to a leg of a group that was rejected for it, if its debit account could
// not cover its net debit. A receipt names no leg, so this rests on the index's balances at the group. receipt may be
// nil.
func (c shortAccounts) explainRejection(index *history.Index, receipt *client.Receipt, status *Status, debit string) {
	if !status.isUnfundedGroup() {
		return
	}
	position := status.Position
	if c[position] == nil {
		if receipt == nil { // Without a proof, each leg keeps the reason of the group.
			receipt, _ = index.GetReceipt(client.Cursor{Height: position.Height, Index: position.Index})
		}
		c[position] = findShortAccounts(index, receipt)
	}
	if c[position][debit] {
		status.Reason, status.ReasonText = status.ReasonText, ""
	}
}

// explainGroupRejection is explainRejection for a result of the run.
func (r *run) explainGroupRejection(ctx context.Context, result *Result) {
	if !result.isUnfundedGroup() {
		return
	}
	if r.shortAccounts == nil {
		r.shortAccounts = make(shortAccounts)
	}
	_ = r.importer.UseLookups(ctx, result.Position.Height, func(index *history.Index) error {
		r.shortAccounts.explainRejection(index, result.Receipt, &result.Status, result.Operation.Debit)
		return nil
	})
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

// findShortAccounts returns the accounts that are known to have lacked their net debits in the group of receipt, which
// may be nil.
func findShortAccounts(index *history.Index, receipt *client.Receipt) map[string]bool {
	isShort := make(map[string]bool)
	if receipt == nil {
		return isShort
	}
	position := receipt.GetPosition()
	netDebits := computeNetDebits(&receipt.Operation)
	for name, netDebit := range netDebits {
		if isShort[name] = len(netDebits) == 1; !isShort[name] && index.GetState().Height >= position.Height {
			balance, err := index.FindBalanceBefore(name, position)
			isShort[name] = err == nil && netDebit.Cmp(big.NewInt(balance)) > 0
		}
	}
	return isShort
}
