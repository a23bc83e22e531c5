package encryption

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"slices"
	"sync"
)

const (
	keyBytes = len(PublicKey{})

	tagGCMKeys  = "wickerline/2/details-key\x00"
	nonceBytes  = 12
	gcmTagBytes = 12

	tagPaddedKeys     = "wickerline/3/details-key\x00"
	paddingBlockBytes = 64
	paddingMarker     = 0x80

	// Overhead is the size of the result of Keyring.Encrypt less that of its plaintext.
	Overhead = keyBytes + nonceBytes + gcmTagBytes
	// MemoOverhead is how much Keyring.Encrypt adds to an operation that has only a memo.
	MemoOverhead = Overhead + 2
	// PaddedMemoOverhead is the same for Keyring.EncryptPadded, without its 1 to 64 bytes of padding.
	PaddedMemoOverhead = keyBytes + sha256.Size + 2
)

// scheme is one construction for one pair of keys. In both methods, input starts with the associated data, which is
// self-delimiting, and its spare capacity may be overwritten.
type scheme interface {
	// appendEncrypted takes the plaintext in input, from plaintextOffset on.
	appendEncrypted(output, input []byte, plaintextOffset int) []byte
	// decrypt returns the plaintext, which may share memory with input.
	decrypt(input, encrypted []byte) (plaintext []byte, isValid bool)
}

// symmetricKeys holds the keys of one scheme and one pair.
type symmetricKeys struct {
	block cipher.Block

	mutex sync.Mutex
	mac   hash.Hash
}

func deriveSymmetricKeys(secret, salt []byte, info string) (*symmetricKeys, error) {
	keys, err := hkdf.Key(sha256.New, secret, salt, info, 64)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(keys[:32])
	return &symmetricKeys{block: block, mac: hmac.New(sha256.New, keys[32:])}, err
}

func (k *symmetricKeys) appendMAC(output, input []byte) []byte {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.mac.Reset()
	k.mac.Write(input)
	return k.mac.Sum(output)
}

// hasMAC reports whether the MAC of input starts with expected.
func (k *symmetricKeys) hasMAC(input, expected []byte) bool {
	return hmac.Equal(k.appendMAC(input, input)[len(input):][:len(expected)], expected)
}

// gcmScheme is the construction of protocol 2. Its 96-bit synthetic nonce limits a pair of keys to 2^32 messages.
type gcmScheme struct {
	*symmetricKeys
	aead cipher.AEAD
}

func (s gcmScheme) appendEncrypted(output, input []byte, plaintextOffset int) []byte {
	start := len(output)
	output = s.appendMAC(output, input)[:start+nonceBytes]
	return s.aead.Seal(output, output[start:], input[plaintextOffset:], input[:plaintextOffset])
}

// decrypt also checks the nonce. GCM's tag alone would let a sender make one text that two keys decrypt differently.
func (s gcmScheme) decrypt(input, encrypted []byte) ([]byte, bool) {
	nonce, ciphertext := encrypted[:nonceBytes], encrypted[nonceBytes:]
	plaintext, err := s.aead.Open(nil, nonce, ciphertext, input)
	return plaintext, err == nil && s.hasMAC(append(input, plaintext...), nonce)
}

// paddedScheme is the construction of protocol 3: SIV with HMAC-SHA-256 and AES-CTR, over a padded plaintext. The whole
// MAC commits to the keys, and its first 128 bits as the counter allow a pair of keys 2^40 messages.
type paddedScheme struct{ *symmetricKeys }

func computePaddedSize(plaintextSize int) int {
	return plaintextSize + paddingBlockBytes - plaintextSize%paddingBlockBytes
}

func (s paddedScheme) appendEncrypted(output, input []byte, plaintextOffset int) []byte {
	endOffset := plaintextOffset + computePaddedSize(len(input)-plaintextOffset)
	input = append(input, paddingMarker)
	input = append(input, make([]byte, endOffset-len(input))...)
	start := len(output)
	output = append(s.appendMAC(output, input), input[plaintextOffset:]...)
	s.applyKeyStream(output[start:], output[start+sha256.Size:])
	return output
}

func (s paddedScheme) applyKeyStream(mac, data []byte) {
	cipher.NewCTR(s.block, mac[:aes.BlockSize]).XORKeyStream(data, data)
}

func (s paddedScheme) decrypt(input, encrypted []byte) ([]byte, bool) {
	paddedSize := len(encrypted) - sha256.Size
	if paddedSize <= 0 || paddedSize%paddingBlockBytes != 0 {
		return nil, false
	}
	mac := encrypted[:sha256.Size]
	input = append(slices.Grow(input, len(encrypted)), encrypted[sha256.Size:]...)
	padded := input[len(input)-paddedSize:]
	s.applyKeyStream(mac, padded)
	if !s.hasMAC(input, mac) {
		return nil, false
	}
	plaintext, hasMarker := bytes.CutSuffix(bytes.TrimRight(padded, "\x00"), []byte{paddingMarker})
	return plaintext, hasMarker && computePaddedSize(len(plaintext)) == paddedSize
}

// pairSchemes holds both constructions for two X25519 keys.
type pairSchemes struct{ gcm, padded scheme }

// derivePairSchemes takes the agreed secret of publicKeys, which are concatenated in ascending order.
func derivePairSchemes(secret, chainID []byte, publicKeys string) (*pairSchemes, error) {
	gcmKeys, err := deriveSymmetricKeys(secret, chainID, tagGCMKeys+publicKeys)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCMWithTagSize(gcmKeys.block, gcmTagBytes)
	if err != nil {
		return nil, err
	}
	paddedKeys, err := deriveSymmetricKeys(secret, chainID, tagPaddedKeys+publicKeys)
	return &pairSchemes{gcmScheme{gcmKeys, aead}, paddedScheme{paddedKeys}}, err
}
