package chain

import (
	"cmp"
	"errors"
	"slices"
	"strings"
)

const compactUUIDLength = 32

// RemovePadding returns text without leading and trailing spaces, as a payment file has it, unless it has only spaces.
func RemovePadding(text string) string { return cmp.Or(strings.Trim(text, " "), text) }

// FoldSpelling returns the form that all spellings of text share: it has no padding, and 32 hexadecimal digits become a
// UUID with hyphens, in lower case.
func FoldSpelling(text string) string {
	text = RemovePadding(text)
	candidate := text
	if len(text) == compactUUIDLength {
		candidate = text[:8] + "-" + text[8:12] + "-" + text[12:16] + "-" + text[16:20] + "-" + text[20:]
	}
	if uuid, isUUID := NormalizeUUID(candidate); isUUID {
		return uuid
	}
	return text
}

// FoldedID is the identifier that the ledger derives from the ID of a payment or a cancel, from protocol 6 on. No
// encoding has it, so it changes neither a digest nor what an earlier client can decode.
type FoldedID struct {
	// Text is empty if the operation has no such identifier, or states it itself.
	Text string
	// IsShared means that Text is a long ID without its hyphens, as statements show it. Distinct IDs can have the same.
	IsShared bool
}

// DeriveFoldedID returns the FoldSpelling of the operation's ID if that differs from the ID, and otherwise the TxId that
// stands for an ID of MaxIDLength characters.
func DeriveFoldedID(o *Operation) FoldedID {
	if !o.NeedsIDAlias() {
		return FoldedID{}
	}
	folded := FoldedID{Text: FoldSpelling(o.ID)}
	if folded.Text == o.ID && len(o.ID) == MaxIDLength {
		folded = FoldedID{Text: RemovePadding(strings.ReplaceAll(o.ID, "-", "")), IsShared: true}
	}
	isStated := func(payment Operation) bool { return payment.HasIdentifier(folded.Text) }
	if folded.Text == "" || o.HasIdentifier(folded.Text) || isGeneratedID(folded.Text) ||
		slices.ContainsFunc(o.ListLegs(), isStated) {
		return FoldedID{}
	}
	return folded
}

// sharedKeyPrefix replaces DerivedKeyPrefix in the shared form of a derived key. From protocol 6 on, the ledger takes that
// form for the derived key itself, and shares it like the FoldedID of a long ID.
const sharedKeyPrefix = "wl~-"

// FormatSharedKey returns the shared form of derivedKey.
func FormatSharedKey(derivedKey string) string {
	return sharedKeyPrefix + derivedKey[len(DerivedKeyPrefix):]
}

// IsSharedKey reports whether key has the form of a result of FormatSharedKey.
func IsSharedKey(key string) bool { return hasKeyForm(key, sharedKeyPrefix) }

// ParseSharedKey is the inverse of FormatSharedKey.
func ParseSharedKey(sharedKey string) string {
	return DerivedKeyPrefix + sharedKey[len(sharedKeyPrefix):]
}

// hasFoldedID reports whether id is the operation's FoldedID, and stands for no other ID.
func hasFoldedID(o *Operation, id string) bool {
	return id != "" && DeriveFoldedID(o) == FoldedID{Text: id}
}

// consumesIdentifier reports whether a lookup of id can lead to the operation under protocol.
func consumesIdentifier(protocol Protocol, o *Operation, id string) bool {
	return o.HasIdentifier(id) || protocol.FoldsIDs && hasFoldedID(o, id)
}

// ErrUnprovenSpelling means that a receipt is that of another spelling of the requested ID, and does not prove that its
// operation has consumed that ID. A correct validator can send it, since no receipt shows an alias or a binding.
var ErrUnprovenSpelling = errors.New("the receipt is that of another spelling of the ID, which may have its own outcome")

// isUnprovenSpelling reports whether receipt has signer's id only as a FoldedID that another operation may have
// consumed: protocol folds no IDs, or the receipt is a repeat whose match index can be that of id.
func isUnprovenSpelling(protocol Protocol, signer, id string, receipt *Receipt) bool {
	operation, found := receipt.FindOperation(signer, id)
	if !found || !hasFoldedID(&operation, id) || receipt.Operation.HasIdentifier(id) {
		return false
	}
	result := receipt.Result
	mayHaveMatched := result.MatchIndex == 0 || result.MatchIndex == MatchIndexAlias && isLowerCaseUUID(id)
	return !protocol.FoldsIDs || result.IsRepeat() && mayHaveMatched
}
