package main

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/money"
)

// optionalStateTimeout bounds the read of a state that only adds to a verified receipt. Unlike a receipt, a state needs
// a chain that commits.
const optionalStateTimeout = 3 * time.Second

// holdStateDescriptions says what each status of a hold means for its amount.
var holdStateDescriptions = map[string]string{
	client.HoldOpen.String():     "open: the amount is reserved, not paid",
	client.HoldAccepted.String(): "accepted: the amount was paid",
	client.HoldRejected.String(): "rejected by the payee: nothing was paid",
	client.HoldExpired.String():  "expired: nothing was paid",
	client.HoldEnded.String():    "ended: the ledger does not show whether the amount was paid",
}

// isReleasedHold reports whether state, which may be nil, is that of a hold that has ended without a payment.
func isReleasedHold(state *client.PaymentState) bool {
	return state != nil && (state.Status == client.HoldRejected || state.Status == client.HoldExpired)
}

// readCurrentState returns the state of the transfer or hold whose ID receipt has consumed, or nil for any other
// operation. It fails only for a hold, whose receipt alone says nothing about the payment.
func (s *clientSession) readCurrentState(
	ctx context.Context, key client.LookupKey, receipt *client.Receipt,
) (*client.PaymentState, error) {
	switch operation, _ := receipt.FindOperation(key.Signer, key.ID); {
	case receipt.Result.Outcome != client.OutcomeSettled:
	case operation.Kind == client.KindHold:
		return s.GetPaymentState(ctx, key)
	case operation.Kind == client.KindTransfer:
		return s.findPaymentState(ctx, key), nil
	}
	return nil, nil
}

// findPaymentState returns nil if the state cannot be read within optionalStateTimeout.
func (s *clientSession) findPaymentState(ctx context.Context, key client.LookupKey) *client.PaymentState {
	ctx, cancel := context.WithTimeout(ctx, optionalStateTimeout)
	defer cancel()
	state, _ := s.GetPaymentState(ctx, key)
	return state
}

// findRelatedHoldState returns the state of the hold that a submitted operation has repeated, or has failed to answer
// or to cancel, or nil.
func (s *clientSession) findRelatedHoldState(ctx context.Context, receipt *client.Receipt) *client.PaymentState {
	operation := receipt.Operation
	outcome := receipt.Result.Outcome
	key := client.LookupKey{Signer: receipt.Signer, ID: operation.ID, CreatedAtMs: operation.CreatedAtMs}
	switch {
	case operation.Kind.IsHoldAnswer() && outcome == client.OutcomeRejected:
		operation = operation.GetOriginal()
		key = client.LookupKey{Signer: operation.GetPayer(), ID: operation.ID, CreatedAtMs: operation.CreatedAtMs}
	case outcome != client.OutcomeSettled || operation.Kind != client.KindHold && operation.Kind != client.KindCancel:
		return nil
	}
	operation = operation.GetContent()
	state := s.findPaymentState(ctx, key)
	if state == nil || state.Operation.Kind != client.KindHold ||
		operation.Kind == client.KindHold && state.Operation != operation {
		return nil
	}
	return state
}

// addPaymentState completes view with state, which may be nil.
func (s *clientSession) addPaymentState(ctx context.Context, view *operationView, state *client.PaymentState) {
	if state == nil {
		return
	}
	if _, isHoldStatus := holdStateDescriptions[state.Status.String()]; isHoldStatus {
		view.HoldState = state.Status.String()
	}
	if state.Answer != nil && state.Answer.Operation.ID != view.ID {
		view.Answer = new(s.buildReceiptView(ctx, state.Answer))
	}
	if state.ReturnedAmount == 0 {
		return
	}
	if currency, err := s.findCurrency(ctx, state.Operation.Currency); err == nil {
		view.Returned = money.FormatAmount(state.ReturnedAmount, currency)
		view.IsReturnedInexact = !state.IsReturnedAmountExact
	}
}

// listStateFields returns the labels and values of what addPaymentState has added, for writeFields.
func (v operationView) listStateFields() []any {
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
