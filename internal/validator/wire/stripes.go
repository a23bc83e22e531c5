package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// TypeStripeRequest and TypeStripe carry a proposed block into a slow site that the quorum needs.
	TypeStripeRequest Type = 90
	TypeStripe        Type = 91
	// StripePeerProtocol is the first peer protocol with these two.
	StripePeerProtocol = 5
	// MaxStripeBytes bounds the data of a Stripe.
	MaxStripeBytes = 32 << 10
)

func init() {
	registerReader(TypeStripeRequest, readStripeRequest)
	registerReader(TypeStripe, readStripe)
}

// StripeRequest asks for one of Count equal parts of some batches of a proposed block. The parts divide the
// concatenation of those batches, each after its length in 4 bytes.
type StripeRequest struct {
	// ID returns in the answer, with Index.
	ID           uint32
	Index, Count uint16
	Height       uint64
	BlockHash    chain.Hash
	// Batches holds the batches' indexes in the block.
	Batches chain.Bitmap
}

// GetType implements Message.
func (*StripeRequest) GetType() Type { return TypeStripeRequest }

// EncodeTo implements Message.
func (m *StripeRequest) EncodeTo(w *codec.Writer) {
	w.PutUint32(m.ID)
	w.PutUint16(m.Index)
	w.PutUint16(m.Count)
	w.PutUint64(m.Height)
	m.BlockHash.EncodeTo(w)
	w.PutBytes32(m.Batches)
}

func readStripeRequest(r *codec.Reader) *StripeRequest {
	m := &StripeRequest{r.ReadUint32(), r.ReadUint16(), r.ReadUint16(), r.ReadUint64(), chain.ReadHash(r), r.ReadBytes32()}
	if m.Index >= m.Count || len(m.Batches) > MaxBlockBatches/8+1 {
		r.Fail("request for stripe %d of %d has a bitmap of %d bytes", m.Index, m.Count, len(m.Batches))
	}
	return m
}

// Stripe answers a StripeRequest.
type Stripe struct {
	ID    uint32
	Index uint16
	// SentMs is the sender's monotonic clock, modulo 2^32.
	SentMs uint32
	Data   []byte
}

// GetType implements Message.
func (*Stripe) GetType() Type { return TypeStripe }

// EncodeTo implements Message.
func (m *Stripe) EncodeTo(w *codec.Writer) {
	w.PutUint32(m.ID)
	w.PutUint16(m.Index)
	w.PutUint32(m.SentMs)
	w.PutBytes32(m.Data)
}

func readStripe(r *codec.Reader) *Stripe {
	m := &Stripe{r.ReadUint32(), r.ReadUint16(), r.ReadUint32(), r.ReadBytes32()}
	if len(m.Data) > MaxStripeBytes {
		r.Fail("stripe has %d bytes; the limit is %d", len(m.Data), MaxStripeBytes)
	}
	return m
}
