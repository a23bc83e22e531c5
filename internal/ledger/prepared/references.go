package prepared

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// ReferenceUse says how payments name the references that an import may use too.
type ReferenceUse struct {
	// HasDerivedKey means that an ID or a key has the form that an import gives to a reference.
	HasDerivedKey bool
	// NeedsAlias means that an ID can be the text of such a reference, and OmitsAlias that nothing ties it to that.
	NeedsAlias, OmitsAlias bool
}

var referenceKinds = []chain.Kind{chain.KindTransfer, chain.KindHold, chain.KindReturn, chain.KindCancel}

// FindReferenceUse returns the use by an operation without its legs. Only a kind that an import sends has one.
func FindReferenceUse(operation *chain.Operation) ReferenceUse {
	switch {
	case !slices.Contains(referenceKinds, operation.Kind):
		return ReferenceUse{}
	case operation.HasDerivedKey():
		return ReferenceUse{HasDerivedKey: true}
	case !operation.NeedsIDAlias():
		return ReferenceUse{}
	}
	return ReferenceUse{NeedsAlias: true, OmitsAlias: operation.Alias.Key == "" && !operation.HasReferenceKey()}
}

func (u *ReferenceUse) addOperation(operation *chain.Operation) {
	other := FindReferenceUse(operation)
	u.HasDerivedKey = u.HasDerivedKey || other.HasDerivedKey
	u.NeedsAlias = u.NeedsAlias || other.NeedsAlias
	u.OmitsAlias = u.OmitsAlias || other.OmitsAlias
}

// GetReferenceUse returns the use by the signer's own payments, legs and cancels in a batch of version 2.
func GetReferenceUse(batch *chain.Batch) (use ReferenceUse) {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.referenceUse
	}
	for index := 0; batch.IsVersion2 && index < len(batch.Operations); index++ {
		operation := &batch.Operations[index]
		use.addOperation(operation)
		for _, leg := range operation.ListLegs() {
			if leg.GetPayer() == batch.Signer {
				use.addOperation(&leg)
			}
		}
	}
	return use
}

// HasUnprotectedID reports whether batch has version 1 and pays with a chosen ID.
func HasUnprotectedID(batch *chain.Batch) bool {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.hasUnprotectedID
	}
	return !batch.IsVersion2 &&
		slices.ContainsFunc(batch.Operations, func(operation chain.Operation) bool { return operation.PaysWithChosenID() })
}
