package paymentfile

import (
	"fmt"
	"strings"
	"time"
)

// earliestZone is the first time zone to reach any date. A time without a zone is read there, which
// gives the earliest instant that it can denote: whatever zone was meant, the result is not in the future.
var earliestZone = time.FixedZone("UTC+14", 14*3600)

var (
	dateLayouts = []string{
		"2006-1-2", "2006/1/2", "2006.1.2", "20060102", "2.1.2006", "2/1/2006", "1/2/2006", "2-1-2006", "1-2-2006",
		"2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006",
	}
	// time.Parse also accepts a fraction after the seconds.
	clockLayouts = []string{"T15:04:05", "T15:04", " 15:04:05", " 15:04", " 3:04:05 PM", " 3:04 PM"}
	zoneLayouts  = []string{"Z07:00", "", "Z0700", "Z07", " Z07:00", " Z0700"}
)

// creationTimeParser parses the times of one file. The zero value is ready for use.
type creationTimeParser struct {
	// clockLayout is the suffix that matched last. Rows nearly always share it, and no text matches
	// two suffixes with different results, so it affects speed only.
	clockLayout string
	lastText    string
	lastMs      int64
}

// parse returns text as Unix milliseconds. A date whose day and month could be swapped is an error.
func (p *creationTimeParser) parse(text string) (int64, error) {
	if text == p.lastText && text != "" {
		return p.lastMs, nil
	}
	normalized := strings.Replace(text, " UTC", "Z", 1)
	instants := parseWithEachDateLayout(normalized, p.clockLayout)
	for index := 0; instants == nil && index <= len(clockLayouts)*len(zoneLayouts); index++ {
		p.clockLayout = ""
		if index < len(clockLayouts)*len(zoneLayouts) {
			p.clockLayout = clockLayouts[index/len(zoneLayouts)] + zoneLayouts[index%len(zoneLayouts)]
		}
		instants = parseWithEachDateLayout(normalized, p.clockLayout)
	}
	switch {
	case instants == nil || instants[0].UnixMilli() <= 0:
		return 0, fmt.Errorf(
			"%.40q must be a date or time with a four-digit year, such as 2027-01-31 or 2027-01-31T09:30:00Z", text)
	case !instants[0].Equal(instants[len(instants)-1]):
		return 0, fmt.Errorf("%.40q is ambiguous; write it as %s or as %s", text, instants[0].Format(time.DateOnly),
			instants[1].Format(time.DateOnly))
	}
	p.lastText, p.lastMs = text, instants[0].UnixMilli()
	return p.lastMs, nil
}

func parseWithEachDateLayout(text, clockLayout string) (instants []time.Time) {
	for _, dateLayout := range dateLayouts {
		if instant, err := time.ParseInLocation(dateLayout+clockLayout, text, earliestZone); err == nil {
			if instants = append(instants, instant); strings.HasPrefix(dateLayout, "2006") {
				break // A date that starts with its year has one reading.
			}
		}
	}
	return instants
}
