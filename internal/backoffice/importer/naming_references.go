package importer

import (
	"cmp"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// Under a declaration, the text by which results name a payment can be none of its identifiers. A user may still cancel
// that text, or pay it as an ID. See journal/decisions/protocol-6/shared-keys.md.

// hasConsumedText reports whether use, which the index lists under a spelling of text, has that spelling as an identifier,
// and not only as a TxId in its details.
func (r resolver) hasConsumedText(use *history.Use, text string) bool {
	references := identity.ReadReferences(use.ID, use.Details)
	if references.TransactionID == "" || references.ID != "" {
		return true
	}
	spellings := r.scheme.ListLookupKeys(text, chain.FoldSpelling(text))
	if chain.FoldSpelling(references.TransactionID) == chain.FoldSpelling(text) {
		spellings = append(spellings, r.scheme.DeriveLookupKey(references.TransactionID))
	}
	return slices.ContainsFunc(r.scheme.RecoverLookupKeys(use.ID, use.Keys),
		func(key string) bool { return slices.Contains(spellings, key) })
}

// addNamingUses adds the uses that have an EndToEndId which stands alone as their ID, or the reverse.
func (s *useSearch) addNamingUses(references identity.References) error {
	if key := s.scheme.DeriveEndToEndKeyOfID(references.ID); key != "" {
		return s.addKeyUses([]string{key}, func(use *history.Use) bool { return !use.IsNamedByEndToEndID(s.scheme, key) })
	}
	text, isShared := s.scheme.FindNamingReference(references)
	if text == "" || isShared { // An ID stops a shared TxId only by addUndatedUses.
		return nil
	}
	return s.addKeyUses(append(s.scheme.ListFoldedKeys(text), s.scheme.DeriveLookupKey(text)),
		func(use *history.Use) bool {
			return !s.hasConsumedText(use, text) && !s.hasDatedText(use, text, references.SettlementDate)
		})
}

// hasDatedText reports whether a spelling of text identifies use as its TxId of settlementDate, which may be empty.
func (r resolver) hasDatedText(use *history.Use, text, settlementDate string) bool {
	earlier := identity.ReadReferences(use.ID, use.Details)
	return r.scheme.Declaration.Rules&chain.TxIDIsUniquePerDate != 0 && earlier.SettlementDate != "" &&
		!areDifferent(earlier.SettlementDate, settlementDate) &&
		chain.FoldSpelling(earlier.TransactionID) == chain.FoldSpelling(text)
}

// addNamingKey lets the new payment of i meet the alias of an ID with the text that names it, if it has room. It omits
// the key if an earlier use has consumed that, which the search has then found to be another payment.
func (v *fileValidator) addNamingKey(i *instruction, index *history.Index) error {
	text, isShared := v.scheme.FindNamingReference(i.references)
	_, isGenerated := chain.ParseGeneratedID(text)
	digits := identity.FormatUUIDDigits(text)
	if !isShared { // Every spelling meets these digits. A dated TxId needs the room for the dated key of its digits.
		text = cmp.Or(digits, text)
	}
	keys := &i.identifiers.Keys
	hasRoom := keys[1] == "" || keys[0] == i.identifiers.ID // A key that repeats the ID adds no identifier.
	if text == "" || isGenerated || digits != "" && digits != text || !hasRoom || i.original != nil ||
		isShared && !v.protocol.FoldsIDs {
		return nil
	}
	if isFree, err := (resolver{index, v.scheme}).isNamingKeyFree(text); !isFree || err != nil {
		return err
	}
	namingKey := v.scheme.DeriveReferenceKey(text)
	if isShared {
		namingKey = chain.FormatSharedKey(namingKey)
	}
	*keys = chain.IdempotencyKeys{cmp.Or(keys[1], keys[0]), namingKey}
	return nil
}

// maxRepeatedTextUses bounds the uses that isNamingKeyFree reads under one key if TxIds may repeat without a limit.
const maxRepeatedTextUses = 8

// isNamingKeyFree reports whether no use has consumed text. A payment that has executed with the shared key shows that no
// earlier use has. A TxId that has often been repeated without that key names no single payment, and needs none.
func (r resolver) isNamingKeyFree(text string) (isFree bool, err error) {
	mayRepeat := r.scheme.Declaration.Rules&chain.TxIDMayRepeat != 0
	sharedKey := chain.FormatSharedKey(r.scheme.BlindKey(r.scheme.DeriveLookupKey(chain.RemovePadding(text))))
	for _, lookupKey := range append(r.scheme.ListFoldedKeys(text), r.scheme.DeriveLookupKey(text)) {
		for _, key := range r.scheme.ListIndexKeys(lookupKey) {
			useCount := 0
			isFree = true
			err = history.ReadLatestUses(&r.index.Lookups, key, func(use *history.Use) bool {
				if use.Keys.Contains(sharedKey) && !use.MayBeBinding() {
					return false
				}
				useCount++
				isFree = !r.hasConsumedText(use, text) && (!mayRepeat || useCount < maxRepeatedTextUses)
				return isFree
			})
			if !isFree || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// removeExcludedSharedKeys removes each shared key that the naming key of another of instructions would exclude. A file
// that has both states that they are distinct payments.
func removeExcludedSharedKeys(instructions []*instruction) {
	isStated := map[string]bool{}
	for _, i := range instructions {
		if key := i.identifiers.Keys[1]; i.references.TransactionID == "" && chain.IsDerivedKey(key) {
			isStated[key] = true
		}
	}
	for _, i := range instructions {
		if key := i.identifiers.Keys[1]; chain.IsSharedKey(key) && isStated[chain.ParseSharedKey(key)] {
			i.identifiers.Keys[1] = ""
		}
	}
}

// removeRepeatedSharedKeys leaves each shared key in only one of instructions, since a valid group has no identifier twice.
func removeRepeatedSharedKeys(instructions []*instruction) {
	isSeen := map[string]bool{}
	for _, i := range instructions {
		if key := i.identifiers.Keys[1]; isSeen[key] {
			i.identifiers.Keys[1] = ""
		} else if chain.IsSharedKey(key) {
			isSeen[key] = true
		}
	}
}
