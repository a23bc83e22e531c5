package wire

import "github.com/wickerline/wickerline/internal/encoding/codec"

const (
	// TypeSlowLinks goes only to peers with at least SlowLinksPeerProtocol.
	TypeSlowLinks Type = 110
	// TypeBandwidthRequest and TypeBandwidthResponse measure whether a slow link has recovered.
	TypeBandwidthRequest  Type = 111
	TypeBandwidthResponse Type = 112
	// SlowLinksPeerProtocol is the first peer protocol with these three.
	SlowLinksPeerProtocol = 5
	// BandwidthPaddingBytes fit one initial congestion window.
	BandwidthPaddingBytes = 12 << 10
)

var bandwidthPadding [BandwidthPaddingBytes]byte

func init() {
	registerReader(TypeSlowLinks, func(r *codec.Reader) *SlowLinks { return &SlowLinks{r.ReadBool()} })
	registerReader(TypeBandwidthRequest, func(r *codec.Reader) *BandwidthRequest {
		return &BandwidthRequest{r.ReadUint64()}
	})
	registerReader(TypeBandwidthResponse, readBandwidthResponse)
}

// SlowLinks declares that the sender's links to the other sites do not carry the chain, or withdraws that.
type SlowLinks struct{ IsDeclared bool }

// GetType implements Message.
func (*SlowLinks) GetType() Type { return TypeSlowLinks }

// EncodeTo implements Message.
func (m *SlowLinks) EncodeTo(w *codec.Writer) { w.PutBool(m.IsDeclared) }

// BandwidthRequest asks for a BandwidthResponse with the same ID.
type BandwidthRequest struct{ ID uint64 }

// GetType implements Message.
func (*BandwidthRequest) GetType() Type { return TypeBandwidthRequest }

// EncodeTo implements Message.
func (m *BandwidthRequest) EncodeTo(w *codec.Writer) { w.PutUint64(m.ID) }

// BandwidthResponse is encoded with BandwidthPaddingBytes, whose time on the link the receiver measures.
type BandwidthResponse struct{ ID uint64 }

// GetType implements Message.
func (*BandwidthResponse) GetType() Type { return TypeBandwidthResponse }

// EncodeTo implements Message.
func (m *BandwidthResponse) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.ID)
	w.PutBytes32(bandwidthPadding[:])
}

func readBandwidthResponse(r *codec.Reader) *BandwidthResponse {
	m := &BandwidthResponse{r.ReadUint64()}
	if padding := r.ReadBytes32(); string(padding) != string(bandwidthPadding[:]) {
		r.Fail("padding of %d bytes must be %d zeros", len(padding), BandwidthPaddingBytes)
	}
	return m
}
