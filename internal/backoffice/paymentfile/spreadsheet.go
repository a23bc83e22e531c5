package paymentfile

import (
	"regexp"
	"strings"
)

// scientificNotation matches what a spreadsheet makes of a long number.
var scientificNotation = regexp.MustCompile(`^\d([.,]\d+)?[eE][+-]\d+$`)

// stableInteger matches the numbers that a spreadsheet saves unchanged; its precision is 15 digits.
var stableInteger = regexp.MustCompile(`^(0|[1-9]\d{0,14})$`)

// spreadsheetValue matches text that a spreadsheet reads as a number, a date, a time of day or a Boolean.
var spreadsheetValue = regexp.MustCompile(`(?i)^([+-]?[.,]?\d[\d.,]*(e[+-]?\d{1,3}|%)?|` +
	`\d{1,4}[-/]\d{1,2}([-/]\d{1,4})?|\d{1,2}[-/]\d{4}|\d{1,2}(:\d{1,2}){1,2}|(\d{1,2}[-/ ]?)?` +
	`(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|` +
	`(nov|dec)(ember)?)([-/ ]?\d{1,4}| \d{1,2}, \d{4})?|true|false)$`)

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
