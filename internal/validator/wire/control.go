package wire

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

func init() {
	registerReader(TypeProbe, readProbe)
	registerReader(TypeRejoinRequest, func(r *codec.Reader) *RejoinRequest { return &RejoinRequest{r.ReadUint64()} })
	registerReader(TypeRejoinAnswer, readRejoinAnswer)
}

// Probe carries a validator's state and measures the round trip.
type Probe struct {
	// RequestID, if nonzero, asks for a Probe that returns it as ReplyID.
	RequestID, ReplyID uint32
	ClockMs            int64
	BaseHeight         uint64 // The lowest block that the sender can serve.
	// FenceHeight is the height through which the sender does not sign.
	FenceHeight uint64
	IsStopping  bool
	// RoundTrips holds the sender's round trip to each site, in whole milliseconds; 0 if unknown.
	RoundTrips []time.Duration
}

// GetType implements Message.
func (*Probe) GetType() Type { return TypeProbe }

// EncodeTo implements Message.
func (m *Probe) EncodeTo(w *codec.Writer) {
	w.PutUint32(m.RequestID)
	w.PutUint32(m.ReplyID)
	w.PutInt64(m.ClockMs)
	w.PutUint64(m.BaseHeight)
	w.PutUint64(m.FenceHeight)
	w.PutBool(m.IsStopping)
	w.PutUint8(uint8(len(m.RoundTrips)))
	for _, roundTrip := range m.RoundTrips {
		w.PutUint16(uint16(min((roundTrip + time.Millisecond - 1).Milliseconds(), 0xFFFF)))
	}
}

func readProbe(r *codec.Reader) *Probe {
	m := &Probe{
		RequestID: r.ReadUint32(), ReplyID: r.ReadUint32(), ClockMs: r.ReadInt64(),
		BaseHeight: r.ReadUint64(), FenceHeight: r.ReadUint64(), IsStopping: r.ReadBool(),
	}
	for range r.ReadUint8() {
		m.RoundTrips = append(m.RoundTrips, time.Duration(r.ReadUint16())*time.Millisecond)
	}
	return m
}

// RejoinRequest asks a peer for its height and the sender's own votes that it holds.
type RejoinRequest struct {
	Nonce uint64
}

// GetType implements Message.
func (*RejoinRequest) GetType() Type { return TypeRejoinRequest }

// EncodeTo implements Message.
func (m *RejoinRequest) EncodeTo(w *codec.Writer) { w.PutUint64(m.Nonce) }

// RejoinAnswer answers a RejoinRequest.
type RejoinAnswer struct {
	Nonce  uint64
	Height uint64
	Votes  []chain.Vote
}

// GetType implements Message.
func (*RejoinAnswer) GetType() Type { return TypeRejoinAnswer }

// EncodeTo implements Message.
func (m *RejoinAnswer) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.Nonce)
	w.PutUint64(m.Height)
	codec.PutList(w, m.Votes)
}

func readRejoinAnswer(r *codec.Reader) *RejoinAnswer {
	return &RejoinAnswer{r.ReadUint64(), r.ReadUint64(), codec.ReadList(r, chain.MinVoteBytes, chain.ReadVote)}
}
