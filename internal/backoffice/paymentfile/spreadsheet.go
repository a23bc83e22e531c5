package paymentfile

import (
	"regexp"
	"strings"
)

// scientificNotation matches what a spreadsheet makes of a long number.
var scientificNotation = regexp.MustCompile(`^\d([.,]\d+)?[eE][+-]\d+$`)

// stableInteger matches the numbers that a spreadsheet saves unchanged; its precision is 15 digits.
var stableInteger = regexp.MustCompile(`^(0|[1-9]\d{0,14})$`)

const monthNames = `(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|` +
	`(nov|dec)(ember)?)`

// spreadsheetValue matches text that a spreadsheet reads as a number, a date, a time of day or a Boolean.
var spreadsheetValue = regexp.MustCompile(`(?i)^([+-]?[.,]?\d[\d.,]*(e[+-]?\d{1,3}|%)?|` +
	`\d{1,4}[-/]\d{1,2}([-/]\d{1,4})?|\d{1,2}[-/]\d{4}|\d{1,2}(:\d{1,2}){1,2}|(\d{1,2}[-/ ]?)?` +
	monthNames + `([-/ ]?\d{1,4}| \d{1,2}, \d{4})?|true|false)$`)

// IsChangedBySpreadsheet reports whether a spreadsheet converts a CSV cell with text to a value that it
// shows and saves as other text.
func IsChangedBySpreadsheet(text string) bool {
	// The pattern is slow. Only a number is longer than a date in words, and only a month or a Boolean starts with a
	// letter.
	if len(text) > len("12-September 30, 2027") && strings.Trim(text, "0123456789.,eE+-%") != "" {
		return false
	}
	if len(text) >= 3 && text[0] >= 'A' &&
		!strings.Contains("jan feb mar apr may jun jul aug sep oct nov dec tru fal", strings.ToLower(text[:3])) {
		return false
	}
	return spreadsheetValue.MatchString(text) && !stableInteger.MatchString(text)
}

// spreadsheetError matches what a spreadsheet saves for a formula that has failed.
var spreadsheetError = regexp.MustCompile(`^(#(NAME\?|(REF|VALUE|NUM|NULL|DIV/0|SPILL|CALC)!|#+)|Err:\d{3})$`)

// convertedIDForms are the forms of an ID that a spreadsheet converts, besides those of spreadsheetValue.
var convertedIDForms = regexp.MustCompile(`(?i)^(` + strings.Join([]string{
	// A formula, or text that the apostrophe marks as such.
	`[=+@'-].*`,
	// A number with a currency sign, parentheses, a trailing sign or a percent sign.
	`[$( ]+[+-]?[$ ]*[.,]?\d[\d.,]*(e[+-]?\d+)?[$)%+ -]*`, `[.,]?\d[\d.,]*(e[+-]?\d+)?[$%+ -]+`,
	// A number with spaces between groups of digits, and a mixed fraction.
	`\d{1,3}( \d{3})+([.,]\d+)?`, `\d+ +\d+/\d+`,
	// A duration or a time of day, which may follow a date.
	`((\d{1,4}[-/.]\w{1,9}([-/.]\d{1,4})?|\d{8}|\d\d? \w{3,9} \d{2,4}|[a-z]{3,9} \d\d?,? \d{4})[T ]+)?` +
		`(\d+( ?: ?\d*){1,2}([.,]\d*)? *([ap]m|z|[+-]\d\d:?\d\d)?|\d{1,3} *[ap]m)`,
	// LibreOffice reads nearly any digits with a colon, AM or PM as a time.
	`\d[\d.,+ -]*:[\d.,:+ -]*([ap]m)?`, `\.?\d[\d.,+ -]*[ap]m`,
	// A number with any exponent.
	`[\d.,]+ *e *[+-]?\d+`,
	// A date with a month in words and a dot, or with both a day and a year after the month.
	`\d\d?\. ?` + monthNames + `[. ]*(\d{2,4})?`,
	`(\d{4}[-/ ])?` + monthNames + `([-/. ]?\d\d?([-/. ]\d{2,4})?|\.\d{4})`,
}, "|") + `)$`)

// valueTokens matches an ID with digits that has only the words and symbols of dates, times and numbers. Spreadsheets
// accept those in so many arrangements that such an ID is taken as converted, unless it matches stableValueTokens.
var valueTokens = regexp.MustCompile(`(?i)^(` + valueWord + `?` + valueSymbol + `)*` + valueWord + `?\d` +
	`(` + valueWord + `?(\d|` + valueSymbol + `))*` + valueWord + `?$`)

const (
	valueWord   = `(` + monthNames + `|mon(day)?|tue(sday)?|wed(nesday)?|thu(rsday)?|fri(day)?|sat(urday)?|sun(day)?|e)`
	valueSymbol = `[-/., :+$%()]`
	dateField   = `(\d+|` + monthNames + `\d*)`
)

// stableValueTokens matches the arrangements that are no date, unless spreadsheetValue or convertedIDForms says so.
var stableValueTokens = regexp.MustCompile(`(?i)^(` + strings.Join([]string{
	// No symbol, two numbers, a weekday without a date, and an E that is no exponent.
	`\w+`, `\d+[-/]\d+`, `(mon|tue|wed|thu|fri|sat|sun)[-/.]\d+`, `e.*`, `\d+[-/.]e`,
	// A UUID, and other IDs with more fields than a date has.
	`[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}`,
	`\d+([-/.]\d+){3,}`, `(` + dateField + `-){3,}\d+`,
	// Two numbers of over two digits, of which only one could be the year.
	`(\w+[-/.])*[a-z]*\d{3,}[-/.]((\d|\w\w+)[-/.])*\d{3,}([-/.]\w+)*`,
}, "|") + `)$`)

// isIDChangedBySpreadsheet is IsChangedBySpreadsheet for a cell that nothing protects from evaluation.
func isIDChangedBySpreadsheet(id string) bool {
	return IsChangedBySpreadsheet(id) || convertedIDForms.MatchString(id) ||
		valueTokens.MatchString(id) && !stableValueTokens.MatchString(id)
}
