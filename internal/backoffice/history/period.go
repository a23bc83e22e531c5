package history

import (
	"cmp"
	"fmt"
	"sort"
	"time"
)

// Period holds the block times from FromMs up to, and not including, ToMs.
type Period struct{ FromMs, ToMs int64 }

// ParsePeriod reads each bound as an RFC 3339 instant or as a date in the named zone. A date as the
// end includes that day. An empty bound stays zero.
func ParsePeriod(from, to, zoneName string) (period Period, err error) {
	zone, err := time.LoadLocation(zoneName)
	if err != nil {
		return period, fmt.Errorf("--time-zone: %w", err)
	}
	parseBound := func(flag, text string, addedDays int) (int64, error) {
		instant, err := time.Parse(time.RFC3339Nano, text)
		if date, dateErr := time.Parse(time.DateOnly, text); dateErr == nil {
			instant, err = findDayStart(date.AddDate(0, 0, addedDays), zone), nil
		}
		if text != "" && (err != nil || instant.UnixMilli() <= 0) {
			return 0, fmt.Errorf("%s %q must be a date such as 2027-01-31 or a time such as 2027-01-31T17:00:00Z, "+
				"after 1970", flag, text)
		}
		return max(instant.UnixMilli(), 0), nil
	}
	if period.FromMs, err = parseBound("--from", from, 0); err == nil {
		period.ToMs, err = parseBound("--to", to, 1)
	}
	return period, err
}

// findDayStart returns the first instant in zone of the date that starts at utcMidnight in UTC. time.Date
// does not: its result is unspecified where daylight saving time skips or repeats midnight.
func findDayStart(utcMidnight time.Time, zone *time.Location) time.Time {
	const daySeconds = 24 * 3600
	earliest := utcMidnight.Unix() - daySeconds
	elapsedSeconds := sort.Search(2*daySeconds, func(seconds int) bool {
		_, offsetSeconds := time.Unix(earliest+int64(seconds), 0).In(zone).Zone()
		return seconds+offsetSeconds >= daySeconds
	})
	return time.Unix(earliest+int64(elapsedSeconds), 0)
}

// HoldsPeriod reports whether period has an end, and the index has reached it: no later block can be in the period.
func (x *Index) HoldsPeriod(period Period) bool {
	return x.state.HasBalances && period.ToMs != 0 && period.ToMs <= x.state.TimeMs+1
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano) }

// LimitPeriod ends period at the last indexed block, after which entries may still come. A zero FromMs
// selects the index's start, and a zero ToMs its end.
func (x *Index) LimitPeriod(period Period) (Period, error) {
	endMs := x.state.TimeMs + 1
	limited := Period{ToMs: min(cmp.Or(period.ToMs, endMs), endMs)}
	limited.FromMs = cmp.Or(period.FromMs, min(x.state.StartMs, limited.ToMs))
	switch {
	case limited.FromMs < x.state.StartMs && !x.state.StartsAtGenesis:
		return period, fmt.Errorf("the period starts at %s, and the index only at %s", formatTime(limited.FromMs),
			formatTime(x.state.StartMs))
	case limited.FromMs > endMs:
		return period, fmt.Errorf("the period starts at %s, after the last indexed block at %s",
			formatTime(limited.FromMs), formatTime(x.state.TimeMs))
	case limited.FromMs > limited.ToMs:
		return period, fmt.Errorf("the period starts at %s, after its end at %s", formatTime(limited.FromMs),
			formatTime(limited.ToMs))
	}
	return limited, nil
}
