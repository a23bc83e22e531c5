package wire

import "github.com/wickerline/wickerline/internal/codec"

// TypeRedundancyRequest is sent from protocol 2 on.
const TypeRedundancyRequest Type = 26

func init() {
	registerReader(TypeRedundancyRequest, func(r *codec.Reader) *RedundancyRequest {
		return &RedundancyRequest{r.ReadBool()}
	})
}

// RedundancyRequest says that relays lose what they should pass on, and asks the receiver to use more of them.
type RedundancyRequest struct {
	// IsDirect means that the further paths have not sufficed, and that the sender now bypasses the relays.
	IsDirect bool
}

// GetType implements Message.
func (*RedundancyRequest) GetType() Type { return TypeRedundancyRequest }

// EncodeTo implements Message.
func (m *RedundancyRequest) EncodeTo(w *codec.Writer) { w.PutBool(m.IsDirect) }
