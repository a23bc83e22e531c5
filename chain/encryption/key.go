// Package encryption encrypts payment details for a payer and a payee. The two share one X25519
// agreement per pair of keys, so a payment costs only symmetric operations. Encryption is
// deterministic, so a retry has the same bytes. docs/formats.md specifies the construction.
package encryption

import (
	"crypto/ecdh"
	"crypto/rand"
	"crypto/sha512"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/wickerline/wickerline/chain"
)

// PrivateKey is an X25519 private key: an *ecdh.PrivateKey, or a key in a hardware module.
type PrivateKey = ecdh.KeyExchanger

// GenerateKey returns a new random key.
func GenerateKey() (*ecdh.PrivateKey, error) { return ecdh.X25519().GenerateKey(rand.Reader) }

// ConvertPrivateKey returns the X25519 form of a payment key.
func ConvertPrivateKey(paymentKey *chain.PrivateKey) (*ecdh.PrivateKey, error) {
	seed := paymentKey.GetSeed()
	digest := sha512.Sum512(seed[:]) // RFC 8032, section 5.1.5; X25519 clamps the scalar alike.
	return ecdh.X25519().NewPrivateKey(digest[:32])
}

// ConvertPublicKey returns the X25519 form of a payment key, by the map of RFC 7748, section 4.1.
func ConvertPublicKey(paymentKey chain.PublicKey) (chain.EncryptionKey, error) {
	point, err := new(edwards25519.Point).SetBytes(paymentKey[:])
	if err != nil {
		return chain.EncryptionKey{}, fmt.Errorf("payment key %s is not a curve point: %w", paymentKey, err)
	}
	return chain.EncryptionKey(point.BytesMontgomery()), nil
}

// GetPublicKey returns the public key of an X25519 key.
func GetPublicKey(key PrivateKey) chain.EncryptionKey {
	return chain.EncryptionKey(key.PublicKey().Bytes())
}
