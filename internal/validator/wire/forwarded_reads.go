package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// TypeReadRequest goes only to peers with at least ReadPeerProtocol.
	TypeReadRequest  Type = 113
	TypeReadResponse Type = 114
	// TypeEpochRequest and TypeEpochResponse supply the epochs that have begun without a slow site.
	TypeEpochRequest  Type = 115
	TypeEpochResponse Type = 116
	// ReadPeerProtocol is the first peer protocol with these four.
	ReadPeerProtocol = 5
	// MaxReadBodyBytes bounds the body of a ReadRequest and of a ReadResponse.
	MaxReadBodyBytes = chain.MaxBatchBytes
)

func init() {
	registerReader(TypeReadRequest, func(r *codec.Reader) *ReadRequest { return &ReadRequest{readReadCall(r)} })
	registerReader(TypeReadResponse, func(r *codec.Reader) *ReadResponse { return &ReadResponse{readReadCall(r)} })
	registerReader(TypeEpochRequest, func(r *codec.Reader) *EpochRequest { return &EpochRequest{r.ReadUint64()} })
	registerReader(TypeEpochResponse, func(r *codec.Reader) *EpochResponse {
		return &EpochResponse{chain.ReadEpochChange(r)}
	})
}

// ReadCall is one direction of a client's read between the APIs of two validators, which alone decode Body.
type ReadCall struct {
	ID   uint64
	Body []byte
}

// EncodeTo implements Message.
func (m *ReadCall) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.ID)
	w.PutBytes32(m.Body)
}

func readReadCall(r *codec.Reader) ReadCall {
	m := ReadCall{ID: r.ReadUint64(), Body: r.ReadBytes32()}
	if len(m.Body) > MaxReadBodyBytes {
		r.Fail("body has %d bytes; the limit is %d", len(m.Body), MaxReadBodyBytes)
	}
	return m
}

// ReadRequest asks a validator of another site to answer a read.
type ReadRequest struct{ ReadCall }

// GetType implements Message.
func (*ReadRequest) GetType() Type { return TypeReadRequest }

// ReadResponse answers the ReadRequest with the same ID.
type ReadResponse struct{ ReadCall }

// GetType implements Message.
func (*ReadResponse) GetType() Type { return TypeReadResponse }

// EpochRequest asks a validator of another site for the epoch that follows the one with AfterNumber.
type EpochRequest struct{ AfterNumber uint64 }

// GetType implements Message.
func (*EpochRequest) GetType() Type { return TypeEpochRequest }

// EncodeTo implements Message.
func (m *EpochRequest) EncodeTo(w *codec.Writer) { w.PutUint64(m.AfterNumber) }

// EpochResponse answers an EpochRequest. Its receiver passes it on to its own site.
type EpochResponse struct{ chain.EpochChange }

// GetType implements Message.
func (*EpochResponse) GetType() Type { return TypeEpochResponse }
