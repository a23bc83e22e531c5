package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Use is an operation of the firm, or one of its legs, that a block has answered other than by a refusal.
type Use struct {
	// Entry is the debit entry that it made or would have made. A leg has the kind of a transfer.
	client.Entry
	// CreatedAtMs is 0 if release 0.1.0 indexed the use.
	CreatedAtMs int64
	Keys        chain.IdempotencyKeys
	// Result is that in the block. A leg has its group's.
	Result chain.Result
	// IsOnlyLeg marks a leg that has no entry, and whose group has no other leg to which Result could be due.
	IsOnlyLeg bool

	// isBooked means that the account's entries have Entry.
	isBooked bool
	// encrypted is the operation of a use that is not booked and has unreadable details, and otherwise empty.
	encrypted []byte
}

func isPaymentKind(kind client.Kind) bool {
	return kind == client.KindTransfer || kind == chain.KindHold || kind == chain.KindReturn
}

func buildUsePrefix(lookupKey string) []byte {
	digest := sha256.Sum256([]byte(lookupKey))
	return append(append(make([]byte, 0, 1+chain.IDKeyBytes+cursorBytes), prefixUseKey), digest[:chain.IDKeyBytes]...)
}

// listLookupKeys returns the keys under which FindUses finds the use. They depend on no declaration and no secret.
func (u *Use) listLookupKeys(state *State) []string {
	scheme := identity.Scheme{Firm: state.Firm}
	identifiers := []string{u.ID, u.Keys[0], u.Keys[1], identity.ParseCopyMemo(u.getCopyMemo(state))}
	if u.Kind == chain.KindReturn {
		identifiers = append(identifiers, identity.DeriveReturnID(u.OriginalSigner, u.OriginalID, -u.Amount))
	}
	if u.Details != nil {
		identifiers = append(identifiers, scheme.ListPossibleKeys(identity.ReadReferences(u.ID, u.Details))...)
	}
	return scheme.ListLookupKeys(identifiers...)
}

// PrecedesProtocol5 reports whether the indexed block of timeMs has an earlier protocol.
func (s State) PrecedesProtocol5(timeMs int64) bool {
	return !s.HasProtocol5Block || timeMs < s.Protocol5StartMs
}

// getCopyMemo returns the memo of a use that may be a copy, with which a release before protocol 5 recorded further
// identifiers of a payment. A copy has a public memo and moves nothing. Any other memo is a customer's text.
func (u *Use) getCopyMemo(state *State) string {
	if u.Details != nil || u.Result.IsApplied() || !state.PrecedesProtocol5(u.TimeMs) {
		return ""
	}
	return u.Memo
}

// isListedUnder is false for a key that release 0.4.0 has taken from a memo that is no copy's.
func (u *Use) isListedUnder(lookupKey string, state *State) bool {
	return identity.ParseCopyMemo(u.Memo) == "" || identity.IsFoldedKey(lookupKey) ||
		slices.Contains(u.listLookupKeys(state), lookupKey)
}

// IsLegOfCancelledGroup reports whether the use has the outcome cancelled, although the ledger would still pay it.
func (u *Use) IsLegOfCancelledGroup() bool {
	return u.GroupID != "" && u.Result.Outcome == chain.OutcomeCancelled
}

// MayBeBinding reports whether the use is a cancel or has met an earlier one, and so has moved nothing by itself.
func (u *Use) MayBeBinding() bool {
	return u.Result.IsRepeat() && !u.IsLegOfCancelledGroup() || u.Kind == chain.KindCancel
}

// IsNamedByEndToEndID reports whether the EndToEndId with lookupKey, under which the index lists the use, stands alone.
func (u *Use) IsNamedByEndToEndID(scheme identity.Scheme, lookupKey string) bool {
	if references := identity.ReadReferences(u.ID, u.Details); references.EndToEndID != "" {
		return references.HasFormKey() && references.TransactionID == ""
	}
	// Without references, the ID shows it. But any unbound identifier can be the ID of a binding, and the cancel of a
	// payment whose TxId may repeat has that ID too. The key of the text finds the cancel of one that stands alone.
	mayHaveOtherReference := u.Kind == chain.KindCancel &&
		(u.Result.IsRepeat() || scheme.Declaration.Rules&chain.TxIDMayRepeat != 0)
	return !mayHaveOtherReference && chain.IsDerivedKey(u.ID) &&
		slices.Contains(scheme.RecoverLookupKeys(u.ID, chain.IdempotencyKeys{}), lookupKey)
}

func (u *Use) hasUnreadableReferences() bool {
	return u.HasUnreadableDetails && u.Details == nil && u.Kind != chain.KindReturn
}

// newUse returns the use of an operation or leg without an entry. Unless it is a payment, it has only its identifiers.
func newUse(firm string, operation *client.Operation, keyring *client.Keyring) *Use {
	use := &Use{CreatedAtMs: operation.CreatedAtMs, Keys: operation.Keys}
	use.Entry = client.Entry{Kind: operation.Kind, Signer: firm, ID: operation.ID}
	if !isPaymentKind(operation.Kind) {
		return use
	}
	terms := operation.GetTerms()
	use.Account = terms.Debit
	use.Counterparty = terms.Credit
	use.Currency = terms.Currency
	use.Memo = operation.Memo
	if operation.Kind == chain.KindHold {
		use.HeldAmount = -terms.Amount
		use.ExpiresAtMs = operation.ExpiresAtMs
	} else {
		use.Amount = -terms.Amount
	}
	original := operation.GetOriginal()
	use.OriginalSigner = original.GetPayer()
	use.OriginalID = original.ID
	use.decryptDetails(operation, keyring)
	return use
}

func (u *Use) decryptDetails(operation *client.Operation, keyring *client.Keyring) {
	if operation.EncryptedDetails == "" {
		return
	}
	details, err := keyring.Decrypt(u.Signer, operation)
	u.HasUnreadableDetails = err != nil
	u.encrypted = nil
	if err != nil {
		u.encrypted = codec.Encode(new(operation.GetContent()))
	} else if details != nil {
		u.Details = details
		u.Memo = details.Memo
	}
}

// blockUses adds the uses of one block.
type blockUses struct {
	*changes
	incarnation chain.Incarnation
	header      *chain.Header
	protocol    chain.Protocol
	keyring     *client.Keyring
	// entries holds the firm's entries in the block. With isRestore, their uses are stored already.
	entries   []client.Entry
	isRestore bool
	// failedIndexes holds the positions in the block of the firm's rejected payments and of its cancels.
	failedIndexes []int
}

// addUses also takes the sparse block of a history segment.
func (b *blockUses) addUses(block *client.CommittedBlock) error {
	index := 0
	for _, batch := range block.Batches {
		for offset := range batch.Operations {
			if operation := &batch.Operations[offset]; batch.Signer == b.state.Firm || operation.Kind == chain.KindGroup {
				if err := b.addOperation(batch.Signer, operation, block.Results[index], index); err != nil {
					return err
				}
			}
			index++
		}
	}
	return nil
}

func (b *blockUses) addOperation(signer string, operation *client.Operation, result chain.Result, index int) error {
	isOwn := signer == b.state.Firm
	// The original of an unchanged retry has all its identifiers.
	isRetry := result.IsRepeat() && result.Outcome.IsSuccess() && operation.Kind != chain.KindCancel
	if result.Outcome == chain.OutcomeRefused || isRetry && b.state.StartsAtGenesis || !isOwn && !result.IsApplied() {
		return nil
	}
	cursor := client.Cursor{Height: b.header.Height, Index: index, Side: client.SideDebit}
	secondKeys := operation.GetPrecondition().SecondKeys
	legs := operation.ListLegs()
	addUse := func(payment *client.Operation, paymentIndex int) error {
		use := b.buildUse(payment, cursor)
		use.Result = result
		if cursor.Leg > 0 {
			use.GroupSigner = signer
			use.GroupID = operation.ID
			use.IsOnlyLeg = len(legs) == 1 && !use.isBooked
		}
		if secondKeys != nil {
			b.addSecondKey(use, secondKeys[paymentIndex])
		}
		// From protocol 3 on, an import has stated the TxId in a precondition or in the details.
		b.setUnlinked(use, !b.protocol.HasPreconditions && !b.protocol.HasPaymentIdentity)
		if b.isRestore && result.IsApplied() && isPaymentKind(payment.Kind) {
			return nil
		}
		if use.isFailure() || result.Outcome == chain.OutcomeCancelled && !result.IsRepeat() {
			b.failedIndexes = append(b.failedIndexes, index)
		}
		return b.storeUse(use)
	}
	if isOwn {
		if err := addUse(operation, 0); err != nil {
			return err
		}
	}
	for legIndex, leg := range legs {
		if cursor.Leg++; leg.GetPayer() == b.state.Firm && b.hasOutcomeOfGroup(&leg, result) {
			if err := addUse(&leg, legIndex); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasOutcomeOfGroup reports whether the result of a group is also that of its submitter's leg. The ledger consumes no
// leg of a cancelled group, but releases before protocol 5 reported such legs as cancelled.
func (b *blockUses) hasOutcomeOfGroup(leg *client.Operation, result chain.Result) bool {
	return result.Outcome.IsSuccess() || result.Outcome == chain.OutcomeRejected && result.Reason.ConsumesLegs() ||
		result.Outcome == chain.OutcomeCancelled && !leg.HasKeys() && !b.protocol.HasPaymentIdentity
}

func (b *blockUses) buildUse(operation *client.Operation, cursor client.Cursor) *Use {
	index, isBooked := slices.BinarySearchFunc(b.entries, cursor, func(entry client.Entry, cursor client.Cursor) int {
		return CompareCursors(entry.Cursor, cursor)
	})
	if isBooked && isPaymentKind(operation.Kind) {
		return &Use{Entry: b.entries[index], CreatedAtMs: operation.CreatedAtMs, Keys: operation.Keys, isBooked: true}
	}
	use := newUse(b.state.Firm, operation, b.keyring)
	use.Cursor = cursor
	use.TimeMs = b.header.TimeMs
	return use
}

// CompareCursors orders the cursors of entries as their blocks do.
func CompareCursors(a, b client.Cursor) int {
	switch {
	case a == b:
		return 0
	case a.IsAfter(b):
		return 1
	}
	return -1
}

// storeUse stores use and its lookup keys.
func (c *changes) storeUse(use *Use) error {
	w := codec.Writer{Buffer: make([]byte, 0, 32+len(use.Keys[0])+len(use.Keys[1])+len(use.Account))}
	w.PutInt64(use.CreatedAtMs)
	for _, key := range use.Keys {
		w.PutString8(key)
	}
	use.Result.EncodeTo(&w)
	w.PutString8(use.Account)
	if !use.isBooked {
		encoded, err := encodeEntry(&Entry{Entry: use.Entry})
		if err != nil {
			return err
		}
		w.PutBytes32(encoded)
		w.PutBytes32(use.encrypted)
		w.PutBool(use.IsOnlyLeg)
	}
	c.batch.Put(appendCursor([]byte{prefixUse}, use.Cursor), w.Buffer)
	lookupKeys := use.listLookupKeys(&c.state)
	for _, lookupKey := range lookupKeys {
		c.batch.PutHashed(appendCursor(buildUsePrefix(lookupKey), use.Cursor), []byte{})
	}
	c.addBlindedUse(use, lookupKeys)
	c.addFoldedKeys(use)
	c.addRejectedReturn(use)
	if use.isFailure() {
		c.putEvent(EventFailure, use.TimeMs, &use.Entry)
	}
	if use.hasUnreadableReferences() {
		c.batch.Put(appendCursor(buildTermsPrefix(prefixUnreadableUse, identity.GetEntryTerms(&use.Entry)), use.Cursor),
			[]byte{})
		c.state.HasUnreadableUses = true
		c.markUnreadable()
	}
	return nil
}

// loadUse returns the use at the cursor with which key ends, with the details that the keyring decrypts.
func (x *Lookups) loadUse(key []byte) (*Use, error) {
	cursor := decodeCursor(key)
	value, err := x.tree.Get(appendCursor([]byte{prefixUse}, cursor))
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(value)
	use := &Use{CreatedAtMs: r.ReadInt64(), Keys: chain.IdempotencyKeys{r.ReadString8(), r.ReadString8()}}
	use.Result = chain.ReadResult(r)
	account := r.ReadString8()
	var encodedEntry []byte
	if use.isBooked = r.CountRemainingBytes() == 0; !use.isBooked {
		encodedEntry = r.ReadBytes32()
		use.encrypted = bytes.Clone(r.ReadBytes32())
		use.IsOnlyLeg = r.ReadBool()
	}
	if err := r.Finish(); err != nil {
		return nil, newDamageError("the use at %s has a %v", cursor, err)
	}
	if use.isBooked {
		return use, x.loadBookedEntry(use, account, cursor)
	}
	entry, err := decodeEntry(account, key, encodedEntry, true)
	if err != nil {
		return nil, err
	}
	use.Entry = entry.Entry
	if len(use.encrypted) > 0 {
		operation, err := codec.Decode(use.encrypted, chain.ReadOperation)
		if err != nil {
			return nil, newDamageError("the operation at %s has a %v", cursor, err)
		}
		use.decryptDetails(&operation, x.keyring)
	}
	return use, nil
}

// loadBookedEntry takes the creation time of a migrated use from its proof.
func (x *Lookups) loadBookedEntry(use *Use, account string, cursor client.Cursor) error {
	entry, err := x.getEntry(account, cursor)
	if err != nil {
		return err
	}
	use.Entry = entry.Entry
	if use.CreatedAtMs == 0 {
		use.CreatedAtMs, err = x.findCreationTime(&use.Entry)
	}
	return err
}

// loadUses returns the uses at the cursors with which the keys with prefix end.
func (x *Lookups) loadUses(prefix []byte) (uses []*Use, err error) {
	err = x.tree.Ascend(prefix, nil, func(key, _ []byte) (bool, error) {
		use, err := x.loadUse(key)
		uses = append(uses, use)
		return true, err
	})
	if err != nil {
		return nil, explainDamage(err)
	}
	return uses, nil
}

// FindUses returns, in block order, the uses that have lookupKey for their ID, for an idempotency key as the operation
// states it, or for any reference in their details that a declaration can select.
func (x *Lookups) FindUses(lookupKey string) ([]*Use, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if identity.IsFoldedKey(lookupKey) && !x.state.HasFoldedUses {
		return nil, nil
	}
	uses, err := x.loadUses(buildUsePrefix(lookupKey))
	return slices.DeleteFunc(uses, func(use *Use) bool { return !use.isListedUnder(lookupKey, &x.state) }), err
}

// FindLatestUses is FindUses for the last limit uses that count, newest first. It omits the repeats and cancels that
// follow a use which has consumed the identifier.
func (x *Lookups) FindLatestUses(lookupKey string, limit int) (uses []*Use, err error) {
	err = ReadLatestUses(x, lookupKey, func(use *Use) bool {
		isConsumer := !use.IsLegOfCancelledGroup() && !chain.IsLinkKey(use.ID)
		for isConsumer && len(uses) > 0 && uses[len(uses)-1].MayBeBinding() {
			uses = uses[:len(uses)-1]
		}
		uses = append(uses, use)
		return len(uses) < limit || use.MayBeBinding()
	})
	if err != nil {
		return nil, err
	}
	return uses, nil
}

// ReadLatestUses calls onUse with the results of FindUses, newest first, until it returns false. onUse must not use x.
func ReadLatestUses(x *Lookups, lookupKey string, onUse func(*Use) (continues bool)) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if identity.IsFoldedKey(lookupKey) && !x.state.HasFoldedUses {
		return nil
	}
	prefix := buildUsePrefix(lookupKey)
	end := appendCursor(slices.Clip(prefix), client.Cursor{Height: x.state.Height + 1})
	return explainDamage(x.tree.Descend(prefix, end, func(key, _ []byte) (bool, error) {
		use, err := x.loadUse(key)
		return err == nil && (!use.isListedUnder(lookupKey, &x.state) || onUse(use)), err
	}))
}

// FindUseAt returns the use of the operation at position, or nil if the index lacks it.
func (x *Lookups) FindUseAt(position client.Position) (*Use, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	cursor := client.Cursor{Height: position.Height, Index: position.Index, Side: client.SideDebit}
	uses, err := x.loadUses(appendCursor([]byte{prefixUse}, cursor))
	if len(uses) == 0 {
		return nil, err
	}
	return uses[0], nil
}

func buildTermsPrefix(prefix byte, terms chain.Terms) []byte {
	digest := sha256.Sum256([]byte(terms.Debit + "\x00" + terms.Credit + "\x00" + terms.Currency))
	return binary.BigEndian.AppendUint64(append([]byte{prefix}, digest[:chain.IDKeyBytes]...), uint64(terms.Amount))
}

// retryUseDecryption lists a use under the references that only the present keyring reveals.
func (c *changes) retryUseDecryption(key, _ []byte) error {
	use, err := c.index.loadUse(key)
	if err != nil || use.hasUnreadableReferences() {
		return err
	}
	c.batch.Delete(bytes.Clone(key))
	if use.isBooked {
		c.addReturn(&use.Entry)
	}
	return c.storeUse(use)
}
