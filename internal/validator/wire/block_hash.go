package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// TypeBlockHashRequest is the type of BlockHashRequest.
	TypeBlockHashRequest Type = 36
	// TypeBlockHashResponse answers it.
	TypeBlockHashResponse Type = 37
)

func init() {
	registerReader(TypeBlockHashRequest, func(r *codec.Reader) *BlockHashRequest {
		return &BlockHashRequest{r.ReadUint64()}
	})
	registerReader(TypeBlockHashResponse, func(r *codec.Reader) *BlockHashResponse {
		return &BlockHashResponse{r.ReadUint64(), chain.ReadHash(r)}
	})
}

// BlockHashRequest asks for the hash of the receiver's block at Height. Unlike a Tip, agreement is answered too.
type BlockHashRequest struct {
	Height uint64
}

// GetType implements Message.
func (*BlockHashRequest) GetType() Type { return TypeBlockHashRequest }

// EncodeTo implements Message.
func (m *BlockHashRequest) EncodeTo(w *codec.Writer) { w.PutUint64(m.Height) }

// BlockHashResponse answers a BlockHashRequest. BlockHash is zero if the sender cannot read a block at Height.
type BlockHashResponse struct {
	Height    uint64
	BlockHash chain.Hash
}

// GetType implements Message.
func (*BlockHashResponse) GetType() Type { return TypeBlockHashResponse }

// EncodeTo implements Message.
func (m *BlockHashResponse) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.Height)
	m.BlockHash.EncodeTo(w)
}
