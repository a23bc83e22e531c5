package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

const (
	// windowBytes bounds the payments between submission and their result being handled, and so the import's memory. It
	// covers 32,768 payments without details, a second of the network's peak rate.
	windowBytes = windowSize * 256
	windowSize  = 32 << 10
	// maxSearches bounds the payments whose earlier forms are being read or cancelled.
	maxSearches = 1024
)

// Summary counts the results of an import.
type Summary struct {
	Outcomes map[string]int
	// RepeatCount counts the settled payments that an earlier submission had already paid.
	RepeatCount int
	// StopCause says why payments are pending or not submitted.
	StopCause error
}

// run is one submission of a file.
type run struct {
	file        *File
	payer       *client.Client
	startHeight uint64
	// submitCtx ends when nothing further is to be submitted.
	submitCtx      context.Context
	stopSubmitting context.CancelCauseFunc
	consumers      *consumerReader
	searches       *semaphore.Weighted
	// isGroupSubmitted means that a block has the file's group, and so the content of each leg.
	isGroupSubmitted bool
	// isReadOnly means that the run only compares, and submits no cancel or copy.
	isReadOnly bool
	blockClock blockClock
	// listMembers returns the result of one Client.ListMembers call. It is nil if isReadOnly.
	listMembers func() (map[string]client.Member, error)
}

// submission has its result once done is closed.
type submission struct {
	*instruction
	byteCount int64
	result    Result
	done      chan struct{}
	// lacksFunding means that an earlier payment to its debit account has no final outcome.
	lacksFunding bool
}

// Submit settles the payments of a file without problems, and calls onResult for each, in the file's order. When ctx
// ends or a payment times out, the remaining payments are reported as not submitted. It first records the payments
// in the journal, and closes that.
func (f *File) Submit(ctx context.Context, payer *client.Client, onResult func(*Result) error) (Summary, error) {
	summary := Summary{Outcomes: make(map[string]int)}
	r, err := f.startRun(ctx, payer)
	if err != nil {
		return summary, err
	}
	defer r.stopSubmitting(nil)
	var handlerErr error
	handleResult := func(result *Result) {
		if summary.Outcomes[result.Outcome]++; result.IsRepeat && result.Outcome == client.OutcomeSettled.String() {
			summary.RepeatCount++
		}
		if handlerErr == nil {
			if handlerErr = onResult(result); handlerErr != nil {
				r.stopSubmitting(handlerErr)
			}
		}
	}
	if f.options.IsAtomic {
		err = r.submitGroup(ctx, handleResult)
	} else {
		err = r.submitEach(ctx, handleResult)
	}
	summary.StopCause = context.Cause(r.submitCtx)
	return summary, errors.Join(err, handlerErr)
}

func (f *File) startRun(ctx context.Context, payer *client.Client) (*run, error) {
	start, err := payer.GetCommit(ctx, 0)
	if err == nil {
		err = f.recordPayments()
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was submitted: %w", err)
	}
	r := &run{
		file: f, payer: payer, startHeight: start.Header.Height,
		consumers: newConsumerReader(payer, &f.options), searches: semaphore.NewWeighted(maxSearches),
	}
	r.listMembers = sync.OnceValues(func() (map[string]client.Member, error) { return payer.ListMembers(ctx) })
	r.blockClock.timeMs = start.Header.TimeMs
	r.submitCtx, r.stopSubmitting = context.WithCancelCause(ctx)
	return r, nil
}

// recordPayments precedes whatever lets a payment execute.
func (f *File) recordPayments() error {
	journal := f.options.Journal
	if f.ProblemCount > 0 {
		return fmt.Errorf("the file has %d problems", f.ProblemCount)
	} else if journal == nil {
		return nil
	}
	f.options.Journal = nil
	return errors.Join(journal.storeFile(f), journal.Close())
}

func (r *run) submitEach(ctx context.Context, handleResult func(*Result)) (readErr error) {
	window, freeBytes := make(chan *submission, windowSize), semaphore.NewWeighted(windowBytes)
	order := NewFundingOrder(r.file.options.Signer, r.file.fundedAccounts)
	waitForEmptyWindow := func() {
		_ = freeBytes.Acquire(context.Background(), windowBytes) // That context never ends.
		freeBytes.Release(windowBytes)
	}
	go func() {
		defer close(window)
		readErr = r.file.readInstructions(func(i *instruction, byteCount int) error {
			s := &submission{instruction: i, byteCount: int64(byteCount), done: make(chan struct{})}
			s.lacksFunding = !i.isAnswer() && !order.AdmitPayment(i.Operation.GetTerms(), waitForEmptyWindow)
			_ = freeBytes.Acquire(context.Background(), s.byteCount) // That context never ends.
			r.startSubmission(ctx, s)
			window <- s
			return nil
		})
	}()
	for s := range window {
		result := s.waitForResult(ctx)
		if !result.IsFinal() {
			order.MarkUndecided(s.Operation.Credit)
		}
		handleResult(result)
		freeBytes.Release(s.byteCount)
	}
	return readErr
}

// finishSubmission ends a submission with result or, if err is not nil, with fallbackOutcome.
func (r *run) finishSubmission(s *submission, result Result, err error, fallbackOutcome string) {
	if s.result = result; err != nil {
		s.result = r.explainFailure(s.instruction, err, fallbackOutcome)
	}
	close(s.done)
}

var errDeadline = errors.New("too close to its deadline")

// explainFailure stops the import, unless err concerns only this payment.
func (r *run) explainFailure(i *instruction, err error, outcome string) Result {
	if refusal, isRefused := errors.AsType[*client.RefusedCopyError](err); isRefused {
		return Result{Payment: &i.Payment, Outcome: OutcomeRefused, Reason: refusal.Receipt.Result.Reason.String()}
	}
	if errors.Is(err, errDeadline) {
		return Result{Payment: &i.Payment, Outcome: OutcomeNotSubmitted, Reason: ReasonDeadline}
	}
	if errors.Is(err, client.ErrPruned) {
		return i.buildPendingResult(ReasonPruned, "pass an archive validator as --endpoint, or check a statement")
	}
	if errors.Is(err, errNoCopy) {
		return i.buildPendingResult(client.OutcomeConflict.String(), err.Error())
	}
	r.stopSubmitting(err)
	return Result{Payment: &i.Payment, Outcome: outcome}
}

func (r *run) startSubmission(ctx context.Context, s *submission) {
	if len(s.others) == 0 && !s.own.isConsumed() && len(s.own.groupIDs) == 0 && !s.isAnswered &&
		len(r.file.consumedGroupIDs) == 0 && !s.hasUsedTransactionID() {
		r.sendOperation(ctx, s)
		return
	}
	if err := r.searches.Acquire(r.submitCtx, 1); err != nil {
		r.finishSubmission(s, Result{}, err, OutcomeNotSubmitted)
		return
	}
	go func() {
		defer r.searches.Release(1)
		if result, isFound, err := r.findEarlierResult(r.submitCtx, s.instruction); isFound || err != nil {
			r.finishSubmission(s, result, err, OutcomeNotSubmitted)
		} else {
			r.sendOperation(ctx, s)
		}
	}()
}

// buildTransfer returns the file's form of an instruction, under the ID and with the details that it is submitted with.
func (f *File) buildTransfer(i *instruction) client.Operation {
	operation := i.Operation
	operation.ID = i.own.id
	operation.CreatedAtMs = i.submittedAtMs
	if f.hasPublicMemos {
		operation.Details = nil
	}
	return operation
}

// buildOperation returns the transfer, hold, return or answer of an instruction.
func (f *File) buildOperation(i *instruction) (client.Operation, error) {
	if i.isAnswer() {
		return f.buildAnswer(i)
	}
	operation := f.buildTransfer(i)
	if i.original == nil && (f.options.IsHeld || f.screenedAccounts[operation.Credit]) {
		operation.Kind = chain.KindHold
		expiresAtMs := max(time.Now().UnixMilli(), f.blockTimeMs) + f.options.HoldLifetime.Milliseconds()
		operation.ExpiresAtMs = limitExpiry(expiresAtMs, operation.CreatedAtMs, i.DeadlineMs)
	}
	return f.completeOperation(i, operation)
}

// completeOperation adds the original and the precondition to the transfer or hold of an instruction.
func (f *File) completeOperation(i *instruction, operation client.Operation) (client.Operation, error) {
	operation, err := i.attachOriginal(operation)
	if err == nil {
		err = f.addPrecondition(&operation, i)
	}
	return operation, err
}

func limitExpiry(expiresAtMs, createdAtMs, deadlineMs int64) int64 {
	return min(expiresAtMs, createdAtMs+chain.MaxExpiryMs, cmp.Or(deadlineMs, expiresAtMs))
}

func (r *run) sendOperation(ctx context.Context, s *submission) {
	if s.lacksFunding {
		r.finishSubmission(s, Result{Payment: &s.Payment, Outcome: OutcomeNotSubmitted, Reason: ReasonFundingPending},
			nil, "")
		return
	}
	onReceipt := func(receipt *client.Receipt, err error) {
		switch {
		case err != nil:
			r.finishSubmission(s, Result{}, err, OutcomePending)
		case s.isAnswer():
			go func() {
				result, err := r.evaluateAnswer(ctx, s.instruction, receipt)
				r.finishSubmission(s, result, err, OutcomePending)
			}()
		case !receipt.Result.IsRepeat() && receipt.GetPosition().Height > r.startHeight:
			result, err := r.buildResult(ctx, s.instruction, &s.own, receipt)
			r.finishSubmission(s, result, err, OutcomePending)
		default:
			go r.finishAfterLookup(ctx, s, receipt) // This callback must not block.
		}
	}
	operation, err := r.file.buildOperation(s.instruction)
	for err = cmp.Or(err, client.ErrQueueFull); errors.Is(err, client.ErrQueueFull); {
		if err = cmp.Or(r.submitCtx.Err(), r.payer.WaitForCapacity(r.submitCtx)); err != nil {
			break
		}
		chainTime := time.Now().Add(r.file.options.Verifier.GetClockLag())
		if err = errDeadline; !r.file.options.isTooLate(s.DeadlineMs, chainTime.UnixMilli()) {
			err = r.payer.SubmitAsync(operation, onReceipt)
		}
	}
	if err != nil {
		r.finishSubmission(s, Result{}, err, OutcomeNotSubmitted)
	}
}

func (r *run) finishAfterLookup(ctx context.Context, s *submission, receipt *client.Receipt) {
	found, err := r.evaluateSubmission(ctx, s.instruction, &s.own, receipt)
	if found.precedence == usedOwnID && s.own.id != s.Operation.ID { // A repeat pays it under the file's ID.
		found.Result = s.buildPendingResult(found.Outcome, "another payment has used the ID of its earlier form")
	}
	r.finishSubmission(s, found.Result, err, OutcomePending)
}

func (s *submission) waitForResult(ctx context.Context) *Result {
	select {
	case <-s.done:
	case <-ctx.Done():
	}
	select {
	case <-s.done:
		return &s.result
	default:
		return &Result{Payment: &s.Payment, Outcome: OutcomePending}
	}
}
