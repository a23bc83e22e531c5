package encryption

import (
	"bytes"
	"crypto/ecdh"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// maxCachedPairs bounds a Keyring's memory; a pair takes about 2 KB.
const maxCachedPairs = 8192

// ErrUnreadable means that no key of a Keyring decrypts an operation's details. Either the keyring
// lacks the key, or the payer encrypted them wrongly.
var ErrUnreadable = errors.New("details are not encrypted for any of the configured keys")

// Keyring holds a firm's current and retired encryption keys. It is safe for concurrent use.
type Keyring struct {
	chainID    chain.Hash
	keys       []*ecdh.PrivateKey
	publicKeys []PublicKey

	mutex sync.Mutex
	pairs map[[2]PublicKey]*pairSchemes // By own key and peer key.
}

// NewKeyring returns the keyring of keys for one chain.
func NewKeyring(chainID chain.Hash, keys ...*chain.PrivateKey) (*Keyring, error) {
	k := &Keyring{chainID: chainID}
	for _, key := range keys {
		converted, err := convertPrivateKey(key)
		if err != nil {
			return nil, fmt.Errorf("use key %s for encryption: %w", key.GetPublicKey(), err)
		}
		k.keys, k.publicKeys = append(k.keys, converted), append(k.publicKeys, PublicKey(converted.PublicKey().Bytes()))
	}
	return k, nil
}

// ListPublicKeys returns the public keys, in the order of NewKeyring.
func (k *Keyring) ListPublicKeys() []PublicKey { return slices.Clone(k.publicKeys) }

func (k *Keyring) getPairSchemes(ownIndex int, peerKey PublicKey) (*pairSchemes, error) {
	pairKeys := [2]PublicKey{k.publicKeys[ownIndex], peerKey}
	k.mutex.Lock()
	pair := k.pairs[pairKeys]
	k.mutex.Unlock()
	if pair != nil {
		return pair, nil
	}
	pair, err := k.deriveSchemes(ownIndex, peerKey)
	if err != nil {
		return nil, err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.pairs == nil || len(k.pairs) >= maxCachedPairs {
		k.pairs = map[[2]PublicKey]*pairSchemes{}
	}
	k.pairs[pairKeys] = pair
	return pair, nil
}

func (k *Keyring) deriveSchemes(ownIndex int, peerKey PublicKey) (*pairSchemes, error) {
	peer, err := ecdh.X25519().NewPublicKey(peerKey[:])
	if err != nil {
		return nil, err
	}
	secret, err := k.keys[ownIndex].ECDH(peer)
	if err != nil {
		return nil, err
	}
	publicKeys := [][]byte{k.publicKeys[ownIndex][:], peerKey[:]}
	slices.SortFunc(publicKeys, bytes.Compare)
	return derivePairSchemes(secret, k.chainID[:], string(slices.Concat(publicKeys...)))
}

// scratch holds the buffers of one call, so that only its result is allocated.
type scratch struct{ input, output []byte }

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

// appendAssociatedData binds details to their signer and to every other field of their operation.
func appendAssociatedData(buffer []byte, signer string, operation chain.Operation) []byte {
	operation = operation.GetContent()
	operation.Memo = ""
	operation.EncryptedDetails = ""
	w := codec.Writer{Buffer: buffer}
	w.PutString8(signer)
	operation.EncodeTo(&w)
	return w.Buffer
}

// Encrypt moves the Memo and Details of signer's valid operation into its EncryptedDetails, for the
// holders of ownKey, which is in the keyring, and of peerKey. It changes nothing if both are empty.
// It has the form of protocol 2, which shows the plaintext's length.
func (k *Keyring) Encrypt(signer string, operation *chain.Operation, ownKey, peerKey PublicKey) error {
	return k.encryptDetails(signer, operation, ownKey, peerKey, func(pair *pairSchemes) scheme { return pair.gcm })
}

// EncryptPadded is Encrypt in the form of protocol 3, which shows the length only in steps of 64 bytes. Releases before
// 0.3.0 cannot read it.
func (k *Keyring) EncryptPadded(signer string, operation *chain.Operation, ownKey, peerKey PublicKey) error {
	return k.encryptDetails(signer, operation, ownKey, peerKey, func(pair *pairSchemes) scheme { return pair.padded })
}

func (k *Keyring) encryptDetails(
	signer string, operation *chain.Operation, ownKey, peerKey PublicKey, selectScheme func(*pairSchemes) scheme,
) error {
	buffers := scratchPool.Get().(*scratch)
	defer scratchPool.Put(buffers)
	associatedData := appendAssociatedData(buffers.input[:0], signer, *operation)
	input, err := operation.AppendPlaintext(associatedData)
	if err != nil {
		return err
	}
	if len(input) == len(associatedData) {
		operation.Details = nil
		return nil
	}
	ownIndex := slices.Index(k.publicKeys, ownKey)
	if ownIndex < 0 {
		return fmt.Errorf("encryption key %x is not in the keyring", ownKey)
	}
	pair, err := k.getPairSchemes(ownIndex, peerKey)
	if err != nil {
		return fmt.Errorf("encrypt details for key %x: %w", peerKey, err)
	}
	// Each party recovers the other's public key from the XOR of both, in half the space of two keys.
	output := append(buffers.output[:0], ownKey[:]...)
	subtle.XORBytes(output, output, peerKey[:])
	output = selectScheme(pair).appendEncrypted(output, input, len(associatedData))
	buffers.input, buffers.output = input, output
	operation.Memo, operation.Details, operation.EncryptedDetails = "", nil, string(output)
	return nil
}

// Decrypt returns the details of signer's operation: its decrypted EncryptedDetails, its public Memo,
// or nil if it has neither. It uses no network. Every error matches ErrUnreadable. k may be nil.
func (k *Keyring) Decrypt(signer string, operation *chain.Operation) (*chain.Details, error) {
	switch {
	case operation.EncryptedDetails == "" && operation.Memo == "":
		return nil, nil
	case operation.EncryptedDetails == "":
		return &chain.Details{Memo: operation.Memo}, nil
	case k == nil || len(operation.EncryptedDetails) < Overhead:
		return nil, ErrUnreadable
	}
	buffers := scratchPool.Get().(*scratch)
	defer scratchPool.Put(buffers)
	buffers.input = append(buffers.input[:0], operation.EncryptedDetails...)
	buffers.input = appendAssociatedData(buffers.input, signer, *operation)
	input := buffers.input[:len(operation.EncryptedDetails)]
	associatedData := buffers.input[len(input):]
	for ownIndex, ownKey := range k.publicKeys {
		var peerKey PublicKey
		subtle.XORBytes(peerKey[:], ownKey[:], input[:keyBytes])
		pair, err := k.getPairSchemes(ownIndex, peerKey)
		if err != nil { // peerKey has small order.
			continue
		}
		plaintext, isValid := pair.padded.decrypt(associatedData, input[keyBytes:])
		if !isValid {
			plaintext, isValid = pair.gcm.decrypt(associatedData, input[keyBytes:])
		}
		if isValid {
			details, err := chain.DecodeDetails(plaintext)
			if err == nil {
				err = details.CheckParties()
			}
			if err != nil {
				return nil, fmt.Errorf("%w in a valid form: %w", ErrUnreadable, err)
			}
			return details, nil
		}
	}
	return nil, ErrUnreadable
}
