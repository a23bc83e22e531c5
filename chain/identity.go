package chain

import (
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// MaxIdempotencyKeys bounds the keys of one operation or leg.
const MaxIdempotencyKeys = 2

// The markers of the optional sections that precede an operation's kind, in this order. No kind has their values.
const (
	markerCheckedThrough = 0x1e
	markerAlias          = 0x1d
	markerKeys           = 0x1f
)

const tagReferenceKey = "wickerline/5/reference-key\x00"

// IdempotencyKeys holds the further identifiers of an operation. Each has the syntax of an ID, and shares one namespace
// with its payer's IDs. Unused elements are empty and come last.
type IdempotencyKeys [MaxIdempotencyKeys]string

// CountKeys returns the number of keys in use.
func (k *IdempotencyKeys) CountKeys() (count int) {
	for count < len(k) && k[count] != "" {
		count++
	}
	return count
}

// Contains reports whether key is one of the keys in use.
func (k *IdempotencyKeys) Contains(key string) bool { return key != "" && slices.Contains(k[:], key) }

// DeriveKey returns an idempotency key for payer's reference, which may have any length. The key does not show the
// reference, but anyone can confirm a guess unless an encryption.Blinder has blinded it.
func DeriveKey(payer, reference string) string {
	digest := ComputeHash(tagReferenceKey, []byte{byte(len(payer))}, []byte(payer), []byte(reference))
	return DerivedKeyPrefix + hex.EncodeToString(digest[:IDKeyBytes])
}

// ListIdentifiers returns the operation's ID, its keys and its alias.
func (o *Operation) ListIdentifiers() []string {
	identifiers := append([]string{o.ID}, o.Keys[:o.Keys.CountKeys()]...)
	if o.Alias.Key != "" {
		return append(identifiers, o.Alias.Key)
	}
	return identifiers
}

// IndexIdentifiers returns the identifier for each Result.MatchIndex, or "" where the operation has none.
func (o *Operation) IndexIdentifiers() [MatchIndexAlias + 1]string {
	return [...]string{o.ID, o.Keys[0], o.Keys[1], o.Alias.Key}
}

// IterateDistinctKeys yields the keys and the alias that differ from the ID, each with its Result.MatchIndex.
func (o *Operation) IterateDistinctKeys() iter.Seq2[uint8, string] {
	return func(yield func(uint8, string) bool) {
		for index, key := range [...]string{o.Keys[0], o.Keys[1], o.Alias.Key} {
			if key != "" && key != o.ID && !yield(uint8(1+index), key) {
				return
			}
		}
	}
}

// HasIdentifier reports whether id is the operation's ID, one of its keys or its alias.
func (o *Operation) HasIdentifier(id string) bool {
	return o.ID == id || o.Keys.Contains(id) || id != "" && o.Alias.Key == id
}

// HasKeysOrAlias reports whether the operation itself has an identifier besides its ID.
func (o *Operation) HasKeysOrAlias() bool { return o.HasKeys() || o.Alias.Key != "" }

// HasKeys reports whether the operation itself has an idempotency key.
func (o *Operation) HasKeys() bool { return o.Keys[0] != "" }

// allowsKeys reports whether an operation of the kind is one payment, or the cancel of one.
func (k Kind) allowsKeys() bool { return kindLayouts[k].amount || k == KindCancel }

// IsObsoleteInBatchVersion1 reports whether protocol 5 refuses the kind in a batch of version 1. There a cancel does
// not name its target, and a hold's result is "settled".
func (k Kind) IsObsoleteInBatchVersion1() bool { return k == KindCancel || k == KindHold }

// PaysWithChosenID reports whether the operation is a payment or a cancel whose ID, or that of a leg, is not generated.
// A batch of version 1 has neither the checked-through time nor the alias that keep such an ID from paying twice.
func (o *Operation) PaysWithChosenID() bool {
	return o.Kind.allowsAlias() && (!isGeneratedID(o.ID) ||
		slices.ContainsFunc(o.ListLegs(), func(leg Operation) bool { return !isGeneratedID(leg.ID) }))
}

// NeedsCheckedThrough reports whether signer's operation is refused in a batch of version 2 without CheckedThroughMs:
// it is a payment or a cancel with a key or a chosen ID, or a group with a chosen ID or with such a leg of signer.
func (o *Operation) NeedsCheckedThrough(signer string) bool {
	if !o.Kind.allowsAlias() {
		return false
	}
	return !isGeneratedID(o.ID) || o.HasKeys() || slices.ContainsFunc(o.ListLegs(), func(leg Operation) bool {
		return leg.GetPayer() == signer && leg.NeedsCheckedThrough(signer)
	})
}

// RequiresProtocolV5 reports whether only a batch of version 2 can carry the valid operation.
func (o *Operation) RequiresProtocolV5() bool {
	switch {
	case o.Kind >= KindWithdraw || o.HasKeysOrAlias() || o.CheckedThroughMs != 0:
		return true
	case o.Kind.HasOriginal():
		return o.Payload != "" && o.Payload[0] == markerKeys
	}
	return slices.ContainsFunc(o.ListLegs(), func(leg Operation) bool { return leg.HasKeysOrAlias() })
}

func validateIdentity(o *Operation) error {
	if o.CheckedThroughMs < 0 {
		return fmt.Errorf("checked-through time %d ms must not be negative", o.CheckedThroughMs)
	}
	if err := validateAlias(o); err != nil {
		return err
	}
	switch {
	case o.Keys[0] == "" && o.Keys[1] == "":
		return nil
	case !o.Kind.allowsKeys():
		return fmt.Errorf("an operation of kind %s cannot have idempotency keys", o.Kind)
	case o.Keys[0] == "":
		return errors.New("operation has a second idempotency key but no first")
	case o.Keys[0] == o.Keys[1]:
		return fmt.Errorf("idempotency key %.64q occurs twice", o.Keys[0])
	}
	for _, key := range o.Keys[:o.Keys.CountKeys()] {
		if err := ValidateID(key); err != nil {
			return fmt.Errorf("idempotency key: %w", err)
		}
		if isGeneratedID(key) && key != o.ID {
			return fmt.Errorf("idempotency key %q has the form of a generated ID", key)
		}
	}
	return nil
}

func (o *Operation) encodeKeys(w *codec.Writer) {
	if !o.HasKeys() {
		return
	}
	count := o.Keys.CountKeys()
	w.PutUint8(markerKeys)
	w.PutUint8(uint8(count))
	for _, key := range o.Keys[:count] {
		w.PutString8(key)
	}
}

// decodeIdentity reads the optional sections at the start of an operation, and returns the kind byte after them.
func (o *Operation) decodeIdentity(r *codec.Reader) (kind uint8) {
	kind = r.ReadUint8()
	if kind == markerCheckedThrough {
		o.CheckedThroughMs = r.ReadInt64()
		if o.CheckedThroughMs <= 0 {
			r.Fail("checked-through time %d ms must be positive", o.CheckedThroughMs)
		}
		kind = r.ReadUint8()
	}
	if kind == markerAlias {
		o.Alias = readIDAlias(r)
		kind = r.ReadUint8()
	}
	if kind != markerKeys {
		return kind
	}
	count := int(r.ReadUint8())
	for index := range min(count, MaxIdempotencyKeys) {
		o.Keys[index] = aliasString(r.ReadBytes8())
	}
	if count == 0 || count != o.Keys.CountKeys() {
		r.Fail("operation announces %d idempotency keys; expected 1 to %d, none empty", count, MaxIdempotencyKeys)
	}
	return r.ReadUint8()
}

// A generated ID is "wl.", its creation time in 12 hexadecimal digits, ".", and 19 random hexadecimal digits. That fits
// the 35 characters of a reference in ISO 20022.
const (
	generatedIDPrefix  = "wl."
	generatedIDTimeEnd = len(generatedIDPrefix) + 12
	generatedIDLength  = 35
	generatedTimeBits  = 48
)

// FormatGeneratedID returns an ID with the first 76 bits of entropy. From protocol 5 on, the ledger accepts it only in
// an operation with createdAtMs, so it cannot execute again once the ledger has forgotten it.
func FormatGeneratedID(createdAtMs int64, entropy [10]byte) string {
	return fmt.Sprintf("%s%012x.%x", generatedIDPrefix, createdAtMs, entropy)[:generatedIDLength]
}

// ParseGeneratedID returns the creation time in an ID that has the form of GenerateID. Any other ID is a chosen one.
func ParseGeneratedID(id string) (createdAtMs int64, isGenerated bool) {
	if !isGeneratedID(id) {
		return 0, false
	}
	for _, digit := range []byte(id[len(generatedIDPrefix):generatedIDTimeEnd]) {
		createdAtMs = createdAtMs<<4 | int64(digit&0x0f+9*(digit>>6)) // Only a letter has bit 6, and 'a' ends in 1.
	}
	return createdAtMs, true
}

func isGeneratedID(id string) bool {
	return len(id) == generatedIDLength && id[:len(generatedIDPrefix)] == generatedIDPrefix &&
		id[generatedIDTimeEnd] == '.' && isLowerHex(id[len(generatedIDPrefix):generatedIDTimeEnd]) &&
		isLowerHex(id[generatedIDTimeEnd+1:])
}
