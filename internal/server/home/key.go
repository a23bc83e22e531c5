package home

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/wickerline/wickerline/chain"
)

const pemKeyType = "PRIVATE KEY"

// WriteKey creates path as a PKCS#8 PEM file that only its owner can read. It never replaces a file.
func WriteKey(path string, key *chain.PrivateKey) error {
	seed := key.GetSeed()
	encoded, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	if err != nil {
		return err
	}
	return createFile(path, pem.EncodeToMemory(&pem.Block{Type: pemKeyType, Bytes: encoded}), 0o600)
}

// ReadKey reads an Ed25519 key from a PKCS#8 PEM file. It refuses a file that other users can access.
func ReadKey(path string) (*chain.PrivateKey, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("key file %s has mode %04o, so other users can access it; run: chmod 600 %s", path, mode, path)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key file: %w", err)
	}
	block, _ := pem.Decode(data)
	if block == nil || block.Type != pemKeyType {
		return nil, fmt.Errorf("key file %s holds no PEM block of type %q", path, pemKeyType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("key file %s holds a %T; expected an Ed25519 key", path, parsed)
	}
	return chain.NewPrivateKey([ed25519.SeedSize]byte(key.Seed())), nil
}
