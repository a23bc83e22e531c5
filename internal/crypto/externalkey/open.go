package externalkey

import (
	"crypto"
	"crypto/ed25519"

	"github.com/wickerline/wickerline/internal/crypto/keyfile"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
)

// Open returns the key that reference names: a key file, or a PKCS#11 URI.
func Open(reference string) (crypto.Signer, error) {
	if pkcs11.IsURI(reference) {
		key, err := pkcs11.Open(reference)
		if err != nil {
			return nil, err
		}
		return key, nil
	}
	key, err := keyfile.Read(reference)
	if err != nil {
		return nil, err
	}
	seed := key.GetSeed()
	return ed25519.NewKeyFromSeed(seed[:]), nil
}
