package prepared

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/shorthash"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// FurtherKeys describes the idempotency keys and aliases of a batch's operations, without those of legs.
type FurtherKeys struct {
	// Keys holds the index key of each one that differs from its operation's ID, in the order of the match indexes.
	Keys []idindex.Key
	// Counts says how many of Keys each operation has.
	Counts []uint8
	// HasIdempotencyKey is false if the operations have only aliases.
	HasIdempotencyKey bool
	// BlindingKeyPrefixes holds the first two distinct ones among the blinded aliases. A second is always stale.
	BlindingKeyPrefixes []uint32
}

// GetFurtherKeys returns nil if no operation of batch has an idempotency key or an alias.
func GetFurtherKeys(batch *chain.Batch) *FurtherKeys {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.furtherKeys
	}
	var further *FurtherKeys
	var keyCount int
	for index := range batch.Operations {
		if operation := &batch.Operations[index]; operation.HasKeysOrAlias() {
			if further == nil {
				further = &FurtherKeys{Counts: make([]uint8, len(batch.Operations))}
			}
			further.addOperation(index, operation)
			keyCount += int(further.Counts[index])
		}
	}
	if keyCount > 0 {
		further.Keys = make([]idindex.Key, keyCount)
		computeFurtherKeys(further.Keys, batch)
	}
	return further
}

func (f *FurtherKeys) addOperation(index int, operation *chain.Operation) {
	for range operation.IterateDistinctKeys() {
		f.Counts[index]++
	}
	f.HasIdempotencyKey = f.HasIdempotencyKey || operation.HasKeys()
	prefix := operation.Alias.BlindingKeyPrefix
	if prefix != 0 && len(f.BlindingKeyPrefixes) < 2 && !slices.Contains(f.BlindingKeyPrefixes, prefix) {
		f.BlindingKeyPrefixes = append(f.BlindingKeyPrefixes, prefix)
	}
}

func computeFurtherKeys(keys []idindex.Key, batch *chain.Batch) {
	queue := shorthash.AcquireQueue()
	defer queue.Finish()
	for index := range batch.Operations {
		for _, identifier := range batch.Operations[index].IterateDistinctKeys() {
			idindex.AddKey(queue, &keys[0], batch.Signer, identifier)
			keys = keys[1:]
		}
	}
}
