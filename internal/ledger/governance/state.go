// Package governance holds the part of the ledger state that says who the members are and which
// rules apply, and the signed changes to it. It is deterministic and does no I/O.
package governance

import (
	"errors"
	"iter"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// State is the membership and the rules at one height. It is immutable: Apply and BeginBlock return
// a new State that shares unchanged data with the old one.
type State struct {
	PipelineDepth int
	Parameters    chain.Parameters
	Sites         []string
	Firms         []chain.Firm
	Issuers       []chain.Issuer
	Currencies    []chain.Currency
	// Participants is empty before protocol 5.
	Participants []chain.Participant
	// PendingProtocol is the scheduled protocol version; its zero value means none.
	PendingProtocol Activation
	// Protocol is that of the state's block. Parameters changes PipelineDepth blocks earlier, since it
	// describes the next epoch.
	Protocol chain.Protocol
	// Quotas is ascending by member and name. It, Declarations and Observers are empty under protocol 1.
	Quotas       []chain.QuotaSetting
	Declarations []Declaration
	Observers    []Observer
	Controls

	applied     replayRecords
	keys        keySettings
	paymentKeys map[string][]chain.PublicKey // Derived from the members.
	limits      map[string]*quota.Limits     // Derived from Quotas.
	// changedNames is not encoded; see ListChangedNames.
	changedNames []string
	// isAdministered is derived from Issuers, and has each of them.
	isAdministered map[string]bool
	// hasVolumeRate holds the Member of each setting of quota.VolumeRate in Quotas.
	hasVolumeRate map[string]bool
}

// NewState returns the state of a valid genesis.
func NewState(genesis *chain.Genesis) *State {
	state := &State{
		PipelineDepth: genesis.PipelineDepth, Parameters: genesis.Parameters, Sites: genesis.Sites,
		Firms: genesis.Firms, Issuers: genesis.Issuers, Currencies: genesis.Currencies,
		Protocol: genesis.Parameters.GetProtocol(), Participants: genesis.Participants,
		Quotas: slices.SortedFunc(slices.Values(genesis.Quotas), compareSettings),
	}
	state.keys.encryptionKeys = make(map[string]chain.PublicKey, len(genesis.EncryptionKeys))
	for _, published := range genesis.EncryptionKeys {
		if genesis.Parameters.GetProtocol().HasMemberSettings { // A state of protocol 1 cannot store them.
			state.keys.encryptionKeys[published.Member] = published.Key
		}
	}
	state.indexPaymentKeys()
	state.indexQuotas()
	return state
}

// StartProtocol returns the state in which the first block of protocol starts to execute.
func (s *State) StartProtocol(protocol chain.Protocol) *State {
	next := *s
	next.Protocol = protocol
	return &next
}

// IterateMemberNames yields the name of each firm, issuer and participant.
func (s *State) IterateMemberNames() iter.Seq[string] {
	return func(yield func(string) bool) {
		for index := range s.Firms {
			if !yield(s.Firms[index].Name) {
				return
			}
		}
		for index := range s.Issuers {
			if !yield(s.Issuers[index].Name) {
				return
			}
		}
		for index := range s.Participants {
			if !yield(s.Participants[index].Name) {
				return
			}
		}
	}
}

// ListChangedNames returns the distinct names in the actions of the last applied change. It has altered no other
// member's keys or roles.
func (s *State) ListChangedNames() []string { return s.changedNames }

// CountEntries returns the size of the state, in members. A change takes time in proportion to it.
func (s *State) CountEntries() int {
	const recordsPerMember = 8
	recordCount := len(s.applied) + len(s.Agents) + len(s.Suspensions) + len(s.Quotas)
	return s.CountMembers() + recordCount/recordsPerMember
}

// cloneForChange returns a copy whose lists and maps an action may modify in place, so that each is copied once.
func cloneForChange(s *State, actions []Action) *State {
	next := *s
	next.Firms, next.Issuers = slices.Clone(s.Firms), slices.Clone(s.Issuers)
	next.Currencies, next.Participants = slices.Clone(s.Currencies), slices.Clone(s.Participants)
	next.keys.roles, next.keys.encryptionKeys = cloneMap(s.keys.roles), cloneMap(s.keys.encryptionKeys)
	next.keyAccounts, next.Agents = cloneMap(s.keyAccounts), slices.Clone(s.Agents)
	next.cloneSuspensions()
	next.changedNames = nil
	for index := range actions {
		next.changedNames = append(next.changedNames, actions[index].Name)
	}
	slices.Sort(next.changedNames)
	next.changedNames = slices.Compact(next.changedNames)
	return &next
}

func (s *State) indexPaymentKeys() {
	s.paymentKeys = make(map[string][]chain.PublicKey, s.CountMembers())
	s.isAdministered = map[string]bool{}
	for _, firm := range s.Firms {
		s.paymentKeys[firm.Name] = firm.PaymentKeys
	}
	for _, issuer := range s.Issuers {
		s.paymentKeys[issuer.Name] = issuer.PaymentKeys
		s.isAdministered[issuer.Name] = len(issuer.Currencies) == 0
	}
	for _, participant := range s.Participants {
		s.paymentKeys[participant.Name] = participant.PaymentKeys
	}
}

// ReceivesPayments reports whether name is a member, and not the estate of one.
func (s *State) ReceivesPayments(name string) bool {
	return s.paymentKeys[name] != nil && !s.isAdministered[name]
}

// hasMember searches the lists, which an earlier action of a change may have modified.
func hasMember(s *State, name string) bool {
	return s.FindFirm(name) != nil || s.FindIssuer(name) != nil || s.FindParticipant(name) != nil
}

// HasPaymentKey reports whether key signs for the firm or issuer named signer. A read-only key does not.
func (s *State) HasPaymentKey(signer string, key chain.PublicKey) bool {
	return s.HasKey(signer, key) && !s.GetKeyRole(signer, key).IsReadOnly
}

// FindFirm returns the firm with name, or nil.
func (s *State) FindFirm(name string) *chain.Firm {
	return findElement(s.Firms, func(firm *chain.Firm) bool { return firm.Name == name })
}

// FindIssuer returns the issuer with name, or nil.
func (s *State) FindIssuer(name string) *chain.Issuer {
	return findElement(s.Issuers, func(issuer *chain.Issuer) bool { return issuer.Name == name })
}

// FindCurrency returns the currency with code, or nil.
func (s *State) FindCurrency(code string) *chain.Currency {
	return findElement(s.Currencies, func(currency *chain.Currency) bool { return currency.Code == code })
}

func findElement[T any](elements []T, matches func(*T) bool) *T {
	for index := range elements {
		if matches(&elements[index]) {
			return &elements[index]
		}
	}
	return nil
}

// BuildEpoch returns the epoch with this state's validators, parameters and currencies.
func (s *State) BuildEpoch(number, startHeight uint64) (*chain.Epoch, error) {
	validators := make([]chain.Validator, len(s.Firms))
	for index, firm := range s.Firms {
		validators[index] = firm.Validator
	}
	return chain.NewEpoch(number, startHeight, s.Parameters, s.Sites, validators, s.Currencies...)
}

// MatchesEpoch reports whether epoch has this state's validators, parameters and currencies. If it
// does not, the block that produced the state starts a new epoch.
func (s *State) MatchesEpoch(epoch *chain.Epoch) bool {
	return s.Parameters == epoch.Parameters && slices.Equal(s.Currencies, epoch.Currencies) &&
		slices.EqualFunc(s.Firms, epoch.Validators,
			func(firm chain.Firm, validator chain.Validator) bool { return firm.Validator == validator })
}

// validate applies the rules of a genesis file, which every later state also satisfies.
func (s *State) validate() error {
	genesis := chain.Genesis{
		Version: chain.FormatVersion, Name: "state", PipelineDepth: s.PipelineDepth, Parameters: s.Parameters,
		Sites: s.Sites, Currencies: s.Currencies, Firms: s.Firms, Issuers: listIssuersForValidation(s),
	}
	if err := genesis.ValidateState(); err != nil {
		return err
	}
	return errors.Join(validateParticipants(s), validateObservers(s))
}
