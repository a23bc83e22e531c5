package governance

import (
	"fmt"
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Activation schedules a protocol version. Height is the first block that may follow it.
type Activation struct {
	Version uint32 `json:"version"`
	Height  uint64 `json:"height"`
}

// Declaration is a firm's statement that its validator implements the protocol up to Version.
type Declaration struct {
	Firm    string `json:"firm"`
	Version uint32 `json:"version"`
}

// EncodeTo appends the declaration.
func (d Declaration) EncodeTo(w *codec.Writer) {
	w.PutString8(d.Firm)
	w.PutUint32(d.Version)
}

func readDeclaration(r *codec.Reader) Declaration {
	return Declaration{r.ReadString8(), r.ReadUint32()}
}

// activateProtocol replaces the pending activation. Naming the active version cancels it.
func activateProtocol(s *State, a *Action, at changeContext) error {
	height := at.height
	activeVersion, earliestHeight := uint64(s.Parameters.ProtocolVersion), height+uint64(s.PipelineDepth)+1
	switch {
	case a.Value < activeVersion || a.Value > math.MaxUint32:
		return fmt.Errorf("protocol version %d must be from the active version %d to %d",
			a.Value, activeVersion, uint32(math.MaxUint32))
	case s.Protocol.RejectsLateSchedules && s.CheckSchedule(a) != nil:
		return s.CheckSchedule(a)
	case a.Value == activeVersion:
		s.PendingProtocol = Activation{}
	case a.Height < earliestHeight:
		return fmt.Errorf("activation height %d must be at least %d", a.Height, earliestHeight)
	default:
		s.PendingProtocol = Activation{Version: uint32(a.Value), Height: a.Height}
	}
	return nil
}

// CheckSchedule fails if a names the active version while no activation is pending, as a late postponement does.
// Protocols 1 to 3 settle such a vote without effect.
func (s *State) CheckSchedule(a *Action) error {
	if a.Kind == ActivateProtocol && a.Value == uint64(s.Parameters.ProtocolVersion) && s.PendingProtocol.Version == 0 {
		return fmt.Errorf("protocol version %d is active or about to start, and no later one is scheduled", a.Value)
	}
	return nil
}

// CheckNewActivation is CheckSchedule for a vote that is not in a block yet. It also fails if a schedules a protocol that
// is upgrade-only.
func (s *State) CheckNewActivation(a *Action) error {
	if a.Kind == ActivateProtocol && a.Value < chain.ProtocolV5 && a.Value != uint64(s.Parameters.ProtocolVersion) {
		return fmt.Errorf("protocol %d is supported only for an upgrade; activate protocol %d directly",
			a.Value, chain.ProtocolV5)
	}
	return s.CheckSchedule(a)
}

// declareProtocol replaces a firm's declaration. A lower version than before withdraws it.
func declareProtocol(s *State, a *Action, _ changeContext) error {
	if s.FindFirm(a.Name) == nil {
		return fmt.Errorf("firm %q is not a member", a.Name)
	}
	if activeVersion := uint64(s.Parameters.ProtocolVersion); a.Value < activeVersion || a.Value > math.MaxUint32 {
		return fmt.Errorf("protocol version %d must be from the active version %d to %d",
			a.Value, activeVersion, uint32(math.MaxUint32))
	}
	others := slices.DeleteFunc(slices.Clone(s.Declarations), func(d Declaration) bool { return d.Firm == a.Name })
	s.Declarations = append(others, Declaration{a.Name, uint32(a.Value)})
	return nil
}

// SumDeclarations returns the stake of the firms that have declared at least version, and the total stake.
func (s *State) SumDeclarations(version uint32) (readyStake, totalStake uint64) {
	versions := make(map[string]uint32, len(s.Declarations))
	for _, declaration := range s.Declarations {
		versions[declaration.Firm] = declaration.Version
	}
	for _, firm := range s.Firms {
		if totalStake += firm.Stake; versions[firm.Name] >= version {
			readyStake += firm.Stake
		}
	}
	return readyStake, totalStake
}

// BeginBlock returns the state in which the block at height starts to execute. It is s itself, except in
// the block whose next epoch activates PendingProtocol. From protocol 2 on, that waits until a quorum has
// declared the version, since no vote could undo an activation that stops the chain.
func (s *State) BeginBlock(height uint64) *State {
	if s.PendingProtocol.Version == 0 || height+uint64(s.PipelineDepth) < s.PendingProtocol.Height {
		return s
	}
	readyStake, totalStake := s.SumDeclarations(s.PendingProtocol.Version)
	if s.Protocol.HasMemberSettings && 3*readyStake <= 2*totalStake {
		return s
	}
	next := *s
	next.Parameters.ProtocolVersion, next.PendingProtocol = s.PendingProtocol.Version, Activation{}
	return &next
}
