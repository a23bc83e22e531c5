package governance

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// MaxSiteObservers bounds the observers that a site's validators serve.
const MaxSiteObservers = 16

// Observer is a node without stake that the validators of Site serve blocks to. Its Key also reads the API.
type Observer struct {
	Name string          `json:"name"`
	Site string          `json:"site"`
	Key  chain.PublicKey `json:"key"`
}

// EncodeTo appends the observer.
func (o Observer) EncodeTo(w *codec.Writer) {
	w.PutString8(o.Name)
	w.PutString8(o.Site)
	o.Key.EncodeTo(w)
}

func readObserver(r *codec.Reader) Observer {
	return Observer{r.ReadString8(), r.ReadString8(), chain.ReadPublicKey(r)}
}

// FindObserver returns the observer with name, or nil.
func (s *State) FindObserver(name string) *Observer {
	return findElement(s.Observers, func(observer *Observer) bool { return observer.Name == name })
}

// CanRead reports whether key may read the API as name: a payment key of a member, or an observer's key.
func (s *State) CanRead(name string, key chain.PublicKey) bool {
	if s.HasKey(name, key) {
		return true
	}
	observer := s.FindObserver(name)
	return observer != nil && observer.Key == key
}

func admitObserver(s *State, a *Action, _ changeContext) error {
	if !slices.ContainsFunc(s.Firms, func(firm chain.Firm) bool { return firm.Site == a.Site }) {
		return fmt.Errorf("site %q has no validator", a.Site)
	}
	s.Observers = append(slices.Clip(s.Observers), Observer{a.Name, a.Site, a.Key})
	return nil
}

func removeObserver(s *State, a *Action, _ changeContext) error {
	if s.FindObserver(a.Name) == nil {
		return fmt.Errorf("observer %q does not exist", a.Name)
	}
	s.Observers = slices.DeleteFunc(slices.Clone(s.Observers), func(o Observer) bool { return o.Name == a.Name })
	return nil
}

// validateObservers keeps every name and key to one party, since the peer port and the API identify by them.
func validateObservers(s *State) error {
	if len(s.Observers) == 0 {
		return nil
	}
	names, keys, siteCounts := map[string]bool{}, map[chain.PublicKey]bool{}, map[string]int{}
	addParty := func(name string, partyKeys ...chain.PublicKey) {
		names[name] = true
		for _, key := range partyKeys {
			keys[key] = true
		}
	}
	for _, firm := range s.Firms {
		addParty(firm.Name, append(slices.Clip(firm.PaymentKeys), firm.ConsensusKey)...)
	}
	for _, issuer := range s.Issuers {
		addParty(issuer.Name, issuer.PaymentKeys...)
	}
	for _, participant := range s.Participants {
		addParty(participant.Name, participant.PaymentKeys...)
	}
	for _, o := range s.Observers {
		switch err := errors.Join(chain.ValidateName("observer", o.Name), o.Key.Validate()); {
		case err != nil:
			return err
		case names[o.Name]:
			return fmt.Errorf("observer %s has the name of a firm, an issuer or another observer", o.Name)
		case keys[o.Key]:
			return fmt.Errorf("observer %s has the key of a firm, an issuer or another observer", o.Name)
		case siteCounts[o.Site] == MaxSiteObservers:
			return fmt.Errorf("site %s has the limit of %d observers", o.Site, MaxSiteObservers)
		}
		addParty(o.Name, o.Key)
		siteCounts[o.Site]++
	}
	return nil
}
