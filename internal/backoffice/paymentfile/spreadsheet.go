package paymentfile

import "regexp"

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
	return spreadsheetValue.MatchString(text) && !stableInteger.MatchString(text)
}
