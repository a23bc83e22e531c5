package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// Prepare records the file's payments in the journal, and calls onOperation with the signed form of each one that has
// no outcome yet, or with the one group of an all-or-nothing file. It returns the number of payments that have one.
// Once the operations are submitted, Submit on the same file gives the results.
func (f *File) Prepare(
	ctx context.Context, payer *client.Client, onOperation func(client.Operation) error,
) (finishedCount int, err error) {
	r, err := f.startRun(ctx, payer)
	if err != nil {
		return 0, err
	}
	defer r.stopSubmitting(nil)
	if f.options.IsAtomic {
		return 0, r.prepareGroup(ctx, onOperation)
	}
	var pending []*instruction
	flushPending := func() error {
		results, foundCount, err := r.findEarlierResults(ctx, pending)
		finishedCount += foundCount
		for index := 0; index < len(pending) && err == nil; index++ {
			if results[index].Payment == nil {
				err = r.prepareInstruction(ctx, pending[index], onOperation)
			}
		}
		pending = pending[:0]
		return err
	}
	err = f.readInstructions(func(i *instruction, _ int) error {
		pending = append(pending, i)
		if len(pending) < maxSearches {
			return nil
		}
		return flushPending()
	})
	if err == nil {
		err = flushPending()
	}
	return finishedCount, err
}

func (r *run) prepareInstruction(ctx context.Context, i *instruction, onOperation func(client.Operation) error) error {
	// A prepared transfer has no deadline, and may be submitted at any time.
	operation, err := r.file.buildOperation(i)
	if err == nil && i.DeadlineMs != 0 && operation.ExpiresAtMs == 0 {
		err = fmt.Errorf("id %q must settle before %s, which only a hold or a group can enforce; prepare the file "+
			"with --hold or --atomic", i.Operation.ID, formatTime(i.DeadlineMs))
	}
	if err == nil {
		operation, err = r.payer.EncryptDetails(ctx, operation)
	}
	if err != nil {
		return fmt.Errorf("line %d: %w", i.Line, err)
	}
	return onOperation(operation)
}

func (r *run) prepareGroup(ctx context.Context, onOperation func(client.Operation) error) error {
	instructions, group, err := r.file.buildGroup(ctx, r.payer)
	if err != nil {
		return err
	}
	results, _, err := r.findEarlierResults(ctx, instructions)
	if err != nil {
		return err
	}
	for _, result := range results {
		if result.Payment != nil {
			return fmt.Errorf("line %d: an identifier of %q already has an outcome", result.Line, result.Operation.ID)
		}
	}
	return onOperation(group)
}

// PreparedCheck is the input of CheckPrepared.
type PreparedCheck struct {
	Signer  string
	Keyring *client.Keyring
	// OpenIndex returns the index, as current as the validators' blocks allow. It is not called if every payment has
	// only a UETR.
	OpenIndex func() (index *history.Index, isCurrent bool, err error)
	// AcceptsIncompleteHistory is as in Options.
	AcceptsIncompleteHistory bool
	// Verifier has verified Height, which is that of a block before the call of OpenIndex.
	Verifier *client.Verifier
	Height   uint64
}

// CheckPrepared fails if, while operations waited for their approvals, one of the signer's payments among them was
// submitted under another of its identifiers, or may have been. Otherwise it advances the preconditions of operations
// to check.Height, so that the ledger covers the time from then on.
func CheckPrepared(check PreparedCheck, operations []client.Operation) error {
	checker := &preparedChecker{PreparedCheck: check, fileValidator: &fileValidator{File: new(File)}}
	for index := range operations {
		if err := checker.checkOperation(&operations[index]); err != nil {
			return err
		}
	}
	return nil
}

type preparedChecker struct {
	PreparedCheck
	fileValidator  *fileValidator
	isIndexCurrent bool
}

func (c *preparedChecker) checkOperation(operation *client.Operation) error {
	payments := operation.ListPayments()
	identifiers := make([]string, len(payments))
	hasHiddenForm := false
	for index, payment := range payments {
		if chain.GetAccountFirm(payment.GetTerms().Debit) != c.Signer {
			continue
		}
		details, _ := c.Keyring.Decrypt(c.Signer, &payment) // Without details, the ID is the only identifier.
		q := buildPreparedQuery(payment, details)
		identifiers[index] = q.getSharedIdentifier()
		if identifiers[index] == "" {
			continue
		}
		mayBeHidden, err := c.checkPayment(q)
		if err != nil {
			return err
		}
		hasHiddenForm = hasHiddenForm || mayBeHidden
	}
	advanced := *operation
	err := setPrecondition(&advanced, c.Signer, selectComparedHeight(c.Verifier, c.Height), identifiers)
	// What this check cannot read stays covered by the precondition of the preparation.
	if operation.Precondition == "" ||
		!hasHiddenForm && slices.Equal(advanced.GetPrecondition().SecondKeys, operation.GetPrecondition().SecondKeys) {
		*operation = advanced
	}
	return err
}

// checkPayment also reports whether the index has a payment whose unreadable or missing details may hide an identifier
// of this one.
func (c *preparedChecker) checkPayment(q *paymentQuery) (mayBeHidden bool, err error) {
	v := c.fileValidator
	if v.options.Index == nil {
		if v.options.Index, c.isIndexCurrent, err = c.OpenIndex(); err != nil {
			return false, err
		}
	}
	// Its preparation, which is no earlier than its creation, has checked the time before.
	v.coverage.acceptedUntilMs = q.Operation.CreatedAtMs
	gap := describeGap(v.options.Index.GetState(), c.isIndexCurrent, v.coverage.acceptedUntilMs)
	if gap != "" && !c.AcceptsIncompleteHistory {
		return false, fmt.Errorf("cannot tell whether payment %q was made under another ID: %s", q.Operation.ID, gap)
	}
	if err := v.checkPreparedPayment(q); err != nil {
		return false, err
	}
	q.records = nil
	err = cmp.Or(v.findPublicRecords(q), v.findUnreadablePayment(q))
	return len(q.records) > 0 || q.unreadable != nil, err
}

// buildPreparedQuery takes the details of payment, or nil if it has no readable ones.
func buildPreparedQuery(payment client.Operation, details *chain.Details) *paymentQuery {
	q := &paymentQuery{instruction: new(instruction), payment: identity.IdentifyOperation(&payment, details)}
	q.Operation = payment
	q.SecondID = details.GetText("PmtId/TxId")
	if original := payment.GetOriginal(); payment.Kind == chain.KindReturn {
		q.SecondID = identity.DeriveReturnID(original.GetPayer(), original.ID, payment.Amount)
	}
	return q
}

func (v *fileValidator) checkPreparedPayment(q *paymentQuery) (err error) {
	for _, identifier := range q.listIdentifiers() {
		if err := v.findRecords(q, identifier); err != nil {
			return err
		}
	}
	isRepeat := slices.ContainsFunc(q.records, func(earlier record) bool { return earlier.ID == q.Operation.ID })
	for _, earlier := range q.records {
		if isRepeat || earlier.relation == identity.Different {
			continue
		}
		var hold holdState
		if earlier.indexed.Kind == chain.KindHold && earlier.indexed.Failed == nil {
			if hold, err = findIndexedHoldState(v.options.Index, earlier.indexed); err != nil {
				return err
			}
		}
		hasFailed := earlier.indexed.Failed != nil || hold.status == client.HoldRejected ||
			hold.status == client.HoldExpired
		if !hasFailed || !q.payment.IsRetryOf(&earlier.Identity) {
			return fmt.Errorf("payment %q may be the one that was submitted as %q in block %d; import its file again "+
				"for the results, and prepare what remains", q.Operation.ID, earlier.ID, earlier.indexed.Cursor.Height)
		}
	}
	return nil
}
