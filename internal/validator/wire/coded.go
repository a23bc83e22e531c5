package wire

import (
	"math/bits"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
)

const (
	// targetShardBytes leaves space for the proposal in the initial congestion window of an idle connection.
	targetShardBytes = 8 << 10
	// maxDataShards and their parity shards give each validator of a 20-validator site one shard.
	maxDataShards = 15
	// maxPayloadBytes allows for the length prefix of each batch.
	maxPayloadBytes = chain.MaxBlockBytesLimit + chain.MaxBlockBytesLimit/16
)

func init() { registerReader(TypeShard, readShard) }

// ShardSet identifies the Reed-Solomon encoding of one block's Batches message.
type ShardSet struct {
	Height       uint64
	PayloadBytes int
	Root         chain.Hash // Of the Merkle tree over the shards.
}

// GetDataCount returns the number of shards that restore the payload.
func (s ShardSet) GetDataCount() int { return min(s.PayloadBytes/targetShardBytes+1, maxDataShards) }

// GetTotalCount returns the number of data and parity shards; a quarter or more are parity.
func (s ShardSet) GetTotalCount() int { return s.GetDataCount() + (s.GetDataCount()+2)/3 }

// GetShardBytes returns the length of each shard.
func (s ShardSet) GetShardBytes() int {
	return (s.PayloadBytes + s.GetDataCount() - 1) / s.GetDataCount()
}

// Shard is one element of a ShardSet. Path ties it to Root, so a relay that alters a shard cannot
// corrupt the set. Nothing signs Root: the restored batches are checked like any others.
type Shard struct {
	ShardSet
	Index int
	Path  []chain.Hash
	Data  []byte
}

// HashShard returns the Merkle leaf of a shard's data.
func HashShard(data []byte) chain.Hash { return chain.ComputeHash("\x00", data) }

// IsInSet reports whether Path proves Data at Index under Root.
func (m *Shard) IsInSet() bool {
	return chain.VerifyMerklePath(m.Root, HashShard(m.Data), m.Index, m.GetTotalCount(), m.Path)
}

// CountBytes returns the size of the data.
func (m *Shard) CountBytes() int { return len(m.Data) }

// GetType implements Message.
func (*Shard) GetType() Type { return TypeShard }

// EncodeTo implements Message.
func (m *Shard) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.Height)
	w.PutUint32(uint32(m.PayloadBytes))
	m.Root.EncodeTo(w)
	w.PutUint8(uint8(m.Index))
	codec.PutList(w, m.Path)
	w.PutBytes32(m.Data)
}

func readShard(r *codec.Reader) *Shard {
	m := &Shard{
		ShardSet{r.ReadUint64(), int(r.ReadUint32()), chain.ReadHash(r)},
		int(r.ReadUint8()), codec.ReadList(r, len(chain.Hash{}), chain.ReadHash), r.ReadBytes32(),
	}
	if m.PayloadBytes < 1 || m.PayloadBytes > maxPayloadBytes || m.Index >= m.GetTotalCount() || len(m.Data) != m.GetShardBytes() {
		r.Fail("shard %d with %d bytes does not belong to a payload of %d bytes", m.Index, len(m.Data), m.PayloadBytes)
	}
	// A relay forwards the path unchecked, and its byte budget counts only the data.
	if maxLength := bits.Len(uint(m.GetTotalCount() - 1)); len(m.Path) > maxLength {
		r.Fail("shard has a path of %d hashes; the limit is %d", len(m.Path), maxLength)
	}
	return m
}
