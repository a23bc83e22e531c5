package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// TypeStopReservation announces that the sender may stop.
	TypeStopReservation Type = 22
	// TypeStopAcknowledgement answers it.
	TypeStopAcknowledgement Type = 23
)

func init() {
	registerReader(TypeStopReservation, func(r *codec.Reader) *StopReservation {
		return &StopReservation{r.ReadBool(), r.ReadUint32()}
	})
	registerReader(TypeStopAcknowledgement, func(r *codec.Reader) *StopAcknowledgement {
		return &StopAcknowledgement{r.ReadUint32(), r.ReadBool(), r.ReadBool(), r.ReadUint64(), chain.ReadBitmap(r)}
	})
}

// StopReservation starts, renews or ends the period in which the sender's operator may stop it. At the receiver
// it affects only the answers of safe-to-stop.
type StopReservation struct {
	IsActive bool
	// ID is the same in each renewal of a reservation.
	ID uint32
}

// GetType implements Message.
func (*StopReservation) GetType() Type { return TypeStopReservation }

// EncodeTo implements Message.
func (m *StopReservation) EncodeTo(w *codec.Writer) {
	w.PutBool(m.IsActive)
	w.PutUint32(m.ID)
}

// StopAcknowledgement answers the active StopReservation with ID, with the sender's state when that arrived. Of two
// validators that reserve, the later one therefore learns of the other, whatever their link delays or loses.
// With ID 0 it answers no reservation, and only announces a change of UnreachablePeers.
type StopAcknowledgement struct {
	ID uint32
	// HasReservation means that the sender has an active reservation of its own.
	HasReservation bool
	// IsSlow means that the sender's disk or signer would delay each block that needs its vote by seconds.
	IsSlow bool
	// EpochNumber identifies the epoch whose validator indexes UnreachablePeers holds.
	EpochNumber uint64
	// UnreachablePeers are disconnected from the sender, or do not answer it within a second.
	UnreachablePeers chain.Bitmap
}

// GetType implements Message.
func (*StopAcknowledgement) GetType() Type { return TypeStopAcknowledgement }

// EncodeTo implements Message.
func (m *StopAcknowledgement) EncodeTo(w *codec.Writer) {
	w.PutUint32(m.ID)
	w.PutBool(m.HasReservation)
	w.PutBool(m.IsSlow)
	w.PutUint64(m.EpochNumber)
	m.UnreachablePeers.EncodeTo(w)
}
