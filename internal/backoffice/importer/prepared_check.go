package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// preparedPayment is one of the signer's payments in a prepared operation.
type preparedPayment struct {
	*paymentQuery
	// operation is the payment itself or its group, in which it has the index legIndex.
	operation *client.Operation
	legIndex  int
	// hasHiddenIdentifiers means that its details are unreadable, or that a public memo has replaced them.
	hasHiddenIdentifiers bool
	// isImported means that an import has prepared it, which alone sets a precondition, or that it has a TxId or RtrId.
	isImported bool
	// isInNewGroup means that it is a leg of a group whose ID is unused.
	isInNewGroup bool
	// isUncompared means that missing or unreadable details or blocks may hide another form of the payment.
	isUncompared bool
}

// ListOwnPayments returns the transfers, holds, returns and legs in operation that signer pays, each with its part of
// the precondition.
func ListOwnPayments(signer string, operation *client.Operation) (payments []client.Operation, err error) {
	precondition := operation.GetPrecondition()
	for index, payment := range operation.ListPayments() {
		if !isPaidBy(&payment, signer) {
			continue
		}
		if precondition.SecondKeys != nil {
			part := precondition
			part.SecondKeys = part.SecondKeys[index : index+1]
			err = cmp.Or(err, payment.SetPrecondition(part))
		}
		payments = append(payments, payment)
	}
	return payments, err
}

// preparedChecker is one call of CheckPrepared or, if isWithdrawal, of CheckWithdrawn.
type preparedChecker struct {
	*fileValidator
	run          *run
	isWithdrawal bool
	// ownIDs holds the IDs of the signer's payments in the file, and oldestMs their earliest creation time.
	ownIDs   map[string]bool
	oldestMs int64
	// laterDebits holds the signer's other payments since oldestMs, from the accounts in scannedAccounts.
	laterDebits     map[chain.Terms][]laterDebit
	scannedAccounts map[string]bool
	// reusableIDs is the result of CheckPrepared.
	reusableIDs map[string]bool
}

type laterDebit struct {
	id     string
	timeMs int64
}

// CheckPrepared compares the signer's payments in operations with the earlier ones, as an import does. It fails if one
// was submitted in another form, or may have been. Otherwise it advances the preconditions of operations to the latest
// block, so that the ledger covers the time from then on. Of options it uses Signer, Client, Verifier, Genesis, Index,
// IdentifierRules, OnIndexProgress and AcceptsIncompleteHistory.
//
// reusableIDs is true for a payment of an imported file if every earlier use of its ID was another payment, as with a
// counter that restarts, and for a group of such payments.
func CheckPrepared(
	ctx context.Context, options Options, operations []client.Operation,
) (reusableIDs map[string]bool, err error) {
	c, err := startPreparedChecker(ctx, options, operations)
	if err != nil {
		return nil, err
	}
	for chunk := range slices.Chunk(operations, maxQueuedInstructions) {
		payments, err := c.listPayments(chunk)
		if err == nil {
			err = c.comparePayments(payments)
		}
		if err == nil {
			err = c.advancePreconditions(payments)
		}
		if err != nil {
			return nil, err
		}
	}
	return c.reusableIDs, nil
}

// CheckWithdrawn fails if one of payments, whose IDs are cancelled, is paid or held under another ID, or may be. It
// takes the options of CheckPrepared.
func CheckWithdrawn(ctx context.Context, options Options, payments []client.Operation) error {
	c, err := startPreparedChecker(ctx, options, payments)
	if err != nil {
		return err
	}
	c.isWithdrawal = true
	c.coverage.unrestoredUntilMs = 0 // A failed form has moved no money.
	for chunk := range slices.Chunk(payments, maxQueuedInstructions) {
		withdrawn, err := c.listPayments(chunk)
		if err == nil {
			err = c.comparePayments(withdrawn)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func startPreparedChecker(
	ctx context.Context, options Options, operations []client.Operation,
) (*preparedChecker, error) {
	options.IsPrepared = true
	v := &fileValidator{recordSearch: recordSearch{&File{options: options}}, ctx: ctx}
	if err := v.readNetworkState(); err != nil {
		return nil, err
	}
	c := &preparedChecker{
		fileValidator: v, ownIDs: make(map[string]bool), oldestMs: math.MaxInt64, reusableIDs: make(map[string]bool),
		laterDebits: make(map[chain.Terms][]laterDebit), scannedAccounts: make(map[string]bool),
		run: &run{
			file: v.File, payer: options.Client, consumers: newConsumerReader(options.Client, &options),
			isReadOnly: true,
		},
	}
	for index := range operations {
		for _, payment := range operations[index].ListPayments() {
			if isPaidBy(&payment, options.Signer) {
				c.ownIDs[payment.ID] = true
				c.oldestMs = min(c.oldestMs, payment.CreatedAtMs)
			}
		}
	}
	return c, nil
}

func isPaidBy(payment *client.Operation, signer string) bool {
	return chain.GetAccountFirm(payment.GetTerms().Debit) == signer
}

// listPayments leaves out the groups that have a proven outcome, which the ledger repeats.
func (c *preparedChecker) listPayments(operations []client.Operation) (payments []*preparedPayment, err error) {
	for index := range operations {
		operation := &operations[index]
		isNewGroup := false
		if operation.Kind == chain.KindGroup {
			positions, err := c.findPositions([]string{operation.ID})
			if err != nil {
				return nil, err
			}
			if isNewGroup = len(positions) == 0; !isNewGroup {
				if _, err := c.run.consumers.fetchReceipt(c.ctx, operation.ID, positions[operation.ID].Height); err == nil {
					continue
				}
			}
		}
		for legIndex, payment := range operation.ListPayments() {
			if isPaidBy(&payment, c.options.Signer) {
				p := c.buildPayment(payment)
				p.operation = operation
				p.legIndex = legIndex
				p.isImported = p.isImported || operation.Precondition != ""
				p.isInNewGroup = isNewGroup
				payments = append(payments, p)
			}
		}
	}
	return payments, nil
}

func (c *preparedChecker) buildPayment(payment client.Operation) *preparedPayment {
	details, err := c.options.Client.GetKeyring().Decrypt(c.options.Signer, &payment)
	q := &paymentQuery{instruction: new(instruction), payment: identity.IdentifyOperation(&payment, details)}
	q.Operation = payment
	q.preparedIdentity = &q.payment
	q.settlementDate = details.GetText("IntrBkSttlmDt")
	// A preparation without preconditions may have given a payment with a UETR its TxId as ID.
	if identifiers := identity.ListIdentifiers(payment.ID, details, "PmtId/TxId", "PmtId/UETR"); len(identifiers) > 1 {
		q.SecondID = identifiers[1]
	}
	if original := payment.GetOriginal(); payment.Kind == chain.KindReturn {
		q.SecondID = identity.DeriveReturnID(original.GetPayer(), original.ID, payment.Amount)
	}
	if details != nil {
		q.Operation.Memo = details.Memo
	}
	return &preparedPayment{
		paymentQuery: q, hasHiddenIdentifiers: err != nil || payment.Memo != "",
		isImported: cmp.Or(details.GetText("PmtId/TxId"), details.GetText("RtrId")) != "",
	}
}

func (c *preparedChecker) comparePayments(payments []*preparedPayment) error {
	c.queue = c.queue[:0]
	for _, p := range payments {
		// Its preparation, which is no earlier than its creation, has checked the time before.
		c.coverage.acceptedUntilMs = p.Operation.CreatedAtMs
		if err := cmp.Or(c.findTransactionIDUse(p.paymentQuery), c.findCandidates(c.ctx, p.paymentQuery)); err != nil {
			return err
		}
		c.queue = append(c.queue, p.paymentQuery)
	}
	if err := c.findConsumedIDs(); err != nil {
		return err
	}
	for _, p := range payments {
		if c.isWithdrawal { // The cancel has settled what became of the payment's own ID.
			p.own = candidate{id: p.own.id}
			p.records = slices.DeleteFunc(p.records, func(earlier record) bool { return earlier.ID == p.own.id })
		}
		if err := c.checkHistory(p); err != nil {
			return err
		}
	}
	searches, ctx := errgroup.WithContext(c.ctx)
	searches.SetLimit(maxSearches)
	checkPayment := c.run.checkPreparedPayment
	if c.isWithdrawal {
		checkPayment = c.run.checkWithdrawnPayment
	}
	for _, p := range payments {
		searches.Go(func() error { return checkPayment(ctx, p) })
	}
	return searches.Wait()
}

func (c *preparedChecker) describeGapSince(sinceMs int64) string {
	state := c.options.Index.GetState()
	return describeGap(state, state.Height >= c.latestHeight, sinceMs)
}

// checkHistory fails if nobody can tell whether a payment was made in another form.
func (c *preparedChecker) checkHistory(p *preparedPayment) error {
	if err := c.narrowCandidates(p.paymentQuery); err != nil || p.own.isConsumed() {
		return err
	}
	unreadable := p.unreadable
	p.unreadable = nil
	if problem := c.describeUnknownHistory(p.paymentQuery); problem != "" {
		return errors.New(problem)
	}
	gap := c.describeGapSince(p.Operation.CreatedAtMs)
	hiddenID, err := c.findHiddenForm(p, unreadable)
	p.isUncompared = gap != "" || hiddenID != "" || p.hasHiddenIdentifiers
	// The precondition of the preparation covers every payment that has consumed an ID. No file has a generated ID.
	hasGeneratedID := len(client.ListChosenIDs(c.options.Signer, c.options.Signer, &p.Operation)) == 0
	isCovered := p.operation.Precondition != "" && (unreadable == nil || !unreadable.IsConflict) || hasGeneratedID
	switch {
	case err != nil || c.options.AcceptsIncompleteHistory || hasGeneratedID && p.SecondID == "":
		return err
	case gap != "":
		return fmt.Errorf("cannot tell whether payment %q was made under another ID: %s", p.Operation.ID, gap)
	case hiddenID != "" && !isCovered:
		return fmt.Errorf("cannot tell whether payment %q was made as %q, which has its accounts and amount, since "+
			"details are unreadable or a memo is public; add the key with --encryption-key or, if this is another "+
			"payment, pass --%s", p.Operation.ID, hiddenID, IncompleteHistoryFlag)
	}
	return nil
}

// findHiddenForm returns the ID of a payment since the creation of p that cannot be compared with it, or "".
func (c *preparedChecker) findHiddenForm(p *preparedPayment, unreadable *history.Payment) (string, error) {
	if unreadable != nil && !c.ownIDs[unreadable.ID] {
		return unreadable.ID, nil
	}
	p.records = nil
	if err := c.findPublicRecords(p.paymentQuery); err != nil {
		return "", err
	}
	for _, public := range p.records {
		if public.indexed.TimeMs >= p.Operation.CreatedAtMs && (!c.isWithdrawal || !c.ownIDs[public.ID]) {
			return public.ID, nil
		}
	}
	if !p.hasHiddenIdentifiers || p.operation.Precondition != "" {
		return "", nil
	}
	terms := p.Operation.GetTerms()
	if err := c.scanDebits(terms.Debit); err != nil {
		return "", err
	}
	for _, debit := range c.laterDebits[terms] {
		// Two IDs that are no UETRs belong to two payments.
		if _, isUETR := identity.NormalizeIdentifier(debit.id); debit.timeMs >= p.Operation.CreatedAtMs &&
			(isUETR || p.payment.UETR != 0) {
			return debit.id, nil
		}
	}
	return "", nil
}

// scanDebits adds the payments from account to laterDebits.
func (c *preparedChecker) scanDebits(account string) error {
	const pageSize = 1000
	if c.scannedAccounts[account] {
		return nil
	}
	c.scannedAccounts[account] = true
	var before *client.Cursor
	for hasMore := true; hasMore; {
		var entries []*history.Entry
		var err error
		if entries, hasMore, err = c.options.Index.ListEntries(account, before, pageSize); err != nil {
			return err
		}
		for _, entry := range entries {
			if entry.TimeMs < c.oldestMs {
				return nil
			}
			before = &entry.Cursor
			if entry.Cursor.Side == client.SideDebit && entry.Signer == c.options.Signer && !c.ownIDs[entry.ID] {
				terms := identity.GetEntryTerms(&entry.Entry)
				c.laterDebits[terms] = append(c.laterDebits[terms], laterDebit{entry.ID, entry.TimeMs})
			}
		}
	}
	return nil
}

// checkPreparedPayment fails if the ledger's result for a payment could be another than an import's.
func (r *run) checkPreparedPayment(ctx context.Context, p *preparedPayment) error {
	isConsumed := p.own.isConsumed()
	best, err := r.compareCandidates(ctx, p.instruction)
	switch {
	case errors.Is(err, client.ErrPruned) && isConsumed && p.own.isIndexed:
		return nil // The index has the payment, and the ledger repeats its outcome.
	case err != nil:
		return fmt.Errorf("cannot tell whether payment %q was made before: %w", p.Operation.ID, err)
	case best.precedence == irrelevant && p.hasUsedTransactionID():
		return fmt.Errorf("payment %q has the TxId of the payment in block %d, which is %s; import its file again for "+
			"the results, and prepare what remains", p.Operation.ID, p.transactionIDUse.position.Height,
			p.transactionIDUse.outcome)
	case best.precedence == irrelevant:
		return nil
	}
	if isConsumed {
		// The ledger rejects a new group for a used leg, although that leg is paid.
		isRepeat := !p.isInNewGroup && best.candidate == &p.own &&
			best.operation.CreatedAtMs == p.Operation.CreatedAtMs && best.operation.ExpiresAtMs == p.Operation.ExpiresAtMs
		if isRepeat || best.isFinalFailure() {
			return nil
		}
	}
	if best.candidate == &p.own && isConsumed {
		return fmt.Errorf("id %q belongs to the %s in block %d, and this payment may be the one that was submitted "+
			"there; see its status, or import its file again", p.Operation.ID, best.operation.Kind,
			best.Position.Height)
	}
	return fmt.Errorf("payment %q may be the one that was submitted as %q in block %d; import its file again "+
		"for the results, and prepare what remains", p.Operation.ID, best.candidate.id, best.Position.Height)
}

// checkWithdrawnPayment fails if another ID has paid or holds what may be the payment.
func (r *run) checkWithdrawnPayment(ctx context.Context, p *preparedPayment) error {
	for index := range p.others {
		found, err := r.evaluateCandidate(ctx, p.instruction, &p.others[index])
		if err != nil {
			return fmt.Errorf("cannot tell whether payment %q was made before: %w", p.Operation.ID, err)
		}
		if slices.Contains([]precedence{retryAndPaid, unclearAndPaid, sameAndPaid}, found.precedence) {
			return fmt.Errorf("payment %q may be the one that was submitted as %q in block %d", p.Operation.ID,
				found.candidate.id, found.Position.Height)
		}
	}
	return nil
}

// advancePreconditions takes the payments of each operation in a row. What the check could not compare stays covered
// by the precondition of the preparation.
func (c *preparedChecker) advancePreconditions(payments []*preparedPayment) error {
	isComplete := c.describeGapSince(0) == ""
	for len(payments) > 0 {
		operation := payments[0].operation
		identifiers := make([]string, len(operation.ListPayments()))
		isUncompared := false
		isReusable := true
		for ; len(payments) > 0 && payments[0].operation == operation; payments = payments[1:] {
			p := payments[0]
			identifiers[p.legIndex] = p.getSharedIdentifier(p.Operation.ID)
			isUncompared = isUncompared || p.isUncompared || p.own.isConsumed()
			c.reusableIDs[p.Operation.ID] = isComplete && p.isImported && !p.isUncompared && !p.own.isConsumed()
			isReusable = isReusable && c.reusableIDs[p.Operation.ID]
		}
		c.reusableIDs[operation.ID] = isReusable
		if operation.Precondition == "" || !isUncompared {
			if err := setPrecondition(operation, c.options.Signer, c.comparedHeight, identifiers); err != nil {
				return err
			}
		}
	}
	return nil
}
