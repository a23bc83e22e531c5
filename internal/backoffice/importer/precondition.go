package importer

import (
	"cmp"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// selectComparedHeight returns height, or 0 if the protocol of the latest epoch has no preconditions.
func selectComparedHeight(verifier *client.Verifier, height uint64) uint64 {
	if !verifier.GetLatestEpoch().Parameters.GetProtocol().HasPreconditions {
		return 0
	}
	return height
}

// getSharedIdentifier returns the identifier that the payment shares with its forms under other IDs. It returns "" for
// a payment with only a UETR, since every form that has this UETR has it as its ID.
func (i *instruction) getSharedIdentifier() string {
	identifier := cmp.Or(i.SecondID, i.Operation.ID)
	if _, isUETR := identity.NormalizeIdentifier(identifier); isUETR {
		return ""
	}
	return identifier
}

// addPrecondition lets operation, which has the payments of instructions, execute only if no block after the validation
// has another form of one of them.
func (f *File) addPrecondition(operation *client.Operation, instructions ...*instruction) error {
	identifiers := make([]string, len(instructions))
	for index, i := range instructions {
		identifiers[index] = i.getSharedIdentifier()
	}
	return setPrecondition(operation, f.options.Signer, f.comparedHeight, identifiers)
}

// setPrecondition takes the shared identifier of each payment in signer's operation. It changes nothing if height is 0
// or no payment has one.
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
