package governance

import (
	"fmt"

	"github.com/wickerline/wickerline/chain"
)

// Accounts belong to a name, so from protocol 5 on a name that has accounts is never admitted again. A vote appoints an
// administrator for them instead, which State holds as an issuer without currencies. See journal/decisions/protocol-5/estates.md.

// IsAdministered reports whether name is a removed member with an administrator. Its accounts pay, but receive nothing.
func (s *State) IsAdministered(name string) bool {
	issuer := s.FindIssuer(name)
	return issuer != nil && len(issuer.Currencies) == 0
}

func appointAdministrator(s *State, a *Action, at changeContext) error {
	if hasMember(s, a.Name) && !s.IsAdministered(a.Name) {
		return fmt.Errorf("%q is a member; remove it first", a.Name)
	}
	return setIssuer(s, a, at)
}

// CheckNames returns an error if actions admit a name that has accounts, open or closed, or appoint an administrator
// for one that has none.
func (s *State) CheckNames(actions []Action, hasAccounts func(name string) bool) error {
	if !s.Protocol.ReservesRemovedNames {
		return nil
	}
	for _, action := range actions {
		name := action.Name
		isNewIssuer := action.Kind == SetIssuer && (s.FindIssuer(name) == nil || s.IsAdministered(name))
		// A participant may become a firm, and a firm a participant.
		isNewFirm := action.Kind == AdmitFirm && s.FindParticipant(name) == nil
		isNewParticipant := action.Kind == AdmitParticipant && s.FindFirm(name) == nil
		if (isNewFirm || isNewIssuer || isNewParticipant) && hasAccounts(name) {
			return fmt.Errorf("action %s: the name %q has the accounts of an earlier member; choose another name, and "+
				"have their money paid out after %s", action.Kind, name, AppointAdministrator)
		}
		if action.Kind == AppointAdministrator && !hasAccounts(name) {
			return fmt.Errorf("action %s: %q has no accounts", action.Kind, name)
		}
	}
	return nil
}

// listIssuersForValidation gives each administrator a currency, as the rules of a genesis file require of an issuer.
func listIssuersForValidation(s *State) (issuers []chain.Issuer) {
	for _, issuer := range s.Issuers {
		if len(issuer.Currencies) == 0 && len(s.Currencies) > 0 && s.Protocol.ReservesRemovedNames {
			issuer.Currencies = []string{s.Currencies[0].Code}
		}
		issuers = append(issuers, issuer)
	}
	return issuers
}
