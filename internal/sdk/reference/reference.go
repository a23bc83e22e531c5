// Package reference turns the text of a payment's reference into the identifier that the ledger compares. The Go SDK,
// the commands and the importer share it, and the TypeScript client passes the same vectors.
package reference

import (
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
