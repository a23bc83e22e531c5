package prepared

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// ListChanges returns the well-formed changes in batch. Their signatures are not verified.
func ListChanges(batch *chain.Batch) (changes []*governance.Change) {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.changes
	}
	for index := range batch.Operations {
		if operation := &batch.Operations[index]; operation.Kind == chain.KindGovern {
			if change, err := governance.DecodePayload(operation.Payload); err == nil {
				changes = append(changes, change)
			}
		}
	}
	return changes
}
