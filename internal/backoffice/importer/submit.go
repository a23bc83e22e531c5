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
	"github.com/wickerline/wickerline/internal/backoffice/history"
)

const (
	// windowBytes bounds the payments between submission and their result being handled, and so the import's memory. It
	// covers 32,768 payments without details, a second of the network's peak rate.
	windowBytes = windowSize * 256
	windowSize  = 32 << 10
	// maxLookups bounds the payments that wait for a read.
	maxLookups = 32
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
	lookups        *semaphore.Weighted
	blocks         map[uint64]*client.CommittedBlock
	// indexMutex guards the use of getCurrentIndex and of its result.
	indexMutex      sync.Mutex
	getCurrentIndex func() *history.Index
}

// submission has its result once done is closed.
type submission struct {
	*instruction
	byteCount int64
	result    Result
	done      chan struct{}
}

// Submit settles the payments of a file without problems, and calls onResult for each, in the file's order. When ctx
// ends or a payment times out, the remaining payments are reported as not submitted. It first records the payments
// in the journal, and closes that.
func (f *File) Submit(ctx context.Context, payer *client.Client, onResult func(*Result) error) (Summary, error) {
	summary := Summary{Outcomes: make(map[string]int)}
	start, err := payer.GetCommit(ctx, 0)
	if err == nil {
		err = f.recordPayments()
	}
	if err != nil {
		return summary, fmt.Errorf("nothing was submitted: %w", err)
	}
	r := &run{file: f, payer: payer, startHeight: start.Header.Height, lookups: semaphore.NewWeighted(maxLookups)}
	r.blocks = make(map[uint64]*client.CommittedBlock)
	r.submitCtx, r.stopSubmitting = context.WithCancelCause(ctx)
	defer r.stopSubmitting(nil)
	if r.getCurrentIndex = func() *history.Index { return nil }; f.options.OpenCurrentIndex != nil {
		r.getCurrentIndex = sync.OnceValue(f.options.OpenCurrentIndex)
	}
	// After an interruption, lookups may outlive this call, and the caller closes the index.
	defer func() {
		r.indexMutex.Lock()
		defer r.indexMutex.Unlock()
		r.getCurrentIndex = func() *history.Index { return nil }
	}()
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

// recordPayments precedes whatever lets a payment execute.
func (f *File) recordPayments() error {
	journal := f.options.Journal
	if f.ProblemCount > 0 {
		return fmt.Errorf("the file has %d problems", f.ProblemCount)
	} else if journal == nil {
		return nil
	}
	f.options.Journal = nil
	return errors.Join(journal.storeRecords(f.journalRecords), journal.Close())
}

func (r *run) submitEach(ctx context.Context, handleResult func(*Result)) (readErr error) {
	window, freeBytes := make(chan *submission, windowSize), semaphore.NewWeighted(windowBytes)
	go func() {
		defer close(window)
		// creditedAccounts holds the firm's own accounts that payments in the window may credit.
		creditedAccounts := make(map[string]bool)
		readErr = r.file.instructions.readRecords(func(record []byte) error {
			i, err := decodeInstruction(record)
			if err != nil {
				return err
			}
			// Batches may execute in any order, so a payment that may need an earlier one's funds waits for an empty
			// window.
			if debit := i.Operation.Debit; creditedAccounts[debit] && !r.file.fundedAccounts[debit] {
				_ = freeBytes.Acquire(context.Background(), windowBytes) // That context never ends.
				freeBytes.Release(windowBytes)
				clear(creditedAccounts)
			}
			if chain.GetAccountFirm(i.Operation.Credit) == r.file.options.Signer {
				creditedAccounts[i.Operation.Credit] = true
			}
			s := &submission{instruction: i, byteCount: int64(len(record)), done: make(chan struct{})}
			_ = freeBytes.Acquire(context.Background(), s.byteCount) // That context never ends.
			r.startSubmission(ctx, s)
			window <- s
			return nil
		})
	}()
	for s := range window {
		handleResult(s.waitForResult(ctx))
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
	r.stopSubmitting(err)
	return Result{Payment: &i.Payment, Outcome: outcome}
}

func (r *run) startSubmission(ctx context.Context, s *submission) {
	if len(s.otherIDs) == 0 {
		if receipt := r.readConsumer(s.instruction); receipt != nil {
			result, err := r.interpretReceipt(ctx, s.instruction, receipt)
			r.finishSubmission(s, result, err, OutcomePending)
		} else {
			r.sendOperation(ctx, s)
		}
	} else if err := r.lookups.Acquire(r.submitCtx, 1); err != nil {
		r.finishSubmission(s, Result{}, err, OutcomeNotSubmitted)
	} else {
		go func() {
			defer r.lookups.Release(1)
			if result, isFound, err := r.findEarlierResult(r.submitCtx, s.instruction); isFound || err != nil {
				r.finishSubmission(s, result, err, OutcomeNotSubmitted)
			} else {
				r.sendOperation(ctx, s)
			}
		}()
	}
}

// buildOperation returns the transfer, hold or return of an instruction.
func (r *run) buildOperation(i *instruction) (client.Operation, error) {
	operation, options := i.Operation, &r.file.options
	operation.ID, operation.CreatedAtMs = i.submittedID, i.submittedAtMs
	switch {
	case i.returned != nil:
		refund, err := chain.BuildReturn(operation.ID, operation.CreatedAtMs, *i.returned, operation.Amount)
		refund.Details = operation.Details
		return refund, err
	case options.IsHeld || r.file.screenedAccounts[operation.Credit]:
		operation.Kind = chain.KindHold
		operation.ExpiresAtMs = limitExpiry(time.Now().Add(options.HoldLifetime).UnixMilli(), operation.CreatedAtMs,
			i.DeadlineMs)
	}
	return operation, nil
}

func limitExpiry(expiresAtMs, createdAtMs, deadlineMs int64) int64 {
	return min(expiresAtMs, createdAtMs+chain.MaxExpiryMs, cmp.Or(deadlineMs, expiresAtMs))
}

func (r *run) sendOperation(ctx context.Context, s *submission) {
	onReceipt := func(receipt *client.Receipt, err error) {
		switch {
		case err != nil:
			r.finishSubmission(s, Result{}, err, OutcomePending)
		case receipt.Result.Outcome != client.OutcomeConflict && receipt.GetPosition().Height > r.startHeight:
			result, err := r.buildResult(s.instruction, receipt, relationSame)
			r.finishSubmission(s, result, err, OutcomePending)
		case receipt.Result.Outcome != client.OutcomeConflict && receipt.Operation.Kind != chain.KindHold:
			result, err := r.interpretReceipt(ctx, s.instruction, receipt)
			r.finishSubmission(s, result, err, OutcomePending)
		default:
			go r.finishAfterLookup(ctx, s, receipt) // This callback must not block.
		}
	}
	operation, err := r.buildOperation(s.instruction)
	for err = cmp.Or(err, client.ErrQueueFull); errors.Is(err, client.ErrQueueFull); {
		if err = cmp.Or(r.submitCtx.Err(), r.payer.WaitForCapacity(r.submitCtx)); err != nil {
			break
		}
		if err = errDeadline; !r.file.options.isTooLate(s.DeadlineMs, time.Now().UnixMilli()) {
			err = r.payer.SubmitAsync(operation, onReceipt)
		}
	}
	if err != nil {
		r.finishSubmission(s, Result{}, err, OutcomeNotSubmitted)
	}
}

func (r *run) finishAfterLookup(ctx context.Context, s *submission, receipt *client.Receipt) {
	var result Result
	err := r.lookups.Acquire(ctx, 1)
	if err == nil {
		result, err = r.interpretReceipt(ctx, s.instruction, receipt)
		r.lookups.Release(1)
	}
	r.finishSubmission(s, result, err, OutcomePending)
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
