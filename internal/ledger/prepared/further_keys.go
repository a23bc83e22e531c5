package prepared

import (
	"iter"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/shorthash"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// FurtherKey is an identifier of an operation besides its ID.
type FurtherKey struct {
	Text       string
	MatchIndex uint8
	// IsShared is that of a chain.FoldedID, or marks the result of chain.ParseSharedKey.
	IsShared bool
}

// IterateFurtherKeys yields the keys and the alias of operation that differ from its ID, and then, with foldsIDs, its
// chain.FoldedID.
func IterateFurtherKeys(operation *chain.Operation, foldsIDs bool) iter.Seq[FurtherKey] {
	return func(yield func(FurtherKey) bool) {
		for matchIndex, key := range operation.IterateDistinctKeys() {
			further := FurtherKey{Text: key, MatchIndex: matchIndex, IsShared: foldsIDs && chain.IsSharedKey(key)}
			if further.IsShared {
				further.Text = chain.ParseSharedKey(key)
			}
			// A shared binding would replace the record of that identifier.
			isStated := further.IsShared && operation.HasIdentifier(further.Text)
			if !isStated && !yield(further) {
				return
			}
		}
		if !foldsIDs {
			return
		}
		if folded := chain.DeriveFoldedID(operation); folded.Text != "" {
			yield(FurtherKey{Text: folded.Text, IsShared: folded.IsShared})
		}
	}
}

// FurtherKeys describes each FurtherKey of a batch's operations, without those of legs.
type FurtherKeys struct {
	// Keys holds their index keys, in the order of IterateFurtherKeys.
	Keys []idindex.Key
	// Counts says how many of Keys each operation has.
	Counts []uint8
	// HasIdempotencyKey is false if the operations have only aliases and folded IDs.
	HasIdempotencyKey bool
	HasSharedKey      bool
	// BlindingKeyPrefixes holds the first two distinct ones among the blinded aliases. A second is always stale.
	BlindingKeyPrefixes []uint32
}

// GetFurtherKeys returns nil if no operation of batch has a FurtherKey under protocol.
func GetFurtherKeys(batch *chain.Batch, protocol *chain.Protocol) *FurtherKeys {
	// A batch is prepared for the latest protocol.
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared &&
		(protocol.FoldsIDs || values.foldedIDs.All == 0 && (values.furtherKeys == nil || !values.furtherKeys.HasSharedKey)) {
		return values.furtherKeys
	}
	return computeFurtherKeys(batch, protocol.FoldsIDs, protocol.FoldsIDs && GetFoldedIDCounts(batch).All > 0)
}

func computeFurtherKeys(batch *chain.Batch, foldsIDs, hasFoldedID bool) (further *FurtherKeys) {
	var texts []string
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		if !hasFoldedID && !operation.HasKeysOrAlias() {
			continue
		}
		if further == nil {
			further = &FurtherKeys{Counts: make([]uint8, len(batch.Operations))}
			texts = make([]string, 0, len(batch.Operations)-index)
		}
		further.addOperation(operation)
		// Protocol 5 also takes a shared key that IterateFurtherKeys omits for an ordinary one.
		further.HasSharedKey = further.HasSharedKey || foldsIDs && slices.ContainsFunc(operation.Keys[:], chain.IsSharedKey)
		for key := range IterateFurtherKeys(operation, foldsIDs) {
			texts = append(texts, key.Text)
			further.Counts[index]++
			further.HasSharedKey = further.HasSharedKey || key.IsShared
		}
	}
	if len(texts) > 0 {
		further.Keys = make([]idindex.Key, len(texts))
		queue := shorthash.AcquireQueue()
		defer queue.Finish()
		for index, text := range texts {
			idindex.AddKey(queue, &further.Keys[index], batch.Signer, text)
		}
	}
	return further
}

func (f *FurtherKeys) addOperation(operation *chain.Operation) {
	f.HasIdempotencyKey = f.HasIdempotencyKey || operation.HasKeys()
	prefix := operation.Alias.BlindingKeyPrefix
	if prefix != 0 && len(f.BlindingKeyPrefixes) < 2 && !slices.Contains(f.BlindingKeyPrefixes, prefix) {
		f.BlindingKeyPrefixes = append(f.BlindingKeyPrefixes, prefix)
	}
}

// GetFoldedIDCounts returns the result of quota.CountFoldedIDs.
func GetFoldedIDCounts(batch *chain.Batch) quota.FoldedIDCounts {
	if values, isPrepared := batch.Prepared.(*derivedValues); isPrepared {
		return values.foldedIDs
	}
	return quota.CountFoldedIDs(batch)
}
