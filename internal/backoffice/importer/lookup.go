package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

// maxQueuedInstructions wait for one round of lookups, which costs two round trips to a second validator.
const maxQueuedInstructions = 4 * chain.MaxLookupIDs

func (v *fileValidator) queueInstruction(i *instruction) error {
	v.queue = append(v.queue, &paymentQuery{instruction: i})
	if len(v.queue) < maxQueuedInstructions {
		return nil
	}
	return v.flushInstructions()
}

// flushInstructions completes the queued instructions from the journal, the index and the ledger, and spools them.
func (v *fileValidator) flushInstructions() error {
	if err := v.findOriginals(); err != nil {
		return err
	}
	if err := v.identifyQueuedPayments(); err != nil {
		return err
	}
	v.unlinkedPayments = make(map[chain.Terms][]unlinkedPayment)
	for _, q := range v.queue {
		if err := v.startQuery(q); err != nil {
			return err
		}
	}
	if err := v.findConsumedIDs(); err != nil {
		return err
	}
	for _, q := range v.queue {
		if err := v.finishQuery(q); err != nil {
			return err
		}
	}
	v.queue = v.queue[:0]
	return nil
}

// identifyQueuedPayments computes, on several cores, the identity and the encoded details of each queued payment.
func (v *fileValidator) identifyQueuedPayments() error {
	const paymentsPerJob = 1000
	var jobs errgroup.Group
	for chunk := range slices.Chunk(v.queue, paymentsPerJob) {
		jobs.Go(func() (err error) {
			for index := 0; index < len(chunk) && err == nil; index++ {
				q := chunk[index]
				q.payment = q.computeIdentity()
				if q.Operation.Details != nil {
					q.encodedDetails, err = q.Operation.Details.Encode()
				}
			}
			return err
		})
	}
	return jobs.Wait()
}

func (v *fileValidator) startQuery(q *paymentQuery) error {
	if q.Operation.Currency != "" {
		v.Totals.Add(q.Operation.Currency, q.Operation.Amount)
	}
	if q.isAnswer() {
		if q.original != nil {
			v.checkAnswer(q.instruction)
		}
		return nil
	}
	for _, identifier := range q.listIdentifiers() {
		if q.Original == nil || identifier == q.Operation.ID {
			v.identifiers.checkIsUnique(q.Line, identifier)
		}
	}
	if q.original != nil {
		v.identifiers.checkReturnForms(q.instruction)
	}
	v.checkAccountsOfPayment(q.instruction)
	q.settlementDate = q.Operation.Details.GetText("IntrBkSttlmDt")
	if err := cmp.Or(v.findTransactionIDUse(q), v.findPublicRecords(q)); err != nil {
		return err
	}
	if err := v.findCandidates(v.ctx, q); err != nil {
		return err
	}
	return v.findUnlinkedRecord(q)
}

func (v *fileValidator) finishQuery(q *paymentQuery) error {
	if q.isAnswer() {
		return v.spoolInstruction(q)
	}
	// Without details, the form's ID would replace the payment's UETR.
	if v.options.Client != nil && (!v.hasPublicMemos || q.payment.UETR == 0) {
		q.adoptJournaledID(v.horizonMs, v.comparedHeight != 0)
	}
	if q.submittedAtMs < v.horizonMs {
		if err := v.adoptIndexedPositions(q); err != nil {
			return err
		}
	}
	v.adoptCopyTime(q)
	if err := cmp.Or(v.narrowCandidates(q), v.spoolJournalRecords(q)); err != nil {
		return err
	}
	if v.options.Client != nil {
		if problem := v.describeUnknownHistory(q); problem != "" {
			v.reportProblem(q.Line, "%s", problem)
		}
	}
	if !q.own.isConsumed() && !q.isAnswered && !q.hasUsedTransactionID() {
		v.checkNewPayment(q.instruction)
	}
	if len(v.legIDs) <= chain.MaxGroupLegs {
		v.legIDs = append(v.legIDs, q.own.id)
		v.legTimesMs = append(v.legTimesMs, q.submittedAtMs)
	}
	return v.spoolInstruction(q)
}

func (v *fileValidator) spoolInstruction(q *paymentQuery) error {
	v.buffer = q.appendEncoding(v.buffer[:0], q.encodedDetails)
	return v.instructions.appendRecord(v.buffer)
}

// needsOwnLookup reports whether validation must know if the ID of a payment is consumed. For a payment that nothing
// suggests is known, submitting it finds that out.
func (v *fileValidator) needsOwnLookup(q *paymentQuery) bool {
	return len(q.records) > 0 || q.unreadable != nil || v.options.IsAtomic || v.options.IsPrepared ||
		v.coverage.gap != "" || v.coverage.mayLackFailureOf(q.instruction) ||
		v.describeNewPaymentProblem(q.instruction) != "" || q.hasUsedTransactionID() ||
		slices.ContainsFunc(q.others, func(c candidate) bool { return c.isConsumed() })
}

// findConsumedIDs sets the positions of the queue's candidates, and drops the IDs of groups that have no outcome.
func (v *fileValidator) findConsumedIDs() error {
	if v.options.Client == nil {
		return nil
	}
	var others, owns []*candidate
	for _, q := range v.queue {
		for index := range q.others {
			others = append(others, &q.others[index])
		}
	}
	if err := v.locateCandidates(others); err != nil {
		return err
	}
	for _, q := range v.queue {
		if !q.isAnswer() && v.needsOwnLookup(q) {
			owns = append(owns, &q.own)
		}
	}
	candidates := slices.Concat(others, owns)
	groupIDs := make(map[string]bool)
	for _, c := range candidates {
		for _, id := range c.groupIDs {
			groupIDs[id] = true
		}
	}
	groups, err := v.findPositions(slices.Collect(maps.Keys(groupIDs)))
	for _, c := range candidates {
		c.groupIDs = slices.DeleteFunc(c.groupIDs, func(id string) bool { return groups[id].Height == 0 })
	}
	return cmp.Or(err, v.locateCandidates(owns))
}

func (v *fileValidator) locateCandidates(candidates []*candidate) error {
	ids := make([]string, len(candidates))
	for index, c := range candidates {
		ids[index] = c.id
	}
	positions, err := v.findPositions(ids)
	for _, c := range candidates {
		c.position = positions[c.id]
	}
	return err
}

// findPositions returns the positions of those ids that are consumed.
func (v *fileValidator) findPositions(ids []string) (map[string]client.Position, error) {
	positions, err := v.options.Client.FindConsumedIDs(v.ctx, v.options.Signer, ids)
	if err != nil {
		return nil, fmt.Errorf("look for earlier payments: %w", err)
	}
	positionsByID := make(map[string]client.Position)
	for index, position := range positions {
		if position.Height != 0 {
			positionsByID[ids[index]] = position
		}
	}
	return positionsByID, nil
}
