package client

import (
	"context"
	"errors"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// PaymentStatus says what has become of a payment. Package [chain] documents its values.
type PaymentStatus = chain.PaymentStatus

// The statuses of a [PaymentState].
const (
	PaymentSettled   = chain.PaymentSettled
	PaymentRejected  = chain.PaymentRejected
	PaymentCancelled = chain.PaymentCancelled
	PaymentDuplicate = chain.PaymentDuplicate
	HoldOpen         = chain.HoldOpen
	HoldAccepted     = chain.HoldAccepted
	HoldRejected     = chain.HoldRejected
	HoldExpired      = chain.HoldExpired
	HoldEnded        = chain.HoldEnded
)

// PaymentState is the proven state of a payment, with the payee's reason for a reject.
type PaymentState struct {
	chain.PaymentState
	// AnswerDetails is the decrypted details or the public memo of a reject, or nil.
	AnswerDetails *Details
	// HasUnreadableAnswer means that the reject has details that none of the client's keys decrypts.
	HasUnreadableAnswer bool
}

// GetPaymentState returns the current state of the transfer, leg, hold or other operation that consumed key's ID.
// Every error means that the state is unknown, never that the payment is absent: a *PendingError if no operation has
// consumed the ID so far, and ErrPruned if the validators may have forgotten it.
func (c *Client) GetPaymentState(ctx context.Context, key LookupKey) (*PaymentState, error) {
	if err := errors.Join(chain.ValidateName("signer", key.Signer), chain.ValidateID(key.ID)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	if err := c.lookups.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.lookups.Release(1)
	return readPaymentState(ctx, c, key, readCurrent)
}

// readPaymentState takes readCurrent as read, or readWithFailover if the caller has confirmed the height.
func readPaymentState(
	ctx context.Context, c *Client, key LookupKey,
	read func(context.Context, *Client, readAttempt[*chain.PaymentState]) (*chain.PaymentState, error),
) (*PaymentState, error) {
	key.fillCreationTime()
	attempt := func(ctx context.Context, e *endpoint) (*chain.PaymentState, error) {
		state, err := c.responses.fetchPaymentState(ctx, e, key)
		if err == nil && state != nil {
			err = checkEarlierUse(ctx, c, key, state.Receipt, state)
		}
		return state, err
	}
	proven, err := read(ctx, c, attempt)
	if err == nil && proven == nil {
		proven, err = readAgainstDenial(ctx, c, attempt)
	}
	switch {
	case errors.Is(err, ErrPruned):
		return nil, err
	case err != nil:
		return nil, &PendingError{Key: key, Cause: err}
	case proven == nil:
		return nil, &PendingError{Key: key, Cause: errNoResult}
	}
	if err := checkDerivedAlias(key, proven.Receipt, proven); err != nil {
		return nil, err
	}
	state := &PaymentState{PaymentState: *proven}
	if answer := state.Answer; answer != nil {
		state.AnswerDetails, err = c.keyring.Decrypt(answer.Signer, &answer.Operation)
		state.HasUnreadableAnswer = err != nil
	}
	return state, nil
}

// fetchPaymentState returns nil if e knows no operation with the ID.
func (r *responseChecker) fetchPaymentState(
	ctx context.Context, e *endpoint, key LookupKey,
) (*chain.PaymentState, error) {
	request := &apiv1.GetPaymentStateRequest{
		Signer: key.Signer, Id: key.ID, CreatedAtMs: key.CreatedAtMs, MinHeight: r.height.Load(),
	}
	response, err := e.getService().GetPaymentState(ctx, request)
	if err != nil {
		return nil, err
	}
	receipt, err := r.acceptStatus(ctx, e, key, response.GetOperationStatus(), request.MinHeight)
	if err != nil || receipt == nil {
		return nil, err
	}
	getProtocol := r.verifier.getProtocol
	state, err := chain.NewPaymentState(getProtocol(receipt.Commit.Header.Height), key.Signer, key.ID, receipt)
	if err != nil || !state.HasRecords() {
		return state, err
	}
	proof := chain.PaymentProof{Records: response.GetProof()}
	if proof.Header, err = r.acceptCertifiedTip(ctx, e, response.GetTip(), request.MinHeight); err != nil {
		return nil, err
	}
	proof.HorizonMs = r.verifier.ComputeIDHorizonMs(proof.Header.TimeMs)
	for _, encoded := range response.GetEventReceipts() {
		event, err := r.acceptReceipt(ctx, e, encoded)
		if err != nil {
			return nil, err
		}
		proof.Events = append(proof.Events, event)
	}
	return state, state.ApplyProof(proof, getProtocol)
}
