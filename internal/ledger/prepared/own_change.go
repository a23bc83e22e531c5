package prepared

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// maxOwnChangeSignatures bounds the signature checks that precede the charge for a batch.
const maxOwnChangeSignatures = 8

// StoreOwnChange adds the result of FindOwnChange to a batch that PrepareBatch has just prepared.
func StoreOwnChange(batch *chain.Batch, verifier chain.Verifier) {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared && !values.isOwnChangeKnown {
		values.ownChange = FindOwnChange(batch, verifier)
		values.isOwnChangeKnown = true
	}
}

// FindOwnChange returns the only operation of batch if that is a change whose author is the batch's signer and whose
// signatures are valid, and otherwise nil.
func FindOwnChange(batch *chain.Batch, verifier chain.Verifier) *governance.Change {
	if len(batch.Operations) != 1 || batch.Operations[0].Kind != chain.KindGovern {
		return nil
	}
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared && values.isOwnChangeKnown {
		return values.ownChange
	}
	change, err := governance.DecodePayload(batch.Operations[0].Payload)
	if err != nil || change.Author != batch.Signer || len(change.Signatures) > maxOwnChangeSignatures ||
		change.VerifySignatures(verifier) != nil {
		return nil
	}
	return change
}
