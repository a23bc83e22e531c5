package operator

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// KeyRoleSyntax describes the ROLE argument of set_key_role.
const KeyRoleSyntax = `ROLE is unrestricted, read-only, screening-only (accept and reject), or the currencies that
the key may pay, with bounds such as 250.00, or in minor units without a point:
CODE[:max=AMOUNT][:approval=AMOUNT][:daily=AMOUNT],... max bounds one
operation and daily one UTC day. Above approval, a second key must sign.`

// parseLimit returns minor units. A decimal amount needs all decimals, so that no omitted zero changes its meaning.
func parseLimit(currency, text string) (int64, error) {
	whole, fraction, hasPoint := strings.Cut(text, ".")
	if decimals, isDefined := findStandardDecimals(currency); hasPoint && (!isDefined || uint64(len(fraction)) != decimals) {
		return 0, strconv.ErrSyntax
	}
	return strconv.ParseInt(whole+fraction, 10, 64)
}

func parseKeyRole(text string) (*chain.KeyRole, error) {
	role := &chain.KeyRole{IsReadOnly: text == "read-only", IsScreeningOnly: text == "screening-only"}
	if role.IsRestricted() || text == "unrestricted" {
		return role, nil
	}
	for limitText := range strings.SplitSeq(text, ",") {
		parts := strings.Split(limitText, ":")
		limit := chain.KeyLimit{Currency: parts[0]}
		for _, part := range parts[1:] {
			name, amountText, _ := strings.Cut(part, "=")
			bound := map[string]*int64{
				"max": &limit.MaxAmount, "approval": &limit.ApprovalThreshold, "daily": &limit.DailyAmount,
			}[name]
			amount, err := parseLimit(limit.Currency, amountText)
			if bound == nil || *bound != 0 || err != nil || amount <= 0 {
				return nil, fmt.Errorf(
					"%q must be max=AMOUNT, approval=AMOUNT or daily=AMOUNT, once each, with a positive amount that has "+
						"all the decimals of its ISO 4217 currency, or a whole number of minor units",
					part,
				)
			}
			*bound = amount
		}
		role.Limits = append(role.Limits, limit)
	}
	if err := role.Validate(); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, KeyRoleSyntax)
	}
	return role, nil
}
