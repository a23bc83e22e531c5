package identity

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// A lookup key is the hashed form of an identifier, under which the firm's index lists its uses. The idempotency key of
// a TxId or an EndToEndId is its lookup key, blinded by the firm's secret. A UETR cannot be guessed, and is its own key.

// References holds what a payment states that can identify it. A placeholder counts as absent.
type References struct {
	// ID is a CSV id, an RtrId, a derived return ID or the ID of an operation. It is unique under every declaration.
	ID                              string
	UETR, TransactionID, EndToEndID string
	// SettlementDate has no zone.
	SettlementDate string
}

// RemoveZone returns an ISO 20022 date without its zone.
func RemoveZone(date string) string { return date[:min(len(date), len(time.DateOnly))] }

// ReadReferences returns the references of a payment with id and details, which may be nil. An id that repeats a
// reference in details, or is derived from one, is no reference of its own.
func ReadReferences(id string, details *chain.Details) References {
	getReference := func(path string) string {
		if text := details.GetText(path); strings.Trim(text, "0") != "" && !iso20022.IsPlaceholder(text) {
			return text
		}
		return ""
	}
	r := References{
		UETR:           strings.ToLower(getReference("PmtId/UETR")),
		TransactionID:  getReference("PmtId/TxId"),
		EndToEndID:     getReference("PmtId/EndToEndId"),
		SettlementDate: RemoveZone(details.GetText("IntrBkSttlmDt")),
	}
	switch normalized, isUETR := NormalizeIdentifier(id); {
	case normalized == r.UETR || id == r.TransactionID:
	case chain.IsDerivedKey(id) && (r.UETR != "" || r.TransactionID != "" || r.EndToEndID != ""):
	default:
		r.ID = id
		if isUETR {
			r.UETR = cmp.Or(r.UETR, normalized)
		}
	}
	return r
}

// ConvertToLinkKey returns the ID that has lookupKey as its lookup key, and that no payment needs.
func ConvertToLinkKey(lookupKey string) string {
	return chain.LinkKeyPrefix + lookupKey[len(chain.DerivedKeyPrefix):]
}

// Scheme derives a firm's keys. It is the only code that does.
type Scheme struct {
	Firm        string
	Declaration chain.Declaration
	// MissingSecretUntilMs is 0, or the time until which keys were blinded by a secret that the keyring lacks.
	MissingSecretUntilMs int64
	// blinder is that of Declaration, and blinders has it and those of earlier declarations. Both may be nil.
	blinder  *encryption.Blinder
	blinders []*encryption.Blinder
}

// UseKeyring lets s blind the keys that go into operations. Without it, s derives only lookup keys correctly.
func (s *Scheme) UseKeyring(keyring *encryption.Keyring) (err error) {
	if s.blinder, err = keyring.NewBlinder(s.Declaration.BlindingKey); err != nil {
		return err
	}
	s.blinders = []*encryption.Blinder{s.blinder}
	if s.Declaration.TimeMs != 0 {
		s.blinders, err = keyring.ListBlinders()
	}
	return err
}

// BlindKey returns the form of a lookup key or a link key that goes into an operation.
func (s Scheme) BlindKey(key string) string { return s.blinder.BlindKey(key) }

// ConvertToIdempotencyKey returns the key under which a payment with r consumes the identifier with lookupKey.
func (s Scheme) ConvertToIdempotencyKey(r References, lookupKey string) string {
	for _, reference := range []string{r.ID, r.UETR} {
		if uetr, isUETR := NormalizeIdentifier(reference); isUETR && s.DeriveLookupKey(uetr) == lookupKey {
			return uetr
		}
	}
	return s.BlindKey(lookupKey)
}

// ListIndexKeys returns lookupKey and its blinded forms. The index has no secret, and lists keys as operations have them.
func (s Scheme) ListIndexKeys(lookupKey string) []string {
	keys := append(make([]string, 0, 1+len(s.blinders)), lookupKey)
	if IsFoldedKey(lookupKey) {
		return keys
	} else if text, isBlinded := strings.CutPrefix(lookupKey, blindedKeyPrefix); isBlinded {
		keys, lookupKey = keys[:0], chain.DeriveKey(s.Firm, text)
	}
	for _, blinder := range s.blinders {
		keys = append(keys, blinder.BlindKey(lookupKey))
	}
	return keys
}

// RecoverLookupKeys returns every lookup key for which the ID and the keys of an operation may stand.
func (s Scheme) RecoverLookupKeys(id string, keys chain.IdempotencyKeys) (lookupKeys []string) {
	for _, identifier := range []string{id, keys[0], keys[1]} {
		if identifier == "" || chain.IsSharedKey(identifier) { // Distinct payments have one shared key.
			continue
		}
		lookupKey := s.DeriveLookupKey(identifier)
		if len(s.blinders) == 0 || lookupKey != identifier && !chain.IsLinkKey(identifier) {
			lookupKeys = appendDistinct(lookupKeys, lookupKey)
			continue
		}
		for _, blinder := range s.blinders {
			lookupKeys = appendDistinct(lookupKeys, blinder.UnblindKey(lookupKey))
		}
	}
	return lookupKeys
}

// DeriveLookupKey returns the lookup key of an ID, an idempotency key, a UETR or a TxId.
func (s Scheme) DeriveLookupKey(identifier string) string {
	if chain.IsDerivedKey(identifier) {
		return identifier
	} else if chain.IsLinkKey(identifier) {
		return chain.DerivedKeyPrefix + identifier[len(chain.LinkKeyPrefix):]
	}
	normalized, _ := NormalizeIdentifier(identifier)
	return chain.DeriveKey(s.Firm, normalized)
}

func (s Scheme) deriveDatedKey(r References) string {
	return chain.DeriveKey(s.Firm, formatDatedText(r.TransactionID, r.SettlementDate))
}

func formatDatedText(transactionID, settlementDate string) string {
	return transactionID + "\x00" + settlementDate
}

// DeriveEndToEndKey returns the key of the EndToEndId in r, which equals that of no ID or TxId.
func (s Scheme) DeriveEndToEndKey(r References) string {
	return chain.DeriveKey(s.Firm, "\x00"+r.EndToEndID)
}

// HasFormKey reports whether a declaration can replace every identifier of a payment with r.
func (r References) HasFormKey() bool { return r.ID == "" && r.UETR == "" }

// DeriveFormKey returns the key of all references of such a payment together. It equals no other key.
func (s Scheme) DeriveFormKey(r References) string {
	return chain.DeriveKey(s.Firm, "\x00\x00\x00"+r.TransactionID+"\x00"+r.EndToEndID+"\x00"+r.SettlementDate)
}

func appendDistinct(keys []string, key string) []string {
	if slices.Contains(keys, key) {
		return keys
	}
	return append(keys, key)
}

// ListLookupKeys returns the lookup keys of identifiers, without repeats.
func (s Scheme) ListLookupKeys(identifiers ...string) (keys []string) {
	for _, identifier := range identifiers {
		if identifier != "" && !chain.IsSharedKey(identifier) {
			keys = appendDistinct(keys, s.DeriveLookupKey(identifier))
		}
	}
	return keys
}

// ListPossibleKeys returns the lookup key of every identifier that any declaration selects from r.
func (s Scheme) ListPossibleKeys(r References) []string {
	keys := s.ListLookupKeys(r.ID, r.UETR, r.TransactionID)
	if r.TransactionID != "" && r.SettlementDate != "" {
		keys = append(keys, s.deriveDatedKey(r))
	}
	if r.EndToEndID != "" {
		keys = append(keys, s.DeriveEndToEndKey(r))
	}
	return keys
}

// Identifiers is what identifies one payment under a declaration.
type Identifiers struct {
	ID   string
	Keys chain.IdempotencyKeys
	// LookupKeys has one element for each identifier. The first is that of ID.
	LookupKeys []string
}

// The errors of SelectIdentifiers.
var (
	ErrNoIdentifier = errors.New("has no UETR, and no TxId or EndToEndId that the firm has declared unique, so " +
		"nothing identifies the payment")
	ErrNoSettlementDate = errors.New("has a TxId and no IntrBkSttlmDt, and the firm has declared that its TxIds are " +
		"unique only per settlement date")
)

// SelectIdentifiers returns the ID and the idempotency keys of a payment. It has at least one key, since the ledger
// refuses only an operation with keys if the firm has changed its declaration meanwhile.
func (s Scheme) SelectIdentifiers(r References) (Identifiers, error) {
	rules := s.Declaration.Rules
	identifiers := []string{r.ID, r.UETR}
	switch {
	case r.TransactionID == "" || rules&chain.TxIDMayRepeat != 0:
	case rules&chain.TxIDIsUniquePerDate == 0:
		identifiers = append(identifiers, r.TransactionID)
	case r.SettlementDate == "":
		return Identifiers{}, ErrNoSettlementDate
	default:
		identifiers = append(identifiers, s.deriveDatedKey(r))
	}
	if r.EndToEndID != "" && rules&chain.EndToEndIDIsUnique != 0 {
		identifiers = append(identifiers, s.DeriveEndToEndKey(r))
	}
	selected := Identifiers{ID: cmp.Or(identifiers...), LookupKeys: s.ListLookupKeys(identifiers...)}
	if selected.ID == "" {
		return Identifiers{}, ErrNoIdentifier
	}
	keys := make([]string, len(selected.LookupKeys))
	for index, key := range selected.LookupKeys {
		keys[index] = s.ConvertToIdempotencyKey(r, key)
	}
	if selected.ID != cmp.Or(r.ID, r.UETR, r.TransactionID) {
		selected.ID = keys[0]
	}
	if _, isUETR := NormalizeIdentifier(selected.ID); isUETR && keys[0] == selected.ID && len(keys) > 1 {
		keys = keys[1:]
	}
	copy(selected.Keys[:], keys[max(len(keys)-chain.MaxIdempotencyKeys, 0):])
	return selected, nil
}
