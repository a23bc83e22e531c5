package wire

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// TypeTiming and TypeFragment pace the messages of forwarding on a slow link.
	TypeTiming   Type = 100
	TypeFragment Type = 101
	// TypeForwardAcknowledgement answers a Forward inside a site.
	TypeForwardAcknowledgement Type = 102
	// TypeAncestors follows a CommitResponse.
	TypeAncestors Type = 103
	// PacingPeerProtocol is the first peer protocol with these four.
	PacingPeerProtocol = 5
	// MaxAncestors bounds the headers of an Ancestors. They fit into the last packet of a commit of 120 validators.
	MaxAncestors = 4
	// MaxFragmentedBytes bounds a message that is sent in fragments. It fits a Forward of the largest batch.
	MaxFragmentedBytes = chain.MaxBatchBytes + 1<<10
)

func init() {
	registerReader(TypeTiming, readTiming)
	registerReader(TypeAncestors, readAncestors)
	registerReader(TypeFragment, readFragment)
	registerReader(TypeForwardAcknowledgement, readForwardAcknowledgement)
}

// Timing lets the receiver measure the one-way delay of its frame, and returns that measurement for the other direction.
type Timing struct {
	// SentMs is the sender's monotonic clock, modulo 2^32.
	SentMs uint32
	// EchoMs is the latest SentMs that the sender has received since its previous Timing, or 0.
	EchoMs uint32
	// QueueDelayMs is the largest excess of those frames' delays over the least of the recent ones.
	QueueDelayMs uint16
}

// GetType implements Message.
func (*Timing) GetType() Type { return TypeTiming }

// EncodeTo implements Message.
func (m *Timing) EncodeTo(w *codec.Writer) {
	w.PutUint32(m.SentMs)
	w.PutUint32(m.EchoMs)
	w.PutUint16(m.QueueDelayMs)
}

func readTiming(r *codec.Reader) *Timing {
	return &Timing{r.ReadUint32(), r.ReadUint32(), r.ReadUint16()}
}

// Fragment holds the bytes from Offset of an encoded message of TotalBytes. The fragments of one message are consecutive.
type Fragment struct {
	Offset, TotalBytes uint32
	Data               []byte
}

// GetType implements Message.
func (*Fragment) GetType() Type { return TypeFragment }

// EncodeTo implements Message.
func (m *Fragment) EncodeTo(w *codec.Writer) {
	w.PutUint32(m.Offset)
	w.PutUint32(m.TotalBytes)
	w.PutBytes32(m.Data)
}

func readFragment(r *codec.Reader) *Fragment {
	m := &Fragment{r.ReadUint32(), r.ReadUint32(), r.ReadBytes32()}
	if m.TotalBytes > MaxFragmentedBytes || uint64(m.Offset)+uint64(len(m.Data)) > uint64(m.TotalBytes) {
		r.Fail("fragment has %d bytes from offset %d of %d; a message has at most %d",
			len(m.Data), m.Offset, m.TotalBytes, MaxFragmentedBytes)
	}
	return m
}

var fragmentedTypes = []Type{
	TypeForward, TypeForwardResults, TypeCommitResponse, TypeRelayed, TypeProposal, TypeProposalV2, TypeVotes, TypeSkip,
	TypeReadRequest, TypeReadResponse, TypeEpochResponse,
}

// DecodeFragmented decodes the joined Data of a message's fragments.
func DecodeFragmented(data []byte) (Message, error) {
	return codec.Decode(data, func(r *codec.Reader) Message {
		messageType := Type(r.ReadUint8())
		if !slices.Contains(fragmentedTypes, messageType) {
			r.Fail("message type %d is not sent in fragments", messageType)
			return nil
		}
		return readMessage(r, messageType)
	})
}

// ForwardAcknowledgement tells a validator of the same site that the sender has passed its latest Forward on and can
// take another, or that it will not pass it on.
type ForwardAcknowledgement struct{ IsRefused bool }

// GetType implements Message.
func (*ForwardAcknowledgement) GetType() Type { return TypeForwardAcknowledgement }

// EncodeTo implements Message.
func (m *ForwardAcknowledgement) EncodeTo(w *codec.Writer) { w.PutBool(m.IsRefused) }

func readForwardAcknowledgement(r *codec.Reader) *ForwardAcknowledgement {
	return &ForwardAcknowledgement{r.ReadBool()}
}

// Ancestors holds the headers before that of a commit, latest first. That commit then proves them too.
type Ancestors struct{ Headers []*chain.Header }

// GetType implements Message.
func (*Ancestors) GetType() Type { return TypeAncestors }

// EncodeTo implements Message.
func (m *Ancestors) EncodeTo(w *codec.Writer) { codec.PutList(w, m.Headers) }

func readAncestors(r *codec.Reader) *Ancestors {
	m := &Ancestors{codec.ReadList(r, len(chain.Hash{}), chain.ReadHeader)}
	if len(m.Headers) > MaxAncestors {
		r.Fail("message has %d ancestors; the limit is %d", len(m.Headers), MaxAncestors)
	}
	return m
}
