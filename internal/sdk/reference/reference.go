// Package reference turns the text of a payment's reference into the identifier that the ledger compares. The Go SDK,
// the commands and the importer share it, and the TypeScript client passes the same vectors.
package reference

import (
	"cmp"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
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
	if uuid, isUUID := chain.NormalizeUUID(candidate); isUUID {
		return uuid
	}
	return text
}

// DeriveKey returns the identifier that every interface consumes for payer's reference text. A UUID with hyphens cannot
// be guessed, and is its own key in lower case. One without hyphens may be a private TxId, so it is blinded as written.
func DeriveKey(blinder *encryption.Blinder, payer, text string) string {
	text = RemovePadding(text)
	if uuid, isUUID := chain.NormalizeUUID(text); isUUID {
		return uuid
	}
	return blinder.BlindKey(chain.DeriveKey(payer, text))
}

// IsKey reports whether an SDK or an import, of this release or of 0.4.0, derives key from payer's reference text.
func IsKey(blinder *encryption.Blinder, payer, text, key string) bool {
	return key == DeriveKey(blinder, payer, text) || key == DeriveKey(blinder, payer, FoldSpelling(text)) ||
		key == blinder.BlindKey(chain.DeriveKey(payer, text))
}
