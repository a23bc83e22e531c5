package wan

import (
	"math"
	"time"
)

// A link within these limits is healthy.
const (
	minHealthyRateMbit        = 100
	maxHealthyExtraDelay      = 50 * time.Millisecond
	maxHealthyLossProbability = 0.0202 // 2% on top of the reference network's own loss.
)

// LinkState holds the changes that are in force on the links of a topology.
type LinkState struct {
	topology *Topology
	changes  map[target][]Change
}

// NewLinkState returns the state without any change.
func NewLinkState(topology *Topology) *LinkState {
	return &LinkState{topology: topology, changes: make(map[target][]Change)}
}

// ApplyChange adds change, or removes the changes of its target if it is ActionHeal.
func (s *LinkState) ApplyChange(change Change) error {
	changed, err := s.topology.resolveChange(change)
	if err != nil {
		return err
	}
	if change.Action == ActionHeal {
		delete(s.changes, changed)
	} else {
		s.changes[changed] = append(s.changes[changed], change)
	}
	return nil
}

// ComputeConditions combines the topology's link between two sites with the changes in force.
func (s *LinkState) ComputeConditions(source, destination int) Conditions {
	result := Conditions{
		RateMbit: math.Inf(1), Delay: s.topology.RoundTrips[source][destination] / 2,
		MachineQueuePackets: s.topology.MachineQueuePackets,
	}
	for action, value := range s.topology.settings {
		result.add(action, value)
	}
	pair := target{min(source, destination), max(source, destination)}
	for _, changed := range []target{{source, allSites}, {destination, allSites}, pair} {
		for _, change := range s.changes[changed] {
			result.add(change.Action, change.Value)
		}
	}
	return result
}

// IsHealthy reports whether the changes in force leave the link between two sites healthy. A topology whose own
// links are outside the limits sets the limits.
func (s *LinkState) IsHealthy(source, destination int) bool {
	if source == destination {
		return true
	}
	current := s.ComputeConditions(source, destination)
	normal := NewLinkState(s.topology).ComputeConditions(source, destination)
	return current.RateMbit >= min(minHealthyRateMbit, normal.RateMbit) &&
		current.Delay+current.Jitter <= normal.Delay+normal.Jitter+maxHealthyExtraDelay &&
		current.LossProbability <= max(maxHealthyLossProbability, normal.LossProbability)
}
