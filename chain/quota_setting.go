package chain

import (
	"regexp"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

var quotaNamePattern = regexp.MustCompile(`^[a-z_]{1,32}$`)

// QuotaSetting replaces the default of one quota, for one member or, if Member is empty, for all.
type QuotaSetting struct {
	Member string `json:"member,omitempty"`
	Name   string `json:"name"`
	Value  uint64 `json:"value"`
}

// EncodeTo appends the setting.
func (q QuotaSetting) EncodeTo(w *codec.Writer) {
	w.PutString8(q.Member)
	w.PutString8(q.Name)
	w.PutUint64(q.Value)
}

// ReadQuotaSetting decodes a QuotaSetting without validating it.
func ReadQuotaSetting(r *codec.Reader) QuotaSetting {
	return QuotaSetting{r.ReadString8(), r.ReadString8(), r.ReadUint64()}
}
