package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// TypeBarrierRequest goes only to peers with at least BarrierPeerProtocol.
	TypeBarrierRequest Type = 40
	// TypeBarrierResponse answers it.
	TypeBarrierResponse Type = 41
	// BarrierPeerProtocol is the first peer protocol with both.
	BarrierPeerProtocol = 4
)

// BarrierScope selects the validators whose read statements a BarrierRequest asks for.
type BarrierScope uint8

// The scopes.
const (
	ScopeValidator BarrierScope = iota // The receiver.
	ScopeSite                          // The receiver's site.
	ScopeNetwork                       // All validators. Only an observer may ask for it.
)

func init() {
	registerReader(TypeBarrierRequest, func(r *codec.Reader) *BarrierRequest { return new(readBarrierRequest(r)) })
	registerReader(TypeBarrierResponse, func(r *codec.Reader) *BarrierResponse {
		return &BarrierResponse{readBarrierRequest(r), chain.ReadFreshnessProof(r)}
	})
}

// BarrierRequest asks for read statements that follow Nonce.
type BarrierRequest struct {
	Scope BarrierScope
	Nonce chain.Hash
}

func readBarrierRequest(r *codec.Reader) BarrierRequest {
	request := BarrierRequest{BarrierScope(r.ReadUint8()), chain.ReadHash(r)}
	if request.Scope > ScopeNetwork {
		r.Fail("barrier scope %d is unknown", request.Scope)
	}
	return request
}

// GetType implements Message.
func (*BarrierRequest) GetType() Type { return TypeBarrierRequest }

// EncodeTo implements Message.
func (m *BarrierRequest) EncodeTo(w *codec.Writer) {
	w.PutUint8(uint8(m.Scope))
	m.Nonce.EncodeTo(w)
}

// BarrierResponse holds some of the statements that Request has asked for.
type BarrierResponse struct {
	Request BarrierRequest
	Proof   chain.FreshnessProof
}

// GetType implements Message.
func (*BarrierResponse) GetType() Type { return TypeBarrierResponse }

// EncodeTo implements Message.
func (m *BarrierResponse) EncodeTo(w *codec.Writer) {
	m.Request.EncodeTo(w)
	m.Proof.EncodeTo(w)
}
