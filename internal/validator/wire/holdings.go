package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// PeerProtocol is the version of the set of messages. It is independent of the chain's protocol version. A peer drops
	// a whole frame that holds a message of a version above its own.
	PeerProtocol = 5
	// MinPeerProtocol is that of release 0.3.0. The handshake refuses lower ones.
	MinPeerProtocol = 3
)

// The message types of peer protocol 2.
const (
	TypeInventory     Type = 27
	TypePull          Type = 28
	TypeDirectRequest Type = 29
)

// MaxListedIDs keeps an Inventory or a Pull within the initial congestion window.
const MaxListedIDs = 1500

func init() {
	registerReader(TypeInventory, func(r *codec.Reader) *Inventory { return &Inventory{readShortIDs(r, MaxListedIDs)} })
	registerReader(TypePull, func(r *codec.Reader) *Pull { return &Pull{readShortIDs(r, MaxListedIDs)} })
	registerReader(TypeDirectRequest, func(*codec.Reader) *DirectRequest { return new(DirectRequest) })
}

func putShortIDs(w *codec.Writer, ids []chain.ShortID) {
	w.Grow(4 + 8*len(ids))
	codec.PutEach(w, ids, func(id chain.ShortID) { w.PutUint64(uint64(id)) })
}

func readShortIDs(r *codec.Reader, maxCount int) []chain.ShortID {
	ids := codec.ReadList(r, 8, func(r *codec.Reader) chain.ShortID { return chain.ShortID(r.ReadUint64()) })
	if len(ids) > maxCount {
		r.Fail("message names %d batches; the limit is %d", len(ids), maxCount)
	}
	return ids
}

// Inventory names verified pending batches that the sender has not yet reported to the receiver.
type Inventory struct{ ShortIDs []chain.ShortID }

// GetType implements Message.
func (*Inventory) GetType() Type { return TypeInventory }

// EncodeTo implements Message.
func (m *Inventory) EncodeTo(w *codec.Writer) { putShortIDs(w, m.ShortIDs) }

// Pull asks for batches that the receiver has reported. The answer is Batches.
type Pull struct{ ShortIDs []chain.ShortID }

// GetType implements Message.
func (*Pull) GetType() Type { return TypePull }

// EncodeTo implements Message.
func (m *Pull) EncodeTo(w *codec.Writer) { putShortIDs(w, m.ShortIDs) }

// DirectRequest asks the receiver for a direct copy of its own votes and proposals, for a few seconds.
type DirectRequest struct{}

// GetType implements Message.
func (*DirectRequest) GetType() Type { return TypeDirectRequest }

// EncodeTo implements Message.
func (*DirectRequest) EncodeTo(*codec.Writer) {}
