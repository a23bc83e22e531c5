package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// TypeSuspicion is sent from protocol 2 on.
const TypeSuspicion Type = 20

func init() {
	registerReader(TypeSuspicion, func(r *codec.Reader) *Suspicion {
		return &Suspicion{r.ReadUint64(), chain.ReadBitmap(r), chain.ReadBitmap(r)}
	})
}

// Suspicion reports the validators of the sender's site, and the links from it to other sites, that have
// just stopped answering. It is a hint, which each receiver checks with probes of its own.
type Suspicion struct {
	// EpochNumber names the epoch whose indexes Validators and Sites hold.
	EpochNumber       uint64
	Validators, Sites chain.Bitmap
}

// GetType implements Message.
func (*Suspicion) GetType() Type { return TypeSuspicion }

// EncodeTo implements Message.
func (m *Suspicion) EncodeTo(w *codec.Writer) {
	w.PutUint64(m.EpochNumber)
	m.Validators.EncodeTo(w)
	m.Sites.EncodeTo(w)
}
