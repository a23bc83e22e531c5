package wire

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// TypeResolutions is the type of Resolutions.
	TypeResolutions Type = 21
	// MaxResolutions bounds Resolutions.List.
	MaxResolutions = 16

	resolutionBytes = 8 + len(chain.Hash{}) + 8
)

func init() { registerReader(TypeResolutions, readResolutions) }

// Resolution is the members' choice of a branch after a fork in release 0.3.0. chain.RestartRecord replaces it.
type Resolution struct {
	// Height is the first at which the branches differ, and BlockHash the kept block there.
	Height    uint64
	BlockHash chain.Hash
	// ThroughHeight is the highest height at which an abandoned branch is known to have a certificate.
	ThroughHeight uint64
}

// EncodeTo appends the resolution.
func (r Resolution) EncodeTo(w *codec.Writer) {
	w.PutUint64(r.Height)
	r.BlockHash.EncodeTo(w)
	w.PutUint64(r.ThroughHeight)
}

// ReadResolution decodes a Resolution.
func ReadResolution(r *codec.Reader) Resolution {
	return Resolution{r.ReadUint64(), chain.ReadHash(r), r.ReadUint64()}
}

// Resolutions names the resolutions whose kept branch the sender follows. It replaces the sender's previous list.
type Resolutions struct{ List []Resolution }

// GetType implements Message.
func (*Resolutions) GetType() Type { return TypeResolutions }

// EncodeTo implements Message.
func (m *Resolutions) EncodeTo(w *codec.Writer) { codec.PutList(w, m.List) }

func readResolutions(r *codec.Reader) *Resolutions {
	m := &Resolutions{codec.ReadList(r, resolutionBytes, ReadResolution)}
	if len(m.List) > MaxResolutions {
		r.Fail("message has %d resolutions; the limit is %d", len(m.List), MaxResolutions)
	}
	return m
}
