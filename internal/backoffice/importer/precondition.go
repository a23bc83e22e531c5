package importer

import (
	"cmp"
	"math"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// findProtocol returns the rules of the block at height. An epoch that is only announced does not apply yet.
func (o *Options) findProtocol(height uint64) chain.Protocol {
	parameters := o.Genesis.Parameters
	for _, change := range o.Verifier.ListEpochChanges(math.MaxUint64) {
		if change.Epoch.StartHeight <= height {
			parameters = change.Epoch.Parameters
		}
	}
	return parameters.GetProtocol()
}

// getSharedIdentifier returns the identifier that the payment, submitted under id, shares with its forms under other
// IDs. That is its other identifier or, if it has only one, that one. A UUID is in lower case.
func (i *instruction) getSharedIdentifier(id string) string {
	identifier := i.Operation.ID
	if i.SecondID != "" && i.SecondID != id {
		identifier = i.SecondID
	}
	normalized, _ := identity.NormalizeIdentifier(identifier)
	return normalized
}

// addPrecondition lets operation, which has the payments of instructions, execute only if no block after the validation
// has another form of one of them.
func (f *File) addPrecondition(operation *client.Operation, instructions ...*instruction) error {
	identifiers := make([]string, len(instructions))
	for index, payment := range operation.ListPayments() {
		identifiers[index] = instructions[index].getSharedIdentifier(payment.ID)
	}
	return setPrecondition(operation, f.options.Signer, f.comparedHeight, identifiers)
}

// setPrecondition takes the shared identifier of each payment in signer's operation, or "" for another firm's leg. It
// changes nothing if height is 0 or the signer has no payment.
func setPrecondition(operation *client.Operation, signer string, height uint64, identifiers []string) error {
	if height == 0 || cmp.Or(identifiers...) == "" {
		return nil
	}
	precondition := chain.Precondition{Height: height, SecondKeys: make([]string, len(identifiers))}
	for index, payment := range operation.ListPayments() {
		if identifier := identifiers[index]; identifier != "" && identifier != payment.ID {
			precondition.SecondKeys[index] = chain.ComputeIDKey(signer, identifier)
		}
	}
	return operation.SetPrecondition(precondition)
}
