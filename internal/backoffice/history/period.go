package history

import (
	"cmp"
	"errors"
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
	if period, err = period.ParseBound(from, false, zone); err != nil {
		return period, fmt.Errorf("--from %w", err)
	}
	if period, err = period.ParseBound(to, true, zone); err != nil {
		return period, fmt.Errorf("--to %w", err)
	}
	return period, nil
}

// ParseBound returns p with its start or its end as ParsePeriod reads that from text.
func (p Period) ParseBound(text string, isEnd bool, zone *time.Location) (Period, error) {
	bound, addedDays := &p.FromMs, 0
	if isEnd {
		bound, addedDays = &p.ToMs, 1
	}
	instant, err := time.Parse(time.RFC3339Nano, text)
	if date, dateErr := time.Parse(time.DateOnly, text); dateErr == nil {
		instant, err = findDayStart(date.AddDate(0, 0, addedDays), zone), nil
	}
	if text != "" && (err != nil || instant.UnixMilli() <= 0) {
		return p, fmt.Errorf("%.64q must be a date such as 2027-01-31 or a time such as 2027-01-31T17:00:00Z, after 1970",
			text)
	}
	*bound = max(instant.UnixMilli(), 0)
	return p, nil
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
	return x.state.HasBalances && period.ToMs != 0 && period.ToMs <= cmp.Or(x.state.UncheckedFromMs, x.state.TimeMs+1)
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339Nano) }

// ErrPeriodStart is wrapped by the errors of LimitPeriod.
var ErrPeriodStart = errors.New("the period starts")

// LimitPeriod ends period at the last indexed block, after which entries may still come. A zero FromMs
// selects the index's start, and a zero ToMs its end.
func (x *Index) LimitPeriod(period Period) (Period, error) {
	endMs := x.state.TimeMs + 1
	limited := Period{ToMs: min(cmp.Or(period.ToMs, endMs), endMs)}
	limited.FromMs = cmp.Or(period.FromMs, min(x.state.StartMs, limited.ToMs))
	switch {
	case x.state.CheckBalanced() != nil && limited.ToMs > x.state.UncheckedFromMs:
		return period, x.state.CheckBalanced()
	case limited.FromMs < x.state.StartMs && !x.state.StartsAtGenesis:
		return period, fmt.Errorf("%w at %s, and the index only at %s", ErrPeriodStart, formatTime(limited.FromMs),
			formatTime(x.state.StartMs))
	case limited.FromMs > endMs:
		return period, fmt.Errorf("%w at %s, after the last indexed block at %s", ErrPeriodStart,
			formatTime(limited.FromMs), formatTime(x.state.TimeMs))
	case limited.FromMs > limited.ToMs:
		return period, fmt.Errorf("%w at %s, after its end at %s", ErrPeriodStart, formatTime(limited.FromMs),
			formatTime(limited.ToMs))
	}
	return limited, nil
}
