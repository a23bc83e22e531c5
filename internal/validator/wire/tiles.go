package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// TypeTileRequest is sent only under protocol 5, which every receiver then implements.
	TypeTileRequest Type = 50
	// TypeTileResponse answers it.
	TypeTileResponse Type = 51
)

func init() {
	registerReader(TypeTileRequest, func(r *codec.Reader) *TileRequest { return &TileRequest{readSubtree(r)} })
	registerReader(TypeTileResponse, func(r *codec.Reader) *TileResponse {
		return &TileResponse{readSubtree(r), codec.ReadList(r, len(chain.Hash{}), chain.ReadHash)}
	})
}

func readSubtree(r *codec.Reader) chain.Subtree {
	return chain.Subtree{Level: r.ReadUint8(), Index: r.ReadUint64()}
}

// TileRequest asks for the nodes of the mountain range in the levels directly below Root.
type TileRequest struct {
	Root chain.Subtree
}

// GetType implements Message.
func (*TileRequest) GetType() Type { return TypeTileRequest }

// EncodeTo implements Message.
func (m *TileRequest) EncodeTo(w *codec.Writer) {
	w.PutUint8(m.Root.Level)
	w.PutUint64(m.Root.Index)
}

// TileResponse answers a TileRequest. A node that the sender lacks is zero, and Nodes is empty if it lacks them all.
type TileResponse struct {
	Root  chain.Subtree
	Nodes []chain.Hash
}

// GetType implements Message.
func (*TileResponse) GetType() Type { return TypeTileResponse }

// EncodeTo implements Message.
func (m *TileResponse) EncodeTo(w *codec.Writer) {
	(&TileRequest{m.Root}).EncodeTo(w)
	codec.PutList(w, m.Nodes)
}
