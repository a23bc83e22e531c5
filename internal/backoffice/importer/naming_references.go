package importer

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// Under a declaration, the text by which results name a payment can be none of its identifiers. A user may still cancel
// that text, or pay it as an ID. See journal/decisions/protocol-6/shared-keys.md.

// hasConsumedText reports whether use, which the index lists under lookupKey or a folded key of the same text, has that
// text as an identifier, and not only as a TxId in its details.
func (r resolver) hasConsumedText(use *history.Use, lookupKey string) bool {
	references := identity.ReadReferences(use.ID, use.Details)
	return references.TransactionID == "" || references.ID != "" || use.ID == references.TransactionID ||
		slices.Contains(r.scheme.RecoverLookupKeys(use.ID, use.Keys), lookupKey)
}

// addNamingUses adds the uses that have an EndToEndId which stands alone as their ID, or the reverse.
func (s *useSearch) addNamingUses(references identity.References) error {
	if key := s.scheme.DeriveEndToEndKeyOfID(references.ID); key != "" {
		return s.addKeyUses([]string{key}, func(use *history.Use) bool { return !chain.IsDerivedKey(use.ID) })
	}
	text, isShared := s.scheme.FindNamingReference(references)
	if text == "" || isShared { // An ID stops a shared TxId only by addUndatedUses.
		return nil
	}
	lookupKey := s.scheme.DeriveLookupKey(text)
	return s.addKeyUses(append(s.scheme.ListFoldedKeys(text), lookupKey),
		func(use *history.Use) bool { return !s.hasConsumedText(use, lookupKey) })
}

// addNamingKey lets the new payment of i meet the alias of an ID with the text that names it, if it has room. It omits
// the key if an earlier use has consumed that, which the search has then found to be another payment.
func (v *fileValidator) addNamingKey(i *instruction, index *history.Index) error {
	text, isShared := v.scheme.FindNamingReference(i.references)
	_, isGenerated := chain.ParseGeneratedID(text)
	digits := identity.FormatUUIDDigits(text)
	if text == "" || isGenerated || digits != "" && digits != text || i.identifiers.Keys[1] != "" || i.original != nil ||
		isShared && !v.protocol.FoldsIDs {
		return nil
	}
	r, lookupKey := resolver{index, v.scheme}, v.scheme.DeriveLookupKey(text)
	for _, key := range append(v.scheme.ListFoldedKeys(text), lookupKey) {
		uses, err := index.FindSchemeUses(v.scheme, key)
		if err != nil || slices.ContainsFunc(uses, func(use *history.Use) bool { return r.hasConsumedText(use, lookupKey) }) {
			return err
		}
	}
	if i.identifiers.Keys[1] = v.scheme.DeriveReferenceKey(text); isShared {
		i.identifiers.Keys[1] = chain.FormatSharedKey(i.identifiers.Keys[1])
	}
	return nil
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
