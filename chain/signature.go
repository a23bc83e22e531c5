package chain

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/wickerline/wickerline/internal/crypto/ed25519batch"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// PublicKey is an Ed25519 public key.
type PublicKey [ed25519.PublicKeySize]byte

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText returns the hexadecimal form.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText parses the hexadecimal form.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex("public key", k[:], text) }

// smallOrderCoordinates are the encoded y coordinates of the points of order 1, 2, 4 and 8,
// including the non-canonical p and p+1.
var smallOrderCoordinates = func() (coordinates [7]PublicKey) {
	for index, text := range [len(coordinates)]string{
		"0000000000000000000000000000000000000000000000000000000000000000",
		"0100000000000000000000000000000000000000000000000000000000000000",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		_, _ = hex.Decode(coordinates[index][:], []byte(text)) // The constants are hexadecimal.
	}
	return coordinates
}()

// Validate refuses a key of small order, such as the zero value of an omitted field. Under ZIP-215
// anybody can sign for such a key, so it must never be registered for a validator or a signer.
func (k PublicKey) Validate() error {
	coordinate := k
	coordinate[len(k)-1] &= 0x7f
	if slices.Contains(smallOrderCoordinates[:], coordinate) {
		return fmt.Errorf("public key %s is missing or has small order", k)
	}
	return nil
}

// EncodeTo appends the 32 bytes.
func (k PublicKey) EncodeTo(w *codec.Writer) { w.PutFixed(k[:]) }

// ReadPublicKey decodes a PublicKey.
func ReadPublicKey(r *codec.Reader) (key PublicKey) {
	r.ReadInto(key[:])
	return key
}

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// MarshalText returns the hexadecimal form.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText parses the hexadecimal form.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex("signature", s[:], text) }

// ReadSignature decodes a Signature.
func ReadSignature(r *codec.Reader) (signature Signature) {
	r.ReadInto(signature[:])
	return signature
}

// SigningKey signs messages deterministically. PrivateKey is the production implementation.
type SigningKey interface {
	GetPublicKey() PublicKey
	Sign(message []byte) Signature
}

// PrivateKey is an Ed25519 private key. Formatting it prints only the public key.
type PrivateKey struct {
	key ed25519.PrivateKey
}

// GeneratePrivateKey returns a new random key.
func GeneratePrivateKey() *PrivateKey {
	var seed [ed25519.SeedSize]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return NewPrivateKey(seed)
}

// NewPrivateKey derives the key from an RFC 8032 seed.
func NewPrivateKey(seed [ed25519.SeedSize]byte) *PrivateKey {
	return &PrivateKey{key: ed25519.NewKeyFromSeed(seed[:])}
}

// GetSeed returns the secret RFC 8032 seed.
func (k *PrivateKey) GetSeed() [ed25519.SeedSize]byte { return [ed25519.SeedSize]byte(k.key) }

// GetPublicKey returns the matching public key.
func (k *PrivateKey) GetPublicKey() PublicKey { return PublicKey(k.key[ed25519.SeedSize:]) }

// Sign returns the RFC 8032 signature of message.
func (k *PrivateKey) Sign(message []byte) Signature { return Signature(ed25519.Sign(k.key, message)) }

func (k PrivateKey) String() string { return "private key of " + k.GetPublicKey().String() }

// Format prints String for every verb; %#v and %d would otherwise print the seed.
func (k PrivateKey) Format(state fmt.State, _ rune) { _, _ = fmt.Fprint(state, k.String()) }

// SignatureCheck is one signature to verify.
type SignatureCheck struct {
	Key       PublicKey
	Message   []byte
	Signature Signature
}

// Verifier verifies signatures. Ed25519Verifier is the production implementation.
type Verifier interface {
	// VerifyEach returns the validity of each check.
	VerifyEach(checks []SignatureCheck) []bool
}

// VerifyAll reports whether every check is valid.
func VerifyAll(verifier Verifier, checks ...SignatureCheck) bool {
	return !slices.Contains(verifier.VerifyEach(checks), false)
}

// VerifyAllInOnePass is VerifyAll for checks that a quota charges equally whether or not they are valid.
func VerifyAllInOnePass(verifier Verifier, checks ...SignatureCheck) bool {
	if batchVerifier, hasMethod := verifier.(interface{ VerifyBatch([]SignatureCheck) bool }); hasMethod {
		return batchVerifier.VerifyBatch(checks)
	}
	return VerifyAll(verifier, checks...)
}

// maxExpandedKeys bounds the key cache of an Ed25519Verifier; an entry takes about 1.5 KB.
const maxExpandedKeys = 4096

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Ed25519Verifier applies the ZIP-215 rules, under which single and batch verification agree. The
// zero value is ready for use and safe for concurrent use.
type Ed25519Verifier struct {
	batches      ed25519batch.Verifier
	mutex        sync.Mutex
	expandedKeys map[PublicKey]*ed25519.ExpandedPublicKey
}

// VerifyEach implements Verifier.
func (v *Ed25519Verifier) VerifyEach(checks []SignatureCheck) []bool {
	if len(checks) == 0 {
		return nil
	}
	// The vector code is faster for one signature too, since the batches keep it in the CPU cache.
	isBatched := len(checks) > 1 || ed25519batch.IsVectorized()
	if isBatched && v.batches.ConfirmAll(len(checks), func(index int) ed25519batch.Check {
		check := &checks[index]
		return ed25519batch.Check{
			Key: (*[32]byte)(&check.Key), Message: check.Message, Signature: (*[64]byte)(&check.Signature),
		}
	}) {
		return slices.Repeat([]bool{true}, len(checks))
	}
	if len(checks) == 1 {
		return []bool{v.VerifyBatch(checks)}
	}
	_, validity := v.buildBatch(checks).Verify(nil)
	return validity
}

// VerifyBatch reports whether every check is valid, in one pass of the general library. VerifyEach is faster for
// valid checks, but takes up to three passes if one is invalid.
func (v *Ed25519Verifier) VerifyBatch(checks []SignatureCheck) bool {
	if len(checks) == 1 {
		check := &checks[0]
		key := v.expandKey(check.Key)
		return key != nil && ed25519.VerifyExpandedWithOptions(key, check.Message, check.Signature[:], zip215Options)
	}
	return len(checks) == 0 || v.buildBatch(checks).VerifyBatchOnly(nil)
}

func (v *Ed25519Verifier) buildBatch(checks []SignatureCheck) *ed25519.BatchVerifier {
	batch := ed25519.NewBatchVerifierWithCapacity(len(checks))
	for index := range checks {
		check := &checks[index]
		batch.AddExpandedWithOptions(v.expandKey(check.Key), check.Message, check.Signature[:], zip215Options)
	}
	return batch
}

// expandKey returns nil if key is not a curve point.
func (v *Ed25519Verifier) expandKey(key PublicKey) *ed25519.ExpandedPublicKey {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if expanded, found := v.expandedKeys[key]; found {
		return expanded
	}
	expanded, err := ed25519.NewExpandedPublicKey(slices.Clone(key[:]))
	if err != nil {
		return nil
	}
	if v.expandedKeys == nil || len(v.expandedKeys) >= maxExpandedKeys {
		v.expandedKeys = make(map[PublicKey]*ed25519.ExpandedPublicKey)
	}
	v.expandedKeys[key] = expanded
	return expanded
}
