package identity

import (
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/sdk/reference"
)

// Systems pad IDs, change the case of a UUID and remove its hyphens, and statements show a long ID without its hyphens.
// Each spelling keeps its own identifiers, so that a retry equals what an earlier release has sent. The index also
// lists a use under the folded form of its references. See journal/decisions/clients/spellings-of-a-reference.md.

const (
	foldedKeyPrefix = "folded "
	// shownKeyPrefix precedes the TxId that statements show for a long ID. Distinct IDs can have the same, so only a
	// search for that TxId reads the key.
	shownKeyPrefix = foldedKeyPrefix + "\x00"
	// blindedKeyPrefix precedes a text of whose lookup key only the blinded forms are searched.
	blindedKeyPrefix = "blinded "
)

// IsFoldedKey reports whether the index lists under lookupKey only other spellings of a reference.
func IsFoldedKey(lookupKey string) bool { return strings.HasPrefix(lookupKey, foldedKeyPrefix) }

// DeriveShownForm returns the TxId, without padding, that statements show for text if that is a long ID with hyphens
// and no UUID, and otherwise "".
func DeriveShownForm(text string) string {
	if len(text) != chain.MaxIDLength {
		return ""
	}
	folded := chain.FoldSpelling(text)
	_, isUUID := chain.NormalizeUUID(folded)
	if _, transactionID := DeriveReferences(text); !isUUID && transactionID != "" {
		return chain.RemovePadding(transactionID)
	}
	return ""
}

// listFoldedForms returns the folded form of text and, if it differs, that of the TxId which stands for text.
func listFoldedForms(text string) []string {
	forms := []string{chain.FoldSpelling(text)}
	if shown := DeriveShownForm(text); shown != "" {
		forms = appendDistinct(forms, chain.FoldSpelling(shown))
	}
	return forms
}

// DeriveOtherForm returns the folded form of text if that has another lookup key than text, and otherwise "".
func DeriveOtherForm(text string) string {
	if _, isUETR := NormalizeIdentifier(text); !isUETR {
		if folded := chain.FoldSpelling(text); folded != text {
			return folded
		}
	}
	return ""
}

// ListStoredFoldedKeys returns the keys under which the index lists a use of texts, besides their lookup keys.
func ListStoredFoldedKeys(texts ...string) (keys []string) {
	for _, text := range texts {
		if form := DeriveOtherForm(text); form != "" {
			keys = appendDistinct(keys, foldedKeyPrefix+form)
		}
		if shown := DeriveShownForm(text); shown != "" {
			keys = appendDistinct(keys, shownKeyPrefix+shown)
		}
	}
	return keys
}

// ListFoldedKeys returns the lookup keys that find the other spellings of texts, any of which may be empty.
func (s Scheme) ListFoldedKeys(texts ...string) (keys []string) {
	for index, text := range texts {
		if text == "" || slices.Contains(texts[:index], text) {
			continue
		}
		normalized, _ := NormalizeIdentifier(text)
		if normalized != text { // The TypeScript client of release 0.4.0 derived the key of a UETR as it was written.
			keys = appendDistinct(keys, chain.DeriveKey(s.Firm, text))
		}
		if !strings.Contains(text, "-") {
			keys = appendDistinct(keys, shownKeyPrefix+chain.RemovePadding(text))
		}
		for _, form := range listFoldedForms(text) {
			keys = appendDistinct(keys, foldedKeyPrefix+form)
			if form != normalized {
				keys = appendDistinct(keys, s.DeriveLookupKey(form))
			}
			// A cancel or a program's payment has a TxId only as its blinded key, which the index cannot fold.
			if _, isUUID := chain.NormalizeUUID(form); isUUID {
				for _, spelling := range []string{form, chain.RemovePadding(text)} {
					if compact := strings.ReplaceAll(spelling, "-", ""); compact != text {
						keys = appendDistinct(keys, blindedKeyPrefix+compact)
					}
				}
			}
		}
	}
	return keys
}

// ListSpellings returns text, and those of its other spellings that systems commonly produce. Only the index finds all.
func ListSpellings(text string) []string {
	spellings := []string{text}
	for _, form := range listFoldedForms(text) {
		spellings = appendDistinct(spellings, form)
		if _, isUUID := chain.NormalizeUUID(form); isUUID {
			compact := strings.ReplaceAll(form, "-", "")
			for _, spelling := range []string{strings.ToUpper(form), compact, strings.ToUpper(compact)} {
				spellings = appendDistinct(spellings, spelling)
			}
		}
	}
	return spellings
}

// ListDatedKeys returns, if TxIds are unique per date, the lookup keys that find a cancel of a spelling of id as a
// TxId. Without a settlementDate, they cover each date that some zone has at timeMs.
func (s Scheme) ListDatedKeys(id, settlementDate string, timeMs int64) (keys []string) {
	if s.Declaration.Rules&chain.TxIDIsUniquePerDate == 0 || id == "" {
		return nil
	}
	dates := []string{settlementDate}
	if settlementDate == "" {
		dates = nil
		for dayOffset := -1; dayOffset <= 1; dayOffset++ {
			dates = append(dates, time.UnixMilli(timeMs).UTC().AddDate(0, 0, dayOffset).Format(time.DateOnly))
		}
	}
	for _, spelling := range ListSpellings(id) {
		for index := 0; index < len(dates) && len(spelling) <= iso20022.MaxReferenceLength; index++ {
			keys = append(keys, blindedKeyPrefix+formatDatedText(spelling, dates[index]))
		}
	}
	return keys
}

// DeriveReferenceKey returns the identifier that an SDK consumes for text.
func (s Scheme) DeriveReferenceKey(text string) string {
	return reference.DeriveKey(s.blinder, s.Firm, text)
}

// AddSpellings lets a payment with r, or its cancel, also consume what other spellings of its references consume, as far
// as it has room. The ledger folds only an ID, and only from protocol 6 on. It cannot fold a blinded key.
func (s Scheme) AddSpellings(payment *chain.Operation, r References) {
	if !payment.HasReferenceKey() { // It is no import's, and has the alias of an SDK.
		return
	}
	if folded := DeriveOtherForm(payment.ID); folded != "" && payment.NeedsIDAlias() {
		if key := s.DeriveReferenceKey(folded); !payment.HasIdentifier(key) {
			payment.Alias = chain.IDAlias{Key: key}
			if chain.IsDerivedKey(key) {
				payment.Alias.BlindingKeyPrefix = s.Declaration.GetBlindingKeyPrefix()
			}
		}
	}
	for _, key := range s.listUUIDKeys(r) {
		if payment.Keys[1] == "" && !payment.HasIdentifier(key) {
			payment.Keys[min(payment.Keys.CountKeys(), 1)] = key
		}
	}
}

// FormatUUIDDigits returns the 32 digits, in lower case, of the UUID that text spells, or else "".
func FormatUUIDDigits(text string) string {
	if uuid, isUUID := chain.NormalizeUUID(chain.FoldSpelling(text)); isUUID {
		return strings.ReplaceAll(uuid, "-", "")
	}
	return ""
}

// listUUIDKeys returns further keys for the references in r that spell a UUID. A TxId meets every spelling of a random
// UUID under that UUID itself. Otherwise they meet under the blinded key of their FormatUUIDDigits as a TxId. Any other
// long ID has no such key, since its TxId may also be that of a distinct ID.
func (s Scheme) listUUIDKeys(r References) (keys []string) {
	rules := s.Declaration.Rules
	if uuid := reference.ParseRandomUUID(r.TransactionID); uuid != "" &&
		rules&(chain.TxIDIsUniquePerDate|chain.TxIDMayRepeat) == 0 {
		keys = append(keys, uuid)
	}
	switch digits := FormatUUIDDigits(r.TransactionID); {
	case digits == "" || digits == r.TransactionID || rules&chain.TxIDMayRepeat != 0:
	case rules&chain.TxIDIsUniquePerDate != 0:
		keys = append(keys, s.BlindKey(s.deriveDatedKey(References{TransactionID: digits, SettlementDate: r.SettlementDate})))
	default:
		keys = append(keys, s.BlindKey(s.DeriveLookupKey(digits)))
	}
	_, isUETR := NormalizeIdentifier(r.ID)
	if digits := FormatUUIDDigits(r.ID); !isUETR && digits != "" && digits != r.ID {
		keys = append(keys, s.BlindKey(s.DeriveLookupKey(digits)))
	}
	return keys
}

// FindNamingReference returns the reference of r that a user may also send as an ID, although no identifier has its text:
// a TxId that isShared with other dates or, without a UETR, with any payment; or an EndToEndId that stands alone.
func (s Scheme) FindNamingReference(r References) (text string, isShared bool) {
	switch rules := s.Declaration.Rules; {
	case r.TransactionID != "" && (rules&chain.TxIDIsUniquePerDate != 0 || rules&chain.TxIDMayRepeat != 0 && r.HasFormKey()):
		return r.TransactionID, true
	case r.HasFormKey() && r.TransactionID == "" && rules&chain.EndToEndIDIsUnique != 0:
		return r.EndToEndID, false
	}
	return "", false
}

// DeriveEndToEndKeyOfID returns, if an EndToEndId is an identifier, the lookup key of one with the text id, or else "".
func (s Scheme) DeriveEndToEndKeyOfID(id string) string {
	if id == "" || s.Declaration.Rules&chain.EndToEndIDIsUnique == 0 {
		return ""
	}
	return s.DeriveEndToEndKey(References{EndToEndID: chain.RemovePadding(id)})
}

// DeriveSubstituteKey returns what a payment consumes in place of key, which a link has consumed before it became void.
func (s Scheme) DeriveSubstituteKey(key string) string {
	return s.BlindKey(chain.DeriveKey(s.Firm, "\x00\x00"+key))
}

// DeriveResentID returns the ID of the second attempt at the return with returnID. The index lists that link key under
// returnID, and the ledger executes it once.
func (s Scheme) DeriveResentID(returnID string) string {
	return s.BlindKey(ConvertToLinkKey(s.DeriveLookupKey(returnID)))
}

// IsStillIdentifier reports whether the declaration still selects lookupKey, which an earlier one has selected for a
// transaction, and under which the index lists a use with r.
func (s Scheme) IsStillIdentifier(lookupKey string, r References) bool {
	switch rules := s.Declaration.Rules; {
	case slices.Contains(s.ListLookupKeys(r.UETR), lookupKey):
		return true
	case lookupKey == s.DeriveEndToEndKey(r):
		return rules&chain.EndToEndIDIsUnique != 0
	case lookupKey == s.deriveDatedKey(r):
		return rules&chain.TxIDMayRepeat == 0
	default:
		return rules&(chain.TxIDIsUniquePerDate|chain.TxIDMayRepeat) == 0
	}
}
