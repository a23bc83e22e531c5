package importer

import (
	"fmt"
	"math"

	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/original"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// findOriginals sets the original of each return or answer in the chunk, and the ID of a return without an RtrId.
func (v *fileValidator) findOriginals() error {
	var instructions []*instruction
	var payments []*paymentfile.Payment
	for _, i := range v.lastChunk {
		if i.Original != nil {
			instructions = append(instructions, i)
			payments = append(payments, &i.Payment)
		}
	}
	if v.Client == nil || len(payments) == 0 {
		return nil
	}
	source := original.Source{
		Client: v.Client, LatestHeight: v.latestHeight, HorizonMs: v.horizonMs,
		MaxRetentionMs: v.Genesis.Parameters.IDRetentionMs, AcceptedUntilMs: v.coverage.acceptedUntilMs,
	}
	if v.MaxViewAge > 0 { // The original may be later than the view.
		latest, err := v.Client.GetCommit(v.ctx, 0)
		if err != nil {
			return fmt.Errorf("read the latest block: %w", err)
		}
		source.LatestHeight = latest.Header.Height
	}
	for _, change := range v.Verifier.ListEpochChanges(math.MaxUint64) {
		source.MaxRetentionMs = max(source.MaxRetentionMs, change.Epoch.Parameters.IDRetentionMs)
	}
	return v.importer.UseLookups(v.ctx, source.LatestHeight, func(index *history.Index) error {
		source.Index = &index.Lookups
		matches, err := source.FindOriginals(v.ctx, payments)
		for offset := range matches {
			v.applyMatch(instructions[offset], &matches[offset])
		}
		return err
	})
}

func (v *fileValidator) applyMatch(i *instruction, match *original.Match) {
	i.original = match.Content
	i.hasOldOriginal = match.IsTooOld
	switch {
	case match.Problem != "":
		v.reportProblem(i.Line, "the transaction names the payment %q, which %s", i.Original.GetReference(),
			match.Problem)
	case i.isAnswer():
		i.Operation.ID = i.original.ID
		i.setTerms(i.original.GetTerms())
		i.earlier.Status = Status{Outcome: OutcomeHeld, Position: match.Position}
		i.earlier.applyHoldState(match.Hold)
	default:
		i.Operation.Debit = i.original.Credit
		i.Operation.Credit = i.original.Debit
		if i.References.TransactionID == "" {
			i.Operation.ID = i.deriveReturnID()
		}
	}
}

func (v *fileValidator) describeOldOriginal() string {
	return fmt.Sprintf("is older than the %v for which a payment can be returned; if it was not returned yet, pay it "+
		"back as a new one", v.retention)
}
