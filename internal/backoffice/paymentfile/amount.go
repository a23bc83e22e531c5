package paymentfile

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/money"
)

// groupedDigits matches a whole number with a separator before every three digits.
var groupedDigits = regexp.MustCompile(
	`^[1-9]\d{0,2}(?:(?:,\d{3})+|(?:\.\d{3})+|(?:[ \x{a0}\x{202f}]\d{3})+|(?:['’]\d{3})+)$`)

func isDigit(character rune) bool { return character >= '0' && character <= '9' }

func hasOnlyDigits(text string) bool { return strings.TrimLeftFunc(text, isDigit) == "" }

// normalizeAmount reads text with the given decimal separator, and returns it without thousands separators,
// with a decimal point, and without trailing zeros in the fraction.
func normalizeAmount(text, decimalSeparator string) (normalized string, isValid bool) {
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(text, "+"), decimalSeparator)
	if !hasOnlyDigits(whole) && groupedDigits.MatchString(whole) {
		whole = strings.Map(func(character rune) rune {
			if isDigit(character) {
				return character
			}
			return -1
		}, whole)
	}
	if whole+fraction == "" || !hasOnlyDigits(whole) || !hasOnlyDigits(fraction) {
		return "", false
	}
	return strings.TrimSuffix(cmp.Or(whole, "0")+"."+strings.TrimRight(fraction, "0"), "."), true
}

// parseSpreadsheetAmount returns text in minor units. Without decimalSeparator it tries both, and
// fails if they give different numbers, as for 1.005.
func parseSpreadsheetAmount(text, decimalSeparator string, currency client.Currency) (int64, error) {
	normalized, isValid := normalizeAmount(text, cmp.Or(decimalSeparator, "."))
	if decimalSeparator == "" {
		withComma, isValidWithComma := normalizeAmount(text, ",")
		if isValid && isValidWithComma && normalized != withComma {
			return 0, fmt.Errorf("amount %.40q is ambiguous: it is %s with a decimal point and %s with a decimal "+
				"comma (%s has %d decimal places, and amounts are never rounded); state which with --decimal-separator",
				text, normalized, withComma, currency.Code, currency.Decimals)
		}
		normalized, isValid = cmp.Or(normalized, withComma), isValid || isValidWithComma
	}
	if !isValid && scientificNotation.MatchString(text) {
		return 0, fmt.Errorf("amount %.40q is in scientific notation, which a spreadsheet may have rounded; give "+
			"the column a fixed number format", text)
	} else if !isValid {
		return 0, fmt.Errorf("amount %.40q must be a positive decimal number, such as 1234%s56", text,
			cmp.Or(decimalSeparator, "."))
	}
	return money.ParseAmount(normalized, currency)
}

// parseXMLAmount returns an xs:decimal in minor units.
func parseXMLAmount(text string, currency client.Currency) (int64, error) {
	normalized, isValid := normalizeAmount(text, ".")
	if !isValid || strings.Trim(text, "+.0123456789") != "" {
		return 0, fmt.Errorf("amount %.40q must be a positive decimal number, such as 1234.56", text)
	}
	return money.ParseAmount(normalized, currency)
}
