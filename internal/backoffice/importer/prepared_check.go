package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// ListOwnPayments returns the transfers, holds, returns and legs in operation that signer pays.
func ListOwnPayments(signer string, operation *client.Operation) []client.Operation {
	return slices.DeleteFunc(slices.Clone(operation.ListPayments()), func(payment client.Operation) bool {
		return chain.GetAccountFirm(payment.GetTerms().Debit) != signer
	})
}

// preparedPayment is one of the signer's payments in a prepared operation. Its lookup keys are those of the identifiers
// that it carries, and of those that the present declaration selects from its details.
type preparedPayment struct {
	instruction
	// isOutdated means that an import would now give it a key that it lacks, or refuse it.
	isOutdated bool
	// isUnreadable means that an encryption key is missing to find that out.
	isUnreadable bool
}

func (m *Importer) decodePreparedPayment(v *view, payment *client.Operation) *preparedPayment {
	details, err := m.config.Client.GetKeyring().Decrypt(m.config.Signer, payment)
	p := &preparedPayment{isUnreadable: err != nil}
	p.Operation = *payment
	p.WrittenAtMs = payment.CreatedAtMs
	if details != nil {
		p.Operation.Details = details
		p.Operation.Memo = details.Memo
	}
	p.references = identity.ReadReferences(payment.ID, details)
	declared, identifierErr := v.scheme.SelectIdentifiers(p.references)
	carriedKeys := payment.Keys
	if payment.Kind == chain.KindReturn {
		p.original = new(payment.GetOriginal())
		carriedKeys[1] = "" // That of its form without an RtrId, which another return may share.
	}
	p.identifiers = identity.Identifiers{ID: payment.ID, Keys: carriedKeys}
	p.identifiers.LookupKeys = v.scheme.ListLookupKeys(
		slices.Concat(declared.LookupKeys, v.scheme.RecoverLookupKeys(payment.ID, carriedKeys))...)
	// An ID that is none of the references identifies the payment alone, as for a row of release 0.3.0 or a transfer.
	if !payment.HasKeys() && p.references.ID != "" {
		return p
	}
	if v.blindingErr != nil {
		p.isUnreadable = true
		return p
	}
	p.isOutdated = identifierErr != nil
	for _, key := range declared.Keys {
		p.isOutdated = p.isOutdated || key != "" && !payment.HasIdentifier(key) &&
			!payment.HasIdentifier(v.scheme.DeriveSubstituteKey(key))
	}
	if p.isOutdated && identifierErr == nil {
		p.identifiers.Keys = declared.Keys
	}
	return p
}

// visitPreparedPayments calls visit with each of the signer's payments in operations, and what the index says about it.
func (m *Importer) visitPreparedPayments(
	ctx context.Context, operations []client.Operation,
	visit func(v *view, operation *client.Operation, p *preparedPayment, found *finding) error,
) error {
	defer m.RetainIndex()()
	v, err := m.loadView(ctx)
	if err != nil {
		return err
	}
	return m.UseLookups(ctx, 0, func(index *history.Index) error {
		for offset := range operations {
			for _, payment := range ListOwnPayments(m.config.Signer, &operations[offset]) {
				p := m.decodePreparedPayment(v, &payment)
				found, err := resolver{index, v.scheme}.resolvePayment(&p.instruction)
				if err == nil {
					err = visit(v, &operations[offset], p, &found)
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// describeUnknownHistory returns why the index may lack a use of p. Its preparation, which is no earlier than its
// creation, has checked the time before.
func (p *preparedPayment) describeUnknownHistory(v *view, found *finding) string {
	isGenerated := len(client.ListChosenIDs(v.scheme.Firm, v.scheme.Firm, &p.Operation)) == 0
	if isGenerated && p.references.TransactionID == "" { // No file has this payment.
		return ""
	}
	if gap := v.describeGapSince(p.Operation.CreatedAtMs); gap != "" {
		return fmt.Sprintf("cannot tell whether payment %q was made under another ID: %s", p.Operation.ID, gap)
	}
	if p.isUnreadable && (!p.Operation.HasKeys() || p.Operation.CreatedAtMs <= v.scheme.Declaration.TimeMs) {
		return fmt.Sprintf("cannot tell whether payment %q has further identifiers, since no configured key decrypts its "+
			"details; add the key with --encryption-key, or pass --%s", p.Operation.ID, IncompleteHistoryFlag)
	}
	c := coverage{acceptedUntilMs: p.Operation.CreatedAtMs}
	return c.describeUnknownHistory(&p.instruction, found)
}

// CheckPrepared looks up the signer's payments in operations, as an import does. It fails if one was submitted in
// another form, or may have been. Otherwise it sets the checked-through times of those with keys, so that the ledger covers
// the time from then on, and removes the preconditions of earlier releases.
func (m *Importer) CheckPrepared(
	ctx context.Context, operations []client.Operation, acceptsIncompleteHistory bool,
) error {
	return m.visitPreparedPayments(ctx, operations,
		func(v *view, operation *client.Operation, p *preparedPayment, found *finding) error {
			operation.Precondition = ""
			// A payment without a key is no import's, and its sender checks its ID like that of any other operation.
			if p.Operation.HasKeys() {
				operation.CheckedThroughMs = v.checkedThroughMs
			}
			if found.hasUse() {
				return p.checkIsRepeat(operation, found)
			}
			if p.isOutdated {
				return fmt.Errorf("payment %q lacks an idempotency key that the firm's declaration requires, since it was "+
					"prepared before that or by an earlier release; prepare its file again", p.Operation.ID)
			}
			if problem := p.describeUnknownHistory(v, found); problem != "" && !acceptsIncompleteHistory {
				return errors.New(problem)
			}
			return nil
		})
}

// checkIsRepeat fails unless the ledger answers operation, which is or has p, as an import would, and moves nothing.
func (p *preparedPayment) checkIsRepeat(operation *client.Operation, found *finding) error {
	original := found.original
	// The ledger repeats the outcome of a leg that comes again alone, but rejects another group with it.
	isSameOperation := original.ID == p.Operation.ID && original.Keys == p.Operation.Keys &&
		original.CreatedAtMs == p.Operation.CreatedAtMs && original.ExpiresAtMs == p.Operation.ExpiresAtMs &&
		(operation.Kind != chain.KindGroup || original.GroupID == operation.ID)
	// The ledger keeps a cancelled ID, and any other for as long as an operation that is no younger can execute.
	isRemembered := slices.ContainsFunc(found.idUses, func(use *history.Use) bool {
		return use.Result.Outcome == chain.OutcomeCancelled || use.TimeMs >= p.Operation.CreatedAtMs
	})
	if isSameOperation || found.hasFailed() && isRemembered {
		return nil
	}
	return p.newEarlierFormError(found, "; import its file again for the results, and prepare what remains")
}

func (p *preparedPayment) newEarlierFormError(found *finding, remedy string) error {
	return fmt.Errorf("payment %q may be the one that was submitted as %q in block %d%s", p.Operation.ID,
		found.original.ID, found.Position.Height, remedy)
}

// Withdrawal is what stops prepared payments.
type Withdrawal struct {
	Cancels []client.Operation
	// Settled has, by ID, the position of each payment that has settled and that the ledger may have forgotten. No cancel
	// has such an ID.
	Settled map[string]client.Position
}

// BuildWithdrawal returns a cancel with all identifiers of each of the signer's payments in operations, so that no form
// of it can execute afterwards. It omits the identifiers that have paid, unless the ledger will say so.
func (m *Importer) BuildWithdrawal(
	ctx context.Context, operations []client.Operation, acceptsIncompleteHistory bool,
) (Withdrawal, error) {
	withdrawal := Withdrawal{Settled: make(map[string]client.Position)}
	addCancel := func(v *view, _ *client.Operation, p *preparedPayment, found *finding) error {
		cancel := client.Operation{
			Kind: chain.KindCancel, ID: p.Operation.ID, Keys: p.identifiers.Keys,
			CreatedAtMs: v.blockTimeMs, CheckedThroughMs: v.checkedThroughMs,
		}
		// The ledger then refuses the cancel if the missing blocks may have a payment that it has forgotten.
		if v.describeGapSince(p.Operation.CreatedAtMs) != "" && p.describeUnknownHistory(v, found) != "" &&
			!acceptsIncompleteHistory {
			cancel.CheckedThroughMs = min(p.Operation.CreatedAtMs, v.checkedThroughMs)
		}
		if p.references.HasFormKey() && !found.hasUse() && v.blindingErr == nil {
			withdrawal.addKey(&cancel, v.scheme.BlindKey(v.scheme.DeriveFormKey(p.references)))
		}
		mayHavePaid := found.hasUse() && !found.hasFailed()
		if mayHavePaid && found.paidMask == 0 {
			found.markSpellingsAsPaid(&p.Operation)
		}
		cancel = v.hidePaidIdentifiers(cancel, &p.instruction, found.resolution)
		if createdAtMs, isGenerated := chain.ParseGeneratedID(cancel.ID); isGenerated {
			cancel.CreatedAtMs = min(createdAtMs, v.blockTimeMs)
		}
		if found.paidMask == 0 { // The ledger may have forgotten that another spelling belongs to a paid payment.
			v.scheme.AddSpellings(&cancel, p.references)
		}
		if cancel.ID != p.Operation.ID && found.GetState() == StateSettled {
			withdrawal.Settled[p.Operation.ID] = found.Position
		}
		if !mayHavePaid && cancel.IsLinkingCancel() { // The payment's own ID has the form of a link key.
			withdrawal.Cancels = append(withdrawal.Cancels, splitCancel(cancel)...)
		} else if cancel.ID != "" {
			withdrawal.Cancels = append(withdrawal.Cancels, cancel)
		}
		return nil
	}
	err := m.visitPreparedPayments(ctx, operations, addCancel)
	return withdrawal, err
}

// addKey gives key to cancel if that has room, and otherwise adds a cancel of key to w.
func (w *Withdrawal) addKey(cancel *client.Operation, key string) {
	freeIndex := slices.IndexFunc(cancel.Keys[:], func(stated string) bool { return stated == "" || stated == cancel.ID })
	if freeIndex >= 0 {
		cancel.Keys[freeIndex] = key
		return
	}
	keyCancel := *cancel
	keyCancel.ID = key
	keyCancel.Keys = chain.IdempotencyKeys{key}
	w.Cancels = append(w.Cancels, keyCancel)
}

// markSpellingsAsPaid adds to paidMask the identifiers of payment that the ledger can relate to the original, which has
// them only in another spelling. Their cancel would otherwise answer for the original once that is forgotten.
func (f *finding) markSpellingsAsPaid(payment *client.Operation) {
	if f.originalKey != "" {
		f.paidMask |= 1 << f.respelledIndex
	}
	if identity.DeriveOtherForm(payment.ID) != "" {
		f.paidMask |= 1
	}
	f.paidAtMs = f.original.TimeMs
}

// splitCancel returns a cancel of the keys of cancel, and one of its ID.
func splitCancel(cancel client.Operation) []client.Operation {
	keyCancel := cancel
	keyCancel.ID = cancel.Keys[0]
	keyCancel.Keys = chain.IdempotencyKeys{cancel.Keys[cancel.Keys.CountKeys()-1]}
	cancel.Keys = chain.IdempotencyKeys{}
	return []client.Operation{keyCancel, cancel}
}

// CheckWithdrawn fails if one of payments, which the ledger has cancelled or forgotten, is paid or held in a form that
// the ledger does not remember, or may be.
func (m *Importer) CheckWithdrawn(
	ctx context.Context, payments []client.Operation, acceptsIncompleteHistory bool,
) error {
	return m.visitPreparedPayments(ctx, payments,
		func(v *view, _ *client.Operation, p *preparedPayment, found *finding) error {
			if found.hasUse() && !found.hasFailed() {
				return p.newEarlierFormError(found, "")
			}
			if problem := p.describeUnknownHistory(v, found); problem != "" && !acceptsIncompleteHistory {
				return errors.New(problem)
			}
			return nil
		})
}
