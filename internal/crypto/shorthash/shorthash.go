// Package shorthash computes the SHA-256 digests of many short inputs. A Queue hashes 16 at once with AVX-512, or two
// with the SHA extensions. Elsewhere it uses a Hasher, which pads an input itself and reads the state of crypto/sha256
// after one Write. That saves the copies and the second call that are a quarter of sha256.Sum256 on 65 bytes.
// See journal/decisions/storage/execution-roofline.md.
package shorthash

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"hash"
	"sync"
)

const (
	lengthBytes = 8
	// stateOffset is where the hash value starts in the marshaled state of crypto/sha256.
	stateOffset = 4
)

var padding = [sha256.BlockSize]byte{0x80}

// Hasher is not safe for concurrent use.
type Hasher struct {
	digest hash.Hash
	input  [16 * sha256.BlockSize]byte
	state  [2 * sha256.BlockSize]byte
}

var idleHashers = sync.Pool{New: func() any { return &Hasher{digest: sha256.New()} }}

// isLayoutKnown guards the shortcut. Go promises only that later releases can read a marshaled state. Another layout,
// or a block that Write merely buffers, could give many inputs one digest, and a false proof would then verify.
var isLayoutKnown = hasKnownLayout(sha256.New())

func hasKnownLayout(digest hash.Hash) bool {
	state := (&Hasher{digest: digest}).computeState(nil)
	expected := sha256.Sum256(nil)
	return len(state) > stateOffset && bytes.HasPrefix(state[stateOffset:], expected[:])
}

// AcquireHasher returns a Hasher for the caller's use until Release.
func AcquireHasher() *Hasher { return idleHashers.Get().(*Hasher) }

// Release ends the use of the Hasher and of its buffer.
func (h *Hasher) Release() { idleHashers.Put(h) }

// GetBuffer returns an empty buffer for the next input.
func (h *Hasher) GetBuffer() []byte { return h.input[:0] }

// ComputeDigest returns sha256.Sum256(input). It overwrites the spare capacity of input.
func (h *Hasher) ComputeDigest(input []byte) [sha256.Size]byte {
	if !isLayoutKnown {
		return sha256.Sum256(input)
	}
	return [sha256.Size]byte(h.computeState(input)[stateOffset:])
}

// computeState returns the marshaled state after the padded input.
func (h *Hasher) computeState(input []byte) []byte {
	length := len(input)
	input = append(input, padding[:sha256.BlockSize-(length+lengthBytes)%sha256.BlockSize]...)
	h.digest.Reset()
	h.digest.Write(binary.BigEndian.AppendUint64(input, uint64(length)*8))
	state, _ := h.digest.(encoding.BinaryAppender).AppendBinary(h.state[:0]) // crypto/sha256 documents the interface.
	return state
}
