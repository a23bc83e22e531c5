package chain

import (
	"bytes"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// RandomizedKey is a SigningKey whose signature, and with it the ID of a batch, differs for each Entropy. The nonce
// still depends on the key and the message, so a weak or repeated Entropy does not disclose the key.
type RandomizedKey struct {
	*PrivateKey
	Entropy [32]byte
}

// Sign returns a signature that every Ed25519 verifier accepts.
func (k RandomizedKey) Sign(message []byte) Signature {
	// The options are valid, and Entropy has the length that they need.
	signature, _ := k.key.Sign(bytes.NewReader(k.Entropy[:]), message, &ed25519.Options{AddedRandomness: true})
	return Signature(signature)
}
