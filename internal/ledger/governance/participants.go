package governance

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// FindParticipant returns the participant with name, or nil.
func (s *State) FindParticipant(name string) *chain.Participant {
	return findElement(s.Participants, func(participant *chain.Participant) bool { return participant.Name == name })
}

// ListSponsored returns the names of the participants whose sponsor is firm.
func (s *State) ListSponsored(firm string) (names []string) {
	for _, participant := range s.Participants {
		if participant.Sponsor == firm {
			names = append(names, participant.Name)
		}
	}
	return names
}

func admitParticipant(s *State, a *Action, at changeContext) error {
	switch {
	case hasMember(s, a.Name):
		return fmt.Errorf("%q is already a member", a.Name)
	case len(s.Participants) >= chain.MaxParticipants:
		return fmt.Errorf("the limit of %d participants is reached", chain.MaxParticipants)
	}
	s.Participants = append(s.Participants, chain.Participant{Name: a.Name, PaymentKeys: a.PaymentKeys})
	return errors.Join(chain.ValidateName("participant", a.Name), chain.ValidatePaymentKeys(a.Name, a.PaymentKeys),
		setSponsor(s, a, at))
}

// setSponsor requires a present firm. A participant whose sponsor leaves later stays a member.
func setSponsor(s *State, a *Action, _ changeContext) error {
	participant := s.FindParticipant(a.Name)
	if participant == nil {
		return fmt.Errorf("participant %q does not exist", a.Name)
	} else if s.FindFirm(a.Member) == nil {
		return fmt.Errorf("sponsor %q is not a firm with a validator", a.Member)
	}
	participant.Sponsor = a.Member
	return nil
}

func removeParticipant(s *State, a *Action, at changeContext) error {
	if s.FindParticipant(a.Name) == nil {
		return fmt.Errorf("participant %q does not exist", a.Name)
	}
	s.Participants = slices.DeleteFunc(s.Participants, func(p chain.Participant) bool { return p.Name == a.Name })
	s.removeMemberSettings(a.Name, at)
	return nil
}

// listReadmittedNames returns the firms and participants that actions remove, and leave as a firm or a participant.
func listReadmittedNames(s *State, actions []Action) (names []string) {
	removalCounts := map[string]int{}
	for index := range actions {
		switch action := &actions[index]; action.Kind {
		case RemoveFirm, RemoveParticipant:
			removalCounts[action.Name]++
		case AdmitFirm, AdmitParticipant:
			removalCounts[action.Name]--
		}
	}
	for name, count := range removalCounts {
		if count == 0 && (s.FindFirm(name) != nil || s.FindParticipant(name) != nil) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// recordAdmissions follows a change from previous at height. A new member has no earlier accounts, so its history starts
// there. An issuer's may not, since it can issue without an account.
func recordAdmissions(s *State, previous *State, height uint64) {
	if !s.Protocol.HasSchemeControls {
		return
	}
	s.admissionHeights = cloneMap(s.admissionHeights)
	for _, name := range s.changedNames {
		if s.paymentKeys[name] == nil {
			delete(s.admissionHeights, name)
		} else if previous.paymentKeys[name] == nil && s.FindIssuer(name) == nil {
			s.admissionHeights[name] = height
		}
	}
}

// GetAdmissionHeight returns the height at which the member with name joined under protocol 5 or later, or else 0.
func GetAdmissionHeight(s *State, name string) uint64 { return s.admissionHeights[name] }

// validateParticipants leaves the form of their keys to the actions that set them, so that a change costs no curve
// arithmetic per participant.
func validateParticipants(s *State) error {
	if len(s.Participants) == 0 {
		return nil
	}
	names := make(map[string]bool, s.CountMembers())
	for _, firm := range s.Firms {
		names[firm.Name] = true
	}
	for _, issuer := range s.Issuers {
		names[issuer.Name] = true
	}
	for _, participant := range s.Participants {
		if names[participant.Name] || len(participant.PaymentKeys) == 0 {
			return fmt.Errorf("participant %.64q must have a unique name and a payment key", participant.Name)
		}
		names[participant.Name] = true
	}
	return nil
}
