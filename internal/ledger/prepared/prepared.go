// Package prepared holds what execution derives from a batch. A validator computes it when the batch arrives, off
// its own thread and while the batch is in the CPU cache, so that no block waits for it. Each getter also takes a batch
// that is not prepared.
package prepared

import (
	"math"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// Transfer is a transfer without approvals whose names have passed every check: the signer owns the debit account, a
// member owns the credit account, and both are distinct committed accounts in its currency. It is zero for any other
// operation.
type Transfer struct {
	DebitSlot, CreditSlot uint32
	Amount                int64
}

// Resolver finds the Transfer of each operation. Its values are comparable, and the results of one hold for its equals.
type Resolver interface {
	ResolveTransfers(transfers []Transfer, batch *chain.Batch)
}

type derivedValues struct {
	resolver           Resolver
	transfers          []Transfer
	earliestCreationMs int64
	earliestCheckedMs  int64
	keys               []idindex.Key
	furtherKeys        *FurtherKeys
	foldedIDs          quota.FoldedIDCounts
	cost               quota.Cost
	operationCount     int
	holdCount          int
	latestCreationMs   int64
	recordCount        int
	lookupCount        int
	referenceUse       ReferenceUse
	ownChange          *governance.Change
	isOwnChangeKnown   bool
	hasUnprotectedID   bool
	changes            []*governance.Change
	reliefCancelCount  int64
}

// PrepareBatch sets batch.Prepared. No other goroutine may use that field meanwhile.
func PrepareBatch(batch *chain.Batch) {
	if batch.Prepared != nil {
		return
	}
	values := &derivedValues{keys: make([]idindex.Key, len(batch.Operations))}
	CopyKeys(values.keys, batch)
	values.foldedIDs = GetFoldedIDCounts(batch)
	values.furtherKeys = computeFurtherKeys(batch, true, values.foldedIDs.All > 0)
	values.changes = ListChanges(batch)
	values.reliefCancelCount = quota.ComputeReliefCost(batch)[quota.Cancels]
	values.earliestCreationMs = GetEarliestCreationMs(batch)
	values.earliestCheckedMs = GetEarliestCheckedThroughMs(batch)
	values.cost, values.operationCount = GetCost(batch)
	values.recordCount = CountRecords(batch)
	values.lookupCount = CountLookups(batch)
	values.holdCount = CountHolds(batch)
	values.latestCreationMs = GetLatestCreationMs(batch)
	values.referenceUse = GetReferenceUse(batch)
	values.hasUnprotectedID = HasUnprotectedID(batch)
	batch.Prepared = values
}

// StoreTransfers adds the results of resolver to a batch that PrepareBatch has just prepared.
func StoreTransfers(batch *chain.Batch, resolver Resolver) {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared && values.resolver == nil {
		values.resolver = resolver
		values.transfers = make([]Transfer, len(batch.Operations))
		resolver.ResolveTransfers(values.transfers, batch)
	}
}

// CopyKeys writes the ID key of each operation of batch to the start of keys.
func CopyKeys(keys []idindex.Key, batch *chain.Batch) {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		copy(keys, values.keys)
	} else {
		idindex.ComputeKeys(keys, batch)
	}
}

// CopyTransfers writes the results of resolver for batch to the start of transfers.
func CopyTransfers(transfers []Transfer, batch *chain.Batch, resolver Resolver) {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared && values.resolver == resolver {
		copy(transfers, values.transfers)
	} else {
		resolver.ResolveTransfers(transfers, batch)
	}
}

// GetCost returns the result of quota.ComputeCost.
func GetCost(batch *chain.Batch) (cost quota.Cost, operationCount int) {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.cost, values.operationCount
	}
	return quota.ComputeCost(batch)
}

// CountRecords returns the result of quota.CountRecords.
func CountRecords(batch *chain.Batch) int {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.recordCount
	}
	return quota.CountRecords(batch)
}

// CountLookups returns the result of quota.CountLookups.
func CountLookups(batch *chain.Batch) int {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.lookupCount
	}
	return quota.CountLookups(batch)
}

// CountHolds returns the number of holds among the operations of batch.
func CountHolds(batch *chain.Batch) (count int) {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.holdCount
	}
	for index := range batch.Operations {
		if batch.Operations[index].Kind == chain.KindHold {
			count++
		}
	}
	return count
}

// GetLatestCreationMs returns the latest creation time of the operations of batch.
func GetLatestCreationMs(batch *chain.Batch) (latestMs int64) {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.latestCreationMs
	}
	for index := range batch.Operations {
		latestMs = max(latestMs, batch.Operations[index].CreatedAtMs)
	}
	return latestMs
}

// GetEarliestCheckedThroughMs returns the earliest checked-through time of the operations of batch that need one.
func GetEarliestCheckedThroughMs(batch *chain.Batch) int64 {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.earliestCheckedMs
	}
	earliestMs := int64(math.MaxInt64)
	for index := 0; batch.IsVersion2 && index < len(batch.Operations); index++ {
		if operation := &batch.Operations[index]; operation.NeedsCheckedThrough(batch.Signer) {
			earliestMs = min(earliestMs, operation.CheckedThroughMs)
		}
	}
	return earliestMs
}

// GetEarliestCreationMs returns the earliest creation time of the operations of batch.
func GetEarliestCreationMs(batch *chain.Batch) int64 {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.earliestCreationMs
	}
	earliestMs := int64(math.MaxInt64)
	for index := range batch.Operations {
		earliestMs = min(earliestMs, batch.Operations[index].CreatedAtMs)
	}
	return earliestMs
}
