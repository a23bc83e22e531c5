// Package chain defines the values that validators and clients sign, hash and exchange: operations,
// batches, blocks, votes, certificates, epochs and receipts. docs/reference/formats.md specifies their bytes.
// Values are immutable once built or decoded.
package chain

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"unsafe"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// FormatVersion is the first byte of every batch, header, epoch and receipt.
const FormatVersion = 1

// Domain tags. None is a prefix of another, so inputs of different kinds never collide.
const (
	tagOperation      = "wickerline/1/operation\x00"
	tagBatchBody      = "wickerline/1/batch-body\x00"
	tagCompactBody    = "wickerline/5/batch-body\x00"
	tagBatchSignature = "wickerline/1/batch-signature\x00"
	tagBatchID        = "wickerline/1/batch-id\x00"
	tagHeader         = "wickerline/1/header\x00"
	tagBlockData      = "wickerline/1/block-data\x00"
	tagVote           = "wickerline/1/vote\x00"
	tagEpoch          = "wickerline/1/epoch\x00"
	tagGenesis        = "wickerline/1/genesis\x00"
)

// Hash is a SHA-256 digest. The zero Hash in a vote means nil.
type Hash [sha256.Size]byte

// ComputeHash returns the SHA-256 digest of tag followed by parts.
func ComputeHash(tag string, parts ...[]byte) (digest Hash) {
	hasher := sha256.New()
	hasher.Write([]byte(tag))
	for _, part := range parts {
		hasher.Write(part)
	}
	hasher.Sum(digest[:0])
	return digest
}

// aliasHashes returns the concatenation of hashes, in their memory.
func aliasHashes(hashes []Hash) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(hashes))), len(hashes)*len(Hash{}))
}

// IsZero reports whether every byte is zero.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText returns the hexadecimal form.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText parses the hexadecimal form.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex("hash", h[:], text) }

// EncodeTo appends the 32 bytes.
func (h Hash) EncodeTo(w *codec.Writer) { w.PutFixed(h[:]) }

// ReadHash decodes a Hash.
func ReadHash(r *codec.Reader) (h Hash) {
	r.ReadInto(h[:])
	return h
}

func decodeHex(name string, destination, text []byte) error {
	if len(text) != hex.EncodedLen(len(destination)) {
		return fmt.Errorf("%s has %d characters; expected %d hexadecimal digits",
			name, len(text), hex.EncodedLen(len(destination)))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s is not hexadecimal: %w", name, err)
	}
	return nil
}
