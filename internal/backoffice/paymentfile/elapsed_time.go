package paymentfile

import (
	"cmp"
	"regexp"
	"strings"
	"time"
)

// maxAmbiguousDuration is the longest duration that passes under an ambiguousTimeColumn. As a delay it is within the
// tolerance of the ledger's clock.
const maxAmbiguousDuration = 5 * time.Second

// singleDuration captures a number and its optional unit.
var singleDuration = regexp.MustCompile(`^(\d+(?:[.,]\d+)?) ?(` + timeUnits + `)?$`)

// unitSymbols converts timeUnits to those of time.ParseDuration.
var unitSymbols = strings.NewReplacer("milli", "m", "micro", "u", "nano", "n", "seconds", "s", "secs", "s", "sec", "s")

// buildElapsedTimeCheck returns the test for a measured duration in the column named words, a result of splitName, or
// nil if that column holds none.
func buildElapsedTimeCheck(words string) func(value string) bool {
	if delayWord.MatchString(words) {
		return nil
	}
	if elapsedTimeColumn.MatchString(words) {
		return durationValue.MatchString
	}
	if match := ambiguousTimeColumn.FindStringSubmatch(words); match != nil {
		return func(value string) bool { return durationValue.MatchString(value) && isShortDuration(value, match[1]) }
	}
	return nil
}

// isShortDuration reports whether value, in defaultUnit unless it has a unit, is at most maxAmbiguousDuration. A
// separator before three digits counts as one of thousands, which is the longer reading.
func isShortDuration(value, defaultUnit string) bool {
	match := singleDuration.FindStringSubmatch(strings.ToLower(value))
	if match == nil {
		return false
	}
	number := strings.ReplaceAll(match[1], ",", ".")
	if whole, fraction, _ := strings.Cut(number, "."); len(fraction) == 3 && whole != "0" {
		number = whole + fraction
	}
	duration, err := time.ParseDuration(number + unitSymbols.Replace(cmp.Or(match[2], defaultUnit)))
	return err == nil && duration <= maxAmbiguousDuration
}
