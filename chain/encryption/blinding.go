package encryption

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

const (
	tagBlindingKey   = "wickerline/5/key-blinding"
	blindingKeyBytes = 32
	// A blinded identifier is a prefix of three characters, a hyphen, and one cipher block in hexadecimal digits.
	blindedPrefixLength = len("key-")
)

// ErrNoBlindingKey means that a Keyring lacks the private key of a firm's chain.Declaration.
var ErrNoBlindingKey = errors.New("no configured key is the blinding key of the firm's declaration")

// Blinder permutes the results of chain.DeriveKey under a firm's secret, so that other members cannot confirm a guess
// at a reference. It is safe for concurrent use. A nil Blinder changes nothing. See journal/bugs/payments/private-txid.md.
type Blinder struct{ block cipher.Block }

// NewBlinder returns the Blinder for the BlindingKey of a declaration.
func (k *Keyring) NewBlinder(blindingKey chain.PublicKey) (*Blinder, error) {
	publicKey, err := ConvertPublicKey(blindingKey)
	if err != nil {
		return nil, err
	}
	index := slices.Index(k.publicKeys, publicKey)
	if index < 0 {
		return nil, fmt.Errorf("%w: add the file of key %s to encryption_key_files or, if it is lost, declare the "+
			"firm's identifiers again", ErrNoBlindingKey, blindingKey)
	}
	return k.deriveBlinder(index)
}

// ListBlinders returns the Blinder of each key, any of which may have been that of an earlier declaration.
func (k *Keyring) ListBlinders() (blinders []*Blinder, err error) {
	blinders = make([]*Blinder, len(k.keys))
	for index := 0; index < len(blinders) && err == nil; index++ {
		blinders[index], err = k.deriveBlinder(index)
	}
	return blinders, err
}

func (k *Keyring) deriveBlinder(index int) (*Blinder, error) {
	secret, err := hkdf.Key(sha256.New, k.keys[index].Bytes(), k.chainID[:], tagBlindingKey, blindingKeyBytes)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(secret)
	if err != nil {
		return nil, err
	}
	return &Blinder{block}, nil
}

// BlindKey returns the form of a derived key that goes into an operation. The caller passes no other identifier.
func (b *Blinder) BlindKey(key string) string { return b.permuteKey(key, cipher.Block.Encrypt) }

// UnblindKey is the inverse of BlindKey.
func (b *Blinder) UnblindKey(key string) string { return b.permuteKey(key, cipher.Block.Decrypt) }

// permuteKey keeps the prefix of key, and returns key unchanged unless it has the form of chain.DeriveKey.
func (b *Blinder) permuteKey(key string, permute func(block cipher.Block, output, input []byte)) string {
	if b == nil || len(key) != blindedPrefixLength+2*aes.BlockSize || key[blindedPrefixLength-1] != '-' {
		return key
	}
	prefix, digits := key[:blindedPrefixLength], key[blindedPrefixLength:]
	value, err := hex.DecodeString(digits)
	if err != nil || digits != strings.ToLower(digits) {
		return key
	}
	permute(b.block, value, value)
	return prefix + hex.EncodeToString(value)
}
