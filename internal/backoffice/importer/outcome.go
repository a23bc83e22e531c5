package importer

import (
	"cmp"
	"context"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// The outcomes of a Result, besides the final ones of client.Outcome.
const (
	// OutcomeHeld means that the funds are reserved, and that the payee has yet to accept them.
	OutcomeHeld = "held"
	// These say nothing about an earlier import of the same payment.
	OutcomeRefused      = "refused"
	OutcomePending      = "pending"
	OutcomeNotSubmitted = "not_submitted"
)

// The reasons of a Result, besides those of client.Reason.
const (
	// ReasonPossibleDuplicate marks a conflict with a paid or held payment that may be this one.
	ReasonPossibleDuplicate = "possible_duplicate"
	// ReasonHoldReleased marks a hold that the payee rejected or let expire.
	ReasonHoldReleased = "hold_released"
	// ReasonGroupRejected marks a leg whose group was rejected, for a cause that is not known to be in this leg.
	ReasonGroupRejected = "group_rejected"
	// ReasonIncompleteHistory marks a payment that has failed under one ID, and may have another that the index lacks.
	ReasonIncompleteHistory = "incomplete_history"
	// ReasonDeadline marks a payment that could have settled after the time that its file allows.
	ReasonDeadline = "deadline"
)

// reasonCodeTimeout is the ISO 20022 status reason for a creditor agent that did not answer in time.
const reasonCodeTimeout = "AB05"

// Result is what became of one payment.
type Result struct {
	*paymentfile.Payment
	// Outcome is "settled", "rejected", "cancelled", "conflict" or one of the constants above.
	Outcome, Reason string
	// ReasonCode is the ISO 20022 code for a released hold, and ReasonText explains Reason. Either may be the payee's
	// text, or empty.
	ReasonCode, ReasonText string
	// Position locates the operation that consumed the ID. It is zero if none is known.
	Position client.Position
	// IsRepeat means that this operation preceded the import, so the import moved nothing.
	IsRepeat bool
}

// IsFinal reports whether the payment has an outcome that will never change.
func (r *Result) IsFinal() bool {
	return r.Position.Height != 0 && r.Outcome != OutcomeHeld && r.Outcome != OutcomePending
}

// IsAsRequested reports whether the payment has settled or, for the reject of a hold, whether that is released.
func (r *Result) IsAsRequested() bool {
	if r.Operation.Kind == chain.KindReject {
		return r.Reason == ReasonHoldReleased
	}
	return r.Outcome == client.OutcomeSettled.String()
}

// hasFailed reports whether the operation at Position moved no money, and never will.
func (r *Result) hasFailed() bool {
	return r.Outcome == client.OutcomeRejected.String() || r.Outcome == client.OutcomeCancelled.String()
}

// precedence orders the answers that several IDs give for one payment. The highest is the payment's answer.
type precedence uint8

const (
	// irrelevant is another payment under another ID.
	irrelevant precedence = iota
	// usedOwnID is another payment or a cancel under the payment's own ID.
	usedOwnID
	unclearAndFailed
	// retryAndPaid may be the payment, sent again under a new UETR after it had failed.
	retryAndPaid
	sameAndFailed
	// unclearAndPaid outranks a failure, since cancelling one ID of a paid payment does not undo it.
	unclearAndPaid
	sameAndPaid
)

// finding is what one consumed ID says about a payment.
type finding struct {
	Result
	precedence precedence
}

// compareWithLedger returns the relation of an instruction to the operation that consumed the ID of c, and whether the
// instruction may be paid if that operation has failed.
func (r *run) compareWithLedger(
	i *instruction, c *candidate, operation *client.Operation,
) (relation identity.Relation, isRetry bool) {
	details, _ := r.payer.GetKeyring().Decrypt(r.file.options.Signer, operation) // The identity notes a failure.
	earlier := identity.IdentifyOperation(operation, details)
	payment := i.computeIdentity()
	isOwnID := c.id == i.own.id
	if isOwnID {
		payment.CreatedAtMs = i.submittedAtMs
	}
	relation = payment.CompareWith(&earlier)
	switch {
	case operation.Kind == chain.KindCancel && c.isRecorded:
		relation = c.relation
	case operation.Kind == chain.KindCancel: // A cancel has no content to compare.
		relation = identity.Unclear
	case (isOwnID && i.hasIDCollision || !isOwnID && c.isRecorded && c.relation != identity.Same) &&
		!payment.IsComparableWith(&earlier):
		relation = min(relation, identity.Unclear)
	}
	return relation, !isOwnID && payment.IsRetryOf(&earlier)
}

// buildResult returns the state of the operation that consumed the ID of c, as the result of an instruction.
func (r *run) buildResult(ctx context.Context, i *instruction, c *candidate, receipt *client.Receipt) (Result, error) {
	result := Result{
		Payment: &i.Payment, Outcome: receipt.Result.Outcome.String(), Reason: receipt.Result.Reason.String(),
		Position: receipt.GetPosition(),
	}
	result.IsRepeat = result.Position.Height <= r.startHeight
	switch kind := receipt.Operation.Kind; {
	case kind == chain.KindGroup && receipt.Result.Outcome == client.OutcomeRejected:
		result.ReasonText = result.Reason
		result.Reason = ReasonGroupRejected
	case kind == chain.KindHold && receipt.Result.Outcome == client.OutcomeSettled:
		result.Outcome = OutcomeHeld
		if result.IsRepeat {
			err := r.addHoldState(ctx, c, &result)
			return result, err
		}
	}
	return result, nil
}

// addHoldState completes the result of a hold that preceded the import. The index has read the same verified blocks as
// the ledger, so its state saves one proof per payment.
func (r *run) addHoldState(ctx context.Context, c *candidate, result *Result) error {
	state := c.hold
	if state.status == 0 {
		proven, err := r.consumers.fetchState(ctx, r.file.options.Signer, c.id)
		if err != nil {
			return err
		}
		state = resolveHoldState(proven, state)
	}
	result.applyHoldState(state)
	return nil
}

// applyHoldState changes a result with OutcomeHeld to what state says.
func (r *Result) applyHoldState(state holdState) {
	switch state.status {
	case client.HoldOpen:
	case client.HoldAccepted:
		r.Outcome = client.OutcomeSettled.String()
	case client.HoldExpired:
		state = holdState{reasonCode: reasonCodeTimeout, reasonText: "the hold expired"}
		fallthrough
	case client.HoldRejected:
		r.Outcome = client.OutcomeRejected.String()
		r.Reason = ReasonHoldReleased
		r.ReasonCode = state.reasonCode
		r.ReasonText = state.reasonText
	default:
		r.Outcome = OutcomePending
		r.Reason = state.status.String()
	}
}

// evaluateReceipt returns what the operation that consumed the ID of c says about an instruction.
func (r *run) evaluateReceipt(
	ctx context.Context, i *instruction, c *candidate, receipt *client.Receipt,
) (finding, error) {
	operation, _ := receipt.FindOperation(r.file.options.Signer, c.id)
	relation, isRetry := r.compareWithLedger(i, c, &operation)
	isOwnID := c.id == i.own.id
	if relation == identity.Different && !isOwnID {
		return finding{}, nil
	}
	result, err := r.buildResult(ctx, i, c, receipt)
	conflict := Result{
		Payment: &i.Payment, Outcome: client.OutcomeConflict.String(), Position: result.Position,
		IsRepeat: result.IsRepeat,
	}
	switch {
	case relation == identity.Same && result.hasFailed():
		return finding{result, sameAndFailed}, err
	case relation == identity.Same:
		return finding{result, sameAndPaid}, err
	case isOwnID && receipt.Result.Outcome == client.OutcomeCancelled:
		return finding{result, usedOwnID}, err
	case relation == identity.Different:
		return finding{conflict, usedOwnID}, err
	case result.hasFailed() && isRetry:
		return finding{}, err
	case result.hasFailed():
		return finding{conflict, unclearAndFailed}, err
	}
	conflict.Reason = ReasonPossibleDuplicate
	conflict.ReasonText = result.Outcome
	if isRetry {
		return finding{conflict, retryAndPaid}, err
	}
	return finding{conflict, unclearAndPaid}, err
}

// evaluateSubmission returns what the receipt of an operation or cancel with the ID of c says about an instruction.
func (r *run) evaluateSubmission(
	ctx context.Context, i *instruction, c *candidate, receipt *client.Receipt,
) (found finding, err error) {
	// After a conflict or a cancel, the receipt has other content than the operation that consumed the ID.
	outcome := receipt.Result.Outcome
	if outcome == client.OutcomeCancelled {
		cancel := *receipt
		cancel.Operation = client.Operation{Kind: chain.KindCancel, ID: c.id}
		receipt = &cancel
	} else if outcome == client.OutcomeConflict || receipt.Operation.Kind == chain.KindCancel {
		if receipt, err = r.consumers.fetchReceipt(ctx, c.id); err != nil {
			return found, err
		}
	}
	return r.evaluateReceipt(ctx, i, c, receipt)
}

// evaluateCandidate returns what the ID of c says about an instruction.
func (r *run) evaluateCandidate(ctx context.Context, i *instruction, c *candidate) (found finding, err error) {
	group, err := r.findFailedGroup(ctx, i, c)
	if err != nil {
		return found, err
	}
	var receipt *client.Receipt
	switch {
	case c.isConsumed():
		receipt, err = r.consumers.findReceipt(ctx, c)
	case group != nil:
		// The group's outcome is the leg's. The ledger enforces that only once the leg's own ID is consumed.
		receipt, err = r.cancelCandidate(ctx, i, c)
	}
	if receipt == nil || err != nil {
		return found, err
	}
	c.position = receipt.GetPosition()
	if receipt.Result.Outcome == client.OutcomeCancelled && c.id == i.own.id && !c.isIndexed && !r.isGroupSubmitted {
		copyReceipt, err := r.submitCancelledCopy(ctx, i)
		if err != nil {
			return found, err
		}
		receipt = cmp.Or(copyReceipt, receipt)
	}
	found, err = r.evaluateSubmission(ctx, i, c, receipt)
	if group != nil && group.Result.Outcome == client.OutcomeRejected &&
		found.Outcome == client.OutcomeCancelled.String() {
		found.Result, err = r.buildResult(ctx, i, c, group)
	}
	return found, err
}

func (r *run) cancelCandidate(ctx context.Context, i *instruction, c *candidate) (*client.Receipt, error) {
	receipt, err := r.payer.Submit(ctx,
		client.Operation{Kind: chain.KindCancel, ID: c.id, CreatedAtMs: r.file.blockTimeMs})
	if err != nil {
		return nil, fmt.Errorf("cancel id %q, an earlier form of the payment on line %d: %w", c.id, i.Line, err)
	}
	return receipt, nil
}

// fenceCandidate cancels the ID of c, and returns what it says about an instruction if it was consumed in the meantime.
func (r *run) fenceCandidate(ctx context.Context, i *instruction, c *candidate) (finding, error) {
	receipt, err := r.cancelCandidate(ctx, i, c)
	switch {
	case err != nil:
		return finding{}, err
	case receipt.Result.IsRepeat():
		return r.evaluateSubmission(ctx, i, c, receipt)
	case c.id == i.own.id:
		_, err = r.submitCancelledCopy(ctx, i)
	}
	return finding{}, err
}

// findEarlierResult returns the result of an instruction that has an outcome, or may have one, under any of its IDs.
// If it finds none, the instruction's own ID is the only one under which the payment can still execute.
func (r *run) findEarlierResult(ctx context.Context, i *instruction) (result Result, isFound bool, err error) {
	if i.isAnswer() {
		return r.buildAnswerResult(i, i.own.hold, true), i.own.hold.status != client.HoldOpen, nil
	}
	best, err := r.evaluateCandidate(ctx, i, &i.own)
	isBestIndexed := i.own.isIndexed
	keepBest := func(c *candidate, found finding) {
		if found.precedence > best.precedence {
			best = found
			isBestIndexed = c.isIndexed
		}
	}
	for index := 0; index < len(i.others) && err == nil && best.precedence < sameAndPaid; index++ {
		var found finding
		found, err = r.evaluateCandidate(ctx, i, &i.others[index])
		keepBest(&i.others[index], found)
	}
	isFinalFailure := best.hasFailed() || best.Outcome == client.OutcomeConflict.String() && best.Reason == ""
	if gap := r.file.coverage.gap; gap != "" && isFinalFailure { // The missing blocks may have paid another form.
		return Result{
			Payment: &i.Payment, Outcome: OutcomePending, Reason: ReasonIncompleteHistory, ReasonText: gap,
		}, true, err
	}
	// An earlier form without an outcome may be in flight, or wait for a second signature. It must not execute after
	// this form has been paid, or reported as failed. Nor must this form, if only the journal knows of the failure.
	for _, c := range append([]candidate{i.own}, i.others...) {
		isOwnID := c.id == i.own.id
		isLive := !c.isConsumed() && (c.relation != identity.Different || isOwnID && !isBestIndexed)
		needsFence := best.precedence == irrelevant && !isOwnID || best.hasFailed() && !c.isRetry
		if err == nil && isLive && needsFence {
			var found finding
			found, err = r.fenceCandidate(ctx, i, &c)
			keepBest(&c, found)
		}
	}
	if i.copyRefusal == chain.ReasonPreconditionFailed && best.precedence <= sameAndFailed {
		return Result{Payment: &i.Payment, Outcome: OutcomeRefused, Reason: i.copyRefusal.String()}, true, err
	}
	// Without the copy no other machine learns that the second identifier has failed too, and one could pay it.
	if i.copyRefusal != chain.ReasonNone && best.hasFailed() && !isBestIndexed && i.hasSecondIdentifier() {
		return Result{
			Payment: &i.Payment, Outcome: OutcomePending, Reason: i.copyRefusal.String(),
			ReasonText: "its ID is cancelled, but a copy with a later date could settle under its other identifier",
		}, true, err
	}
	return best.Result, best.precedence != irrelevant, err
}

// hasSecondIdentifier reports whether another form of the payment can have another ID, as a return always can.
func (i *instruction) hasSecondIdentifier() bool {
	return i.original != nil || i.own.id != i.Operation.ID ||
		len(identity.ListIdentifiers(i.own.id, i.Operation.Details, "PmtId/UETR", "PmtId/TxId")) > 1
}
