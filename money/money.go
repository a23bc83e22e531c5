// Package money converts between decimal text and integer minor units, exactly. It never rounds.
package money

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// ParseAmount returns the minor units of text, which is digits with an optional decimal point, such
// as "33.95". Zeros beyond the currency's decimals are accepted, since they change nothing.
func ParseAmount(text string, currency chain.Currency) (int64, error) {
	whole, fraction, hasPoint := strings.Cut(text, ".")
	if !isDigits(whole) || hasPoint && !isDigits(fraction) {
		return 0, fmt.Errorf("amount %.40q must be digits with an optional decimal point, such as 1234.50: no sign, "+
			"separator or exponent", text)
	}
	fraction, decimals := strings.TrimRight(fraction, "0"), int(currency.Decimals)
	if len(fraction) > decimals {
		return 0, fmt.Errorf("amount %.40q has %d decimal places; %s has %d, and amounts are never rounded",
			text, len(fraction), currency.Code, decimals)
	}
	minorUnits, err := strconv.ParseInt(whole+fraction+strings.Repeat("0", decimals-len(fraction)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("amount %.40q exceeds the maximum of %s %s",
			text, FormatAmount(1<<63-1, currency), currency.Code)
	}
	return minorUnits, nil
}

// FormatAmount returns minorUnits with exactly the currency's number of decimal places.
func FormatAmount(minorUnits int64, currency chain.Currency) string {
	digits, isNegative := strings.CutPrefix(strconv.FormatInt(minorUnits, 10), "-")
	if decimals := int(currency.Decimals); decimals > 0 {
		digits = strings.Repeat("0", max(decimals+1-len(digits), 0)) + digits
		digits = digits[:len(digits)-decimals] + "." + digits[len(digits)-decimals:]
	}
	if isNegative {
		return "-" + digits
	}
	return digits
}

func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }
