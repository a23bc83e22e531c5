package paymentfile

import (
	"cmp"
	"fmt"
	"regexp"
)

// latestOffsetHours is the offset from UTC of the last time zone to reach any date.
const latestOffsetHours = -12

// zoneOffsetHours maps an abbreviation to its offset from UTC. An ambiguous or fractional one has the lowest whole
// offset, which gives the latest instant that a time can denote.
var zoneOffsetHours = map[string]int{
	"Z": 0, "UT": 0, "UTC": 0, "GMT": 0, "WET": 0, "WEST": 1, "BST": 1, "IST": 1, "WAT": 1, "CET": 1, "MEZ": 1,
	"CEST": 2, "MESZ": 2, "EET": 2, "SAST": 2, "EEST": 3, "MSK": 3, "EAT": 3, "PKT": 5, "ICT": 7, "WIB": 7, "HKT": 8,
	"SGT": 8, "AWST": 8, "JST": 9, "KST": 9, "ACST": 9, "AEST": 10, "AEDT": 11, "NZST": 12, "NZDT": 13, "BRT": -3,
	"ADT": -3, "AST": -4, "EDT": -4, "EST": -5, "ET": -5, "CDT": -5, "CST": -6, "CT": -6, "MDT": -6, "MST": -7,
	"MT": -7, "PDT": -7, "PST": -8, "PT": -8, "AKDT": -8, "AKST": -9, "HST": -10,
}

var (
	// namedZoneClock matches a time of day with a zone name. Its groups are the time of day and the name.
	namedZoneClock = regexp.MustCompile(`^([\d:.]+(?: [AP]M\b)?) ?\(?([A-Z][A-Z/_]*)\)?$`)
	// prefixedOffset matches a zone such as GMT-5. Its groups are the sign, the hours and the optional minutes.
	prefixedOffset = regexp.MustCompile(` ?(?:GMT|UTC) ?([+-])(\d\d?):?(\d\d)?$`)
	// zoneCharacter matches a character that only the zone of a time of day, or its AM or PM, can have.
	zoneCharacter = regexp.MustCompile(`[\pL+-]`)
)

// normalizeZone replaces a zone name at the end of clock by a numeric offset, and an unknown one by latestOffsetHours.
func normalizeZone(clock string) string {
	if match := prefixedOffset.FindStringSubmatch(clock); match != nil {
		return fmt.Sprintf("%s%s%02s:%s", clock[:len(clock)-len(match[0])], match[1], match[2], cmp.Or(match[3], "00"))
	}
	match := namedZoneClock.FindStringSubmatch(clock)
	if match == nil {
		return clock
	}
	if match[2] == "AM" || match[2] == "PM" {
		return match[1] + " " + match[2]
	}
	offsetHours, isKnown := zoneOffsetHours[match[2]]
	if !isKnown {
		offsetHours = latestOffsetHours
	}
	return fmt.Sprintf("%s%+03d:00", match[1], offsetHours)
}
