package payments

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
)

const (
	// maxPendingPreparedOperations keeps the wait in the client's queue far below --timeout.
	maxPendingPreparedOperations = 8192
	maxConcurrentStateReads      = 16
)

// outcomeTally is the result of submitting many operations.
type outcomeTally struct {
	// Outcomes counts the operations by outcome, and as "pending" if it is unknown. A hold, its reject and its late
	// cancel count under the state of the hold, since their own outcome is no payment.
	Outcomes map[string]int `json:"outcomes"`
	// Unexpected has the operations whose outcome is final and not the expected one.
	Unexpected   []OperationView `json:"unexpected,omitempty"`
	expected     client.Outcome
	pendingCause error
	// isRepeatUseful means that a repeat can give an outcome to some pending operation.
	isRepeatUseful bool
	// isCancelled has the IDs whose outcome is cancelled.
	isCancelled map[string]bool
}

type submissionResult struct {
	receipt *client.Receipt
	err     error
}

func submitOperations(
	ctx context.Context, session *connection.Session, operations []client.Operation, expected client.Outcome,
	onVolumeWait func(error),
) *outcomeTally {
	tally := &outcomeTally{Outcomes: map[string]int{}, expected: expected, isCancelled: map[string]bool{}}
	startHeight := session.GetVerifiedHeight()
	var mutex sync.Mutex
	var submissions, stateReads errgroup.Group
	var unrecorded sync.WaitGroup
	order := importer.NewFundingOrder(session.Profile.Signer, findFundedAccounts(ctx, session, operations))
	// recordResult takes a nil state for an operation that concerns no earlier hold.
	recordResult := func(credit string, receipt *client.Receipt, state *client.PaymentState, err error) error {
		mutex.Lock()
		defer mutex.Unlock()
		defer unrecorded.Done()
		if err != nil || getTallyKey(receipt, state) == client.HoldOpen.String() {
			order.MarkUndecided(credit)
		}
		if err != nil {
			tally.Outcomes["pending"]++
			tally.isRepeatUseful = tally.isRepeatUseful || canRepeatResolve(receipt, err)
			return err
		}
		tally.Outcomes[getTallyKey(receipt, state)]++
		outcome := receipt.GetOwnResult().Outcome
		if outcome == client.OutcomeCancelled {
			tally.isCancelled[receipt.Operation.ID] = true
		}
		if outcome == client.OutcomeHoldOpened && receipt.Operation.Kind == client.KindHold {
			outcome = client.OutcomeSettled
		}
		if state != nil && state.Status == client.HoldEnded {
			return fmt.Errorf("hold %q has %s", receipt.Operation.ID, holdStateDescriptions[state.Status.String()])
		} else if outcome != expected || isReleasedHold(state) {
			view := buildReceiptView(ctx, session, receipt)
			addPaymentState(ctx, session, &view, state)
			if isReleasedHold(state) {
				view.Outcome = outcomeReleased
			}
			tally.Unexpected = append(tally.Unexpected, view)
		}
		return nil
	}
	queue := importer.NewVolumeQueue(ctx, session.Client, onVolumeWait)
	stateReads.SetLimit(maxConcurrentStateReads)
	submissions.SetLimit(maxPendingPreparedOperations)
	for _, operation := range operations {
		// The queue keeps the order of the file, which a goroutine that submits would not.
		results := make(chan submissionResult, 1)
		onResult := func(receipt *client.Receipt, err error) { results <- submissionResult{receipt, err} }
		terms := operation.GetTerms()
		isAdmitted := expected != client.OutcomeSettled || order.AdmitPayment(terms, unrecorded.Wait) ||
			operation.Kind.IsHoldAnswer()
		unrecorded.Add(1)
		buildAttempt := func() (client.Operation, error) {
			if !isAdmitted {
				return operation, fmt.Errorf("%s %q was not sent: an earlier payment to %s has no final outcome",
					operation.Kind, operation.ID, terms.Debit)
			}
			return operation, nil
		}
		queue.SubmitOperation(&importer.QueuedOperation{
			Build: buildAttempt, OnResult: onResult, OnUnsent: func(err error) { onResult(nil, err) },
		})
		submissions.Go(func() error {
			result := <-results
			receipt := result.receipt
			if result.err == nil && receipt.Result.Outcome == client.OutcomeDuplicate &&
				receipt.Result.OriginalOutcome.IsSuccess() {
				result.err = checkRecordedOutcome(operation.ID, client.OutcomeDuplicate)
			} else if result.err == nil && receipt.Result.Outcome == client.OutcomeConflict &&
				len(operation.ListPayments()) > 0 {
				original, isEqual, err := compareOriginal(ctx, session, receipt, operation)
				if result.err = err; err == nil {
					result.err = checkConflictIsFinal(session, receipt, original, isEqual, operation)
				}
			} else if result.err == nil {
				result.err = checkGroupRejectionIsFinal(ctx, session, receipt)
			}
			if result.err != nil || !concernsEarlierHold(receipt, startHeight) {
				return recordResult(terms.Credit, receipt, nil, result.err)
			}
			stateReads.Go(func() error {
				if receipt.Operation.Kind == client.KindCancel {
					state, err := findRelatedHoldState(ctx, session, receipt, true)
					return recordResult(terms.Credit, receipt, state, err)
				}
				key := client.LookupKey{Signer: receipt.Signer, ID: operation.ID, CreatedAtMs: operation.CreatedAtMs}
				state, err := session.GetPaymentState(ctx, key)
				return recordResult(terms.Credit, receipt, state, err)
			})
			return nil
		})
	}
	tally.pendingCause = errors.Join(submissions.Wait(), stateReads.Wait())
	return tally
}

// canRepeatResolve reports whether a repeat can end the failure err of an operation. receipt may be nil.
func canRepeatResolve(receipt *client.Receipt, err error) bool {
	refusal, isRefused := errors.AsType[*client.RefusedCopyError](err)
	_, hasEnded := errors.AsType[*client.HoldEndedError](err)
	switch {
	case hasEnded || errors.Is(err, client.ErrLinkedIdentifier) || errors.Is(err, client.ErrPruned):
		return false
	case isRefused:
		return refusal.Receipt.Result.Reason != chain.ReasonCreatedTooLongAgo
	}
	// With a receipt, only a failed read differs from a possible duplicate.
	return receipt == nil || errors.As(err, new(*client.PendingError)) || errors.Is(err, context.DeadlineExceeded)
}

// findFundedAccounts returns, of the accounts that operations both credit and debit, those whose available balance is
// known to cover all their debits.
func findFundedAccounts(
	ctx context.Context, session *connection.Session, operations []client.Operation,
) map[string]bool {
	debitSums := map[string]int64{}
	isCredited := map[string]bool{}
	for _, operation := range operations {
		terms := operation.GetTerms()
		debitSums[terms.Debit] += min(terms.Amount, math.MaxInt64-debitSums[terms.Debit])
		isCredited[terms.Credit] = true
	}
	isFunded := map[string]bool{}
	for name, debitSum := range debitSums {
		if isCredited[name] && chain.GetAccountFirm(name) == session.Profile.Signer {
			account, _, err := session.GetAccount(ctx, name)
			isFunded[name] = err == nil && debitSum <= account.Balance-account.Held
		}
	}
	return isFunded
}

// concernsEarlierHold reports whether receipt repeats or cancels a hold, which may have ended since it opened.
func concernsEarlierHold(receipt *client.Receipt, startHeight uint64) bool {
	return receipt.Result.Outcome == client.OutcomeHoldOpened &&
		(receipt.Result.IsRepeat() || receipt.GetPosition().Height <= startHeight)
}

// getTallyKey returns the key of outcomeTally.Outcomes for receipt. state may be nil.
func getTallyKey(receipt *client.Receipt, state *client.PaymentState) string {
	switch {
	case state != nil:
		return state.Status.String()
	case receipt.Result.Outcome == client.OutcomeHoldOpened:
		return client.HoldOpen.String()
	case receipt.Result.Outcome == client.OutcomeSettled && receipt.Operation.Kind == client.KindReject:
		return client.HoldRejected.String()
	}
	return receipt.GetOwnResult().Outcome.String()
}

// writeSummary prints the tally and returns the error that has its exit status.
func (t *outcomeTally) writeSummary(command *cobra.Command, isJSON bool) (err error) {
	var fields []any
	for _, view := range t.Unexpected {
		description := view.DescribeOutcome()
		if view.HoldState != "" {
			description = "the hold is " + holdStateDescriptions[view.HoldState]
		}
		label, id := "id", view.ID
		if view.Kind == client.KindWithdraw.String() {
			label, id = "group", view.OriginalID
		}
		fields = append(fields, label, fmt.Sprintf("%q: %s", id, description))
	}
	for _, outcome := range slices.Sorted(maps.Keys(t.Outcomes)) {
		fields = append(fields, outcome, t.Outcomes[outcome])
	}
	if isJSON {
		err = display.WriteJSON(command.OutOrStdout(), t)
	} else {
		err = display.WriteFields(command.OutOrStdout(), fields...)
	}
	if err := errors.Join(t.pendingCause, err); err != nil {
		advice := ""
		if t.isRepeatUseful || t.pendingCause == nil {
			advice = "; repeat the command"
		}
		return exit.WithCode(fmt.Errorf("the result is incomplete%s: %w", advice, err), exit.Pending)
	}
	if len(t.Unexpected) > 0 {
		return exit.WithCode(fmt.Errorf("%d operations are not %s", len(t.Unexpected), t.expected), exit.NotSettled)
	}
	return nil
}
