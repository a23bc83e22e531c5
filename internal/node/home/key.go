package home

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/keyfile"
)

// WriteKey creates path as a PKCS#8 PEM file that only its owner can read. It never replaces a file.
func WriteKey(path string, key *chain.PrivateKey) error {
	data, err := keyfile.Encode(key)
	if err != nil {
		return err
	}
	return createFile(path, data, 0o600)
}

// ReadKey reads an Ed25519 key from a PKCS#8 PEM file. It refuses a file that other users can access.
func ReadKey(path string) (*chain.PrivateKey, error) { return keyfile.Read(path) }
