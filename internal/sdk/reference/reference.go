// Package reference turns the text of a payment's reference into the identifier that the ledger compares. The Go SDK,
// the commands and the importer share it, and the TypeScript client passes the same vectors.
package reference

import (
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
)

// DeriveKey returns the identifier that every interface consumes for payer's reference text. A UUID with hyphens cannot
// be guessed, and is its own key in lower case. One without hyphens may be a private TxId, so it is blinded as written.
func DeriveKey(blinder *encryption.Blinder, payer, text string) string {
	text = chain.RemovePadding(text)
	if uuid, isUUID := chain.NormalizeUUID(text); isUUID {
		return uuid
	}
	return blinder.BlindKey(chain.DeriveKey(payer, text))
}

// IsKey reports whether an SDK or an import, of this release or of 0.4.0, derives key as the alias of payer's ID text.
// It omits the chain.FoldedID, which a receipt shows.
func IsKey(blinder *encryption.Blinder, payer, text, key string) bool {
	return key == DeriveKey(blinder, payer, text) || key == blinder.BlindKey(chain.DeriveKey(payer, text))
}

// ParseRandomUUID returns, in lower case and with hyphens, the UUID of version 4 or 7 that text spells, or else "". It
// states nothing about a customer, so it needs no blinding. 32 decimal digits are more likely a number, and are none.
func ParseRandomUUID(text string) string {
	const versionIndex, variantIndex = 14, 19
	uuid, isUUID := chain.NormalizeUUID(chain.FoldSpelling(text))
	if isUUID && strings.IndexByte("47", uuid[versionIndex]) >= 0 && strings.IndexByte("89ab", uuid[variantIndex]) >= 0 &&
		strings.ContainsAny(uuid, "abcdef") {
		return uuid
	}
	return ""
}
