package governance

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// maxKeyAccounts bounds the accounts to which one key is limited.
const maxKeyAccounts = 16

// Limits in key roles make up most of the list of members, which a client reads in one response of at most 24 MiB. Once
// all roles have sharedKeyLimits, a member can add limits only up to reservedKeyLimits of its own.
const (
	sharedKeyLimits = 1 << 19
	// sharedKeyLimitsV5 applies to new changes while each limit is in two records.
	sharedKeyLimitsV5 = 220_000
	reservedKeyLimits = 24
)

// keyTable holds a value for some payment keys, by member. A change copies the table once, and replaces the map of a
// member without modifying it.
type keyTable[V any] map[string]map[chain.PublicKey]V

func (t keyTable[V]) putValue(member string, key chain.PublicKey, value V) {
	t[member] = cloneMap(t[member])
	t[member][key] = value
}

func (t keyTable[V]) deleteValues(member string, matches func(chain.PublicKey, V) bool) {
	t[member] = maps.Clone(t[member])
	if maps.DeleteFunc(t[member], matches); len(t[member]) == 0 {
		delete(t, member)
	}
}

// cloneMap returns a copy that is not nil.
func cloneMap[M ~map[K]V, K comparable, V any](entries M) M {
	if entries == nil {
		return M{}
	}
	return maps.Clone(entries)
}

// keySettings is what members have set for their keys.
type keySettings struct {
	roles          keyTable[chain.KeyRole]    // Restricted keys only.
	encryptionKeys map[string]chain.PublicKey // By member.
	// limitCount is the number of limits in roles.
	limitCount int
}

func (k *keySettings) countLimits(member string) (count int) {
	for _, role := range k.roles[member] {
		count += len(role.Limits)
	}
	return count
}

// GetKeyRole returns the role of a payment key of member.
func (s *State) GetKeyRole(member string, key chain.PublicKey) chain.KeyRole {
	role := s.keys.roles[member][key]
	role.Accounts = s.keyAccounts[member][key]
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

// FindMember returns the provable record of the firm, issuer or participant with name.
func (s *State) FindMember(name string) (member chain.Member, found bool) {
	keys := s.paymentKeys[name]
	if keys == nil {
		return chain.Member{}, false
	}
	member = chain.Member{PaymentKeys: keys, EncryptionKey: s.GetEncryptionKey(name)}
	if _, isIssuer := s.isAdministered[name]; isIssuer {
		member.Currencies = s.FindIssuer(name).Currencies
	}
	for _, key := range keys {
		member.Roles = append(member.Roles, s.GetKeyRole(name, key))
	}
	return member, true
}

// checkListedKey searches the lists, which an earlier action of a change may have modified. They can have a name twice
// until a later action removes it, and the last one counts.
func checkListedKey(s *State, a *Action) error {
	var keys []chain.PublicKey
	if participant := s.FindParticipant(a.Name); participant != nil {
		keys = participant.PaymentKeys
	} else if issuer := s.FindIssuer(a.Name); issuer != nil {
		keys = issuer.PaymentKeys
	} else {
		for index := range s.Firms {
			if s.Firms[index].Name == a.Name {
				keys = s.Firms[index].PaymentKeys
			}
		}
	}
	if !slices.Contains(keys, a.Key) {
		return fmt.Errorf("key %s is not a payment key of %q", a.Key, a.Name)
	}
	return nil
}

func setKeyRole(s *State, a *Action, _ changeContext) error {
	if err := checkListedKey(s, a); err != nil {
		return err
	}
	for _, limit := range a.Role.Limits {
		if s.FindCurrency(limit.Currency) == nil {
			return fmt.Errorf("currency %s does not exist", limit.Currency)
		}
	}
	s.keys.roles.putValue(a.Name, a.Key, *a.Role)
	return nil
}

func setKeyAccounts(s *State, a *Action, _ changeContext) error {
	if err := checkListedKey(s, a); err != nil {
		return err
	}
	s.keyAccounts.putValue(a.Name, a.Key, a.Accounts)
	return validateOwnAccounts(a)
}

func setEncryptionKey(s *State, a *Action, _ changeContext) error {
	if !hasMember(s, a.Name) {
		return fmt.Errorf("%q is not a member", a.Name)
	}
	s.keys.encryptionKeys[a.Name] = a.Key
	return a.Key.Validate()
}

// finishKeySettings follows a change from previous. It drops the settings of removed keys and members, and refuses a
// state in which a member could never change its keys again.
func finishKeySettings(s, previous *State) error {
	for _, name := range s.changedNames {
		s.keys.roles.deleteValues(name, func(key chain.PublicKey, role chain.KeyRole) bool {
			return !role.IsRestricted() || !s.HasKey(name, key)
		})
		s.keyAccounts.deleteValues(name, func(key chain.PublicKey, accounts []string) bool {
			return len(accounts) == 0 || !s.HasKey(name, key)
		})
		s.keys.limitCount += s.keys.countLimits(name) - previous.keys.countLimits(name)
		canAuthor := func(key chain.PublicKey) bool { return s.canAuthorChange(name, key) }
		if keys := s.paymentKeys[name]; keys == nil {
			delete(s.keys.encryptionKeys, name)
		} else if !slices.ContainsFunc(keys, canAuthor) {
			return fmt.Errorf("%s must keep a payment key that is not read-only or screening-only, "+
				"and an issuer or a participant one without limits", name)
		}
	}
	if s.Protocol.BoundsKeyLimits {
		return checkKeyLimits(s, previous, sharedKeyLimits)
	}
	return nil
}

// checkKeyLimits refuses a change from previous that adds limits beyond both sharedCount and a member's reserve.
func checkKeyLimits(s, previous *State, sharedCount int) error {
	for _, name := range s.changedNames {
		count, maxCount := s.keys.countLimits(name), max(reservedKeyLimits, previous.keys.countLimits(name))
		if s.keys.limitCount > sharedCount && count > maxCount {
			return fmt.Errorf("the key roles of all members would have over %d limits, so %s can have %d, not %d",
				sharedCount, name, maxCount, count)
		}
	}
	return nil
}

// encodeKeySettings appends, for each member in order, its published encryption key and its roles.
func encodeKeySettings(s *State, w *codec.Writer) {
	for name := range s.IterateMemberNames() {
		s.keys.encryptionKeys[name].EncodeTo(w)
		roles := s.keys.roles[name]
		for _, key := range s.paymentKeys[name] {
			roles[key].EncodeTo(w)
		}
	}
}

// readKeySettings follows the members of a valid state.
func readKeySettings(s *State, r *codec.Reader) {
	s.keys = keySettings{roles: keyTable[chain.KeyRole]{}, encryptionKeys: map[string]chain.PublicKey{}}
	for name := range s.IterateMemberNames() {
		if key := chain.ReadPublicKey(r); key != (chain.PublicKey{}) {
			s.keys.encryptionKeys[name] = key
		}
		for _, key := range s.paymentKeys[name] {
			if role := chain.ReadKeyRole(r); role.IsRestricted() {
				s.keys.roles.putValue(name, key, role)
			}
		}
		s.keys.limitCount += s.keys.countLimits(name)
	}
}
