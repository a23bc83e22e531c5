package prepared

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// ListActivationChanges returns the changes in batch that vote on the activation of a protocol.
func ListActivationChanges(batch *chain.Batch) (changes []*governance.Change) {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.activationChanges
	}
	isActivation := func(action governance.Action) bool { return action.Kind == governance.ActivateProtocol }
	for index := range batch.Operations {
		if operation := &batch.Operations[index]; operation.Kind == chain.KindGovern {
			change, err := governance.DecodePayload(operation.Payload)
			if err == nil && slices.ContainsFunc(change.Actions, isActivation) {
				changes = append(changes, change)
			}
		}
	}
	return changes
}
