// Package keyfile reads the PKCS#8 PEM files that hold Ed25519 keys, for validators and clients alike.
package keyfile

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/strict"
)

const pemType = "PRIVATE KEY"

// Encode returns the contents of a key file.
func Encode(key *chain.PrivateKey) ([]byte, error) {
	seed := key.GetSeed()
	encoded, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	return pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: encoded}), err
}

// Parse returns the key in the contents of a key file.
func Parse(data []byte) (*chain.PrivateKey, error) {
	block, rest := pem.Decode(strict.DecodeText(data))
	if block == nil || block.Type != pemType {
		return nil, fmt.Errorf("holds no PEM block of type %q", pemType)
	}
	if second, _ := pem.Decode(rest); second != nil && second.Type == pemType {
		return nil, errors.New("holds more than one private key")
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("is not PKCS#8: %w", err)
	}
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("holds a %T; expected an Ed25519 key", parsed)
	}
	return chain.NewPrivateKey([ed25519.SeedSize]byte(key.Seed())), nil
}

// ReadSecret returns the contents of the file at path, which its errors call description. The file's group may read
// it, as in a container's secret volume. Any other access by another user is refused, except on Windows, where the mode
// does not show it.
func ReadSecret(description, path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", description, err)
	}
	if mode := info.Mode().Perm(); mode&0o037 != 0 && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("%s %s has mode %04o, so other users can access it; run: chmod 600 %s "+
			"(or 440 for its group)", description, path, mode, path)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", description, err)
	}
	return data, nil
}

// Read returns the key in the file at path, with the checks of ReadSecret.
func Read(path string) (*chain.PrivateKey, error) {
	data, err := ReadSecret("key file", path)
	if err != nil {
		return nil, err
	}
	key, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("key file %s %w", path, err)
	}
	return key, nil
}

// GetEncryptionKeyPath returns the path of the encryption key that "wickerline init" generates beside a payment key.
func GetEncryptionKeyPath(paymentKeyPath string) string {
	return strings.TrimSuffix(paymentKeyPath, ".key") + "-encryption.key"
}

// FindEncryptionKey returns the key at GetEncryptionKeyPath, or nil if there is no such file.
func FindEncryptionKey(paymentKeyPath string) (*chain.PrivateKey, error) {
	key, err := Read(GetEncryptionKeyPath(paymentKeyPath))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return key, err
}
