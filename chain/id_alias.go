package chain

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// MatchIndexAlias is the Result.MatchIndex of an operation whose IDAlias led to the original.
const MatchIndexAlias = MaxIdempotencyKeys + 1

// The prefixes of a key from DeriveKey, and of its form that names a reference without consuming it.
const (
	DerivedKeyPrefix = "key-"
	LinkKeyPrefix    = "ref-"
)

// IDAlias is the idempotency key that an import gives to a reference with the text of an operation's chosen ID. The
// ledger treats it like a key, but the operation's digest omits it, so a retry without it is the same operation.
type IDAlias struct {
	// Key is empty if the operation has no alias.
	Key string
	// BlindingKeyPrefix is the GetBlindingKeyPrefix of the declaration under which Key is blinded, or else 0.
	BlindingKeyPrefix uint32
}

// GetBlindingKeyPrefix returns the first four bytes of BlindingKey.
func (d Declaration) GetBlindingKeyPrefix() uint32 { return binary.BigEndian.Uint32(d.BlindingKey[:]) }

// allowsAlias reports whether an operation of the kind pays, or is the cancel of one that does.
func (k Kind) allowsAlias() bool { return k.allowsKeys() || k == KindGroup }

// NeedsIDAlias reports whether an import can consume the text of the operation's ID under another identifier. That
// excludes a generated ID, a UUID in lower case and a derived key, each of which is its own key.
func (o *Operation) NeedsIDAlias() bool {
	return o.Kind.allowsAlias() && !isLowerCaseUUID(o.ID) && !IsDerivedKey(o.ID) && !IsLinkKey(o.ID) &&
		!isGeneratedID(o.ID)
}

// HasDerivedKey reports whether the operation's ID or one of its keys is a derived key or a link key.
func (o *Operation) HasDerivedKey() bool {
	isDerived := func(identifier string) bool { return IsDerivedKey(identifier) || IsLinkKey(identifier) }
	return isDerived(o.ID) || isDerived(o.Keys[0]) || isDerived(o.Keys[1])
}

// IsLinkingCancel reports whether the operation is a cancel of several identifiers, one of which is a link key. An import
// sends that for a payment that has paid or can pay under another one, so its outcome cancelled proves no failure.
func (o *Operation) IsLinkingCancel() bool {
	return o.Kind == KindCancel && o.HasKeys() && (IsLinkKey(o.ID) || IsLinkKey(o.Keys[0]) || IsLinkKey(o.Keys[1]))
}

// IsLinkedIdentifier reports whether the receipt, which answers a lookup of id, says cancelled only since an import has
// linked id to a payment. The outcome is true of a link key itself.
func (r *Receipt) IsLinkedIdentifier(id string) bool {
	return r.Operation.IsLinkingCancel() && !IsLinkKey(id) &&
		(r.Result.Outcome == OutcomeCancelled || r.Result.OriginalOutcome == OutcomeCancelled)
}

// HasReferenceKey reports whether the operation has a key as an import derives it, which replaces an alias.
func (o *Operation) HasReferenceKey() bool {
	lowerCaseID, isUUID := NormalizeUUID(o.ID)
	return o.HasDerivedKey() || isUUID && o.Keys.Contains(lowerCaseID)
}

// IsDerivedKey reports whether identifier has the prefix and the length of a result of DeriveKey.
func IsDerivedKey(identifier string) bool { return hasKeyForm(identifier, DerivedKeyPrefix) }

// IsLinkKey reports whether identifier has the length of a derived key, and LinkKeyPrefix.
func IsLinkKey(identifier string) bool { return hasKeyForm(identifier, LinkKeyPrefix) }

func hasKeyForm(identifier, prefix string) bool {
	return len(identifier) == len(prefix)+2*IDKeyBytes && strings.HasPrefix(identifier, prefix)
}

// NormalizeUUID returns text in lower case if it is a UUID with hyphens, of any version.
func NormalizeUUID(text string) (normalized string, isUUID bool) {
	if len(text) == MaxIDLength {
		if lower := strings.ToLower(text); isLowerCaseUUID(lower) {
			return lower, true
		}
	}
	return text, false
}

func isLowerCaseUUID(text string) bool {
	return len(text) == MaxIDLength && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-' &&
		isLowerHex(text[:8]) && isLowerHex(text[9:13]) && isLowerHex(text[14:18]) && isLowerHex(text[19:23]) &&
		isLowerHex(text[24:])
}

func validateAlias(o *Operation) error {
	if o.Alias == (IDAlias{}) {
		return nil
	}
	if !o.NeedsIDAlias() {
		return fmt.Errorf("%s %q cannot have an ID alias", o.Kind, o.ID)
	}
	if err := ValidateID(o.Alias.Key); err != nil {
		return fmt.Errorf("ID alias: %w", err)
	}
	if !IsDerivedKey(o.Alias.Key) && !isLowerCaseUUID(o.Alias.Key) {
		return fmt.Errorf("ID alias %q is neither a derived key nor a UUID in lower case", o.Alias.Key)
	}
	if o.Keys.Contains(o.Alias.Key) {
		return fmt.Errorf("ID alias %q is also an idempotency key", o.Alias.Key)
	}
	return nil
}

func (a IDAlias) encodeTo(w *codec.Writer) {
	if a.Key != "" {
		w.PutUint8(markerAlias)
		w.PutString8(a.Key)
		w.PutUint32(a.BlindingKeyPrefix)
	}
}

func readIDAlias(r *codec.Reader) IDAlias {
	alias := IDAlias{Key: aliasString(r.ReadBytes8()), BlindingKeyPrefix: r.ReadUint32()}
	if alias.Key == "" {
		r.Fail("operation announces an ID alias, which is empty")
	}
	return alias
}

// RestoreAlias completes the receipt with which the ledger answers a lookup of signer's id. If the receipt does not show
// id, that was the alias of its operation.
func (r *Receipt) RestoreAlias(signer, id string) {
	if _, found := r.FindOperation(signer, id); !found && r.Signer == signer && r.Operation.NeedsIDAlias() {
		r.Operation.Alias.Key = id
	}
}
