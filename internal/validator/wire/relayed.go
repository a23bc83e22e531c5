package wire

import (
	"slices"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

func init() { registerReader(TypeRelayed, readRelayed) }

var relayedTypes = []Type{TypeProposal, TypeProposalV2, TypeVotes, TypeBatches}

// Hop is what the receiver of a Relayed message is asked to do.
type Hop uint8

// The hops.
const (
	// HopCollect: bundle the content with the rest of this site's and send it to all sites.
	HopCollect Hop = iota
	// HopHandover: as HopCollect, for batches from a site whose links are all slow.
	HopHandover
	// HopCross: forward the content along Route and get it to this site's validators.
	HopCross
	// HopDistribute: send the batches to this site's validators.
	HopDistribute
)

// NoSite marks a site that a Route does not reach.
const NoSite = 0xFF

// Relayed wraps a Proposal, Votes or Batches with a request to pass it on.
type Relayed struct {
	Hop Hop
	// Path tells apart the redundant copies, which use different relays and routes.
	Path uint8
	// OriginSite is the root of Route, and Route[site] is the site that forwards to site.
	OriginSite uint8
	Route      []byte
	// Sequence is unused. Peer protocol 1 drops a bundle whose bytes and Sequence it has distributed before.
	Sequence uint32
	// IsHandedOver marks batches that a site other than their origin's broadcasts.
	IsHandedOver bool
	Content      Message
}

// HasSameHeader reports whether m and other differ at most in their content.
func (m *Relayed) HasSameHeader(other *Relayed) bool {
	return m.Hop == other.Hop && m.Path == other.Path && m.OriginSite == other.OriginSite &&
		m.IsHandedOver == other.IsHandedOver && slices.Equal(m.Route, other.Route)
}

// GetType implements Message.
func (*Relayed) GetType() Type { return TypeRelayed }

// EncodeTo implements Message.
func (m *Relayed) EncodeTo(w *codec.Writer) {
	w.PutUint8(uint8(m.Hop))
	w.PutUint8(m.Path)
	w.PutUint8(m.OriginSite)
	w.PutString8(string(m.Route))
	w.PutUint32(m.Sequence)
	w.PutBool(m.IsHandedOver)
	putMessage(w, m.Content)
}

func readRelayed(r *codec.Reader) *Relayed {
	m := &Relayed{
		Hop: Hop(r.ReadUint8()), Path: r.ReadUint8(), OriginSite: r.ReadUint8(), Route: r.ReadBytes8(),
		Sequence: r.ReadUint32(), IsHandedOver: r.ReadBool(),
	}
	contentType := Type(r.ReadUint8())
	if m.Hop > HopDistribute || !slices.Contains(relayedTypes, contentType) {
		r.Fail("relayed message has hop %d and content type %d", m.Hop, contentType)
		return m
	}
	m.Content = readMessage(r, contentType)
	return m
}
