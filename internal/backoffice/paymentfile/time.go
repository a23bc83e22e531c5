package paymentfile

import (
	"cmp"
	"fmt"
	"strings"
	"time"
)

// earliestZone is the first time zone to reach any date. A time without a zone is read there, which
// gives the earliest instant that it can denote: whatever zone was meant, the result is not in the future.
var earliestZone = time.FixedZone("UTC+14", earliestOffsetSeconds)

const earliestOffsetSeconds = 14 * 3600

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
	// lastClockLayout is the suffix of lastText.
	lastClockLayout string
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
	p.lastClockLayout = p.clockLayout
	return p.lastMs, nil
}

// parseCreationTime is creationTimeParser.parse for a single text, which usually has the form of ISO 20022.
func parseCreationTime(text string) (timeMs int64, hasZone bool, err error) {
	parser := creationTimeParser{clockLayout: clockLayouts[0] + zoneLayouts[0]}
	timeMs, err = parser.parse(text)
	return timeMs, strings.Contains(parser.lastClockLayout, "Z"), err
}

// checkLocalTime returns an error if the text that parse has read last has no zone, and is after nowMs in zone. If zone
// is nil, that of the machine applies, and for a time of day also UTC, in which databases keep timestamps.
func (p *creationTimeParser) checkLocalTime(zone *time.Location, nowMs int64) error {
	if strings.Contains(p.lastClockLayout, "Z") {
		return nil
	}
	now := time.UnixMilli(nowMs).In(cmp.Or(zone, time.Local))
	_, offsetSeconds := now.Zone()
	if zone == nil && p.lastClockLayout != "" {
		offsetSeconds = max(offsetSeconds, 0)
	}
	if p.lastMs+int64(earliestOffsetSeconds-offsetSeconds)*1000 <= nowMs {
		return nil
	}
	return fmt.Errorf("%.40q is in the future, since it is now %s, and payments settle at once; import the file "+
		"from then on, or name its zone with --time-zone", p.lastText, now.Format("2006-01-02 15:04 MST"))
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
