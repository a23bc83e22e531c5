package history

import (
	"encoding/binary"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// A program's reference key, and the TxId in a cancel, are known only as blinded keys. A search without their secret
// cannot exclude them. See journal/bugs/payments/reference-key-lost-with-its-secret.md.

// useBlinders lets addBlindedUse recognize the keys that keyring, which may be nil, has blinded.
func (c *changes) useBlinders(keyring *encryption.Keyring) {
	if keyring == nil {
		return
	}
	if blinders, err := keyring.ListBlinders(); err == nil { // Without them, every key counts as unknown.
		c.blinders = blinders
	}
}

func buildBlindedUseKey(terms chain.Terms, timeMs int64) []byte {
	return binary.BigEndian.AppendUint64(buildTermsPrefix(prefixBlindedUse, terms), uint64(timeMs))
}

// addBlindedUse lists use by its terms, which are zero for a cancel, if its first derived identifier stands for none of
// its lookupKeys. A return always shows its reference.
func (c *changes) addBlindedUse(use *Use, lookupKeys []string) {
	identifiers := []string{use.ID, use.Keys[0], use.Keys[1]}
	index := slices.IndexFunc(identifiers, chain.IsDerivedKey)
	isKnown := func(blinder *encryption.Blinder) bool {
		return slices.Contains(lookupKeys, blinder.UnblindKey(identifiers[index]))
	}
	if index >= 0 && use.Kind != chain.KindReturn && !slices.ContainsFunc(c.blinders, isKnown) {
		c.batch.Put(appendCursor(buildBlindedUseKey(identity.GetEntryTerms(&use.Entry), use.TimeMs), use.Cursor), []byte{})
	}
}

// FindBlindedUse returns the last use through untilMs whose blinded key may stand for any reference, or nil. That is a
// cancel, or a payment with terms. For zero terms, it returns any such cancel or payment.
func FindBlindedUse(x *Lookups, terms chain.Terms, untilMs int64) (found *Use, err error) {
	if untilMs == 0 {
		return nil, nil
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	visit := func(key, _ []byte) (bool, error) {
		use, err := x.loadUse(key)
		if err == nil && use.TimeMs <= untilMs && (found == nil || use.TimeMs > found.TimeMs) {
			found = use
		}
		return found == nil, err
	}
	if terms == (chain.Terms{}) {
		err = x.tree.Ascend([]byte{prefixBlindedUse}, nil, visit)
		return found, explainDamage(err)
	}
	for _, listed := range []chain.Terms{{}, terms} {
		if err := x.tree.Descend(buildTermsPrefix(prefixBlindedUse, listed), buildBlindedUseKey(listed, untilMs+1),
			visit); err != nil {
			return nil, explainDamage(err)
		}
	}
	return found, nil
}
