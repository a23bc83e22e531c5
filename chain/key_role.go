package chain

import (
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/internal/codec"
)

// KeyRole restricts a payment key. The zero KeyRole is unrestricted.
type KeyRole struct {
	// IsReadOnly means that the key opens API connections, and signs nothing that the ledger accepts.
	IsReadOnly bool `json:"read_only,omitempty"`
	// Limits, if not empty, lists the only currencies that the key may pay, issue or redeem.
	Limits []KeyLimit `json:"limits,omitempty"`
}

// KeyLimit bounds the minor units of one currency that a key pays in one operation. A zero amount is no bound.
type KeyLimit struct {
	Currency  string `json:"currency"`
	MaxAmount int64  `json:"max_amount,omitempty,string"`
	// ApprovalThreshold is the largest amount that needs no second signature.
	ApprovalThreshold int64 `json:"approval_threshold,omitempty,string"`
}

// IsRestricted reports whether the role restricts its key in any way.
func (k KeyRole) IsRestricted() bool { return k.IsReadOnly || len(k.Limits) > 0 }

// FindLimit returns the limit of currency, and whether the role permits that currency.
func (k KeyRole) FindLimit(currency string) (limit KeyLimit, isPermitted bool) {
	index := slices.IndexFunc(k.Limits, func(limit KeyLimit) bool { return limit.Currency == currency })
	if index >= 0 {
		return k.Limits[index], true
	}
	return KeyLimit{}, !k.IsRestricted()
}

// MaxKeyLimits bounds the currencies of one KeyRole.
const MaxKeyLimits = 32

// Validate checks the form of the role.
func (k KeyRole) Validate() error {
	if k.IsReadOnly && len(k.Limits) > 0 || len(k.Limits) > MaxKeyLimits {
		return fmt.Errorf("role has %d limits; expected at most %d, and none with read_only", len(k.Limits),
			MaxKeyLimits)
	}
	seenCurrencies := map[string]bool{}
	for _, limit := range k.Limits {
		switch err := ValidateCurrency(limit.Currency); {
		case err != nil:
			return err
		case seenCurrencies[limit.Currency]:
			return fmt.Errorf("role has two limits for %s", limit.Currency)
		case limit.MaxAmount < 0 || limit.ApprovalThreshold < 0:
			return fmt.Errorf("limit for %s has a negative max_amount or approval_threshold", limit.Currency)
		case limit.MaxAmount > 0 && limit.ApprovalThreshold > limit.MaxAmount:
			return fmt.Errorf("limit for %s has approval_threshold %d above max_amount %d",
				limit.Currency, limit.ApprovalThreshold, limit.MaxAmount)
		}
		seenCurrencies[limit.Currency] = true
	}
	return nil
}

// EncodeTo appends the limit.
func (l KeyLimit) EncodeTo(w *codec.Writer) {
	w.PutString8(l.Currency)
	w.PutInt64(l.MaxAmount)
	w.PutInt64(l.ApprovalThreshold)
}

// EncodeTo appends the role.
func (k KeyRole) EncodeTo(w *codec.Writer) {
	w.PutBool(k.IsReadOnly)
	codec.PutList(w, k.Limits)
}

// ReadKeyRole decodes a KeyRole without validating it.
func ReadKeyRole(r *codec.Reader) KeyRole {
	const minLimitBytes = 17
	return KeyRole{r.ReadBool(), codec.ReadList(r, minLimitBytes, func(r *codec.Reader) KeyLimit {
		return KeyLimit{r.ReadString8(), r.ReadInt64(), r.ReadInt64()}
	})}
}
