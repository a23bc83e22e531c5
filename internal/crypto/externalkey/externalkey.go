// Package externalkey adapts an Ed25519 crypto.Signer, whose signing can block or fail, to the chain's types.
package externalkey

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"

	"github.com/wickerline/wickerline/chain"
)

// GetPublicKey returns the public key of signer, which must be an Ed25519 key.
func GetPublicKey(signer crypto.Signer) chain.PublicKey {
	return chain.PublicKey(signer.Public().(ed25519.PublicKey))
}

// SignMessage returns the signature of signer. It verifies one that was not made in this process.
func SignMessage(signer crypto.Signer, message []byte) (chain.Signature, error) {
	data, err := signer.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return chain.Signature{}, err
	}
	_, isLocal := signer.(ed25519.PrivateKey)
	if !isLocal && !ed25519.Verify(signer.Public().(ed25519.PublicKey), message, data) {
		return chain.Signature{}, errors.New("its signature does not match its public key")
	}
	return chain.Signature(data), nil
}

// Attempt collects the failures of the keys that Wrap returns. A result that was built with them is valid only if
// Err is nil afterwards. It is not safe for concurrent use.
type Attempt struct{ Err error }

// Wrap returns signer as a chain.SigningKey.
func (a *Attempt) Wrap(signer crypto.Signer) chain.SigningKey { return wrappedKey{a, signer} }

type wrappedKey struct {
	attempt *Attempt
	signer  crypto.Signer
}

func (k wrappedKey) GetPublicKey() chain.PublicKey { return GetPublicKey(k.signer) }

func (k wrappedKey) Sign(message []byte) chain.Signature {
	signature, err := SignMessage(k.signer, message)
	k.attempt.Err = cmp.Or(k.attempt.Err, err)
	return signature
}
