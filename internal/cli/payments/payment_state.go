package payments

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/original"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
	"github.com/wickerline/wickerline/money"
)

// OptionalStateTimeout bounds the read of a state that only adds to a verified receipt. Unlike a receipt, a state needs
// a chain that commits.
const OptionalStateTimeout = 3 * time.Second

// outcomeReleased is the printed outcome of a repeated or cancelled hold that has been rejected or has expired.
const outcomeReleased = "released"

// holdStateDescriptions says what each status of a hold means for its amount.
var holdStateDescriptions = map[string]string{
	client.HoldOpen.String():     "open: the amount is reserved, not paid",
	client.HoldAccepted.String(): "accepted: the amount was paid",
	client.HoldRejected.String(): "rejected: nothing was paid",
	client.HoldExpired.String():  "expired: nothing was paid",
	client.HoldEnded.String():    "ended: the ledger does not show whether the amount was paid",
}

// isReleasedHold reports whether state, which may be nil, is that of a hold that has ended without a payment.
func isReleasedHold(state *client.PaymentState) bool {
	return state != nil && (state.Status == client.HoldRejected || state.Status == client.HoldExpired)
}

// checkRepeatedHold fails unless the state of a repeated hold, or else readErr, shows that it is open or has paid.
func checkRepeatedHold(id string, state *client.PaymentState, readErr error) error {
	if state == nil {
		err := fmt.Errorf(`hold %q was opened earlier, and its present state is unknown; see "wickerline status"`, id)
		return exit.WithCode(errors.Join(err, readErr), exit.Pending)
	}
	err := fmt.Errorf("hold %q is %s", id, holdStateDescriptions[state.Status.String()])
	switch {
	case isReleasedHold(state):
		return exit.WithCode(err, exit.NotSettled)
	case state.Status == client.HoldEnded:
		return exit.WithCode(err, exit.Pending)
	}
	return nil
}

// readCurrentState returns the state of the transfer or hold whose ID receipt has consumed, or nil for any other
// operation. It fails only for a hold, whose receipt alone says nothing about the payment. A transfer whose state
// cannot
// be read has that of its receipt, with the lower bound 0 for its returns.
func readCurrentState(
	ctx context.Context, session *connection.Session, key client.LookupKey, receipt *client.Receipt,
) (*client.PaymentState, error) {
	switch operation, _ := receipt.FindOperation(key.Signer, key.ID); {
	case !receipt.Result.Outcome.IsSuccess():
	case operation.Kind == client.KindHold:
		return session.GetPaymentState(ctx, key)
	case operation.Kind == client.KindTransfer:
		state, err := findPaymentState(ctx, session, key)
		if err != nil {
			state = new(client.PaymentState)
			state.Status, state.Operation, state.Receipt = client.PaymentSettled, operation, receipt
		}
		return state, nil
	}
	return nil, nil
}

// findIndexedHoldState returns the state of the hold that the ledger remembers under key, from the index of its payer
// or payee. A hold can outlive its block. The result is nil if the index cannot say. The command gets a new context.
func findIndexedHoldState(
	command *cobra.Command, options *connection.Options, session *connection.Session, key client.LookupKey,
) *client.PaymentState {
	positions, err := session.FindConsumedIDs(command.Context(), key.Signer, []string{key.ID})
	if err != nil || positions[0].Height == 0 || session.Profile.Signer == "" {
		return nil
	}
	s := &firmindex.Session{Session: session, Command: command, Options: &firmindex.Options{Options: *options}}
	s.Options.IsIndexShared = true
	defer s.CloseIndex()
	if isCurrent, err := s.OpenForLookups(); err != nil || !isCurrent {
		return nil
	}
	cursor := client.Cursor{Height: positions[0].Height, Index: positions[0].Index}
	receipt, err := s.Index.GetReceipt(cursor)
	if err != nil || receipt.Signer != key.Signer || !receipt.Result.IsApplied() {
		return nil
	}
	hold := receipt.Operation
	if hold.Kind != client.KindHold || hold.ID != key.ID || key.CreatedAtMs != 0 && key.CreatedAtMs != hold.CreatedAtMs {
		return nil
	}
	entry := client.Entry{
		Cursor: cursor, Account: hold.Credit, ExpiresAtMs: hold.ExpiresAtMs, Signer: key.Signer, ID: key.ID,
	}
	if key.Signer == session.Profile.Signer {
		entry.Account = hold.Debit
	}
	end, err := s.Index.FindHoldEnd(&entry)
	state := new(client.PaymentState)
	if err == nil && end.Answer != nil {
		state.Answer, err = s.Index.GetReceipt(end.Answer.Cursor)
	}
	if err != nil {
		return nil
	}
	state.Status, state.Operation, state.Receipt = original.ConvertHoldEnd(end).Status, hold, receipt
	state.IsReturnedAmountExact = !state.Status.IsPaid()
	return state
}

// resolveHoldAnswer takes the result of a submission. For a rejected accept or reject it also returns the state of the
// hold, or nil, and replaces the receipt by that of an earlier answer of the same kind. It returns a PendingError if
// such an answer may exist. The command may get a new context.
func (o *SubmitOptions) resolveHoldAnswer(
	command *cobra.Command, session *connection.Session, receipt *client.Receipt, submitErr error,
) (state *client.PaymentState, _ *client.Receipt, _ error) {
	readErr := submitErr
	if ended, hasEnded := errors.AsType[*client.HoldEndedError](submitErr); hasEnded {
		receipt, state = ended.Receipt, ended.State
	} else if submitErr != nil || !receipt.Operation.Kind.IsHoldAnswer() ||
		receipt.Result.Outcome != client.OutcomeRejected {
		return nil, receipt, submitErr
	} else {
		state, readErr = findRelatedHoldState(command.Context(), session, receipt, true)
	}
	answer, reason := &receipt.Operation, receipt.Result.Reason
	mayBeRepeat := answer.Kind == client.KindAccept && reason == chain.ReasonHoldAccepted ||
		answer.Kind == client.KindReject && (reason == chain.ReasonHoldRejected || reason == chain.ReasonHoldNotOpen)
	if (state == nil || state.Status == client.HoldEnded) && (mayBeRepeat || submitErr != nil) {
		hold := answer.GetOriginal()
		key := client.LookupKey{Signer: hold.GetPayer(), ID: hold.ID, CreatedAtMs: hold.CreatedAtMs}
		if indexed := findIndexedHoldState(command, &o.Options, session, key); indexed != nil && indexed.Operation == hold {
			state = indexed
		}
	}
	switch {
	case state != nil && state.Answer != nil && state.Answer.Operation.Kind == answer.Kind:
		return state, state.Answer, nil
	case isReleasedHold(state):
		return state, receipt, nil
	case state == nil && mayBeRepeat && submitErr == nil:
		return nil, nil, &client.PendingError{
			Key:   client.LookupKey{Signer: receipt.Signer, ID: answer.ID, CreatedAtMs: answer.CreatedAtMs},
			Cause: fmt.Errorf("%w (%s): %w", &client.HoldEndedError{Receipt: receipt}, reason, readErr),
		}
	}
	return state, receipt, submitErr
}

// findPaymentState is GetPaymentState within optionalStateTimeout.
func findPaymentState(
	ctx context.Context, session *connection.Session, key client.LookupKey,
) (*client.PaymentState, error) {
	ctx, cancel := context.WithTimeout(ctx, OptionalStateTimeout)
	defer cancel()
	return session.GetPaymentState(ctx, key)
}

// findRelatedHoldState returns the state of the hold that a submitted operation has opened, or has failed to answer or
// to cancel, or nil. Only for a hold that has just opened is the state optional; the others get the full timeout.
func findRelatedHoldState(
	ctx context.Context, session *connection.Session, receipt *client.Receipt, isRepeat bool,
) (*client.PaymentState, error) {
	operation := receipt.Operation
	outcome := receipt.Result.Outcome
	key := client.LookupKey{Signer: receipt.Signer, ID: operation.ID, CreatedAtMs: operation.CreatedAtMs}
	readState := session.GetPaymentState
	switch {
	case operation.Kind.IsHoldAnswer() && outcome == client.OutcomeRejected:
		operation = operation.GetOriginal()
		key = client.LookupKey{Signer: operation.GetPayer(), ID: operation.ID, CreatedAtMs: operation.CreatedAtMs}
	case outcome != client.OutcomeHoldOpened:
		return nil, nil
	case operation.Kind == client.KindCancel:
		opening, err := session.FetchOriginal(ctx, receipt)
		if err != nil {
			return nil, err
		}
		operation, _ = opening.FindOperation(key.Signer, key.ID)
		key.CreatedAtMs = operation.CreatedAtMs
	case !isRepeat:
		readState = func(ctx context.Context, key client.LookupKey) (*client.PaymentState, error) {
			return findPaymentState(ctx, session, key)
		}
	}
	operation = operation.GetContent()
	state, err := readState(ctx, key)
	if err != nil {
		return nil, err
	} else if state.Operation != operation {
		return nil, fmt.Errorf("the state is that of another use of id %q", key.ID)
	}
	return state, nil
}

// addPaymentState completes view with state, which may be nil.
func addPaymentState(
	ctx context.Context, session *connection.Session, view *OperationView, state *client.PaymentState,
) {
	if state == nil {
		return
	}
	if _, isHoldStatus := holdStateDescriptions[state.Status.String()]; isHoldStatus {
		view.HoldState = state.Status.String()
	}
	if state.Answer != nil && state.Answer.Operation.ID != view.ID {
		view.Answer = new(buildReceiptView(ctx, session, state.Answer))
	}
	if state.ReturnedAmount == 0 && state.IsReturnedAmountExact {
		return
	}
	if currency, err := session.FindCurrency(ctx, state.Operation.Currency); err == nil {
		view.Returned = money.FormatAmount(state.ReturnedAmount, currency)
		view.IsReturnedInexact = !state.IsReturnedAmountExact
	}
}

// listStateFields returns the labels and values of what addPaymentState has added, for writeFields.
func (v OperationView) listStateFields() []any {
	fields := []any{"hold", holdStateDescriptions[v.HoldState]}
	if answer := v.Answer; answer != nil {
		fields = append(fields, "answer", answer.Kind+" "+strconv.Quote(answer.ID))
		details := answer.appendDetailFields(nil)
		for index := 0; index < len(details); index += 2 {
			fields = append(fields, fmt.Sprint("answer ", details[index]), details[index+1])
		}
	}
	if v.IsReturnedInexact {
		return append(fields, "returned", "at least "+v.Returned)
	}
	return append(fields, "returned", v.Returned)
}
