package workload

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Action is the action column of faults.csv.
type Action string

// Actions on a validator.
const (
	ActionStop    Action = "stop"
	ActionKill    Action = "kill"
	ActionStart   Action = "start"
	ActionPause   Action = "pause"
	ActionResume  Action = "resume"
	ActionWipe    Action = "wipe"
	ActionBackup  Action = "backup"
	ActionRestore Action = "restore"
)

// Actions on the links of a site, or on the link of a site pair.
const (
	ActionRate    Action = "rate"
	ActionDelay   Action = "delay"
	ActionLoss    Action = "loss"
	ActionReorder Action = "reorder"
	ActionCut     Action = "cut"
	ActionHeal    Action = "heal"
)

var (
	validatorActions = []Action{ActionStop, ActionKill, ActionStart, ActionPause, ActionResume, ActionWipe, ActionBackup, ActionRestore}
	linkActions      = []Action{ActionRate, ActionDelay, ActionLoss, ActionReorder, ActionCut, ActionHeal}
	// valueRanges holds the actions that take a value.
	valueRanges = map[Action]struct {
		unit             string
		minimum, maximum float64
	}{
		ActionRate: {"Mbit/s", 0.001, 1e6}, ActionDelay: {"ms", 0, 600_000},
		ActionLoss: {"percent", 0, 100}, ActionReorder: {"percent", 0, 100},
	}
)

// IsLinkAction reports whether the action's target is a site or a site pair.
func (a Action) IsLinkAction() bool { return slices.Contains(linkActions, a) }

// Fault is one row of faults.csv.
type Fault struct {
	OffsetMs int64   `json:"offset_ms"`
	Action   Action  `json:"action"`
	Target   string  `json:"target"`
	Value    float64 `json:"value,omitempty"`
}

func (f Fault) String() string {
	return strings.TrimSpace(fmt.Sprintf("%s %s %s %s", f.Action, f.Target, f.formatValue(), valueRanges[f.Action].unit))
}

// ListSites returns the one or two sites that a link action names.
func (f Fault) ListSites() []string { return strings.Split(f.Target, ":") }

func (f Fault) formatValue() string {
	if _, hasValue := valueRanges[f.Action]; !hasValue {
		return ""
	}
	return strconv.FormatFloat(f.Value, 'f', -1, 64)
}

func parseFault(offsetMs int64, action, target, value string, network Network) (Fault, error) {
	fault := Fault{OffsetMs: offsetMs, Action: Action(action), Target: target}
	switch {
	case slices.Contains(validatorActions, fault.Action):
		return fault, checkFirm("target", target, slices.Contains(network.Firms, target), network)
	case !fault.Action.IsLinkAction():
		return fault, fmt.Errorf("action %.32q is unknown; expected one of %v", action, slices.Concat(validatorActions, linkActions))
	}
	sites := fault.ListSites()
	isUnknown := func(site string) bool { return !slices.Contains(network.Sites, site) }
	if len(sites) > 2 || slices.ContainsFunc(sites, isUnknown) || len(sites) == 2 && sites[0] == sites[1] {
		return fault, fmt.Errorf("target %.80q must be SITE or SITE:SITE with two different sites of %v", target, network.Sites)
	}
	if valueRange, hasValue := valueRanges[fault.Action]; hasValue {
		var err error
		fault.Value, err = strconv.ParseFloat(value, 64)
		if err != nil || math.IsNaN(fault.Value) || fault.Value < valueRange.minimum || fault.Value > valueRange.maximum {
			return fault, fmt.Errorf("value %.32q of action %s must be a number from %v to %v (%s)", value, action, valueRange.minimum, valueRange.maximum, valueRange.unit)
		}
	}
	return fault, nil
}

// faultSequence tracks the state that validator actions produce, to refuse an impossible sequence
// before the run starts. Redundant actions, such as killing a stopped validator, are allowed.
type faultSequence map[string]struct{ isStopped, hasBackup bool }

func (s faultSequence) apply(fault Fault) error {
	state := s[fault.Target]
	switch fault.Action {
	case ActionStop, ActionKill:
		state.isStopped = true
	case ActionStart:
		state.isStopped = false
	case ActionBackup:
		state.hasBackup = true
	case ActionWipe, ActionRestore:
		if !state.isStopped {
			return fmt.Errorf("action %s requires an earlier stop or kill of %s", fault.Action, fault.Target)
		}
		if fault.Action == ActionRestore && !state.hasBackup {
			return fmt.Errorf("action restore requires an earlier backup of %s", fault.Target)
		}
	}
	s[fault.Target] = state
	return nil
}
