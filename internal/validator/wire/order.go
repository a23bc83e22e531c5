package wire

import "github.com/wickerline/wickerline/internal/encoding/codec"

// TypeOrder belongs to peer protocol 2.
const TypeOrder Type = 30

func init() {
	registerReader(TypeOrder, func(r *codec.Reader) *Order { return &Order{readCompactBlock(r)} })
}

// Order is a block that the sender has selected and has yet to execute. The header's parent hash, operation count,
// results root, state hash and next epoch hash are zero. It is an unsigned hint for the next proposer.
type Order struct{ *CompactBlock }

// GetType implements Message.
func (*Order) GetType() Type { return TypeOrder }
