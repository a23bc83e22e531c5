package importer

import (
	"context"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/original"
)

// An accept or reject from a pacs.002 file needs no identity of its own. The ledger ends a hold once, so each attempt
// has a new ID, and the result is the state of the hold.

func (i *instruction) isAnswer() bool { return i.Operation.Kind.IsHoldAnswer() }

// checkAnswer applies the checks of a file to an answer whose hold is known.
func (v *fileValidator) checkAnswer(i *instruction) {
	name := i.original.GetPayer() + " " + i.original.ID + " of " + formatTime(i.original.CreatedAtMs)
	if earlierLine := v.identifiers.addIdentifier(i.Line, name); earlierLine != 0 {
		v.reportProblem(i.Line, "id %q is already used on line %d", name, earlierLine)
	}
	if i.hasOutcome() {
		return
	}
	if i.WrittenAtMs > v.nowMs { // That time bounds the holds that an import of the file can have answered.
		v.reportProblem(i.Line, "the answer has the creation time %s, which is in the future", formatTime(i.WrittenAtMs))
	}
	if i.NotBeforeMs > v.blockTimeMs {
		v.reportProblem(i.Line, "the answer must not settle before %s, and answers execute at once; import the file "+
			"from then on", formatTime(i.NotBeforeMs))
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
	state := original.HoldState{Status: client.HoldAccepted}
	if s.Operation.Kind == chain.KindReject {
		state = original.NewRejectedState(&chain.Details{Memo: s.Operation.Memo, Elements: getElements(s.Operation.Details)})
	}
	status.applyHoldState(state)
	return status, true
}

// resolveFailedAnswer returns the status of the hold at the block of receipt, whose answer has not ended it.
func (r *run) resolveFailedAnswer(ctx context.Context, s *submission, receipt *client.Receipt) (Status, error) {
	status := s.earlier.Status
	hold := &client.Entry{
		Cursor:  client.Cursor{Height: status.Position.Height, Index: status.Position.Index},
		Account: s.original.Credit, ExpiresAtMs: s.original.ExpiresAtMs, Signer: s.original.GetPayer(), ID: s.original.ID,
	}
	err := r.importer.UseLookups(ctx, receipt.Commit.Header.Height, func(index *history.Index) error {
		state, err := original.FindHoldState(&index.Lookups, hold)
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
