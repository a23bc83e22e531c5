package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

const (
	// windowSize and windowBytes bound the payments between submission and their result being handled, and so the
	// import's memory. Without details they are a second of the network's peak rate.
	windowSize  = 32 << 10
	windowBytes = windowSize * 384
	// maxBindings bounds the payments of a file whose identifiers are being bound.
	maxBindings = 1024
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
	*File
	payer       *client.Client
	startHeight uint64
	// submitCtx ends when nothing further is to be submitted.
	submitCtx      context.Context
	stopSubmitting context.CancelCauseFunc
	queue          *VolumeQueue
	bindings       *semaphore.Weighted
	shortAccounts  shortAccounts
}

// submission has its status once done is closed.
type submission struct {
	*instruction
	byteCount int64
	status    Status
	// isRepeat is set for an answer whose hold another operation has ended.
	isRepeat bool
	// receipt is that of the operation that was sent, or nil.
	receipt *client.Receipt
	done    chan struct{}
}

// Submit settles the payments of a file without problems, and calls onResult for each, in the file's order. When ctx
// ends or a payment times out, the remaining payments are reported as not submitted. Without a deadline in
// ctx, payments wait for the firm's volume as long as necessary.
func (f *File) Submit(ctx context.Context, onResult func(*Result) error) (Summary, error) {
	summary := Summary{Outcomes: make(map[string]int)}
	r, err := f.startRun(ctx)
	if err != nil {
		return summary, err
	}
	defer r.stopSubmitting(nil)
	var handlerErr error
	handleResult := func(result *Result) {
		r.explainGroupRejection(ctx, result)
		if summary.Outcomes[result.Outcome]++; result.IsRepeat && result.Outcome == OutcomeSettled {
			summary.RepeatCount++
		}
		if handlerErr == nil {
			if handlerErr = onResult(result); handlerErr != nil {
				r.stopSubmitting(handlerErr)
			}
		}
	}
	if f.options.IsAtomic {
		r.submitGroup(ctx, handleResult)
	} else {
		err = r.submitEach(ctx, handleResult)
	}
	summary.StopCause = context.Cause(r.submitCtx)
	return summary, errors.Join(err, handlerErr)
}

func (f *File) startRun(ctx context.Context) (*run, error) {
	r := &run{File: f, payer: f.importer.config.Client, bindings: semaphore.NewWeighted(maxBindings)}
	var err error
	switch {
	case f.ProblemCount > 0:
		err = fmt.Errorf("the file has %d problems", f.ProblemCount)
	case r.payer == nil || f.options.IsKeyless:
		err = errors.New("the file was validated without a client or a key")
	case f.importer.config.MaxViewAge == 0:
		_, err = r.payer.GetCommit(ctx, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was submitted: %w", err)
	}
	r.startHeight = r.payer.GetVerifiedHeight()
	r.submitCtx, r.stopSubmitting = context.WithCancelCause(ctx)
	r.queue = NewVolumeQueue(r.submitCtx, r.payer, f.options.OnVolumeWait)
	if err := f.cancelSiblingMarkers(ctx); err != nil {
		r.stopSubmitting(err)
	}
	return r, nil
}

func (r *run) submitEach(ctx context.Context, handleResult func(*Result)) (readErr error) {
	window := make(chan *submission, min(r.PaymentCount, windowSize))
	freeBytes := semaphore.NewWeighted(windowBytes)
	order := NewFundingOrder(r.scheme.Firm, r.fundedAccounts)
	waitForEmptyWindow := func() {
		_ = freeBytes.Acquire(context.Background(), windowBytes) // That context never ends.
		freeBytes.Release(windowBytes)
	}
	fillWindow := func() {
		defer close(window)
		readErr = r.readInstructions(func(i *instruction, byteCount int) error {
			s := &submission{instruction: i, byteCount: int64(max(byteCount, 1)), done: make(chan struct{})}
			// The operation of an answer has its hold's accounts, and embeds no hold yet.
			terms := chain.Terms{Debit: i.Operation.Debit, Credit: i.Operation.Credit}
			isFunded := order.AdmitPayment(terms, waitForEmptyWindow) || i.isAnswer()
			_ = freeBytes.Acquire(context.Background(), s.byteCount) // That context never ends.
			switch {
			case i.hasOutcome():
				r.reportEarlierUse(s)
			case isFunded:
				r.sendOperation(ctx, s)
			default:
				r.finishSubmission(s, Status{Outcome: OutcomeNotSubmitted, Reason: ReasonFundingPending}, nil)
			}
			window <- s
			return nil
		})
	}
	if r.PaymentCount == 1 { // It waits for no other payment, and a new goroutine would first grow its stack.
		fillWindow()
	} else {
		go fillWindow()
	}
	for s := range window {
		result := r.waitForResult(ctx, s)
		if !result.IsFinal() {
			order.MarkUndecided(s.Operation.Credit)
		}
		handleResult(result)
		freeBytes.Release(s.byteCount)
	}
	return readErr
}

// hasOutcome reports whether the instruction is never sent.
func (i *instruction) hasOutcome() bool {
	if i.isAnswer() {
		return i.earlier.Outcome != OutcomeHeld
	}
	return i.earlier.hasUse()
}

var errDeadline = errors.New("too close to its deadline")

// finishSubmission ends a submission with status. An error that concerns more than this payment stops the import.
func (r *run) finishSubmission(s *submission, status Status, err error) {
	if refusal, isRefused := errors.AsType[*client.RefusedCopyError](err); isRefused {
		status = Status{Outcome: OutcomeRefused, Reason: refusal.Receipt.Result.Reason.String()}
	} else if errors.Is(err, errDeadline) || errors.Is(err, client.ErrLastBlockTime) {
		status.Reason = ReasonDeadline
	} else if err != nil {
		r.stopSubmitting(err)
	}
	s.status = status
	close(s.done)
}

func (r *run) waitForResult(ctx context.Context, s *submission) *Result {
	select {
	case <-s.done:
	case <-ctx.Done():
	}
	select {
	case <-s.done:
	default:
		return &Result{Payment: &s.Payment, Status: Status{Outcome: OutcomePending}}
	}
	result := &Result{Payment: &s.Payment, Status: s.status, IsRepeat: s.isRepeat, instruction: s.instruction}
	if s.receipt != nil && !s.receipt.Result.IsRepeat() {
		result.Receipt = s.receipt
	}
	if !s.isAnswer() {
		result.IsRepeat = s.status.Position.Height != 0 && s.status.Position.Height <= r.startHeight
	}
	return result
}

// reportEarlierUse finishes a submission that hasOutcome.
func (r *run) reportEarlierUse(s *submission) {
	s.isRepeat = true
	if s.earlier.unboundMask == 0 {
		r.finishSubmission(s, s.earlier.Status, nil)
		return
	}
	if err := r.bindings.Acquire(r.submitCtx, 1); err != nil {
		r.finishSubmission(s, Status{Outcome: OutcomeNotSubmitted}, err)
		return
	}
	go func() {
		defer r.bindings.Release(1)
		status, err := r.bindIdentifiers(r.submitCtx, s.instruction, s.earlier)
		r.finishSubmission(s, status, err)
	}()
}

// buildTransfer returns the file's form of a payment with its identifiers.
func (f *File) buildTransfer(i *instruction) client.Operation {
	operation := i.Operation
	operation.ID = i.identifiers.ID
	operation.Keys = i.identifiers.Keys
	f.scheme.AddSpellings(&operation, i.references)
	return operation
}

// buildOperation returns the transfer, hold, return or answer of an instruction.
func (f *File) buildOperation(i *instruction) (operation client.Operation, err error) {
	if i.isAnswer() {
		return f.buildAnswer(i)
	}
	operation = f.buildTransfer(i)
	if i.sequenceKey != "" {
		operation.Keys[1] = i.sequenceKey
		operation.Details = addOriginalPosition(i.Operation.Details, i.originalPosition)
	}
	if i.original != nil && i.sequenceKey == "" {
		operation, err = chain.BuildReturn(operation.ID, operation.CreatedAtMs, *i.original, operation.Amount)
		operation.Memo = i.Operation.Memo
		operation.Details = i.Operation.Details
		operation.Keys = i.identifiers.Keys
		if i.takesReturnKey {
			operation.Keys[1] = f.scheme.BlindKey(f.scheme.DeriveLookupKey(i.deriveReturnID()))
		}
	} else if f.options.IsHeld && i.original == nil || f.screenedAccounts[operation.Credit] {
		operation.Kind = chain.KindHold
		expiresAtMs := max(time.Now().UnixMilli(), f.blockTimeMs) + f.options.HoldLifetime.Milliseconds()
		operation.ExpiresAtMs = limitExpiry(expiresAtMs, operation.CreatedAtMs, i.DeadlineMs)
	}
	operation.CheckedThroughMs = f.checkedThroughMs
	return operation, err
}

func limitExpiry(expiresAtMs, createdAtMs, deadlineMs int64) int64 {
	return min(expiresAtMs, createdAtMs+chain.MaxExpiryMs, cmp.Or(deadlineMs, expiresAtMs))
}

// checkDeadline returns errDeadline if the payment of i, sent now, could execute too late.
func (r *run) checkDeadline(i *instruction) error {
	if i.DeadlineMs != 0 &&
		r.options.isTooLate(i, time.Now().Add(r.importer.config.Verifier.GetClockLag()).UnixMilli()) {
		return errDeadline
	}
	return nil
}

func (r *run) sendOperation(ctx context.Context, s *submission) {
	onReceipt := func(receipt *client.Receipt, err error) {
		s.receipt = receipt
		refusal, isRefused := errors.AsType[*client.RefusedCopyError](err)
		if isRefused && refusal.Receipt.Result.Reason == chain.ReasonPreconditionFailed {
			go r.resolveRefusal(ctx, s, refusal)
		} else if r.isLateAndRefused(s.instruction, err) {
			s.planCancel()
			go r.reportEarlierUse(s)
		} else if err != nil {
			r.finishSubmission(s, Status{Outcome: OutcomePending}, err)
		} else if status, isComplete := r.convertReceipt(s, receipt); isComplete {
			r.finishSubmission(s, status, nil)
		} else {
			go func() { // This callback must not block.
				status, err := r.resolveReceipt(ctx, s, receipt)
				r.finishSubmission(s, status, err)
			}()
		}
	}
	buildAttempt := func() (client.Operation, error) {
		operation, err := r.buildOperation(s.instruction)
		if err == nil && operation.Kind == chain.KindTransfer && r.options.hasLedgerDeadline(&s.Payment) {
			operation, err = r.buildGroup(ctx, []*instruction{s.instruction}) // Unlike a transfer, it has an expiry.
		}
		return operation, cmp.Or(err, r.checkDeadline(s.instruction))
	}
	r.queue.SubmitOperation(&QueuedOperation{
		Build: buildAttempt, LastBlockTimeMs: r.options.getLastBlockTimeMs(&s.Payment), OnResult: onReceipt,
		OnUnsent: func(err error) { r.finishSubmission(s, Status{Outcome: OutcomeNotSubmitted}, err) },
	})
}
