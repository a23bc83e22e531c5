package importer

import (
	"context"
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// windowSize bounds the payments between submission and their result being handled. It covers a
// second of 30,000 payments, and keeps the import's memory independent of the file's size.
const windowSize = 32 << 10

// The outcomes of a Result, besides the final ones of client.Outcome. None says anything about an
// earlier import of the same payment.
const (
	OutcomeRefused      = "refused"
	OutcomePending      = "pending"
	OutcomeNotSubmitted = "not_submitted"
)

// Result is what became of one payment.
type Result struct {
	*paymentfile.Payment
	// Outcome is "settled", "rejected", "cancelled", "conflict" or one of the constants above.
	Outcome string
	Reason  client.Reason
	// Position locates the operation that consumed the ID. It is zero unless the outcome is final.
	Position client.Position
	// IsRepeat means that the ID had its outcome before this import started, so this import moved nothing.
	IsRepeat bool
}

// IsFinal reports whether the payment's ID has an outcome that will never change.
func (r *Result) IsFinal() bool { return r.Position.Height != 0 }

// Summary counts the results of an import.
type Summary struct {
	Outcomes map[string]int
	// RepeatCount counts the settled payments that an earlier submission had already paid.
	RepeatCount int
	// StopCause says why payments are pending or not submitted.
	StopCause error
}

type submission struct {
	Result
	done chan struct{}
}

// Submit settles the payments of a file without problems, and calls onResult for each, in the file's
// order. When ctx ends or a payment times out, the remaining payments are reported as not submitted.
func (f *File) Submit(ctx context.Context, payer *client.Client, onResult func(*Result) error) (Summary, error) {
	summary := Summary{Outcomes: make(map[string]int)}
	if f.ProblemCount > 0 {
		return summary, fmt.Errorf("the file has %d problems, so nothing was submitted", f.ProblemCount)
	}
	start, err := payer.GetCommit(ctx, 0)
	if err != nil {
		return summary, fmt.Errorf("nothing was submitted: %w", err)
	}
	submitCtx, stopSubmitting := context.WithCancelCause(ctx)
	defer stopSubmitting(nil)
	window := make(chan *submission, windowSize)
	var readErr, handlerErr error
	go func() {
		defer close(window)
		readErr = f.spool.readPayments(func(payment *paymentfile.Payment) error {
			window <- submitPayment(submitCtx, stopSubmitting, payer, payment)
			return nil
		})
	}()
	for next := range window {
		result := next.waitForResult(ctx)
		result.IsRepeat = result.IsFinal() && result.Position.Height <= start.Header.Height
		if summary.Outcomes[result.Outcome]++; result.IsRepeat && result.Outcome == client.OutcomeSettled.String() {
			summary.RepeatCount++
		}
		if handlerErr == nil {
			if handlerErr = onResult(result); handlerErr != nil {
				stopSubmitting(handlerErr)
			}
		}
	}
	summary.StopCause = context.Cause(submitCtx)
	return summary, errors.Join(readErr, handlerErr)
}

func submitPayment(ctx context.Context, stopSubmitting func(error), payer *client.Client, payment *paymentfile.Payment) *submission {
	s := &submission{Result{Payment: payment, Outcome: OutcomeNotSubmitted}, make(chan struct{})}
	onReceipt := func(receipt *client.Receipt, err error) {
		defer close(s.done)
		if refusal, isRefused := errors.AsType[*client.RefusedCopyError](err); isRefused {
			s.Outcome, s.Reason = OutcomeRefused, refusal.Receipt.Result.Reason
		} else if err != nil {
			s.Outcome = OutcomePending
			stopSubmitting(err)
		} else {
			s.Outcome, s.Reason, s.Position = receipt.Result.Outcome.String(), receipt.Result.Reason, receipt.GetPosition()
		}
	}
	err := ctx.Err()
	if err == nil {
		if err = payer.WaitForCapacity(ctx); err == nil {
			err = payer.SubmitAsync(payment.Operation, onReceipt)
		}
	}
	if err != nil {
		stopSubmitting(err)
		close(s.done)
	}
	return s
}

func (s *submission) waitForResult(ctx context.Context) *Result {
	select {
	case <-s.done:
	case <-ctx.Done():
	}
	select {
	case <-s.done:
		return &s.Result
	default:
		return &Result{Payment: s.Payment, Outcome: OutcomePending}
	}
}
