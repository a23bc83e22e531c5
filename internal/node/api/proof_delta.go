package api

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"google.golang.org/protobuf/proto"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/wire"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// The proof of all members may take a slow link over a minute, and few of its records have changed since the site's last
// block. So a forwarder sends the hashes of the chunks of its own proof, as rsync does, and the server omits the chunks
// that recur. The forwarder verifies the restored proof like any other.

const (
	// A proof is divided into at most maxChunkCount chunks of at least minChunkBytes.
	maxChunkCount, minChunkBytes = 192, 512
	// A proof below minBaseBytes gains nothing, since its first and last chunk change with every block.
	minBaseBytes = 8 * minChunkBytes
	// noChunk follows the last literal of a delta.
	noChunk = 0xff
)

// chunkHashes describes the proof that a forwarder has. Without hashes the answer holds the whole proof.
type chunkHashes struct {
	chunkBytes int
	// multiplier is that of the rolling hash. It is random, so that no member can prepare a collision.
	multiplier uint64
	hashes     []uint64
}

// buildBaseProof returns the local state's proof for a request whose answer may be large, or nil.
func buildBaseProof(state *ledger.Ledger, message proto.Message) []byte {
	var proof ledger.Proof // It stays empty after an error.
	switch request := message.(type) {
	case *apiv1.ListMembersRequest:
		proof, _ = state.ProveMembers()
	case *apiv1.ListSchemeRecordsRequest:
		proof, _ = state.ProveSchemeRecords(request.GetPrefix())
	}
	return proof.Encoded
}

// findProofField returns the field of a response to a request of buildBaseProof, or nil.
func findProofField(message proto.Message) *[]byte {
	switch response := message.(type) {
	case *apiv1.ListMembersResponse:
		return &response.Proof
	case *apiv1.ListSchemeRecordsResponse:
		return &response.Proof
	}
	return nil
}

func hashChunks(base []byte) (c chunkHashes) {
	if len(base) < minBaseBytes {
		return c
	}
	c.chunkBytes = max(len(base)/maxChunkCount+1, minChunkBytes)
	c.multiplier = rand.Uint64() | 1
	for ; len(base) >= c.chunkBytes; base = base[c.chunkBytes:] {
		c.hashes = append(c.hashes, c.computeHash(base[:c.chunkBytes]))
	}
	return c
}

func (c chunkHashes) computeHash(chunk []byte) (hash uint64) {
	for _, value := range chunk {
		hash = hash*c.multiplier + uint64(value)
	}
	return hash
}

func (c chunkHashes) encodeTo(w *codec.Writer) {
	w.PutUint8(uint8(len(c.hashes)))
	if len(c.hashes) == 0 {
		return
	}
	w.PutUint32(uint32(c.chunkBytes))
	w.PutUint64(c.multiplier)
	for _, hash := range c.hashes {
		w.PutUint64(hash)
	}
}

func readChunkHashes(r *codec.Reader) (c chunkHashes) {
	hashCount := r.ReadUint8()
	if hashCount == 0 {
		return c
	}
	c.chunkBytes = int(r.ReadUint32())
	c.multiplier = r.ReadUint64()
	if hashCount > maxChunkCount || c.chunkBytes < minChunkBytes {
		r.Fail("%d chunks of %d bytes; expected at most %d of at least %d", hashCount, c.chunkBytes, maxChunkCount, minChunkBytes)
	}
	for range hashCount {
		c.hashes = append(c.hashes, r.ReadUint64())
	}
	return c
}

// encodeDelta returns proof as literals. Each has a varint length before it, and the index of a chunk or noChunk after it.
func (c chunkHashes) encodeDelta(proof []byte) (delta []byte) {
	indexByHash := make(map[uint64]uint8, len(c.hashes))
	for index, hash := range c.hashes {
		indexByHash[hash] = uint8(index)
	}
	var hash uint64
	power := uint64(1) // The weight of the byte that leaves the window.
	for range min(c.chunkBytes, len(proof)) {
		power *= c.multiplier
	}
	var literalStart int
	for offset, value := range proof {
		hash = hash*c.multiplier + uint64(value)
		windowStart := offset + 1 - c.chunkBytes
		if windowStart < literalStart {
			continue
		}
		if windowStart > literalStart {
			hash -= power * uint64(proof[windowStart-1])
		}
		if index, isFound := indexByHash[hash]; isFound {
			delta = appendLiteral(delta, proof[literalStart:windowStart], index)
			literalStart = offset + 1
			hash = 0
		}
	}
	return appendLiteral(delta, proof[literalStart:], noChunk)
}

func appendLiteral(delta, literal []byte, chunkIndex uint8) []byte {
	return append(append(binary.AppendUvarint(delta, uint64(len(literal))), literal...), chunkIndex)
}

// decodeDelta reverses encodeDelta with base, whose hashes c holds.
func (c chunkHashes) decodeDelta(base, delta []byte) (proof []byte, err error) {
	for len(proof) <= len(base)+wire.MaxReadBodyBytes {
		literalBytes, prefixBytes := binary.Uvarint(delta)
		if prefixBytes <= 0 || literalBytes >= uint64(len(delta)-prefixBytes) {
			break
		}
		delta = delta[prefixBytes:]
		proof = append(proof, delta[:literalBytes]...)
		index := int(delta[literalBytes])
		delta = delta[literalBytes+1:]
		if index == noChunk {
			return proof, nil
		}
		if index >= len(c.hashes) {
			break
		}
		proof = append(proof, base[index*c.chunkBytes:][:c.chunkBytes]...)
	}
	return nil, fmt.Errorf("the delta of a proof is malformed or too large after %d restored bytes", len(proof))
}
