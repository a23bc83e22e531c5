package chain

import "github.com/wickerline/wickerline/internal/encoding/codec"

// MaxParticipants bounds the members without a validator, apart from issuers.
const MaxParticipants = 4096

// Participant is a member that holds accounts and pays, without a validator or stake.
type Participant struct {
	Name string `json:"name"`
	// Sponsor is the firm whose validator keeps the participant's history. It has no power over its money.
	Sponsor     string      `json:"sponsor"`
	PaymentKeys []PublicKey `json:"payment_keys"`
}

// EncodeTo appends the participant.
func (p Participant) EncodeTo(w *codec.Writer) {
	w.PutString8(p.Name)
	w.PutString8(p.Sponsor)
	codec.PutList(w, p.PaymentKeys)
}

// ReadParticipant decodes a Participant without validating it.
func ReadParticipant(r *codec.Reader) Participant {
	return Participant{r.ReadString8(), r.ReadString8(), codec.ReadList(r, len(PublicKey{}), ReadPublicKey)}
}
