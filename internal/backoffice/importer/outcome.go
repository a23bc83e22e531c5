package importer

import (
	"context"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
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
	// ReasonPossibleDuplicate marks a conflict with a settled payment that may be this one.
	ReasonPossibleDuplicate = "possible_duplicate"
	// ReasonHoldReleased marks a hold that the payee rejected or let expire.
	ReasonHoldReleased = "hold_released"
	// ReasonDeadline marks a payment that could have settled after the time that its file allows.
	ReasonDeadline = "deadline"
)

// Result is what became of one payment.
type Result struct {
	*paymentfile.Payment
	// Outcome is "settled", "rejected", "cancelled", "conflict" or one of the constants above.
	Outcome, Reason string
	// Position locates the operation that consumed the ID. It is zero if none is known.
	Position client.Position
	// IsRepeat means that this operation preceded the import, so the import moved nothing.
	IsRepeat bool
}

// IsFinal reports whether the payment has an outcome that will never change.
func (r *Result) IsFinal() bool { return r.Position.Height != 0 && r.Outcome != OutcomeHeld }

// compareWithLedger returns the relation of an instruction to the operation with id that receipt proves.
func (r *run) compareWithLedger(i *instruction, receipt *client.Receipt, id string) relation {
	operation, _ := receipt.FindOperation(r.file.options.Signer, id)
	details, err := r.payer.GetKeyring().Decrypt(r.file.options.Signer, &operation)
	payment := identifyPayment(&i.Payment)
	earlier := computeIdentity(id, operation.CreatedAtMs, operation.GetTerms(), details)
	switch isOwnID := id == i.submittedID; {
	case err != nil && isOwnID && i.isKnown && operation.GetTerms() == i.Operation.GetTerms():
		return relationSame
	case (err != nil || earlier.content == 0 && isOwnID && i.hasLookalike) && payment.amount == earlier.amount:
		return relationUnclear
	case isOwnID && i.isKnown && operation.CreatedAtMs == i.submittedAtMs && earlier.content == 0 &&
		payment.hasSameContent(&earlier):
		return relationSame // The journal has compared the dates, which a public memo lacks.
	}
	return payment.compareWith(&earlier)
}

// buildResult returns the result of an instruction, given the operation that receipt proves and their relation.
func (r *run) buildResult(i *instruction, receipt *client.Receipt, relation relation) (Result, error) {
	result := Result{
		Payment: &i.Payment, Outcome: receipt.Result.Outcome.String(), Reason: receipt.Result.Reason.String(),
		Position: receipt.GetPosition(),
	}
	result.IsRepeat = result.Position.Height <= r.startHeight
	isSettled := receipt.Result.Outcome == client.OutcomeSettled
	switch {
	case receipt.Result.Outcome == client.OutcomeCancelled:
	case relation != relationSame:
		result.Outcome, result.Reason = client.OutcomeConflict.String(), ""
		if relation == relationUnclear && isSettled {
			result.Reason = ReasonPossibleDuplicate
		}
	case isSettled && receipt.Operation.Kind == chain.KindHold:
		if result.Outcome = OutcomeHeld; result.IsRepeat {
			err := r.addHoldEnd(&receipt.Operation, &result)
			return result, err
		}
	}
	return result, nil
}

// addHoldEnd leaves result as held while the end of hold is unknown.
func (r *run) addHoldEnd(hold *client.Operation, result *Result) error {
	r.indexMutex.Lock()
	defer r.indexMutex.Unlock()
	index := r.getCurrentIndex()
	if index == nil {
		return nil
	}
	isAccepted, isReleased, err := index.FindHoldEnd(hold)
	if isAccepted {
		result.Outcome = client.OutcomeSettled.String()
	} else if isReleased {
		result.Outcome, result.Reason = client.OutcomeRejected.String(), ReasonHoldReleased
	}
	return err
}

// findEarlierResult returns the result of an instruction that was paid, or may have been, under another ID.
func (r *run) findEarlierResult(ctx context.Context, i *instruction) (result Result, isFound bool, err error) {
	for _, id := range i.otherIDs {
		receipt, err := r.fetchConsumer(ctx, id)
		if err != nil {
			return result, false, err
		}
		relation := r.compareWithLedger(i, receipt, id)
		// An outcome under its own ID leaves no doubt.
		if receipt.Result.Outcome != client.OutcomeSettled || relation == relationDifferent ||
			relation == relationUnclear && i.consumedAt.Height != 0 {
			continue
		}
		result, err = r.buildResult(i, receipt, relation)
		return result, true, err
	}
	return result, false, nil
}

// interpretReceipt returns the result of an instruction from the receipt of its submission.
func (r *run) interpretReceipt(
	ctx context.Context, i *instruction, receipt *client.Receipt,
) (result Result, err error) {
	if receipt.Result.Outcome == client.OutcomeConflict {
		// The ledger compares bytes, to which a new export of a paid payment is another payment.
		if receipt, err = r.fetchConsumer(ctx, i.submittedID); err != nil {
			return result, err
		}
	}
	return r.buildResult(i, receipt, r.compareWithLedger(i, receipt, i.submittedID))
}
