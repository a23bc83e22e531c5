package importer

import (
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
)

// replaceLinkedIdentifiers gives the new payment of i a substitute for each identifier that a void link has consumed on
// the ledger. The index still lists the payment under the references in its details.
func (r resolver) replaceLinkedIdentifiers(i *instruction) error {
	if r.scheme.Declaration.TimeMs == 0 || !r.index.GetState().HasLinks {
		return nil
	}
	for _, lookupKey := range i.identifiers.LookupKeys {
		uses, err := r.index.FindSchemeUses(r.scheme, lookupKey)
		if err != nil {
			return err
		}
		for _, identifier := range []*string{&i.identifiers.ID, &i.identifiers.Keys[0], &i.identifiers.Keys[1]} {
			isConsumer := func(use *history.Use) bool { return use.IsLink() && use.Keys.Contains(*identifier) }
			if slices.ContainsFunc(uses, isConsumer) {
				*identifier = r.scheme.DeriveSubstituteKey(*identifier)
			}
		}
	}
	return nil
}

// adoptGeneratedID makes a TxId in the form of a generated ID the ID of the new payment of i, for as long as an
// operation with that ID can execute. Such an operation has no alias, so no key could exclude it.
func (v *fileValidator) adoptGeneratedID(i *instruction, index *history.Index) error {
	id := i.references.TransactionID
	idTimeMs, isGenerated := chain.ParseGeneratedID(id)
	isLate := i.DeadlineMs != 0 && idTimeMs >= i.DeadlineMs-1
	if !isGenerated || id == i.identifiers.ID || idTimeMs < v.horizonMs || isLate || i.original != nil ||
		v.scheme.Declaration.Rules&chain.TxIDMayRepeat != 0 {
		return nil
	}
	if uses, err := index.ListIDUses(id); err != nil || len(uses) > 0 { // A payment of another date has it.
		return err
	}
	keys := i.identifiers.Keys[:i.identifiers.Keys.CountKeys()]
	if !slices.Contains(keys, i.identifiers.ID) {
		keys = append([]string{i.identifiers.ID}, keys...)
	}
	var problem string
	switch {
	case idTimeMs > v.nowMs+chain.MaxCreationLeadMs:
		problem = fmt.Sprintf("for %s, which is in the future", formatTime(idTimeMs))
	case len(keys) > chain.MaxIdempotencyKeys:
		problem = "and a UETR and a unique EndToEndId too, which the ledger cannot all protect; give it another TxId"
	default:
		i.identifiers.ID, i.Operation.CreatedAtMs = id, idTimeMs
		copy(i.identifiers.Keys[:], keys)
		return nil
	}
	v.reportProblem(i.Line, "id %q has the TxId %q in the form of a generated ID, %s", i.Operation.ID, id, problem)
	return nil
}
