package importer

import (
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
	height, err := v.findSearchHeight(payments)
	if err != nil {
		return err
	}
	source := original.Source{
		Client: v.Client, LatestHeight: height, HorizonMs: v.horizonMs,
		MaxRetentionMs: v.Genesis.Parameters.IDRetentionMs, Verifier: v.Verifier, ReserveMemory: v.options.ReserveMemory,
	}
	for _, change := range v.Verifier.ListEpochChanges(math.MaxUint64) {
		source.MaxRetentionMs = max(source.MaxRetentionMs, change.Epoch.Parameters.IDRetentionMs)
	}
	return v.importer.UseLookups(v.ctx, source.LatestHeight, func(index *history.Index) error {
		source.Index = &index.Lookups
		matches, err := source.FindOriginals(v.ctx, payments)
		for offset := 0; offset < len(matches) && err == nil; offset++ {
			i, match := instructions[offset], &matches[offset]
			if v.applyMatch(i, match); match.IsTooOld {
				err = v.planLateReturn(resolver{index, v.scheme}, i, match, source.LatestHeight)
			}
		}
		return err
	})
}

// findSearchHeight returns a height that no original of payments is above, although one may be later than the view.
// Answers with the references of verified holds need no read barrier, since the ledger ends a hold only once.
func (v *fileValidator) findSearchHeight(payments []*paymentfile.Payment) (uint64, error) {
	searchHeight := v.latestHeight
	for _, payment := range payments {
		height := original.GetAnsweredHeight(payment)
		if !v.IsService || height == 0 || height > v.Client.GetVerifiedHeight() {
			return v.importer.fetchLatestHeight(v.ctx, v.view)
		}
		searchHeight = max(searchHeight, height)
	}
	return searchHeight, nil
}

func (v *fileValidator) applyMatch(i *instruction, match *original.Match) {
	i.original = match.Content
	i.originalPosition = match.Position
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
