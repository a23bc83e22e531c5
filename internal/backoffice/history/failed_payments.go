package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/codec"
)

// The first bytes of further keys.
const (
	prefixConflictID = 'l' // As prefixFailedID, for a payment whose ID another operation had consumed.
	prefixRestored   = 'r' // Nothing: the height through which failed payments and conflicts are recorded.
	prefixUnrestored = 'g' // Nothing: a time that is not before any block whose failed payments are unknown.
)

// addFailedPayments records the firm's own payments and legs that a block rejected, found cancelled or found in
// conflict. They have no entries, and their outcome binds every other form of the same payment. It also records the
// preconditions of public payments, which entries lack.
func (c *changes) addFailedPayments(block *client.CommittedBlock, keyring *client.Keyring) {
	batchStart := 0
	for _, batch := range block.Batches {
		results := block.Results[batchStart:]
		for offset := 0; offset < len(batch.Operations) && batch.Signer == c.state.Firm; offset++ {
			result := results[offset]
			operation := &batch.Operations[offset]
			cursor := client.Cursor{Height: block.Header.Height, Index: batchStart + offset, Side: client.SideDebit}
			switch {
			case operation.Kind == chain.KindGroup && result.Outcome == chain.OutcomeRejected &&
				!result.Reason.ConsumesLegs(): // Its legs have no outcome.
			case result.Outcome == chain.OutcomeRejected && !result.IsRepeat(),
				result.Outcome == chain.OutcomeCancelled:
				c.addFailedOperation(operation, cursor, block.Header.TimeMs, keyring, prefixFailedID)
				c.addPublicPayments(operation, cursor, block.Header.TimeMs, prefixFailedID)
			case result.IsApplied():
				c.addPublicPayments(operation, cursor, block.Header.TimeMs, prefixIdentifier)
			case result.Outcome == chain.OutcomeConflict && operation.Kind != chain.KindGroup:
				c.addFailedOperation(operation, cursor, block.Header.TimeMs, keyring, prefixConflictID)
				c.addPublicPayments(operation, cursor, block.Header.TimeMs, prefixConflictID)
			}
		}
		batchStart += len(batch.Operations)
	}
}

func (c *changes) addFailedOperation(
	operation *client.Operation, cursor client.Cursor, timeMs int64, keyring *client.Keyring, prefix byte,
) {
	addPayment := func(payment *client.Operation, groupID string) {
		var w codec.Writer
		w.PutInt64(timeMs)
		w.PutString8(groupID)
		payment.EncodeTo(&w)
		c.batch.Put(appendCursor([]byte{prefixFailed}, cursor), w.Buffer)
		c.addLookupKeys(&buildFailedPayment(c.state.Firm, payment, cursor, keyring).Entry, prefix)
	}
	if operation.Kind == client.KindTransfer || operation.Kind == chain.KindHold || operation.Kind == chain.KindReturn {
		addPayment(operation, "")
	}
	for index, leg := range operation.ListLegs() {
		cursor.Leg = index + 1
		if leg.GetPayer() == c.state.Firm {
			addPayment(&leg, operation.ID)
		}
	}
}

func (c *changes) setRestoredHeight(height uint64) {
	c.batch.Put([]byte{prefixRestored}, binary.BigEndian.AppendUint64(nil, height))
}

// loadRestoredHeight returns less than the index's height if an earlier release has added blocks, since that leaves the
// key unchanged.
func loadRestoredHeight(tree *btree.Tree) (uint64, error) { return loadNumber(tree, prefixRestored) }

// loadNumber returns 0 if the index has no record with prefix.
func loadNumber(tree *btree.Tree, prefix byte) (number uint64, err error) {
	value, err := tree.Get([]byte{prefix})
	if value != nil {
		number, err = codec.Decode(value, (*codec.Reader).ReadUint64)
	}
	return number, explainDamage(err)
}

func (c *changes) setUnrestoredTime(timeMs int64) {
	c.batch.Put([]byte{prefixUnrestored}, binary.BigEndian.AppendUint64(nil, uint64(timeMs)))
}

// LoadUnrestoredTime returns the time up to which failed payments may be missing, because RestoreFailedPayments found
// their blocks pruned. It returns 0 if none is missing.
func (x *Index) LoadUnrestoredTime() (timeMs int64, err error) {
	number, err := loadNumber(x.tree, prefixUnrestored)
	return int64(number), err
}

// RestoreFailedPayments reads the blocks that an earlier release has indexed, as far as an endpoint still has them.
// None of those releases recorded conflicts, and 0.1.0 and 0.2.0 recorded no failed payments. If it fails, it keeps the
// blocks that it has read.
func (x *Index) RestoreFailedPayments(ctx context.Context, source Source) error {
	restoredHeight, err := loadRestoredHeight(x.tree)
	if err != nil || restoredHeight >= x.state.Height {
		return err
	}
	pending := x.startChanges()
	lastHeight := x.state.Height
	followsPrunedBlock := false
	addBlock := func(block *client.CommittedBlock) error {
		if followsPrunedBlock {
			pending.setUnrestoredTime(block.Header.TimeMs)
			followsPrunedBlock = false
		}
		pending.addFailedPayments(block, source.Client.GetKeyring())
		restoredHeight = block.Header.Height
		if source.OnProgress != nil {
			source.OnProgress(restoredHeight, lastHeight)
		}
		if !pending.isFull() && restoredHeight%maxBufferedBlocks != 0 {
			return nil
		}
		pending.setRestoredHeight(restoredHeight)
		return pending.commit()
	}
	for err == nil && restoredHeight < lastHeight {
		err = source.Client.ReadBlocks(ctx, restoredHeight+1, lastHeight, addBlock)
		if IsPrunedEverywhere(err) {
			firstHeight := restoredHeight + 1
			if restoredHeight, err = findLastPrunedHeight(ctx, source.Client, firstHeight, lastHeight); err == nil {
				err = pending.addPrunedPublicPayments(firstHeight, restoredHeight)
			}
			followsPrunedBlock = true
		}
	}
	if err != nil {
		return fmt.Errorf("read the failed payments that an earlier release did not index: %w", explainDamage(err))
	}
	if followsPrunedBlock {
		pending.setUnrestoredTime(x.state.TimeMs)
	}
	pending.setRestoredHeight(lastHeight)
	return explainDamage(pending.commit())
}

// findLastPrunedHeight returns the end, up to lastHeight, of the pruned blocks that start at firstHeight.
func findLastPrunedHeight(ctx context.Context, c *client.Client, firstHeight, lastHeight uint64) (_ uint64, err error) {
	prunedCount := sort.Search(int(lastHeight-firstHeight), func(offset int) bool {
		_, readErr := c.GetBlock(ctx, firstHeight+1+uint64(offset))
		if IsPrunedEverywhere(readErr) {
			return false
		}
		err = errors.Join(err, readErr)
		return true
	})
	return firstHeight + uint64(prunedCount), err
}

// FindBalanceBefore returns the balance that the operation at position has met in account.
func (x *Index) FindBalanceBefore(account string, position client.Position) (balance int64, err error) {
	err = x.runQuery(func() error {
		latest, err := x.findAccount(account)
		if err != nil {
			return err
		}
		balance = latest.Balance
		first := buildEntryKey(account, client.Cursor{Height: position.Height, Index: position.Index})
		return x.tree.Ascend(buildAccountPrefix(prefixEntry, account), first, func(key, value []byte) (bool, error) {
			entry, err := decodeEntry(account, key, value, false)
			if err == nil {
				balance = entry.Balance - entry.Amount
			}
			return false, err
		})
	})
	return balance, err
}
