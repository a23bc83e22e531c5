// Package identity derives the identifiers of a payment from its references and its firm's declaration. The importer
// and the index share it.
package identity

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// Digest is a 64-bit FNV-1a hash. It compares a firm's own payments, so it need not resist forgery. 0 means absent.
// Indexes and the journals of earlier releases store digests, so their computation is part of those formats.
type Digest uint64

const emptyDigest Digest = 14695981039346656037

// HashTexts returns the digest of a list of texts.
func HashTexts(texts ...string) Digest { return emptyDigest.addTexts(texts...) }

func (d Digest) addTexts(texts ...string) Digest {
	const prime = 1099511628211
	for _, text := range texts {
		for index := range len(text) {
			d = (d ^ Digest(text[index])) * prime
		}
		d = (d ^ 0xff) * prime // No UTF-8 text has this byte.
	}
	return d
}

// GetEntryTerms returns the terms of the transfer, hold or return behind an entry.
func GetEntryTerms(entry *chain.Entry) chain.Terms {
	amount := entry.Amount + entry.HeldAmount
	if entry.Cursor.Side == chain.SideDebit {
		return chain.Terms{Debit: entry.Account, Credit: entry.Counterparty, Currency: entry.Currency, Amount: -amount}
	}
	return chain.Terms{Debit: entry.Counterparty, Credit: entry.Account, Currency: entry.Currency, Amount: amount}
}

const uuidVersionIndex = 14

// NormalizeIdentifier puts a version 4 UUID in lower case. Unlike any other identifier, it is never reused.
func NormalizeIdentifier(identifier string) (normalized string, isUETR bool) {
	if iso20022.IsUETR(identifier) {
		return identifier, true
	} else if len(identifier) == chain.MaxIDLength && identifier[uuidVersionIndex] == '4' {
		if lower := strings.ToLower(identifier); iso20022.IsUETR(lower) {
			return lower, true
		}
	}
	return identifier, false
}

// CopyMemoPrefix precedes the UETR in the public memo of a copy, which has no details and the ID of a paid payment.
const CopyMemoPrefix = "wickerline copy with UETR "

// ParseCopyMemo returns the UETR in the memo of a copy, or "" for any other memo.
func ParseCopyMemo(memo string) (uetr string) {
	if text, isCopy := strings.CutPrefix(memo, CopyMemoPrefix); isCopy && iso20022.IsUETR(text) {
		return text
	}
	return ""
}

// DeriveReferences returns the UETR or the TxId that stands for the ID of a payment in ISO 20022. Any other ID of 36
// characters, such as a version 7 UUID, fits a TxId without its hyphens; if it has none, both results are empty.
func DeriveReferences(id string) (uetr, transactionID string) {
	if normalized, isUETR := NormalizeIdentifier(id); isUETR {
		return normalized, ""
	}
	if len(id) > iso20022.MaxReferenceLength {
		id = strings.ReplaceAll(id, "-", "")
	}
	if len(id) > iso20022.MaxReferenceLength {
		return "", ""
	}
	return "", id
}

// ListIdentifiers returns id and, where they differ from it, the texts at paths in details, which may be nil.
func ListIdentifiers(id string, details *chain.Details, paths ...string) []string {
	identifiers := []string{id}
	for _, path := range paths {
		text := details.GetText(path)
		if text != "" && !iso20022.IsPlaceholder(text) && !slices.Contains(identifiers, text) {
			identifiers = append(identifiers, text)
		}
	}
	return identifiers
}

const (
	derivedIDPrefix = "return-"
	derivedIDBytes  = 14
)

// DeriveReturnID returns the ID of a return without RtrId, which is also the second identifier of every other return
// of that amount and original.
func DeriveReturnID(originalPayer, originalID string, amount int64) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s\x00%s\x00%d", originalPayer, originalID, amount))
	return fmt.Sprintf("%s%x", derivedIDPrefix, digest[:derivedIDBytes])
}

// IsDerivedReturnID reports whether id has the form of DeriveReturnID.
func IsDerivedReturnID(id string) bool {
	return len(id) == len(derivedIDPrefix)+2*derivedIDBytes && strings.HasPrefix(id, derivedIDPrefix)
}
