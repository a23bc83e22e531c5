package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// A result that comes from another operation is only this import's inference, and no other machine could repeat it for
// a later form of the payment. So before such a result is reported, a block gets a copy of the payment that has all its
// identifiers and cannot move money. Every index of the firm records that copy. See journal/final-results.md.

// expiredCopyLifetimeMs is the lifetime of the hold that is the copy of a transfer or hold.
const expiredCopyLifetimeMs = 1

// blockTimePollInterval separates the reads of the latest block while a copy waits for its expiry.
const blockTimePollInterval = 100 * time.Millisecond

var errNoCopy = errors.New("no copy of the payment is certain to move nothing")

func isExpiredCopy(operation *client.Operation) bool {
	return operation.Kind == chain.KindHold && operation.ExpiresAtMs == operation.CreatedAtMs+expiredCopyLifetimeMs
}

// hasIdentifiersIn reports whether the index finds operation, which has details, by each identifier of the instruction.
func (i *instruction) hasIdentifiersIn(operation *client.Operation, details *chain.Details) bool {
	listNormalized := func(id string, details *chain.Details) []string {
		identifiers := identity.ListIdentifiers(id, details, "PmtId/UETR", "PmtId/TxId")
		for index, identifier := range identifiers {
			identifiers[index], _ = identity.NormalizeIdentifier(identifier)
		}
		return identifiers
	}
	recorded := listNormalized(operation.ID, details)
	return operation.Kind != chain.KindCancel &&
		!slices.ContainsFunc(listNormalized(i.Operation.ID, i.Operation.Details),
			func(identifier string) bool { return !slices.Contains(recorded, identifier) })
}

// recordFinding returns the result of best, once a block has the instruction with each of its identifiers.
func (r *run) recordFinding(ctx context.Context, i *instruction, best finding) (Result, error) {
	// No index finds a private payment by its memo, so before preconditions only details can add a TxId to it.
	mayAddTransactionID := r.file.hasPublicMemos && !r.file.protocol.HasPreconditions && i.original == nil &&
		i.Operation.Details != nil && (best.precedence == sameAndPaid || best.precedence == sameAndFailed)
	i.needsPrivateCopy = mayAddTransactionID && best.operation.EncryptedDetails != ""
	// The machine that sent a public payment ignores a match by its memo, since its journal has another TxId or none.
	i.needsTransactionIDCopy = mayAddTransactionID && !i.needsPrivateCopy && best.candidate == &i.own &&
		best.operation.Kind != chain.KindCancel && i.getSharedIdentifier(i.own.id) != i.own.id
	if best.isFinalFailure() {
		return r.recordFailure(ctx, i, best)
	}
	if best.precedence != sameAndPaid || best.isRecorded || best.candidate.isIndexed {
		return best.Result, nil
	}
	// Without details, a precondition records a TxId or, before protocol 3, the memo of the copy.
	canRecordTransactionID := i.needsTransactionIDCopy || r.file.comparedHeight != 0 && i.original == nil &&
		i.getSharedIdentifier(best.candidate.id) != best.candidate.id
	if r.file.hasPublicMemos && !i.needsPrivateCopy && i.findAddedUETR(best.candidate) == "" && !canRecordTransactionID {
		return best.Result, nil
	}
	// The copy has the ID that is paid, so that a lookup of the instruction's own ID never says that it has failed.
	_, err := r.submitCopy(ctx, i, best.candidate)
	_, isRefused := errors.AsType[*client.RefusedCopyError](err)
	// No later import can record a file that is too old, or a payment for which submitCopy has no form.
	canRetryCopy := i.submittedAtMs >= r.file.horizonMs && (isRefused || r.canSendExpiredCopy(i))
	switch {
	case errors.Is(err, client.ErrPruned), errors.Is(err, client.ErrUnreadableOriginal):
		return best.Result, nil // A block has the copy, as a conflict.
	case !isRefused && !errors.Is(err, errNoCopy):
		return best.Result, err
	case best.candidate == &i.own && best.operation.EncryptedDetails == "" && !canRetryCopy:
		return best.Result, nil // It was paid with a public memo, as above.
	}
	return i.buildPendingResult(ReasonPossibleDuplicate, fmt.Sprintf(
		"it is %s as id %q, and no block records its other identifier; import the file again, or the earlier one",
		best.Outcome, best.candidate.id)), nil
}

// buildTransactionIDMemo returns the public memo of a copy that records transactionID before protocol 3. It has the hash
// that a precondition would have.
func buildTransactionIDMemo(signer, transactionID string) string {
	return fmt.Sprintf("wickerline copy with TxId hash %x", chain.ComputeIDKey(signer, transactionID))
}

// findAddedUETR returns the UETR of the instruction unless that is the ID of c, or "".
func (i *instruction) findAddedUETR(c *candidate) string {
	if uetr, isUETR := identity.NormalizeIdentifier(i.Operation.ID); isUETR && uetr != c.id && i.original == nil {
		return uetr
	}
	return ""
}

// recordFailure consumes the instruction's own ID with a copy. Its precondition fails if another form has executed
// since the validation, and its outcome fails the preconditions of the forms that are in flight.
func (r *run) recordFailure(ctx context.Context, i *instruction, best finding) (Result, error) {
	if i.own.isIndexed || r.isGroupSubmitted && i.own.isConsumed() {
		return best.Result, nil
	}
	if !i.own.isConsumed() && !r.canSendExpiredCopy(i) {
		found, err := r.fenceCandidate(ctx, i, &i.own)
		if best.keepBest(found); err != nil || !best.isFinalFailure() {
			return best.Result, err
		}
	}
	receipt, err := r.submitCopy(ctx, i, &i.own)
	refusal, isRefused := errors.AsType[*client.RefusedCopyError](err)
	switch {
	case isRefused && refusal.Receipt.Result.Reason == chain.ReasonPreconditionFailed:
		return Result{}, err
	case isRefused:
		return i.buildPendingResult(refusal.Receipt.Result.Reason.String(),
			"it cannot settle in this form, but a copy with a later date could; import that for the result"), nil
	case errors.Is(err, client.ErrUnreadableOriginal) && i.own.isConsumed(): // A block has the copy, as a conflict.
		return best.Result, nil
	case errors.Is(err, client.ErrUnreadableOriginal):
		return i.buildPendingResult(client.OutcomeConflict.String(), "another import has just used its ID"), nil
	case err != nil:
		return Result{}, err
	case i.own.isConsumed() || !receipt.Result.IsRepeat():
		return best.Result, nil
	}
	found, err := r.evaluateSubmission(ctx, i, &i.own, receipt) // Another import has consumed the ID meanwhile.
	best.keepBest(found)
	return best.Result, err
}

func (r *run) canSendExpiredCopy(i *instruction) bool {
	return i.original == nil && r.file.protocol.HasPaymentOperations
}

// adoptCopyTime gives a public CSV row, whose UETR another payment has consumed, the creation time that submitCopy sends
// under protocol 1. The journal recognizes the row's conflict only by that time.
func (f *File) adoptCopyTime(q *paymentQuery) {
	isConflictingRow := q.payment.UETR != 0 && q.payment.Content == 0 && q.own.relation == identity.Different
	if f.protocol.HasPaymentOperations || !f.hasPublicMemos || f.options.IsPrepared || !isConflictingRow {
		return
	}
	for _, earlier := range q.records {
		consumer := earlier.indexed
		if consumer != nil && consumer.GetPosition() == q.own.position && consumer.TimeMs >= f.horizonMs {
			q.submittedAtMs = min(q.submittedAtMs, consumer.TimeMs)
		}
	}
}

// submitCopy submits an instruction under the ID of c, in a form that moves no money even if the ledger has just
// forgotten that ID. That is a hold that has expired. A return, or a transfer under protocol 1, instead has a consumed
// ID and a creation time that is too old once the ID is forgotten.
func (r *run) submitCopy(ctx context.Context, i *instruction, c *candidate) (*client.Receipt, error) {
	operation := r.file.buildTransfer(i)
	operation.ID = c.id
	if uetr := i.findAddedUETR(c); uetr != "" && r.file.hasPublicMemos && c != &i.own {
		operation.Memo = identity.CopyMemoPrefix + uetr
	} else if i.needsTransactionIDCopy {
		operation.Memo = buildTransactionIDMemo(r.file.options.Signer, i.getSharedIdentifier(c.id))
	}
	switch {
	case r.canSendExpiredCopy(i):
		if (c != &i.own || c.isCancelled) && operation.CreatedAtMs < r.file.horizonMs { // The ledger would refuse it.
			operation.CreatedAtMs = r.file.blockTimeMs - expiredCopyLifetimeMs
		}
		operation.Kind = chain.KindHold
		operation.ExpiresAtMs = operation.CreatedAtMs + expiredCopyLifetimeMs
		if err := r.blockClock.waitUntil(ctx, r.payer, operation.ExpiresAtMs); err != nil {
			return nil, err
		}
	case c.isCancelled && r.file.protocol.RenewsIDs:
	case c.consumedAtMs != 0:
		operation.CreatedAtMs = min(operation.CreatedAtMs, c.consumedAtMs)
	default:
		return nil, errNoCopy
	}
	operation, err := r.file.completeOperation(i, operation)
	if err == nil && i.needsPrivateCopy {
		err = r.encryptCopy(i, &operation)
	}
	if err != nil {
		return nil, err
	}
	return r.payer.Submit(ctx, operation)
}

// encryptCopy gives operation the memo and the details of an instruction, encrypted for the signer's firm alone.
func (r *run) encryptCopy(i *instruction, operation *client.Operation) error {
	members, err := r.listMembers()
	if err != nil {
		return fmt.Errorf("read the members' encryption keys: %w", err)
	}
	operation.Memo = i.Operation.Memo
	operation.Details = i.Operation.Details
	signer := r.file.options.Signer
	ownKey, err := encryption.ConvertPublicKey(members[signer].EncryptionKey)
	if err == nil {
		err = r.payer.GetKeyring().Encrypt(signer, operation, ownKey, ownKey)
	}
	if err != nil {
		return fmt.Errorf("encrypt the copy of the payment on line %d with the key of %s: %w", i.Line, signer, err)
	}
	return nil
}

// blockClock is the time of the latest block that a run has read.
type blockClock struct {
	mutex  sync.Mutex
	timeMs int64
}

// waitUntil returns once a block has timeMs or a later time. It does not wait for a time that is in the future.
func (c *blockClock) waitUntil(ctx context.Context, payer *client.Client, timeMs int64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for delay := time.Duration(0); c.timeMs < timeMs; delay = blockTimePollInterval {
		if timeMs > max(c.timeMs, time.Now().UnixMilli())+expiredCopyLifetimeMs {
			return fmt.Errorf("%w before its creation time %s", errNoCopy, formatTime(timeMs))
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
		latest, err := payer.GetCommit(ctx, 0)
		if err != nil {
			return err
		}
		c.timeMs = latest.Header.TimeMs
	}
	return nil
}
