package chain

import "github.com/wickerline/wickerline/internal/encoding/codec"

// AccountAttributes is what protocol 2 keeps about an account besides its currency and balance.
type AccountAttributes struct {
	// Held is the part of the balance that open holds reserve, in minor units.
	Held int64
	// RequiresHolds means that another firm's plain transfer to the account is rejected.
	RequiresHolds bool
}

// EncodeTo appends the attributes.
func (a AccountAttributes) EncodeTo(w *codec.Writer) {
	w.PutInt64(a.Held)
	w.PutBool(a.RequiresHolds)
}

// DecodeAccountAttributes decodes the value of an account's record in a ledger or in a verified proof.
// An account without a record has zero attributes.
func DecodeAccountAttributes(value string) AccountAttributes {
	if value == "" {
		return AccountAttributes{}
	}
	r := codec.NewReader(aliasBytes(value))
	return AccountAttributes{r.ReadInt64(), r.ReadBool()}
}
