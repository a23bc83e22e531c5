package wire

import "github.com/wickerline/wickerline/internal/codec"

const (
	// TypeStopReservation goes only to peers with at least StopReservationPeerProtocol.
	TypeStopReservation Type = 22
	// StopReservationPeerProtocol is the first peer protocol with TypeStopReservation.
	StopReservationPeerProtocol = 3
)

func init() {
	registerReader(TypeStopReservation, func(r *codec.Reader) *StopReservation { return &StopReservation{r.ReadBool()} })
}

// StopReservation starts, renews or ends the period in which the sender's operator may stop it. It affects only the
// answers of safe-to-stop.
type StopReservation struct{ IsActive bool }

// GetType implements Message.
func (*StopReservation) GetType() Type { return TypeStopReservation }

// EncodeTo implements Message.
func (m *StopReservation) EncodeTo(w *codec.Writer) { w.PutBool(m.IsActive) }
