package governance

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// memberKey is a payment key of a firm or issuer.
type memberKey struct {
	member string
	key    chain.PublicKey
}

// maxKeyAccounts bounds the accounts to which one key is limited.
const maxKeyAccounts = 16

func compareMemberKeys(a, b memberKey) int {
	return cmp.Or(cmp.Compare(a.member, b.member), bytes.Compare(a.key[:], b.key[:]))
}

// keySettings is what members have set for their keys. A change replaces a map and never modifies it.
type keySettings struct {
	roles          map[memberKey]chain.KeyRole // Restricted keys only.
	encryptionKeys map[string]chain.PublicKey  // By member.
}

// GetKeyRole returns the role of a payment key of member.
func (s *State) GetKeyRole(member string, key chain.PublicKey) chain.KeyRole {
	role := s.keys.roles[memberKey{member, key}]
	role.Accounts = s.keyAccounts[memberKey{member, key}]
	return role
}

// HasKey reports whether key is registered for member, read-only or not.
func (s *State) HasKey(member string, key chain.PublicKey) bool {
	return slices.Contains(s.paymentKeys[member], key)
}

// canAuthorChange reports whether a payment key's signature counts for member's own change. An issuer or a participant
// has no consensus key as a second factor, so a restricted key could otherwise lift its own limits.
func (s *State) canAuthorChange(member string, key chain.PublicKey) bool {
	role := s.GetKeyRole(member, key)
	return !role.IsReadOnly && !role.IsScreeningOnly && (!role.IsRestricted() || s.FindFirm(member) != nil)
}

// GetEncryptionKey returns the encryption key that the member with name has published, or else its first payment key.
func (s *State) GetEncryptionKey(name string) chain.PublicKey {
	return cmp.Or(s.keys.encryptionKeys[name], s.paymentKeys[name][0])
}

func (s *State) buildMember(name string, currencies []string) chain.Member {
	keys := s.paymentKeys[name]
	member := chain.Member{
		PaymentKeys:   keys,
		Currencies:    currencies,
		EncryptionKey: s.GetEncryptionKey(name),
	}
	for _, key := range keys {
		member.Roles = append(member.Roles, s.GetKeyRole(name, key))
	}
	return member
}

// withEntry returns a copy of entries that has value under key.
func withEntry[K comparable, V any](entries map[K]V, key K, value V) map[K]V {
	next := map[K]V{}
	maps.Copy(next, entries)
	next[key] = value
	return next
}

func setKeyRole(s *State, a *Action, _ changeContext) error {
	if s.indexPaymentKeys(); !s.HasKey(a.Name, a.Key) { // An earlier action may have added the key.
		return fmt.Errorf("key %s is not a payment key of %q", a.Key, a.Name)
	}
	for _, limit := range a.Role.Limits {
		if s.FindCurrency(limit.Currency) == nil {
			return fmt.Errorf("currency %s does not exist", limit.Currency)
		}
	}
	s.keys.roles = withEntry(s.keys.roles, memberKey{a.Name, a.Key}, *a.Role)
	return nil
}

func setKeyAccounts(s *State, a *Action, _ changeContext) error {
	if s.indexPaymentKeys(); !s.HasKey(a.Name, a.Key) { // An earlier action may have added the key.
		return fmt.Errorf("key %s is not a payment key of %q", a.Key, a.Name)
	}
	s.keyAccounts = withEntry(s.keyAccounts, memberKey{a.Name, a.Key}, a.Accounts)
	return validateOwnAccounts(a)
}

func setEncryptionKey(s *State, a *Action, _ changeContext) error {
	if !hasMember(s, a.Name) {
		return fmt.Errorf("%q is not a member", a.Name)
	}
	s.keys.encryptionKeys = withEntry(s.keys.encryptionKeys, a.Name, a.Key)
	return a.Key.Validate()
}

// finishKeySettings drops the settings of removed keys and members, and refuses a state in which a
// member could never change its keys again.
func finishKeySettings(s *State) error {
	s.keys = keySettings{maps.Clone(s.keys.roles), maps.Clone(s.keys.encryptionKeys)}
	maps.DeleteFunc(s.keys.roles, func(owned memberKey, role chain.KeyRole) bool {
		return !role.IsRestricted() || !s.HasKey(owned.member, owned.key)
	})
	s.keyAccounts = maps.Clone(s.keyAccounts)
	maps.DeleteFunc(s.keyAccounts, func(owned memberKey, accounts []string) bool {
		return len(accounts) == 0 || !s.HasKey(owned.member, owned.key)
	})
	maps.DeleteFunc(s.keys.encryptionKeys,
		func(name string, _ chain.PublicKey) bool { return s.paymentKeys[name] == nil })
	for name, member := range s.IterateMembers() {
		if !slices.ContainsFunc(member.PaymentKeys,
			func(key chain.PublicKey) bool { return s.canAuthorChange(name, key) }) {
			return fmt.Errorf("%s must keep a payment key that is not read-only or screening-only, "+
				"and an issuer or a participant one without limits", name)
		}
	}
	return nil
}

// encodeKeySettings appends, for each member in order, its published encryption key and its roles.
func encodeKeySettings(s *State, w *codec.Writer) {
	for name, member := range s.IterateMembers() {
		s.keys.encryptionKeys[name].EncodeTo(w)
		for _, role := range member.Roles {
			role.EncodeTo(w)
		}
	}
}

// readKeySettings follows the members of a valid state.
func readKeySettings(s *State, r *codec.Reader) {
	settings := keySettings{map[memberKey]chain.KeyRole{}, map[string]chain.PublicKey{}}
	for name, member := range s.IterateMembers() {
		if key := chain.ReadPublicKey(r); key != (chain.PublicKey{}) {
			settings.encryptionKeys[name] = key
		}
		for _, key := range member.PaymentKeys {
			if role := chain.ReadKeyRole(r); role.IsRestricted() {
				settings.roles[memberKey{name, key}] = role
			}
		}
	}
	s.keys = settings
}
