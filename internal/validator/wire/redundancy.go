package wire

import "github.com/wickerline/wickerline/internal/codec"

// TypeRedundancyRequest is sent from protocol 2 on.
const TypeRedundancyRequest Type = 26

func init() {
	registerReader(TypeRedundancyRequest, func(*codec.Reader) *RedundancyRequest { return new(RedundancyRequest) })
}

// RedundancyRequest says that relays lose what they should pass on, and asks the receiver to use more of them.
type RedundancyRequest struct{}

// GetType implements Message.
func (*RedundancyRequest) GetType() Type { return TypeRedundancyRequest }

// EncodeTo implements Message.
func (*RedundancyRequest) EncodeTo(*codec.Writer) {}
