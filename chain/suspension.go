package chain

import "github.com/wickerline/wickerline/internal/encoding/codec"

// The scopes of a Suspension.
const (
	ScopeDebits  = "debits"
	ScopeCredits = "credits"
	ScopeAll     = "all"
)

// The authorities that impose a Suspension. Each lifts only its own, and a vote lifts all.
const (
	AuthorityMember   = "member"
	AuthorityOperator = "operator"
	AuthorityVote     = "vote"
)

// Suspension stops the payments from a member's accounts, those to them, or both. It stops no vote and no change.
type Suspension struct {
	Member    string `json:"member"`
	Authority string `json:"authority"`
	Scope     string `json:"scope"`
	Reason    string `json:"reason"`
	// StartMs is a block time. LapsesAtMs is the first block time without the operator's suspension, and otherwise 0.
	StartMs    int64 `json:"start_ms"`
	LapsesAtMs int64 `json:"lapses_at_ms,omitempty"`
}

// EncodeTo appends the suspension.
func (s Suspension) EncodeTo(w *codec.Writer) {
	for _, text := range []string{s.Member, s.Authority, s.Scope, s.Reason} {
		w.PutString8(text)
	}
	w.PutInt64(s.StartMs)
	w.PutInt64(s.LapsesAtMs)
}

// ReadSuspension decodes a Suspension.
func ReadSuspension(r *codec.Reader) Suspension {
	return Suspension{r.ReadString8(), r.ReadString8(), r.ReadString8(), r.ReadString8(), r.ReadInt64(), r.ReadInt64()}
}

// SchemeOperator may suspend members and assign agent codes, with the signatures of Threshold of its Keys.
// It is zero if none is appointed.
type SchemeOperator struct {
	Threshold int         `json:"threshold"`
	Keys      []PublicKey `json:"keys"`
}

// EncodeTo appends the operator.
func (o SchemeOperator) EncodeTo(w *codec.Writer) {
	w.PutUint8(uint8(o.Threshold))
	codec.PutList(w, o.Keys)
}

// ReadSchemeOperator decodes a SchemeOperator.
func ReadSchemeOperator(r *codec.Reader) SchemeOperator {
	return SchemeOperator{int(r.ReadUint8()), codec.ReadList(r, len(PublicKey{}), ReadPublicKey)}
}
