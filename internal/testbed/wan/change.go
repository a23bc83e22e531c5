package wan

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Action is a kind of link change.
type Action string

// The actions, with the unit of their value.
const (
	ActionRate    Action = "rate"    // Mbit/s.
	ActionDelay   Action = "delay"   // Extra one-way milliseconds.
	ActionJitter  Action = "jitter"  // Upper bound of a random extra delay, in milliseconds.
	ActionLoss    Action = "loss"    // Percent.
	ActionReorder Action = "reorder" // Percent.
	ActionQueue   Action = "queue"   // Milliseconds that a packet may wait for the rate limit.
	ActionCut     Action = "cut"
	ActionHeal    Action = "heal"
)

// Actions lists every Action.
var Actions = []Action{
	ActionRate, ActionDelay, ActionJitter, ActionLoss, ActionReorder, ActionQueue, ActionCut, ActionHeal,
}

const maxDelayMs = 600_000

var valueRanges = map[Action]struct {
	minimum, maximum float64
	unit             string
}{
	ActionRate:    {0.001, 1e6, "Mbit/s"},
	ActionDelay:   {0, maxDelayMs, "milliseconds"},
	ActionJitter:  {0, maxDelayMs, "milliseconds"},
	ActionLoss:    {0, 100, "percent"},
	ActionReorder: {0, 100, "percent"},
	ActionQueue:   {0, maxDelayMs, "milliseconds"},
}

// ParseValue parses the value of an action. The actions cut and heal ignore text.
func (a Action) ParseValue(text string) (float64, error) {
	if _, hasValue := valueRanges[a]; !hasValue {
		return 0, a.validateValue(0)
	}
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return 0, fmt.Errorf("%s value %q must be a number, in %s", a, text, valueRanges[a].unit)
	}
	return value, a.validateValue(value)
}

func (a Action) validateValue(value float64) error {
	if !slices.Contains(Actions, a) {
		return fmt.Errorf("unknown link action %q; expected one of %q", a, Actions)
	}
	if limits, hasValue := valueRanges[a]; hasValue &&
		(math.IsNaN(value) || value < limits.minimum || value > limits.maximum) {
		return fmt.Errorf("%s value %v must be from %v to %.0f %s",
			a, value, limits.minimum, limits.maximum, limits.unit)
	}
	return nil
}

// Change alters both directions of the links that Target names: SITE for all of a site's links, or SITE:SITE.
//
// Changes accumulate until ActionHeal with the same target: the lowest rate and the longest queue hold,
// delay and jitter add up, and each loss or reordering probability applies independently.
type Change struct {
	Action Action
	Target string
	Value  float64
}

// allSites as target.second selects every link of target.first.
const allSites = math.MaxInt

// target is a parsed Change.Target, with first < second.
type target struct{ first, second int }

// ValidateChange checks the action, the value and the target of change.
func (t *Topology) ValidateChange(change Change) error {
	_, err := t.resolveChange(change)
	return err
}

func (t *Topology) resolveChange(change Change) (target, error) {
	if err := change.Action.validateValue(change.Value); err != nil {
		return target{}, err
	}
	firstName, secondName, isPair := strings.Cut(change.Target, ":")
	first, err := t.FindSite(firstName)
	if err != nil || !isPair {
		return target{first, allSites}, err
	}
	second, err := t.FindSite(secondName)
	if err == nil && first == second {
		err = fmt.Errorf("target %q must name two different sites", change.Target)
	}
	return target{min(first, second), max(first, second)}, err
}
