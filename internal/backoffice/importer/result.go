package importer

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/original"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// The outcomes of a Result.
const (
	OutcomeSettled   = "settled"
	OutcomeRejected  = "rejected"
	OutcomeCancelled = "cancelled"
	// OutcomeConflict means that nothing moved, because another operation has used one of the identifiers.
	OutcomeConflict = "conflict"
	// OutcomeHeld means that the funds are reserved, and that the payee has yet to accept them.
	OutcomeHeld = "held"
	// These say nothing about an earlier import of the same payment.
	OutcomeRefused      = "refused"
	OutcomePending      = "pending"
	OutcomeNotSubmitted = "not_submitted"
)

// The reasons of a Result, besides those of client.Reason.
const (
	// ReasonPossibleDuplicate marks a conflict with a paid, held or unknown payment, which may be this one. It is not
	// final.
	ReasonPossibleDuplicate = "possible_duplicate"
	// ReasonHoldReleased marks a hold that the payee rejected or let expire.
	ReasonHoldReleased = "hold_released"
	// ReasonGroupRejected marks a leg whose group was rejected, for a cause that is not known to be in this leg.
	ReasonGroupRejected = "group_rejected"
	// ReasonIncompleteHistory marks a payment that has failed under one ID, and may have another that the index lacks.
	ReasonIncompleteHistory = "incomplete_history"
	// ReasonDeadline marks a payment that could have settled after the time that its file allows.
	ReasonDeadline = "deadline"
	// ReasonFundingPending marks a payment that may need the funds of an earlier one without a final outcome.
	ReasonFundingPending = "funding_pending"
)

// reasonCodeTimeout is the ISO 20022 status reason for a creditor agent that did not answer in time.
const reasonCodeTimeout = "AB05"

// Status is what became of a payment.
type Status struct {
	Outcome, Reason string
	// ReasonCode is the ISO 20022 code for a released hold, and ReasonText explains Reason. Either may be the payee's
	// text, or empty.
	ReasonCode, ReasonText string
	// Position locates the operation that has the outcome. It is zero if none is known.
	Position client.Position
}

// Result is the status of one payment of a file.
type Result struct {
	*paymentfile.Payment
	Status
	// IsRepeat means that the operation at Position preceded the import, so the import moved nothing.
	IsRepeat bool
	// Receipt is nil, or proves the operation that the import has executed for the payment. For an answer, or after a
	// conflict, that is not the one at Position.
	Receipt *client.Receipt

	instruction *instruction
}

// The results of Status.GetState. Only the first two are final.
const (
	StateSettled = "settled"
	StateFailed  = "failed"
	StateHeld    = "held"
	StateUnknown = "unknown"
)

// GetState is the only rule of finality: exit statuses, HTTP statuses and ISO 20022 codes derive from it. Each final
// state needs a recorded operation and a listed outcome, so any other status is StateUnknown.
func (s *Status) GetState() string {
	switch {
	case s.Position.Height == 0:
	case s.Outcome == OutcomeSettled:
		return StateSettled
	case s.Outcome == OutcomeHeld:
		return StateHeld
	case s.Outcome == OutcomeRejected, s.Outcome == OutcomeCancelled, s.Outcome == OutcomeConflict && s.Reason == "":
		return StateFailed
	}
	return StateUnknown
}

// IsFinal reports whether the payment has an outcome that will never change.
func (s *Status) IsFinal() bool { return s.GetState() == StateSettled || s.hasFailed() }

// HasOwnReceipt reports whether the operation at Position proves the status. That of a conflict is another payment.
func (s *Status) HasOwnReceipt() bool {
	return s.GetState() != StateUnknown && s.Outcome != OutcomeConflict
}

// IsAsRequested reports whether the payment has settled or, for the reject of a hold, whether that is released.
func (r *Result) IsAsRequested() bool {
	if r.Operation.Kind == chain.KindReject {
		return r.Reason == ReasonHoldReleased
	}
	return r.Outcome == OutcomeSettled
}

// hasFailed reports whether the payment has moved no money, and never will.
func (s *Status) hasFailed() bool { return s.GetState() == StateFailed }

// applyHoldState changes a status with OutcomeHeld to what state says.
func (s *Status) applyHoldState(state original.HoldState) {
	switch state.Status {
	case client.HoldOpen:
	case client.HoldAccepted:
		s.Outcome = OutcomeSettled
	case client.HoldExpired:
		state = original.HoldState{ReasonCode: reasonCodeTimeout, ReasonText: "the hold expired"}
		fallthrough
	case client.HoldRejected:
		s.Outcome = OutcomeRejected
		s.Reason = ReasonHoldReleased
		s.ReasonCode = state.ReasonCode
		s.ReasonText = state.ReasonText
	default:
		s.Outcome = OutcomePending
		s.Reason = state.Status.String()
	}
}

// buildConflict returns the status of a payment that has an identifier of another one, whose status is original.
func buildConflict(original Status) Status {
	switch {
	case original.Outcome == OutcomeCancelled: // A cancel has no content, so it stands for every such payment.
		return original
	case original.hasFailed():
		return Status{Outcome: OutcomeConflict, Position: original.Position}
	}
	return Status{
		Outcome: OutcomeConflict, Reason: ReasonPossibleDuplicate, ReasonText: original.Outcome,
		Position: original.Position,
	}
}

// outcomeUnknown is that of an original of which neither the index nor a result has the outcome.
const outcomeUnknown = "unknown"

// convertResult returns the status, as of its block, of the operation that has result at position. For a conflict or a
// duplicate, it returns that of the original.
func convertResult(result chain.Result, kind chain.Kind, position client.Position) Status {
	status := Status{Outcome: outcomeUnknown, Position: position}
	if result.IsRepeat() {
		status.Position = result.Original
	}
	if result.OriginalOutcome != 0 {
		result.Outcome = result.OriginalOutcome
		kind = result.OriginalKind
	}
	switch result.Outcome {
	case chain.OutcomeSettled, chain.OutcomeHoldOpened:
		status.Outcome = OutcomeSettled
		if kind == chain.KindHold {
			status.Outcome = OutcomeHeld
		}
	case chain.OutcomeCancelled:
		status.Outcome = OutcomeCancelled
	case chain.OutcomeRejected:
		status.Outcome = OutcomeRejected
		status.Reason = result.Reason.String()
		if kind == chain.KindGroup && result.Reason != chain.ReasonExpired { // The expiry is that of every leg.
			status.ReasonText = status.Reason
			status.Reason = ReasonGroupRejected
		}
	}
	return status
}
