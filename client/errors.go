package client

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"

	"connectrpc.com/connect"

	"github.com/wickerline/wickerline/internal/sdk/submission"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// Errors to test for with errors.Is.
var (
	// ErrQueueFull means that Config.MaxPending operations have no result yet. Nothing was sent.
	ErrQueueFull = errors.New("the client has MaxPending operations without a result; retry later")
	// ErrLastBlockTime ends a call of SubmitAsyncUntil without a receipt. It is the cause of a PendingError if a batch
	// was sent.
	ErrLastBlockTime = submission.ErrLastBlockTime
	// ErrClosed means that Close was called before the call. Nothing was sent.
	ErrClosed = errors.New("the client is closed")
	// ErrStale means that no validator has proven its height to be the chain's, so that the present
	// state is unknown. Receipts and blocks of a given height can still be read.
	ErrStale = errors.New("the validator's view is stale")
	// ErrPruned means that the data is too old for the validators that were asked.
	ErrPruned = errors.New("pruned")
	// ErrUnreadableOriginal is the cause of a PendingError if the ID was consumed by an operation that differs at most
	// in details that the client cannot decrypt. GetOperationStatus returns that operation's receipt.
	ErrUnreadableOriginal = errors.New("the ID was consumed by an operation that is equal but for details " +
		"that none of the client's keys decrypts")
	// ErrLinkedIdentifier is the cause of a PendingError if an import has linked an identifier of the operation to a
	// payment that has paid or can pay under another one, or if such a payment has consumed the ID of an operation with
	// a reference key. The operation moved nothing, and so does every retry.
	ErrLinkedIdentifier = errors.New("an identifier is linked to a payment that may have paid")
	// ErrAccountNotFound means that an account does not exist at the height of the answer.
	ErrAccountNotFound = errors.New("account does not exist")
)

// PendingError means that the outcome is unknown. The operation may have executed, or may still execute.
type PendingError struct {
	Key   LookupKey
	Cause error
}

func (e *PendingError) Error() string {
	advice := "look it up, submit it again unchanged, or cancel it"
	if refused, isRefused := errors.AsType[*RefusedCopyError](e.Cause); isRefused {
		advice = cmp.Or(refusedCopyAdvice[refused.Receipt.Result.Reason], advice)
	}
	if _, hasEnded := errors.AsType[*HoldEndedError](e.Cause); hasEnded {
		advice = "this answer moved nothing; look the hold up by its state or in a statement"
	} else if errors.Is(e.Cause, ErrUnreadableOriginal) {
		advice = "add the earlier encryption key and submit it again, or look up that operation's outcome"
	} else if errors.Is(e.Cause, ErrLinkedIdentifier) {
		advice = "no repeat changes that; look the payment up by its reference in the firm's index or in a statement"
	} else if errors.Is(e.Cause, ErrPruned) {
		advice = "look the ID up in a statement, or at a validator that keeps older blocks"
	}
	return fmt.Sprintf("outcome unknown for signer %s, id %q (%v); %s", e.Key.Signer, e.Key.ID, e.Cause, advice)
}

// VolumeError means that the member is at its quota volume, whose refill cannot pay for an operation in time. As the
// Cause of a PendingError it has ended a queued operation. By itself it means that the call has sent nothing; an earlier
// submission of the same ID keeps its outcome.
type VolumeError = submission.VolumeError

// refusedCopyAdvice replaces the usual advice where an immediate repeat of the operation would be refused too.
var refusedCopyAdvice = map[Reason]string{
	ReasonCreatedTooLongAgo: "its creation time is beyond the ID retention period, so it can never execute again; " +
		"check in a statement whether it once did, and if not, pay under a new ID with the present time, " +
		"or with the latest block's if that is later",
	ReasonCreatedInFuture: "its creation time is ahead of the chain's; " +
		"correct this machine's clock or the given time, and submit it again unchanged once that time has passed",
	ReasonStaleAlias: "a leg was prepared before its payer replaced its blinding key; prepare the leg again",
	ReasonAliasRequired: "the payer imports payments, so a chosen ID needs the firm's encryption key, which hides its " +
		"alias; add that key and submit it again, or prepare the leg again; a generated ID or a lower-case UUID needs none",
	ReasonHistoryNotChecked: "a use of its ID or keys since its checked-through time may have expired; " +
		"search the history up to the present, or set Config.IDHistory, and submit it again",
	ReasonPreconditionFailed: "an identifier may belong to a payment that has paid; look at it with \"wickerline find\"",
	ReasonUnknownKey:         "submit it again unchanged, with a current payment key",
	ReasonDailyLimitExceeded: "its ID is not consumed; " +
		"submit it again unchanged on a later UTC day or with another key, or cancel it",
}

// Unwrap hides a Cause that by itself means that nothing was sent, so that errors.Is never says so of this operation.
func (e *PendingError) Unwrap() error {
	_, isSigningError := errors.AsType[signingError](e.Cause)
	if isSigningError || errors.Is(e.Cause, ErrClosed) || errors.Is(e.Cause, ErrQueueFull) {
		return nil
	}
	return e.Cause
}

// signingError is a failure of Config.KeySigner.
type signingError struct{ cause error }

func (e signingError) Error() string { return "KeySigner could not sign the batch: " + e.cause.Error() }

func (e signingError) Unwrap() error { return e.cause }

// RefusalError is a validator's statement that it did not act on a request. Unlike a receipt it is
// not a proof.
type RefusalError struct {
	Endpoint  string
	Code      apiv1.RefusalCode
	Message   string
	Retryable bool
	// isPruned means that the validator is not ready, and does not hold the requested data.
	isPruned bool
}

func (e *RefusalError) Error() string {
	return fmt.Sprintf("%s refused the request: %s", e.Endpoint, e.Message)
}

// Is matches ErrPruned.
func (e *RefusalError) Is(target error) bool {
	return target == ErrPruned && e.Code == apiv1.RefusalCode_REFUSAL_CODE_PRUNED
}

// RefusedCopyError is the Cause of a PendingError for a committed result with the outcome "refused":
// that block did not execute the operation, and no ID was consumed. The outcome stays unknown, since any
// block until the batch's deadline may hold another copy.
type RefusedCopyError struct {
	Receipt *Receipt
}

func (e *RefusedCopyError) Error() string {
	return fmt.Sprintf(
		"block %d refused a copy of operation %q: %s",
		e.Receipt.Commit.Header.Height,
		e.Receipt.Operation.ID,
		e.Receipt.Result.Reason,
	)
}

func newRefusalError(endpointURL string, refusal *apiv1.Refusal) *RefusalError {
	return &RefusalError{
		Endpoint:  endpointURL,
		Code:      refusal.GetCode(),
		Message:   refusal.GetMessage(),
		Retryable: refusal.GetRetryable(),
		isPruned:  refusal.GetIsPruned(),
	}
}

// convertError returns the refusal that an RPC error carries, or else the error with its endpoint.
func convertError(endpointURL string, err error) error {
	if connectError, isConnect := errors.AsType[*connect.Error](err); isConnect {
		for _, detail := range connectError.Details() {
			value, _ := detail.Value()
			if refusal, isRefusal := value.(*apiv1.Refusal); isRefusal {
				return newRefusalError(endpointURL, refusal)
			}
		}
	}
	// crypto/tls exports no type for an alert that arrives over TCP.
	if strings.Contains(err.Error(), "remote error: tls: bad certificate") {
		return &RefusalError{
			Endpoint: endpointURL, Code: apiv1.RefusalCode_REFUSAL_CODE_NOT_AUTHORIZED,
			Message: fmt.Sprintf(
				"the key is not a current payment key of the signer; check the signer and the key file (%v)",
				err,
			),
		}
	}
	if advice := findConnectionAdvice(endpointURL, err); advice != "" {
		return fmt.Errorf("%s: %w (%s)", endpointURL, err, advice)
	}
	return fmt.Errorf("%s: %w", endpointURL, err)
}

var errNoHTTP2 = errors.New("the server has not negotiated HTTP/2")

// findConnectionAdvice returns the likely cause of a failed connection, or "". net/http and crypto/tls export no types
// for these errors.
func findConnectionAdvice(endpointURL string, err error) string {
	const proxyAdvice = "the client needs HTTP/2 from end to end: connect to the validator itself, " +
		"or through a proxy that passes TCP through"
	hasText := func(texts ...string) bool {
		return slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(err.Error(), text) })
	}
	hostPort, isPlaintext := strings.CutPrefix(endpointURL, "http://")
	isClosedEarly := hasText("client conn could not be established")
	switch {
	case errors.Is(err, errNoHTTP2),
		hasText("HTTP/1.1 header", "http2: frame too large", "no application protocol", "HTTP status 505"):
		return proxyAdvice
	case isClosedEarly && !isPlaintext: // net/http discards a TLS alert that arrives before its first request.
		return "closed after the tls handshake; the key may not be a current payment key of the signer, " +
			"or the firm is at its connection limit"
	case isPlaintext && (isClosedEarly || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) ||
		errors.Is(err, syscall.EPIPE)):
		return "if this validator requires TLS, use the endpoint https://" + hostPort +
			"; if it is a proxy, " + proxyAdvice
	}
	return ""
}
