package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// An accept or reject from a pacs.002 file needs no identity of its own. The ledger ends a hold once, so each attempt
// has a new ID, and the result is the state of the hold.

func (i *instruction) isAnswer() bool { return i.Operation.Kind.IsHoldAnswer() }

// loadAnsweredHolds completes each answer from the hold that the index has found for it.
func (v *fileValidator) loadAnsweredHolds(searches []*originalSearch) error {
	searches = slices.DeleteFunc(slices.Clone(searches), func(s *originalSearch) bool {
		if s.isAnswer() && s.indexed == nil {
			s.problem = cmp.Or(s.problem, "is not among the holds to this firm in its index; check its references")
		}
		return !s.isAnswer() || s.problem != ""
	})
	// The index decodes the proofs of a whole block at once.
	slices.SortFunc(searches, func(a, b *originalSearch) int {
		return cmp.Compare(a.indexed.Cursor.Height, b.indexed.Cursor.Height)
	})
	for _, s := range searches {
		if v.received.snapshotHolds.HasHold(s.indexed) {
			continue
		}
		receipt, err := v.received.index.GetReceipt(s.indexed.Cursor)
		if err != nil {
			return err
		}
		s.setAnsweredHold(receipt.Operation.GetContent())
	}
	lookups, ctx := errgroup.WithContext(v.ctx)
	lookups.SetLimit(maxLookups)
	for _, s := range searches {
		if s.original == nil {
			lookups.Go(func() error { return s.loadSnapshotHold(ctx, v.Client) })
		}
	}
	return lookups.Wait()
}

func (s *originalSearch) setAnsweredHold(hold chain.Operation) {
	s.original = &hold
	s.Operation.ID = hold.ID
	s.setTerms(hold.GetTerms())
	s.earlier.Status = Status{Outcome: OutcomeHeld, Position: s.indexed.GetPosition()}
	s.earlier.applyHoldState(s.hold)
}

// loadSnapshotHold completes the answer to a hold that precedes the index. An answer embeds the operation of its
// hold, which only the block has. A hold that has ended is not answered, so the snapshot's record suffices.
func (s *originalSearch) loadSnapshotHold(ctx context.Context, payee *client.Client) error {
	entry := &s.indexed.Entry
	if s.hold.status != client.HoldOpen {
		terms := identity.GetEntryTerms(entry)
		s.setAnsweredHold(chain.Operation{
			Kind: chain.KindHold, ID: entry.ID, ExpiresAtMs: entry.ExpiresAtMs,
			CreatedAtMs: max(entry.TimeMs, entry.ExpiresAtMs-chain.MaxExpiryMs),
			Debit:       terms.Debit, Credit: terms.Credit, Currency: terms.Currency, Amount: terms.Amount,
		})
		return nil
	}
	state, err := payee.GetPaymentState(ctx, client.LookupKey{Signer: entry.Signer, ID: entry.ID, CreatedAtMs: entry.TimeMs})
	switch {
	case errors.Is(err, client.ErrPruned) || err == nil && state.Receipt.GetPosition() != s.indexed.GetPosition():
		s.problem = "is a hold from before the index, and no endpoint has its block; use the firm's older index or an " +
			"archive validator as --endpoint, or pass its receipt to `wickerline accept` or `reject` with --original"
	case err != nil:
		return fmt.Errorf("line %d: look up the answered hold: %w", s.Line, err)
	default:
		s.setAnsweredHold(state.Operation.GetContent())
	}
	return nil
}

// checkAnswer applies the checks of a file to an answer whose hold is known.
func (v *fileValidator) checkAnswer(i *instruction) {
	name := i.original.GetPayer() + " " + i.original.ID + " of " + formatTime(i.original.CreatedAtMs)
	if earlierLine := v.identifiers.addIdentifier(i.Line, name); earlierLine != 0 {
		v.reportProblem(i.Line, "id %q is already used on line %d", name, earlierLine)
	}
	if i.hasOutcome() {
		return
	}
	if i.WrittenAtMs > v.nowMs { // Only that time keeps a repeat of the file from answering a later hold.
		v.reportProblem(i.Line, "the answer has the creation time %s, which is in the future", formatTime(i.WrittenAtMs))
	}
	if v.options.KeyRole.IsReadOnly {
		v.reportProblem(i.Line, "a read-only key cannot answer the hold %q", i.original.ID)
	}
}

func (f *File) buildAnswer(i *instruction) (client.Operation, error) {
	build := chain.BuildAccept
	if i.Operation.Kind == chain.KindReject {
		build = chain.BuildReject
	}
	answer, err := build(client.GenerateID(f.blockTimeMs), f.blockTimeMs, *i.original)
	answer.Memo = i.Operation.Memo
	answer.Details = i.Operation.Details
	return answer, err
}

// convertAnswerReceipt is convertReceipt for an answer, which is complete if it has ended its hold.
func (r *run) convertAnswerReceipt(s *submission, receipt *client.Receipt) (status Status, isComplete bool) {
	status = s.earlier.Status
	if receipt.Result.Outcome != client.OutcomeSettled {
		return status, false
	}
	state := holdState{status: client.HoldAccepted}
	if s.Operation.Kind == chain.KindReject {
		state = newRejectedState(&chain.Details{Memo: s.Operation.Memo, Elements: getElements(s.Operation.Details)})
	}
	status.applyHoldState(state)
	return status, true
}

// resolveFailedAnswer returns the status of the hold at the block of receipt, whose answer has not ended it.
func (r *run) resolveFailedAnswer(ctx context.Context, s *submission, receipt *client.Receipt) (Status, error) {
	status := s.earlier.Status
	hold := &history.Payment{Entry: client.Entry{
		Cursor:  client.Cursor{Height: status.Position.Height, Index: status.Position.Index},
		Account: s.original.Credit, ExpiresAtMs: s.original.ExpiresAtMs, Signer: s.original.GetPayer(), ID: s.original.ID,
	}}
	err := r.importer.UseLookups(ctx, receipt.Commit.Header.Height, func(index *history.Index) error {
		state, err := findIndexedHoldState(index, hold)
		status.applyHoldState(state)
		return err
	})
	if err != nil {
		return Status{Outcome: OutcomePending}, err
	}
	if status.Outcome == OutcomeHeld {
		status.Reason = receipt.Result.Reason.String()
	}
	s.isRepeat = status.IsFinal()
	return status, nil
}
