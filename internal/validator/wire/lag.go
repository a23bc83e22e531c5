package wire

import (
	"time"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// TypeLag goes only to peers with at least LagPeerProtocol.
	TypeLag Type = 70
	// LagPeerProtocol is the first peer protocol with TypeLag.
	LagPeerProtocol = 4
	// MaxLag is the longest duration in a Lag.
	MaxLag = 0xFFFF * lagUnit

	lagUnit = 100 * time.Microsecond
)

func init() {
	registerReader(TypeLag, func(r *codec.Reader) *Lag {
		return &Lag{time.Duration(r.ReadUint16()) * lagUnit, time.Duration(r.ReadUint16()) * lagUnit}
	})
}

// Lag says how long work waits on the sender's machine.
type Lag struct {
	// Current is the present value, with which the members of the sender's site compare their own.
	Current time.Duration
	// Declared is 0, or the value with which the sender has told all validators that it is slow.
	Declared time.Duration
}

// RoundLag returns lag as a receiver decodes it.
func RoundLag(lag time.Duration) time.Duration { return min(lag, MaxLag).Truncate(lagUnit) }

// GetType implements Message.
func (*Lag) GetType() Type { return TypeLag }

// EncodeTo implements Message.
func (m *Lag) EncodeTo(w *codec.Writer) {
	w.PutUint16(uint16(RoundLag(m.Current) / lagUnit))
	w.PutUint16(uint16(RoundLag(m.Declared) / lagUnit))
}
