package history

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/codec"
)

// IDUse is an operation that has consumed one of the firm's IDs.
type IDUse struct {
	Kind   client.Kind
	Cursor client.Cursor
	// TimeMs is the time of its block.
	TimeMs int64
	// IsFailed marks a payment that was rejected or cancelled.
	IsFailed bool
	// IsOtherFirms marks another firm's group, in which the firm pays or receives.
	IsOtherFirms bool
}

// hasLookupKeys reports whether FindSentPaymentsByID finds an operation of kind.
func hasLookupKeys(kind client.Kind) bool {
	return kind == client.KindTransfer || kind == chain.KindHold || kind == chain.KindReturn
}

func (c *changes) addIDUse(signer, id string, kind client.Kind, cursor client.Cursor, timeMs int64) {
	var w codec.Writer
	w.PutString8(id)
	w.PutString8(signer)
	w.PutUint8(uint8(kind))
	w.PutInt64(timeMs)
	position := client.Cursor{Height: cursor.Height, Index: cursor.Index}
	c.batch.Put(appendCursor(buildIdentifierPrefix(prefixIDUse, id), position), w.Buffer)
}

// addEntryIDUse records the group of an entry, or its operation if the firm has signed it.
func (c *changes) addEntryIDUse(entry *client.Entry) {
	if entry.GroupID != "" {
		c.addIDUse(entry.GroupSigner, entry.GroupID, chain.KindGroup, entry.Cursor, entry.TimeMs)
	} else if entry.Signer == c.state.Firm && !hasLookupKeys(entry.Kind) {
		c.addIDUse(entry.Signer, entry.ID, entry.Kind, entry.Cursor, entry.TimeMs)
	}
}

// addBlockIDUses records the firm's settled operations. An issue, a change or a group may have no entry of the firm.
func (c *changes) addBlockIDUses(block *client.CommittedBlock) {
	batchStart := 0
	for _, batch := range block.Batches {
		for offset := 0; offset < len(batch.Operations) && batch.Signer == c.state.Firm; offset++ {
			operation := &batch.Operations[offset]
			if block.Results[batchStart+offset].IsApplied() && !hasLookupKeys(operation.Kind) {
				cursor := client.Cursor{Height: block.Header.Height, Index: batchStart + offset}
				c.addIDUse(batch.Signer, operation.ID, operation.Kind, cursor, block.Header.TimeMs)
			}
		}
		batchStart += len(batch.Operations)
	}
}

// restoreIDUses derives from the entries what an earlier release did not record.
func (x *Index) restoreIDUses() error {
	if x.state.HasIDUses || !x.state.HasBalances {
		return nil
	}
	pending := x.startChanges()
	err := pending.rewriteKeys(prefixEntry, func(key, value []byte) error {
		entry, err := decodeEntry(string(key[1:len(key)-cursorBytes-1]), key, value, true)
		if err == nil {
			pending.addEntryIDUse(&entry.Entry)
		}
		return err
	})
	if err != nil {
		return err
	}
	pending.state.HasIDUses = true
	pending.state.HasRestoredIDUses = true
	return pending.commit()
}

// HasAllIssues is false if an earlier release has indexed blocks, of which it kept only the firm's entries.
func (s State) HasAllIssues() bool {
	return s.HasIDUses && !s.HasRestoredIDUses && s.MigratedHeight == 0
}

// ListIDUses returns the firm's failed payments with id, and its settled operations of every kind.
func (x *Index) ListIDUses(id string) (uses []IDUse, err error) {
	if err := x.restoreIDUses(); err != nil {
		return nil, explainDamage(err)
	}
	payments, err := x.FindSentPaymentsByID(id)
	if err != nil {
		return nil, err
	}
	for _, payment := range payments {
		uses = append(uses, IDUse{
			Kind: payment.Kind, Cursor: payment.Cursor, TimeMs: payment.TimeMs, IsFailed: payment.Failed != nil,
		})
	}
	err = x.tree.Ascend(buildIdentifierPrefix(prefixIDUse, id), nil, func(key, value []byte) (bool, error) {
		r := codec.NewReader(value)
		storedID := r.ReadString8()
		use := IDUse{Cursor: decodeCursor(key), IsOtherFirms: r.ReadString8() != x.state.Firm}
		use.Kind = client.Kind(r.ReadUint8())
		use.TimeMs = r.ReadInt64()
		if err := r.Finish(); err != nil {
			return false, newDamageError("the use of an ID at %s has a %v", use.Cursor, err)
		}
		if storedID == id {
			uses = append(uses, use)
		}
		return true, nil
	})
	return uses, explainDamage(err)
}
