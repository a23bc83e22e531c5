package chain

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// KeyRole restricts a payment key. The zero KeyRole is unrestricted.
type KeyRole struct {
	// IsReadOnly means that the key opens API connections, and signs nothing that the ledger accepts.
	IsReadOnly bool `json:"read_only,omitempty"`
	// IsScreeningOnly means that the key only accepts and rejects holds. It requires protocol 3.
	IsScreeningOnly bool `json:"screening_only,omitempty"`
	// Limits, if not empty, lists the only currencies that the key may pay, issue or redeem.
	Limits []KeyLimit `json:"limits,omitempty"`
	// Accounts, if not empty, lists the only accounts of its member for which the key signs. It requires protocol 5, has
	// its own action and record, and is in neither the encoding nor the JSON form of the role.
	Accounts []string `json:"-"`
}

// KeyLimit bounds the minor units of one currency that a key pays. A zero amount is no bound.
type KeyLimit struct {
	Currency string `json:"currency"`
	// MaxAmount is the largest amount of one operation.
	MaxAmount int64 `json:"max_amount,omitempty,string"`
	// ApprovalThreshold is the largest amount that needs no second signature.
	ApprovalThreshold int64 `json:"approval_threshold,omitempty,string"`
	// DailyAmount is the largest sum of the operations that settle in one UTC day. It requires protocol 3.
	DailyAmount int64 `json:"daily_amount,omitempty,string"`
}

// IsRestricted reports whether the role restricts its key in any way.
func (k KeyRole) IsRestricted() bool { return k.limitsAmounts() || len(k.Accounts) > 0 }

func (k KeyRole) limitsAmounts() bool { return k.IsReadOnly || k.IsScreeningOnly || len(k.Limits) > 0 }

// HasKeyControls reports whether the role is screening-only or has a daily limit, which protocol 2 cannot decode.
func (k KeyRole) HasKeyControls() bool { return k.getForm() >= roleScreeningOnly }

// copyWithoutKeyControls returns the role as a client of protocol 2 sees it.
func (k KeyRole) copyWithoutKeyControls() KeyRole {
	role := KeyRole{IsReadOnly: k.IsReadOnly || k.IsScreeningOnly, Limits: slices.Clone(k.Limits)}
	for index := range role.Limits {
		role.Limits[index].DailyAmount = 0
	}
	return role
}

// FindLimit returns the limit of currency, and whether the role permits that currency.
func (k KeyRole) FindLimit(currency string) (limit KeyLimit, isPermitted bool) {
	index := slices.IndexFunc(k.Limits, func(limit KeyLimit) bool { return limit.Currency == currency })
	if index >= 0 {
		return k.Limits[index], true
	}
	return KeyLimit{}, !k.limitsAmounts()
}

// CheckKeyRoles decides whether one member's keys with roles may pay totals: at most 2^63 by currency. That takes
// one key that may pay them alone, or two whose limits cover them. getDailyTotal returns what the key with an index in
// roles has paid today; nil stands for 0. The result lists the indexes of the covering keys, whose daily totals rise.
func CheckKeyRoles(
	roles []KeyRole, totals map[string]uint64, getDailyTotal func(index int, currency string) int64,
) (coveringIndexes []int, reason Reason) {
	var canPayAlone, hasExhaustedKey bool
	for index, role := range roles {
		isWithinLimits, isWithinThresholds, isWithinDailyLimits := true, true, true
		for currency, total := range totals {
			limit, isPermitted := role.FindLimit(currency)
			isWithinLimits = isWithinLimits && isPermitted && isWithinBound(total, limit.MaxAmount)
			isWithinThresholds = isWithinThresholds && isWithinBound(total, limit.ApprovalThreshold)
			if limit.DailyAmount > 0 && getDailyTotal != nil {
				total += uint64(getDailyTotal(index, currency))
			}
			isWithinDailyLimits = isWithinDailyLimits && isWithinBound(total, limit.DailyAmount)
		}
		if isWithinLimits && isWithinDailyLimits {
			coveringIndexes = append(coveringIndexes, index)
			canPayAlone = canPayAlone || isWithinThresholds
		} else if isWithinLimits {
			hasExhaustedKey = true
		}
	}
	switch {
	case canPayAlone || len(coveringIndexes) >= 2:
		return coveringIndexes, ReasonNone
	case hasExhaustedKey:
		return nil, ReasonDailyLimitExceeded
	case len(coveringIndexes) == 0:
		return nil, ReasonKeyLimitExceeded
	}
	return nil, ReasonApprovalRequired
}

// isWithinBound treats a bound of 0 as none.
func isWithinBound(total uint64, bound int64) bool { return bound == 0 || total <= uint64(bound) }

// MaxKeyLimits bounds the currencies of one KeyRole.
const MaxKeyLimits = 32

// Validate checks the form of the role.
func (k KeyRole) Validate() error {
	if len(k.Limits) > MaxKeyLimits {
		return fmt.Errorf("role has %d limits; expected at most %d", len(k.Limits), MaxKeyLimits)
	}
	if k.IsReadOnly && k.IsScreeningOnly || (k.IsReadOnly || k.IsScreeningOnly) && len(k.Limits) > 0 {
		return errors.New("role has more than one of read_only, screening_only and limits")
	}
	seenCurrencies := map[string]bool{}
	for _, limit := range k.Limits {
		switch err := ValidateCurrency(limit.Currency); {
		case err != nil:
			return err
		case seenCurrencies[limit.Currency]:
			return fmt.Errorf("role has two limits for %s", limit.Currency)
		case limit.MaxAmount < 0 || limit.ApprovalThreshold < 0 || limit.DailyAmount < 0:
			return fmt.Errorf("limit for %s has a negative max_amount, approval_threshold or daily_amount",
				limit.Currency)
		case limit.MaxAmount > 0 && limit.ApprovalThreshold > limit.MaxAmount:
			return fmt.Errorf("limit for %s has approval_threshold %d above max_amount %d",
				limit.Currency, limit.ApprovalThreshold, limit.MaxAmount)
		}
		seenCurrencies[limit.Currency] = true
	}
	return nil
}

// The first byte of an encoded role.
const (
	roleStandard = iota
	roleReadOnly
	roleScreeningOnly
	roleDailyLimits
)

func (k KeyRole) getForm() uint8 {
	switch {
	case k.IsReadOnly:
		return roleReadOnly
	case k.IsScreeningOnly:
		return roleScreeningOnly
	case slices.ContainsFunc(k.Limits, func(limit KeyLimit) bool { return limit.DailyAmount != 0 }):
		return roleDailyLimits
	}
	return roleStandard
}

// EncodeTo appends a role that has passed Validate.
func (k KeyRole) EncodeTo(w *codec.Writer) {
	form := k.getForm()
	w.PutUint8(form)
	codec.PutEach(w, k.Limits, func(limit KeyLimit) {
		w.PutString8(limit.Currency)
		w.PutInt64(limit.MaxAmount)
		w.PutInt64(limit.ApprovalThreshold)
		if form == roleDailyLimits {
			w.PutInt64(limit.DailyAmount)
		}
	})
}

// ReadKeyRole decodes a KeyRole without validating it.
func ReadKeyRole(r *codec.Reader) KeyRole {
	const minLimitBytes = 17
	form := r.ReadUint8()
	role := KeyRole{IsReadOnly: form == roleReadOnly, IsScreeningOnly: form == roleScreeningOnly}
	role.Limits = codec.ReadList(r, minLimitBytes, func(r *codec.Reader) KeyLimit {
		limit := KeyLimit{Currency: r.ReadString8(), MaxAmount: r.ReadInt64(), ApprovalThreshold: r.ReadInt64()}
		if form == roleDailyLimits {
			limit.DailyAmount = r.ReadInt64()
		}
		return limit
	})
	if role.getForm() != form {
		r.Fail("role has form %d; expected %d for its content", form, role.getForm())
	}
	return role
}
