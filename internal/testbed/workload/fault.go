package workload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/internal/testbed/wan"
)

// Action is the action column of faults.csv: an action on a validator, or a wan.Action.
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
	// ActionSlow has a percentage of the full speed as its value.
	ActionSlow Action = "slow"
)

// FullSpeedPercent is the value of ActionSlow that restores a validator's speed.
const FullSpeedPercent = 100

// The link actions that scenarios use.
const (
	ActionRate    = Action(wan.ActionRate)
	ActionDelay   = Action(wan.ActionDelay)
	ActionLoss    = Action(wan.ActionLoss)
	ActionReorder = Action(wan.ActionReorder)
	ActionCut     = Action(wan.ActionCut)
	ActionHeal    = Action(wan.ActionHeal)
)

var validatorActions = []Action{
	ActionStop, ActionKill, ActionStart, ActionPause, ActionResume, ActionWipe, ActionBackup, ActionRestore,
	ActionSlow,
}

// IsLinkAction reports whether the action's target is a site or a site pair.
func (a Action) IsLinkAction() bool { return slices.Contains(wan.Actions, wan.Action(a)) }

// Fault is one row of faults.csv.
type Fault struct {
	OffsetMs int64   `json:"offset_ms"`
	Action   Action  `json:"action"`
	Target   string  `json:"target"`
	Value    float64 `json:"value,omitempty"`
}

func (f Fault) String() string {
	return strings.TrimSpace(fmt.Sprintf("%s %s %s", f.Action, f.Target, f.FormatValue()))
}

// BuildLinkChange returns a link action in the emulator's form.
func (f Fault) BuildLinkChange() wan.Change {
	return wan.Change{Action: wan.Action(f.Action), Target: f.Target, Value: f.Value}
}

// FormatValue returns the value column, which is empty for an action without a value.
func (f Fault) FormatValue() string {
	if !f.Action.IsLinkAction() && f.Action != ActionSlow || f.Action == ActionCut || f.Action == ActionHeal {
		return ""
	}
	return strconv.FormatFloat(f.Value, 'f', -1, 64)
}

// ParseSpeed returns the value of the action slow.
func ParseSpeed(text string) (percent float64, err error) {
	percent, err = strconv.ParseFloat(text, 64)
	if err != nil || !(percent >= 1 && percent <= FullSpeedPercent) {
		return 0, fmt.Errorf("action slow has the value %.32q; expected a percentage of the full speed from 1 to %d",
			text, FullSpeedPercent)
	}
	return percent, nil
}

func parseFault(offsetMs int64, action, target, value string, network Network) (fault Fault, err error) {
	fault = Fault{OffsetMs: offsetMs, Action: Action(action), Target: target}
	switch {
	case slices.Contains(validatorActions, fault.Action):
		err = checkFirm("target", target, slices.Contains(network.Firms, target), network)
		if err == nil && fault.Action == ActionSlow {
			fault.Value, err = ParseSpeed(value)
		}
		return fault, err
	case !fault.Action.IsLinkAction():
		return fault, fmt.Errorf("action %.32q is unknown; expected one of %v or %v",
			action, validatorActions, wan.Actions)
	case network.Topology == nil:
		return fault, fmt.Errorf("link action %s requires a topology", action)
	}
	if fault.Value, err = wan.Action(action).ParseValue(value); err != nil {
		return fault, err
	}
	return fault, network.Topology.ValidateChange(fault.BuildLinkChange())
}

// faultSequence tracks the state that validator actions produce, to refuse an impossible sequence
// before the run starts. Redundant actions, such as killing a stopped validator, are allowed.
type faultSequence map[string]struct{ isStopped, isPaused, hasBackup bool }

func (s faultSequence) apply(fault Fault) error {
	state := s[fault.Target]
	switch fault.Action {
	case ActionStop, ActionKill:
		state.isStopped, state.isPaused = true, false
	case ActionPause, ActionResume:
		state.isPaused = !state.isStopped && fault.Action == ActionPause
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

func (s faultSequence) isRunning(firm string) bool { return !s[firm].isStopped && !s[firm].isPaused }

// IsRunningAfter reports whether faults, a valid sequence, leave the validator of firm neither stopped nor paused.
func IsRunningAfter(faults []Fault, firm string) bool {
	states := make(faultSequence)
	for _, fault := range faults {
		_ = states.apply(fault)
	}
	return states.isRunning(firm)
}
