package history

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// IDUse is an operation that has consumed one of the firm's IDs.
type IDUse struct {
	Kind   client.Kind
	Cursor client.Cursor
	// TimeMs is the time of its block.
	TimeMs int64
	// IsFailed marks a payment that was rejected or cancelled.
	IsFailed bool
}

// HasAllIssues is false if an earlier release has indexed blocks, of which it kept only the firm's entries.
func (s State) HasAllIssues() bool { return !s.MayLackIssues }

// ListIDUses returns the firm's payments, and its settled operations of every kind, that have consumed id as their ID
// or as an idempotency key.
func (x *Lookups) ListIDUses(id string) (idUses []IDUse, err error) {
	uses, err := x.FindUses(identity.Scheme{Firm: x.GetState().Firm}.DeriveLookupKey(id))
	for _, use := range uses {
		outcome := use.Result.Outcome
		isConsumer := use.Result.IsApplied() || isPaymentKind(use.Kind) && outcome != chain.OutcomeConflict
		if isConsumer && (use.ID == id || slices.Contains(use.Keys[:], id)) {
			idUses = append(idUses, IDUse{
				Kind: use.Kind, Cursor: use.Cursor, TimeMs: use.TimeMs,
				IsFailed: outcome == chain.OutcomeRejected || outcome == chain.OutcomeCancelled,
			})
		}
	}
	return idUses, err
}
