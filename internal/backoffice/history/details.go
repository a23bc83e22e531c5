package history

import (
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// UseKeyring lets queries decrypt, from the stored proofs, the details whose key was missing when they were indexed.
func (x *Lookups) UseKeyring(keyring *client.Keyring) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.keyring = keyring
	x.decrypted.values = nil
	clear(x.recentEntries[:])
}

// decodeWholeEntry decodes an entry with its details.
func (x *Lookups) decodeWholeEntry(account string, key, value []byte) (*Entry, error) {
	entry, err := decodeEntry(account, key, value, true)
	if err != nil || !entry.HasUnreadableDetails || x.keyring == nil {
		return entry, err
	}
	completed, err := x.decrypted.loadValue(entry.Cursor.Height, x.decryptBlock)
	if value := completed[entry.Cursor]; value != nil {
		return decodeEntry(account, key, value, true)
	}
	return entry, err
}

// decryptBlock returns the encoded entries at height to which the keyring adds details, and their size. Details that
// no key decrypts take no memory, so their number cannot exhaust the cache.
func (x *Lookups) decryptBlock(height uint64) (completed map[client.Cursor][]byte, byteCount int, err error) {
	receipts, _, err := x.decodeProof(height)
	if err != nil {
		return nil, 0, err
	}
	completed = make(map[client.Cursor][]byte)
	for index := range receipts {
		for _, decrypted := range client.DecryptEntries(&receipts[index], x.state.Firm, x.keyring) {
			encoded, err := x.completeEntry(&decrypted)
			if err != nil {
				return nil, 0, err
			} else if encoded != nil {
				completed[decrypted.Cursor] = encoded
				byteCount += cacheSlotBytes + len(encoded)
			}
		}
	}
	return completed, byteCount, nil
}

// completeEntry encodes the stored entry with the details that only decrypted has. It returns nil if there are none.
func (x *Lookups) completeEntry(decrypted *client.Entry) ([]byte, error) {
	if decrypted.Details == nil && decrypted.OriginalDetails == nil {
		return nil, nil
	}
	key := buildEntryKey(decrypted.Account, decrypted.Cursor)
	value, err := x.tree.Get(key)
	if err != nil {
		return nil, err
	}
	entry, err := decodeEntry(decrypted.Account, key, value, true)
	if err != nil {
		return nil, err
	}
	addsOwn := entry.Details == nil && decrypted.Details != nil
	addsOriginal := entry.OriginalDetails == nil && decrypted.OriginalDetails != nil
	if !addsOwn && !addsOriginal {
		return nil, nil
	}
	if addsOwn {
		entry.Details, entry.Memo = decrypted.Details, decrypted.Memo
	}
	if addsOriginal {
		entry.OriginalDetails = decrypted.OriginalDetails
	}
	entry.HasUnreadableDetails = decrypted.HasUnreadableDetails && (entry.Details == nil || entry.OriginalDetails == nil)
	return encodeEntry(entry)
}

func (x *Lookups) getEntry(account string, cursor client.Cursor) (*Entry, error) {
	recent := x.recentEntries[cursor.Height%recentBlockCount]
	index, isRecent := slices.BinarySearchFunc(recent, cursor, func(entry Entry, cursor client.Cursor) int {
		return CompareCursors(entry.Cursor, cursor)
	})
	if isRecent && recent[index].Account == account {
		return &recent[index], nil
	}
	key := buildEntryKey(account, cursor)
	value, err := x.tree.Get(key)
	if err != nil {
		return nil, err
	}
	return x.decodeWholeEntry(account, key, value)
}

// computeKeysDigest identifies the keys of keyring, which may be nil. It differs from the digest of release 0.4.0,
// which did not try a new key on returns.
func computeKeysDigest(keyring *client.Keyring) uint64 {
	var publicKeys string
	if keyring != nil {
		publicKeys = fmt.Sprint(keyring.ListPublicKeys())
	}
	return uint64(identity.HashTexts(publicKeys, "returns"))
}

// markUnreadable records that the keyring of the changes has failed on a payment.
func (c *changes) markUnreadable() {
	if c.state.TriedKeys != c.keysDigest {
		c.state.TriedKeys = 0
	}
}

// PrepareLookups precedes every search for payments. It lists those that only the present keyring decrypts, and the
// folded references of those that an earlier release has indexed.
func (x *Index) PrepareLookups() error {
	x.mutex.RLock()
	keysDigest := computeKeysDigest(x.keyring)
	x.mutex.RUnlock()
	isPrepared := func() bool {
		return !x.state.HasBalances || x.state.TriedKeys == keysDigest && x.state.AreUsesFolded &&
			x.state.UnlinkedStamp == x.state.formatUnlinkedStamp()
	}
	unlock, err := x.lockUpdates(isPrepared)
	if err != nil {
		return err
	}
	defer unlock()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if isPrepared() {
		return nil
	}
	pending := x.startChanges()
	pending.useBlinders(x.keyring)
	err = pending.rewriteKeys(prefixUnreadableUse, pending.retryUseDecryption)
	if err == nil {
		err = pending.rewriteKeys(prefixOpaque, pending.retryReceivedDecryption)
	}
	if err == nil && !pending.state.AreUsesFolded {
		err = pending.rewriteKeys(prefixUse, pending.foldStoredUse)
	}
	if err == nil {
		err = pending.rewriteKeys(prefixReturn, pending.retryReturnDecryption)
	}
	if err == nil {
		err = pending.updateUnlinkedTime()
	}
	if err == nil {
		pending.state.TriedKeys = keysDigest
		pending.state.AreUsesFolded = true
		err = pending.commit()
	}
	return explainDamage(err)
}
