package client

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
	"github.com/wickerline/wickerline/internal/crypto/keyfile"
	"github.com/wickerline/wickerline/internal/crypto/pkcs11"
)

// ReadKey reads a private key file, which other users must not be able to read.
func ReadKey(path string) (*PrivateKey, error) { return keyfile.Read(path) }

// ParseKey returns the key in the contents of a key file (PKCS#8 in PEM), for example from a secret store.
func ParseKey(data []byte) (*PrivateKey, error) {
	key, err := keyfile.Parse(data)
	if err != nil {
		return nil, fmt.Errorf("key data %w", err)
	}
	return key, nil
}

// NewKey converts a key of the standard library.
func NewKey(key ed25519.PrivateKey) (*PrivateKey, error) {
	if len(key) != ed25519.PrivateKeySize {
		return nil, fmt.Errorf("key has %d bytes; expected %d", len(key), ed25519.PrivateKeySize)
	}
	return chain.NewPrivateKey([ed25519.SeedSize]byte(key.Seed())), nil
}

// PKCS11Key is a key in a PKCS#11 token, for Config.KeySigner. Close it after the client.
type PKCS11Key = pkcs11.Key

// ErrPINRejected is wrapped by the error of a PKCS11Key whose PIN is wrong, locked or expired. Do not open the key
// again before the PIN is corrected, since a token locks after a few attempts.
var ErrPINRejected = pkcs11.ErrPINRejected

// OpenPKCS11Key returns the Ed25519 key that uri names, as in
// pkcs11:token=LABEL;object=LABEL?module-path=FILE&pin-source=FILE. It needs no cgo: it runs the program
// wickerline-pkcs11, which must be beside this one or on PATH.
func OpenPKCS11Key(uri string) (*PKCS11Key, error) { return pkcs11.Open(uri) }

// paymentKey is Config.Key or Config.KeySigner.
type paymentKey struct {
	signer    crypto.Signer
	publicKey PublicKey
	local     *PrivateKey // nil for Config.KeySigner.
	// isSigning is set while a goroutine of startSignature waits for signer.
	isSigning atomic.Bool
}

// newPaymentKey returns nil if config has no key.
func newPaymentKey(config Config) (*paymentKey, error) {
	switch {
	case config.Key != nil:
		return &paymentKey{
			signer: credential.ConvertKey(config.Key), publicKey: config.Key.GetPublicKey(), local: config.Key,
		}, nil
	case config.KeySigner == nil:
		return nil, nil
	}
	publicKey, isEd25519 := config.KeySigner.Public().(ed25519.PublicKey)
	if !isEd25519 || len(publicKey) != ed25519.PublicKeySize {
		return nil, fmt.Errorf(
			"KeySigner has a public key of type %T; expected ed25519.PublicKey",
			config.KeySigner.Public(),
		)
	}
	return &paymentKey{signer: config.KeySigner, publicKey: PublicKey(publicKey)}, nil
}

// minSignatureTimeout keeps a working KeySigner from counting as hung, which would fail every queued operation.
const minSignatureTimeout = time.Second

// startSignature runs signBatch on a goroutine. Unless it returns an error, it calls onResult once, by expiresAt or after
// minSignatureTimeout. It fails while a signature that has timed out has not returned.
func (k *paymentKey) startSignature(
	signBatch func() (*Batch, error), expiresAt time.Time, onResult func(*Batch, error),
) error {
	if k.isSigning.Swap(true) {
		return signingError{errors.New("it has not answered an earlier request, which has timed out")}
	}
	timer := time.AfterFunc(max(time.Until(expiresAt), minSignatureTimeout), func() {
		onResult(nil, signingError{errors.New("it did not answer within the operation's timeout")})
	})
	go func() {
		batch, err := signBatch()
		k.isSigning.Store(false)
		if timer.Stop() {
			onResult(batch, err)
		}
	}()
	return nil
}

// signBatch blocks for as long as Config.KeySigner does.
func (k *paymentKey) signBatch(
	config *Config, deadlineMs int64, operations []Operation, isVersion2 bool,
) (*Batch, error) {
	signWithKey := func(key chain.SigningKey) (*Batch, error) {
		if !isVersion2 {
			return chain.SignBatch(config.Verifier.chainID, config.Signer, key, deadlineMs, operations)
		}
		var nonce chain.BatchNonce
		rand.Read(nonce[:]) //nolint:errcheck // It never fails.
		return chain.SignBatchV2(config.Verifier.chainID, config.Signer, key, deadlineMs, nonce, operations)
	}
	if k.local != nil {
		return signWithKey(k.local)
	}
	var attempt externalkey.Attempt
	batch, err := signWithKey(attempt.Wrap(k.signer))
	if attempt.Err != nil {
		return nil, signingError{attempt.Err}
	}
	return batch, err
}

func (k *paymentKey) signMessage(message []byte) (chain.Signature, error) {
	return externalkey.SignMessage(k.signer, message)
}
