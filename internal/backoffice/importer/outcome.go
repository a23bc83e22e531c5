package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
	// ReasonPossibleDuplicate marks a conflict with a paid, held or cancelled payment that may be this one. It is
	// not final.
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
	// ReasonPruned marks a payment whose outcome depends on a block that no endpoint has.
	ReasonPruned = "pruned"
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
	// group is the rejected group of a result with ReasonGroupRejected.
	group *client.Operation
}

// IsFinal reports whether the payment has an outcome that will never change.
func (r *Result) IsFinal() bool {
	return r.Position.Height != 0 && r.Outcome != OutcomeHeld && r.Outcome != OutcomePending &&
		r.Reason != ReasonPossibleDuplicate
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
	// unknownCancel is a cancel of the payment's other identifier, for a payment that no record shows.
	unknownCancel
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
	// candidate has the ID, and operation has consumed it. Both are nil for an irrelevant finding.
	candidate *candidate
	operation *client.Operation
	// isRecorded means that operation is the same payment, and has each of its identifiers.
	isRecorded bool
}

// isFinalFailure reports whether the finding says that the payment is not paid.
func (f *finding) isFinalFailure() bool {
	return f.IsFinal() && f.Outcome != client.OutcomeSettled.String()
}

// isPublicPaymentAfter reports whether f is unclear, has no details, and was paid or held after the operation of
// rejection, which has failed as the same payment. The import that sent f has compared the two. A cancel has no content
// to compare.
func (f *finding) isPublicPaymentAfter(rejection *finding) bool {
	return f.precedence == unclearAndPaid && f.operation.EncryptedDetails == "" &&
		rejection.precedence == sameAndFailed && rejection.operation.Kind != chain.KindCancel &&
		f.Position.Height > rejection.Position.Height
}

// keepBest replaces f by other if that has a higher precedence.
func (f *finding) keepBest(other finding) {
	if other.precedence > f.precedence {
		*f = other
	}
}

// compareWithLedger returns the relation of an instruction to the operation that consumed the ID of c, and whether the
// instruction may be paid if that operation has failed. details are the operation's, or nil.
func compareWithLedger(
	i *instruction, c *candidate, operation *client.Operation, details *chain.Details,
) (relation identity.Relation, isRetry bool) {
	earlier := identity.IdentifyOperation(operation, details)
	payment := i.computeIdentity()
	isOwnID := c.id == i.own.id
	if isOwnID {
		payment.CreatedAtMs = i.submittedAtMs
	}
	if isOwnID && i.isJournaled && i.submittedAtMs == operation.CreatedAtMs { // This machine has sent that operation.
		payment.WrittenAtMs = i.submittedAtMs
	}
	relation = payment.CompareWith(&earlier)
	switch {
	case operation.Kind == chain.KindCancel && c.isRecorded:
		relation = c.relation
	case operation.Kind == chain.KindCancel: // A cancel has no content to compare.
		relation = identity.Unclear
	case (isOwnID && i.hasIDCollision || !isOwnID && c.isRecorded && c.relation != identity.Same) &&
		!payment.IsComparableWith(&earlier), c.sharesOnlyMemo:
		relation = min(relation, identity.Unclear)
	}
	if c.sharesUETR && !isOwnID {
		return max(relation, identity.Unclear), false
	}
	return relation, !isOwnID && payment.IsRetryOf(&earlier)
}

// buildResult returns the state of the operation that consumed the ID of c, as the result of an instruction.
func (r *run) buildResult(ctx context.Context, i *instruction, c *candidate, receipt *client.Receipt) (Result, error) {
	result := r.buildReceiptResult(i, receipt)
	if result.Outcome != OutcomeHeld || !result.IsRepeat {
		return result, nil
	}
	err := r.addHoldState(ctx, c, &result)
	return result, err
}

// buildReceiptResult is buildResult as of the block of receipt, so a hold is OutcomeHeld even if it has ended.
func (r *run) buildReceiptResult(i *instruction, receipt *client.Receipt) Result {
	result := Result{
		Payment: &i.Payment, Outcome: receipt.Result.Outcome.String(), Reason: receipt.Result.Reason.String(),
		Position: receipt.GetPosition(),
	}
	result.IsRepeat = result.Position.Height <= r.startHeight
	switch kind := receipt.Operation.Kind; {
	case kind == chain.KindGroup && receipt.Result.Outcome == client.OutcomeRejected:
		result.ReasonText = result.Reason
		result.Reason = ReasonGroupRejected
		result.group = &receipt.Operation
	case kind == chain.KindHold && receipt.Result.Outcome == client.OutcomeSettled:
		result.Outcome = OutcomeHeld
	}
	return result
}

// addHoldState completes the result of a hold that preceded the import. The index has read the same verified blocks as
// the ledger, so its state saves one proof per payment.
func (r *run) addHoldState(ctx context.Context, c *candidate, result *Result) error {
	state := c.hold
	if state.status == 0 {
		var err error
		if state, err = r.consumers.fetchHoldState(ctx, r.file.options.Signer, c.id, result.Position, state); err != nil {
			return err
		}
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
	details, _ := r.payer.GetKeyring().Decrypt(r.file.options.Signer, &operation) // The identity notes a failure.
	relation, isRetry := compareWithLedger(i, c, &operation, details)
	isOwnID := c.id == i.own.id
	isUnknownCancel := operation.Kind == chain.KindCancel && !isOwnID && !c.isRecorded
	if relation == identity.Different && !isOwnID && !c.hasConflict ||
		isUnknownCancel && c.consumedAtMs < r.file.horizonMs {
		return finding{}, nil
	}
	var result Result
	var err error
	if relation == identity.Different { // The conflict does not depend on a hold's state, which the ledger may lack.
		result = r.buildReceiptResult(i, receipt)
	} else {
		result, err = r.buildResult(ctx, i, c, receipt)
	}
	found := finding{
		candidate: c, operation: &operation,
		isRecorded: relation == identity.Same && i.hasIdentifiersIn(&operation, details),
		Result: Result{
			Payment: &i.Payment, Outcome: client.OutcomeConflict.String(), Position: result.Position,
			IsRepeat: result.IsRepeat,
		},
	}
	// A copy records a failure whose reason is that of another operation.
	isSame := relation == identity.Same && (!isExpiredCopy(&operation) || !result.hasFailed())
	switch {
	case isSame && result.hasFailed():
		found.Result = result
		found.precedence = sameAndFailed
	case isSame:
		found.Result = result
		found.precedence = sameAndPaid
	case isOwnID && receipt.Result.Outcome == client.OutcomeCancelled:
		found.Result = result
		found.precedence = usedOwnID
		if c.relation == identity.Unclear { // The copy of an old payment has a later creation time.
			found.precedence = unclearAndFailed
		}
	case relation == identity.Different:
		found.precedence = usedOwnID
	case isUnknownCancel:
		found.precedence = unknownCancel
	case result.hasFailed() && isRetry:
		return finding{}, err
	case result.hasFailed():
		found.precedence = unclearAndFailed
	case isRetry:
		found.precedence = retryAndPaid
	default:
		found.precedence = unclearAndPaid
	}
	if slices.Contains([]precedence{unknownCancel, retryAndPaid, unclearAndPaid}, found.precedence) {
		found.Reason = ReasonPossibleDuplicate
		found.ReasonText = result.Outcome
	}
	return found, err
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
		if receipt, err = r.consumers.fetchReceipt(ctx, c.id, receipt.GetPosition().Height); err != nil {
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
		receipt, err = r.findConsumer(ctx, i, c)
	case group != nil && r.isReadOnly:
		result := client.Result{Outcome: client.OutcomeCancelled, Original: group.GetPosition()}
		receipt = &client.Receipt{Signer: group.Signer, Result: result} // What the cancel below would return.
	case group != nil:
		// The group's outcome is the leg's. The ledger enforces that only once the leg's own ID is consumed.
		receipt, err = r.cancelCandidate(ctx, i, c)
	}
	if receipt == nil || err != nil {
		return found, err
	}
	c.noteReceipt(receipt)
	found, err = r.evaluateSubmission(ctx, i, c, receipt)
	if group != nil && group.Result.Outcome == client.OutcomeRejected &&
		found.Outcome == client.OutcomeCancelled.String() {
		found.Result, err = r.buildResult(ctx, i, c, group)
	}
	return found, err
}

// findConsumer returns a receipt with the outcome of the consumed ID of c, or nil if it is another payment's.
func (r *run) findConsumer(ctx context.Context, i *instruction, c *candidate) (*client.Receipt, error) {
	receipt, err := r.consumers.findReceipt(ctx, c)
	switch {
	case !errors.Is(err, client.ErrPruned):
	case c.id != i.own.id && c.relation == identity.Different && r.file.coverage.gap == "":
		return nil, nil // The index has that block, and no related payment in it.
	case c.id == i.own.id && !r.isReadOnly && r.canSendExpiredCopy(i):
		// A cancel outlives its block, and the result of a copy proves it.
		if copied, copyErr := r.submitCopy(ctx, i, c); copyErr == nil &&
			copied.Result.Outcome == client.OutcomeCancelled {
			c.isIndexed = true
			return copied, nil
		}
	}
	return receipt, err
}

// noteReceipt takes a receipt with the outcome of the candidate's ID.
func (c *candidate) noteReceipt(receipt *client.Receipt) {
	c.position = receipt.GetPosition()
	c.isCancelled = receipt.Result.Outcome == client.OutcomeCancelled
	if !receipt.Result.IsRepeat() {
		c.consumedAtMs = receipt.Commit.Header.TimeMs
	}
}

func (r *run) cancelCandidate(ctx context.Context, i *instruction, c *candidate) (*client.Receipt, error) {
	receipt, err := r.payer.Submit(ctx,
		client.Operation{Kind: chain.KindCancel, ID: c.id, CreatedAtMs: r.file.blockTimeMs})
	if err != nil {
		return nil, fmt.Errorf("cancel id %q, an earlier form of the payment on line %d: %w", c.id, i.Line, err)
	}
	receipt.Result = receipt.GetOwnResult()
	return receipt, nil
}

// fenceCandidate cancels the ID of c, and returns what it says about an instruction if it was consumed in the meantime.
func (r *run) fenceCandidate(ctx context.Context, i *instruction, c *candidate) (finding, error) {
	receipt, err := r.cancelCandidate(ctx, i, c)
	if err != nil {
		return finding{}, err
	}
	c.noteReceipt(receipt)
	if !receipt.Result.IsRepeat() {
		return finding{}, nil
	}
	return r.evaluateSubmission(ctx, i, c, receipt)
}

// compareCandidates returns the finding with the highest precedence among the IDs of an instruction.
func (r *run) compareCandidates(ctx context.Context, i *instruction) (best finding, err error) {
	best, err = r.evaluateCandidate(ctx, i, &i.own)
	i.own.isIndexed = i.own.isIndexed || best.isRecorded
	// A conflict that a block records is as final as a rejection, so a payment under a new UETR is its reissue.
	isRecordedConflict := best.precedence == usedOwnID && i.own.isIndexed
	for index := 0; index < len(i.others) && err == nil && best.precedence < sameAndPaid; index++ {
		var found finding
		found, err = r.evaluateCandidate(ctx, i, &i.others[index])
		if (found.precedence != retryAndPaid || !isRecordedConflict) && !found.isPublicPaymentAfter(&best) {
			best.keepBest(found)
		}
	}
	return best, err
}

// fenceJournaledForms replaces the precondition of each earlier form that has none. Without an outcome, it may be in
// flight, or wait for a second signature. It must not execute after this form has been paid, or reported as failed.
func (r *run) fenceJournaledForms(ctx context.Context, i *instruction, best *finding) error {
	for index := range i.others {
		c := &i.others[index]
		isUnconditional := r.file.comparedHeight == 0 || c.isUnconditional
		if isUnconditional && !c.isConsumed() && (best.precedence == irrelevant || best.hasFailed() && !c.isRetry) {
			found, err := r.fenceCandidate(ctx, i, c)
			if err != nil {
				return err
			}
			best.keepBest(found)
		}
	}
	return nil
}

// findUndecidedForm returns the ID of a recorded form that may be in flight, or "". Unlike a rejection, a conflict fails
// no precondition. A form that follows a recorded conflict is a reissue.
func (i *instruction) findUndecidedForm() string {
	for _, c := range i.others {
		if !i.own.isIndexed && c.isRecorded && !c.isConsumed() && !c.isRetry {
			return c.id
		}
	}
	return ""
}

// findEarlierResult returns the result of an instruction that has an outcome, or may have one, under any of its IDs.
// If it finds none, the instruction's own ID is the only one under which the payment can still execute.
func (r *run) findEarlierResult(ctx context.Context, i *instruction) (result Result, isFound bool, err error) {
	if i.isAnswer() {
		return r.buildAnswerResult(i, i.own.hold, true), i.own.hold.status != client.HoldOpen, nil
	}
	best, err := r.compareCandidates(ctx, i)
	// The missing blocks may have paid another form.
	if gap := r.file.coverage.gap; gap != "" && best.isFinalFailure() {
		return i.buildPendingResult(ReasonIncompleteHistory, gap), true, err
	}
	if err == nil && best.precedence == irrelevant && i.hasUsedTransactionID() {
		return i.buildUsedTransactionIDResult(), true, nil
	}
	if err == nil {
		err = r.fenceJournaledForms(ctx, i, &best)
	}
	switch {
	case err != nil:
		return Result{}, false, err
	case best.precedence == irrelevant && (i.isAnswered || i.own.isConsumed()):
		return Result{}, false, fmt.Errorf("the earlier outcome of id %q has changed", i.Operation.ID)
	case best.Outcome == client.OutcomeConflict.String() && best.isFinalFailure() && i.findUndecidedForm() != "":
		return i.buildPendingResult(ReasonPossibleDuplicate, fmt.Sprintf("its ID is used, and it may still be paid as "+
			"id %q; import that file again, or cancel that ID", i.findUndecidedForm())), true, nil
	case best.precedence == irrelevant, r.file.options.IsPrepared && best.isFinalFailure(): // It reports no failure.
		return best.Result, best.precedence != irrelevant, nil
	}
	result, err = r.recordFinding(ctx, i, best)
	return result, true, err
}

func (i *instruction) buildPendingResult(reason, text string) Result {
	return Result{Payment: &i.Payment, Outcome: OutcomePending, Reason: reason, ReasonText: text}
}
