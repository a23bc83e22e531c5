// Package monotonic represents a time on a validator's monotonic clock that may be absent. Every time.Duration is a
// valid reading of that clock, 0 included, so none may stand for "not set".
package monotonic

import "time"

// Optional is a time or nothing. The zero value is not set.
type Optional struct {
	value time.Duration
	isSet bool
}

// IsSet reports whether o holds a time.
func (o Optional) IsSet() bool { return o.isSet }

// Get returns the time, and whether o holds one.
func (o Optional) Get() (value time.Duration, isSet bool) { return o.value, o.isSet }

// GetOr returns the time, or fallback if o is not set.
func (o Optional) GetOr(fallback time.Duration) time.Duration {
	if !o.isSet {
		return fallback
	}
	return o.value
}

// IsReached reports whether o is set and at or before now.
func (o Optional) IsReached(now time.Duration) bool { return o.isSet && now >= o.value }

// Set stores value.
func (o *Optional) Set(value time.Duration) { *o = Optional{value: value, isSet: true} }

// SetIfAbsent stores value unless o is set, and returns the stored time.
func (o *Optional) SetIfAbsent(value time.Duration) time.Duration {
	o.Set(o.GetOr(value))
	return o.value
}

// Clear removes the time.
func (o *Optional) Clear() { *o = Optional{} }
