package importer

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/original"
	"github.com/wickerline/wickerline/internal/sdk/reference"
)

// convertReceipt returns the status of a submission as far as its receipt shows it. Unless isComplete, the operation has
// met a use from after the validation, which the index must explain.
func (r *run) convertReceipt(s *submission, receipt *client.Receipt) (status Status, isComplete bool) {
	result := receipt.Result
	if s.isAnswer() {
		return r.convertAnswerReceipt(s, receipt)
	}
	if receipt.Operation.Kind == chain.KindGroup {
		if status, hasOutcome := convertGroupReceipt(receipt, 1); hasOutcome {
			return status, true
		}
		return Status{Outcome: OutcomePending, Reason: result.Reason.String()}, false
	}
	status = convertResult(result, receipt.Operation.Kind, receipt.GetPosition())
	switch result.Outcome {
	case chain.OutcomeConflict, chain.OutcomeDuplicate, chain.OutcomeCancelled:
		return buildConflict(status), false
	}
	isOldHold := status.Outcome == OutcomeHeld && (result.IsRepeat() || status.Position.Height <= r.startHeight)
	return status, !isOldHold
}

// resolveReceipt completes the result of convertReceipt.
func (r *run) resolveReceipt(ctx context.Context, s *submission, receipt *client.Receipt) (Status, error) {
	if s.isAnswer() {
		return r.resolveFailedAnswer(ctx, s, receipt)
	}
	receipt, err := r.repeatWithoutAddedKeys(ctx, s.instruction, receipt)
	if err != nil {
		return Status{Outcome: OutcomePending}, err
	}
	height, err := r.resendReturn(ctx, s.instruction, receipt)
	if err != nil {
		return Status{Outcome: OutcomePending}, err
	}
	found, isCurrent, err := r.resolveAtHeight(ctx, s.instruction, max(height, r.startHeight))
	if err != nil {
		return Status{Outcome: OutcomePending}, err
	}
	if !isCurrent || !found.hasUse() { // The operator has accepted an index that lacks blocks.
		status, _ := r.convertReceipt(s, receipt)
		if status.Outcome == OutcomeHeld {
			return r.fetchHoldStatus(ctx, s.identifiers.ID, s.Operation.CreatedAtMs, status)
		}
		return status, nil
	}
	return r.bindIdentifiers(ctx, s.instruction, found)
}

// resolveRefusal finishes a submission that the ledger has refused for a link or another spelling, which the index must
// explain.
func (r *run) resolveRefusal(ctx context.Context, s *submission, refusal *client.RefusedCopyError) {
	status := Status{Outcome: OutcomePending}
	found, isCurrent, err := r.resolveAtHeight(ctx, s.instruction, refusal.Receipt.Commit.Header.Height)
	if err == nil && isCurrent && found.hasUse() {
		status, err = r.bindIdentifiers(ctx, s.instruction, found)
	} else if err == nil {
		err = refusal
	}
	r.finishSubmission(s, status, err)
}

// fetchHoldStatus returns the present status of the signer's hold that had status at its opening.
func (r *run) fetchHoldStatus(ctx context.Context, id string, createdAtMs int64, status Status) (Status, error) {
	state, err := r.payer.GetPaymentState(ctx, client.LookupKey{Signer: r.scheme.Firm, ID: id, CreatedAtMs: createdAtMs})
	if err != nil || state.Receipt.GetPosition() != status.Position {
		return Status{Outcome: OutcomePending}, err
	}
	status.applyHoldState(original.ConvertPaymentState(state))
	return status, nil
}

// resolveAtHeight resolves the payment of i again. isCurrent is false if the index cannot reach height.
func (r *run) resolveAtHeight(
	ctx context.Context, i *instruction, height uint64,
) (found resolution, isCurrent bool, err error) {
	err = r.importer.UseLookups(ctx, height, func(index *history.Index) error {
		latest, err := resolver{index, r.scheme}.resolvePayment(i)
		found = r.coverage.limitResolution(latest.resolution)
		isCurrent = index.GetState().Height >= height
		return err
	})
	return found, isCurrent, err
}

// bindIdentifiers returns the status of a payment that has a use, once that status holds for each of its identifiers.
// Otherwise {UETR} would be paid after {TxId} was paid and {UETR, TxId} was reported as settled.
func (r *run) bindIdentifiers(ctx context.Context, i *instruction, found resolution) (Status, error) {
	// A link is followed by a second cancel if the original has failed meanwhile, and the form key may need a third.
	for cancelCount := 0; found.unboundMask != 0; cancelCount++ {
		if cancelCount == 3 {
			return Status{Outcome: OutcomePending}, fmt.Errorf("the index lacks the cancel of id %q", i.Operation.ID)
		}
		cancel := r.hidePaidIdentifiers(r.buildBinding(i, found), i, found)
		if found.isLate {
			if err := r.markCancelAsLate(ctx, cancel); err != nil {
				return Status{Outcome: OutcomePending}, fmt.Errorf("mark the payment on line %d as late: %w", i.Line, err)
			}
		}
		receipt, err := r.payer.Submit(ctx, cancel)
		if err != nil {
			return Status{Outcome: OutcomePending}, fmt.Errorf("bind the identifiers on line %d: %w", i.Line, err)
		}
		latest, isCurrent, err := r.resolveAtHeight(ctx, i, receipt.Commit.Header.Height)
		if err != nil {
			return Status{Outcome: OutcomePending}, err
		} else if !isCurrent && receipt.Result.IsRepeat() {
			return Status{Outcome: OutcomePending, Reason: ReasonIncompleteHistory}, nil
		} else if !isCurrent {
			break
		}
		found = latest
	}
	return found.Status, nil
}

// buildBinding returns a cancel with all identifiers of i, which cannot move money. Its ID is an unbound one, so that the
// ledger never reports an ID as cancelled that it has paid and forgotten.
//
// A possible duplicate has no final result, and the firm may yet declare that its references repeat. The ID of its cancel
// is therefore a link key, which tells the index to follow it only until then.
func (r *run) buildBinding(i *instruction, found resolution) client.Operation {
	cancel := client.Operation{Kind: chain.KindCancel, CreatedAtMs: r.blockTimeMs, CheckedThroughMs: r.checkedThroughMs}
	isLinked := found.Reason == ReasonPossibleDuplicate
	unboundIndex := bits.TrailingZeros8(found.unboundMask)
	// A cancel with keys whose ID has the form of a link key would be a link.
	canHaveID := !hasEarlierIDTime(i.identifiers.ID, cancel.CreatedAtMs) && !chain.IsLinkKey(i.identifiers.ID)
	if !isLinked && unboundIndex == 0 && canHaveID {
		cancel.ID = i.identifiers.ID
		cancel.Keys = i.identifiers.Keys
		r.scheme.AddSpellings(&cancel, i.references)
		return cancel
	}
	keys := slices.Clone(i.identifiers.LookupKeys)
	if found.originalKey != "" {
		keys[found.respelledIndex] = found.originalKey
	}
	if found.unboundMask&formKeyBit != 0 {
		unboundIndex = min(unboundIndex, len(keys))
		keys = append(keys, r.scheme.DeriveFormKey(i.references))
	}
	for index := range keys {
		keys[index] = r.scheme.ConvertToIdempotencyKey(i.references, keys[index])
	}
	// An unbound TxId may need the room of the used UETR for its own UUID. The ID then names that UETR, so the ledger
	// records a link, which protocol 5 would report as cancelled.
	uuid := reference.ParseRandomUUID(i.references.TransactionID)
	needsRoom := uuid != "" && found.unboundMask == 1<<1 && len(keys) == chain.MaxIdempotencyKeys && uuid != keys[0] &&
		found.originalKey == "" && i.identifiers.LookupKeys[1] == r.scheme.DeriveLookupKey(i.references.TransactionID)
	switch {
	case !isLinked:
		cancel.ID = keys[unboundIndex]
		copy(cancel.Keys[:], slices.Delete(keys, unboundIndex, unboundIndex+1))
		r.scheme.AddSpellings(&cancel, i.references)
		return cancel
	case needsRoom && r.protocol.RefusesLinkedIdentifiers:
		unboundIndex = 0
		keys = []string{keys[1], uuid}
	case len(keys) > chain.MaxIdempotencyKeys: // The last is an EndToEndId, which no SDK can name.
		unboundIndex = len(keys) - 1
	}
	cancel.ID = r.scheme.BlindKey(identity.ConvertToLinkKey(i.identifiers.LookupKeys[unboundIndex]))
	copy(cancel.Keys[:], keys)
	return cancel
}

// MaxRetentionMargin bounds how long before the end of the ID retention a cancel treats a payment as forgotten.
const MaxRetentionMargin = time.Hour

// hidePaidIdentifiers returns cancel with link keys for the identifiers that belong to the payment found, unless that
// has failed or the ledger still has it. Otherwise the ledger would report them as cancelled forever. The index follows
// a link key like the identifier. The result has no ID if cancel has no other identifier.
func (v *view) hidePaidIdentifiers(cancel client.Operation, i *instruction, found resolution) client.Operation {
	margin, viewAge := min(v.retention/8, MaxRetentionMargin), time.Since(v.readAt)
	isOpenHold := (found.Outcome == OutcomeHeld || found.ReasonText == OutcomeHeld) && viewAge < v.retention-margin
	isRemembered := found.paidAtMs > v.cutoffMs+(viewAge+margin).Milliseconds() || isOpenHold && found.paidAtMs != 0
	if found.paidMask == 0 || isRemembered {
		return cancel
	}
	var unpaid, links []string
	for _, identifier := range append([]string{cancel.ID}, cancel.Keys[:cancel.Keys.CountKeys()]...) {
		if chain.IsSharedKey(identifier) {
			continue
		}
		candidates := v.scheme.RecoverLookupKeys(identifier, chain.IdempotencyKeys{})
		index := slices.IndexFunc(i.identifiers.LookupKeys, func(key string) bool { return slices.Contains(candidates, key) })
		// A link key shares the lookup key of a paid identifier. It has paid only as the original's own ID.
		if index < 0 || found.paidMask&(1<<index) == 0 || chain.IsLinkKey(identifier) && identifier != found.paidID {
			unpaid = append(unpaid, identifier)
			continue
		}
		link := v.scheme.BlindKey(identity.ConvertToLinkKey(i.identifiers.LookupKeys[index]))
		if link != cancel.ID && !slices.Contains(links, link) {
			links = append(links, link)
		}
	}
	if len(unpaid) == 0 {
		return client.Operation{}
	}
	cancel.ID, cancel.Keys = unpaid[0], chain.IdempotencyKeys{}
	copy(cancel.Keys[:], append(unpaid[1:], links...))
	return cancel
}

// hasEarlierIDTime reports whether id was generated before createdAtMs, so that no cancel of that time can have it.
func hasEarlierIDTime(id string, createdAtMs int64) bool {
	idTimeMs, isGenerated := chain.ParseGeneratedID(id)
	return isGenerated && idTimeMs < createdAtMs
}
