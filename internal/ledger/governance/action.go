package governance

import (
	"fmt"
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// maxIssuers limits the issuers that actions can add.
const maxIssuers = 256

// The action kinds, with the fields that each uses.
const (
	AdmitFirm        = "admit_firm"         // Name, Site, Stake, ConsensusKey, PeerAddress, PaymentKeys.
	RemoveFirm       = "remove_firm"        // Name.
	SetStake         = "set_stake"          // Name, Stake.
	SetSite          = "set_site"           // Name, Site.
	SetAddress       = "set_address"        // Name, PeerAddress.
	SetConsensusKey  = "set_consensus_key"  // Name, ConsensusKey.
	SetPaymentKeys   = "set_payment_keys"   // Name (a firm or an issuer), PaymentKeys.
	SetIssuer        = "set_issuer"         // Name, Currencies, PaymentKeys. Adds or replaces.
	RemoveIssuer     = "remove_issuer"      // Name.
	AddCurrency      = "add_currency"       // Name (the code), Value (the decimals).
	SetParameter     = "set_parameter"      // Name, Value.
	SetKeyRole       = "set_key_role"       // Name (a firm or an issuer), Key (one of its payment keys), Role.
	SetEncryptionKey = "set_encryption_key" // Name (a firm or an issuer), Key.
	ActivateProtocol = "activate_protocol"  // Value (the version), Height.
	DeclareProtocol  = "declare_protocol"   // Name, Value (the highest version that the firm's validator runs).
	AdmitObserver    = "admit_observer"     // Name, Site, Key.
	RemoveObserver   = "remove_observer"    // Name.
	SetQuota         = "set_quota"          // Name, Value (0 removes the setting), and Member unless it is for all.

	AppointAdministrator = "appoint_administrator" // Name (a removed member), PaymentKeys.
	AdmitParticipant     = "admit_participant"     // Name, Member (its sponsor), PaymentKeys.
	RemoveParticipant    = "remove_participant"    // Name.
	SetSponsor           = "set_sponsor"           // Name (a participant), Member (a firm).

	AppointOperator = "appoint_operator" // Value (the threshold), PaymentKeys (the operator's keys). Adds or replaces.
	RemoveOperator  = "remove_operator"
	Suspend         = "suspend"           // Name, Scope, Reason.
	Resume          = "resume"            // Name.
	AssignAgent     = "assign_agent"      // Name, Code.
	RemoveAgent     = "remove_agent"      // Name, Code.
	SetAgentAccount = "set_agent_account" // Name, Code, and one element each of Currencies and Accounts.
	SetKeyAccounts  = "set_key_accounts"  // Name, Key (one of its payment keys), Accounts (none removes the limit).
)

// The names that SetParameter accepts.
const (
	ParameterMaxBlockBytes      = "max_block_bytes"
	ParameterMinBlockIntervalMs = "min_block_interval_ms"
	ParameterIDRetentionMs      = "id_retention_ms"
)

// Action is one step of a Change. Fields that its Kind does not use are zero.
type Action struct {
	Kind         string            `json:"action"`
	Name         string            `json:"name,omitempty"`
	Site         string            `json:"site,omitempty"`
	Stake        uint64            `json:"stake,omitempty"`
	ConsensusKey chain.PublicKey   `json:"consensus_key,omitzero"`
	PeerAddress  string            `json:"peer_address,omitempty"`
	PaymentKeys  []chain.PublicKey `json:"payment_keys,omitempty"`
	Currencies   []string          `json:"currencies,omitempty"`
	Value        uint64            `json:"value,omitempty"`
	Height       uint64            `json:"height,omitempty"`
	Key          chain.PublicKey   `json:"key,omitzero"`
	Role         *chain.KeyRole    `json:"role,omitempty"`
	Member       string            `json:"member,omitempty"`
	Scope        string            `json:"scope,omitempty"`
	Reason       string            `json:"reason,omitempty"`
	Code         string            `json:"code,omitempty"`
	Accounts     []string          `json:"accounts,omitempty"`
}

// NewAdmission returns the action that admits firm.
func NewAdmission(firm chain.Firm) Action {
	return Action{
		Kind: AdmitFirm, Name: firm.Name, Site: firm.Site, Stake: firm.Stake, ConsensusKey: firm.ConsensusKey,
		PeerAddress: firm.PeerAddress, PaymentKeys: firm.PaymentKeys,
	}
}

type actionRule struct {
	fields []string // JSON names.
	// selfService means that the firm or issuer in Name may take the action without a vote.
	selfService bool
	// isOperators means that the scheme's operator may.
	isOperators bool
	// firstProtocol is the first version that has the action, or 0 if all have it.
	firstProtocol uint32
	// apply modifies a private copy of the state.
	apply func(s *State, a *Action, at changeContext) error
}

// changeContext is the block that executes a change, and the change's author.
type changeContext struct {
	height uint64
	timeMs int64
	author string
	// readmittedNames holds the members that keep their settings although the change removes them.
	readmittedNames []string
}

func (c changeContext) getAuthority() string {
	switch c.author {
	case "":
		return chain.AuthorityVote
	case OperatorAuthor:
		return chain.AuthorityOperator
	}
	return chain.AuthorityMember
}

var actionRules = map[string]actionRule{
	AdmitFirm: {
		fields: []string{"name", "site", "stake", "consensus_key", "peer_address", "payment_keys"},
		apply:  admitFirm,
	},
	RemoveFirm: {fields: []string{"name"}, apply: removeFirm},
	SetStake: {
		fields: []string{"name", "stake"},
		apply:  updateFirm(func(f *chain.Firm, a *Action) { f.Stake = a.Stake }),
	},
	SetSite: {
		fields: []string{"name", "site"},
		apply:  updateFirm(func(f *chain.Firm, a *Action) { f.Site = a.Site }),
	},
	SetAddress: {
		fields: []string{"name", "peer_address"}, selfService: true,
		apply: updateFirm(func(f *chain.Firm, a *Action) { f.PeerAddress = a.PeerAddress }),
	},
	SetConsensusKey: {
		fields: []string{"name", "consensus_key"}, selfService: true,
		apply: updateFirm(func(f *chain.Firm, a *Action) { f.ConsensusKey = a.ConsensusKey }),
	},
	SetPaymentKeys: {fields: []string{"name", "payment_keys"}, selfService: true, apply: setPaymentKeys},
	SetIssuer:      {fields: []string{"name", "currencies", "payment_keys"}, apply: setIssuer},
	RemoveIssuer:   {fields: []string{"name"}, apply: removeIssuer},
	AddCurrency:    {fields: []string{"name", "value"}, apply: addCurrency},
	SetParameter:   {fields: []string{"name", "value"}, apply: setParameter},
	SetKeyRole: {fields: []string{"name", "key", "role"}, selfService: true, firstProtocol: chain.ProtocolV2,
		apply: setKeyRole},
	SetEncryptionKey: {fields: []string{"name", "key"}, selfService: true, firstProtocol: chain.ProtocolV2, apply: setEncryptionKey},
	ActivateProtocol: {fields: []string{"value", "height"}, apply: activateProtocol},
	DeclareProtocol: {fields: []string{"name", "value"}, selfService: true, firstProtocol: chain.ProtocolV2,
		apply: declareProtocol},
	AdmitObserver:  {fields: []string{"name", "site", "key"}, firstProtocol: chain.ProtocolV2, apply: admitObserver},
	RemoveObserver: {fields: []string{"name"}, firstProtocol: chain.ProtocolV2, apply: removeObserver},
	SetQuota:       {fields: []string{"name", "value", "member"}, firstProtocol: chain.ProtocolV2, apply: setQuota},

	AppointAdministrator: {fields: []string{"name", "payment_keys"}, firstProtocol: chain.ProtocolV5,
		apply: appointAdministrator},
	AdmitParticipant: {fields: []string{"name", "member", "payment_keys"}, firstProtocol: chain.ProtocolV5,
		apply: admitParticipant},
	RemoveParticipant: {fields: []string{"name"}, firstProtocol: chain.ProtocolV5, apply: removeParticipant},
	SetSponsor:        {fields: []string{"name", "member"}, firstProtocol: chain.ProtocolV5, apply: setSponsor},

	AppointOperator: {fields: []string{"value", "payment_keys"}, firstProtocol: chain.ProtocolV5, apply: appointOperator},
	RemoveOperator:  {firstProtocol: chain.ProtocolV5, apply: removeOperator},
	Suspend: {fields: []string{"name", "scope", "reason"}, selfService: true, isOperators: true,
		firstProtocol: chain.ProtocolV5, apply: suspendMember},
	Resume: {fields: []string{"name"}, selfService: true, isOperators: true, firstProtocol: chain.ProtocolV5,
		apply: resumeMember},
	AssignAgent: {fields: []string{"name", "code"}, isOperators: true, firstProtocol: chain.ProtocolV5, apply: assignAgent},
	RemoveAgent: {fields: []string{"name", "code"}, selfService: true, firstProtocol: chain.ProtocolV5, apply: removeAgent},
	SetAgentAccount: {fields: []string{"name", "code", "currencies", "accounts"}, selfService: true,
		firstProtocol: chain.ProtocolV5, apply: setAgentAccount},
	SetKeyAccounts: {fields: []string{"name", "key", "accounts"}, selfService: true, firstProtocol: chain.ProtocolV5,
		apply: setKeyAccounts},
}

// validate checks that the action sets exactly its kind's fields, in encodable lengths. The values
// are checked with the state that they produce.
func (a *Action) validate() error {
	rule, found := actionRules[a.Kind]
	if !found {
		return fmt.Errorf("action %.32q is unknown", a.Kind)
	}
	for _, field := range []struct {
		name  string
		isSet bool
	}{
		{"name", a.Name != ""}, {"site", a.Site != ""}, {"stake", a.Stake != 0},
		{"consensus_key", a.ConsensusKey != chain.PublicKey{}}, {"peer_address", a.PeerAddress != ""},
		{"payment_keys", len(a.PaymentKeys) > 0}, {"currencies", len(a.Currencies) > 0},
		{"value", a.Value != 0}, {"height", a.Height != 0}, {"key", a.Key != chain.PublicKey{}}, {"role",
			a.Role != nil},
		{"member", a.Member != ""}, {"scope", a.Scope != ""}, {"reason", a.Reason != ""}, {"code", a.Code != ""},
		{"accounts", len(a.Accounts) > 0},
	} {
		switch isUsed := slices.Contains(rule.fields, field.name); {
		case field.isSet && !isUsed:
			return fmt.Errorf("action %s does not use the field %s", a.Kind, field.name)
		case !field.isSet && isUsed && !isOptionalField(a.Kind, field.name):
			return fmt.Errorf("action %s requires the field %s", a.Kind, field.name)
		}
	}
	if len(a.PaymentKeys) > chain.MaxPaymentKeys || len(a.Currencies) > chain.MaxCurrencies {
		return fmt.Errorf("action %s has more than %d payment keys or %d currencies", a.Kind, chain.MaxPaymentKeys,
			chain.MaxCurrencies)
	}
	if len(a.Accounts) > maxKeyAccounts {
		return fmt.Errorf("action %s has more than %d accounts", a.Kind, maxKeyAccounts)
	}
	texts := []string{a.Name, a.Site, a.PeerAddress, a.Member, a.Scope, a.Reason, a.Code}
	for _, text := range slices.Concat(texts, a.Currencies, a.Accounts) {
		if len(text) > math.MaxUint8 || !isPrintable(text) {
			return fmt.Errorf("action %s has the value %.32q; expected at most %d printable ASCII characters", a.Kind,
				text, math.MaxUint8)
		}
	}
	if a.Role != nil {
		return a.Role.Validate()
	}
	return nil
}

func isOptionalField(kind, field string) bool {
	return field == "value" || field == "member" && kind == SetQuota || field == "accounts" && kind == SetKeyAccounts
}

// listLaterTexts returns the text fields that follow those of protocol 1 in the encoding of the action's kind.
func (a *Action) listLaterTexts() (texts []*string) {
	fields := map[string]*string{"member": &a.Member, "scope": &a.Scope, "reason": &a.Reason, "code": &a.Code}
	for _, name := range actionRules[a.Kind].fields {
		if text := fields[name]; text != nil {
			texts = append(texts, text)
		}
	}
	return texts
}

func isPrintable(text string) bool {
	return !slices.ContainsFunc([]byte(text), func(character byte) bool { return character < ' ' || character > '~' })
}

// EncodeTo appends every field of protocol 1, used or not, and then the later fields that are used.
func (a Action) EncodeTo(w *codec.Writer) {
	w.PutString8(a.Kind)
	putFirm(w, a.buildFirm())
	putStrings(w, a.Currencies)
	w.PutUint64(a.Value)
	w.PutUint64(a.Height)
	if a.Key != (chain.PublicKey{}) {
		a.Key.EncodeTo(w)
	}
	if a.Role != nil {
		a.Role.EncodeTo(w)
	}
	for _, text := range a.listLaterTexts() {
		w.PutString8(*text)
	}
	if slices.Contains(actionRules[a.Kind].fields, "accounts") {
		putStrings(w, a.Accounts)
	}
}

const minActionBytes = 68

func readAction(r *codec.Reader) Action {
	kind := r.ReadString8()
	action := NewAdmission(readFirm(r))
	action.Kind, action.Currencies, action.Value, action.Height = kind, readStrings(r), r.ReadUint64(), r.ReadUint64()
	if slices.Contains(actionRules[kind].fields, "key") {
		action.Key = chain.ReadPublicKey(r)
	}
	if slices.Contains(actionRules[kind].fields, "role") {
		action.Role = new(chain.ReadKeyRole(r))
	}
	for _, text := range action.listLaterTexts() {
		*text = r.ReadString8()
	}
	if slices.Contains(actionRules[kind].fields, "accounts") {
		action.Accounts = readStrings(r)
	}
	return action
}

func (a *Action) buildFirm() chain.Firm {
	return chain.Firm{
		Validator: chain.Validator{
			Name: a.Name, Site: a.Site, Stake: a.Stake, ConsensusKey: a.ConsensusKey, PeerAddress: a.PeerAddress,
		},
		PaymentKeys: a.PaymentKeys,
	}
}

// listKeys returns the keys that the action registers.
func (a *Action) listKeys() []chain.PublicKey {
	if a.Kind == SetEncryptionKey || a.Kind == AdmitObserver {
		return []chain.PublicKey{a.Key}
	}
	if a.ConsensusKey == (chain.PublicKey{}) {
		return a.PaymentKeys
	}
	return append([]chain.PublicKey{a.ConsensusKey}, a.PaymentKeys...)
}

func admitFirm(s *State, a *Action, _ changeContext) error {
	s.Firms = append(s.Firms, a.buildFirm())
	return nil
}

func updateFirm(update func(*chain.Firm, *Action)) func(*State, *Action, changeContext) error {
	return func(s *State, a *Action, _ changeContext) error {
		firm := s.FindFirm(a.Name)
		if firm == nil {
			return fmt.Errorf("firm %q is not a member", a.Name)
		}
		update(firm, a)
		return nil
	}
}

func removeFirm(s *State, a *Action, at changeContext) error {
	if s.FindFirm(a.Name) == nil {
		return fmt.Errorf("firm %q is not a member", a.Name)
	}
	s.Firms = slices.DeleteFunc(s.Firms, func(firm chain.Firm) bool { return firm.Name == a.Name })
	s.removeMemberSettings(a.Name, at)
	return nil
}

// IsRemoval reports whether the action removes a firm, an issuer or a participant.
func (a *Action) IsRemoval() bool {
	return a.Kind == RemoveFirm || a.Kind == RemoveIssuer || a.Kind == RemoveParticipant
}

// ListSettings describes the suspensions, quotas and agent codes that the removal of the member with name ends.
func ListSettings(s *State, name string) (settings []string) {
	for _, suspension := range s.Suspensions {
		if suspension.Member == name {
			settings = append(settings, fmt.Sprintf("suspension by the authority %q", suspension.Authority))
		}
	}
	for _, setting := range s.Quotas {
		if setting.Member == name {
			settings = append(settings, "quota "+setting.Name)
		}
	}
	for _, agent := range s.Agents {
		if agent.Member == name {
			settings = append(settings, "agent code "+agent.Code)
		}
	}
	return settings
}

// removeMemberSettings keeps a later member with the same name from inheriting them.
func (s *State) removeMemberSettings(name string, at changeContext) {
	s.Declarations = slices.DeleteFunc(slices.Clone(s.Declarations), func(d Declaration) bool { return d.Firm == name })
	if slices.Contains(at.readmittedNames, name) {
		return
	}
	s.Quotas = slices.DeleteFunc(slices.Clone(s.Quotas), func(q chain.QuotaSetting) bool { return q.Member == name })
	delete(s.keys.encryptionKeys, name)
	s.removeMember(name)
}

func setPaymentKeys(s *State, a *Action, at changeContext) error {
	if issuer := s.FindIssuer(a.Name); issuer != nil {
		issuer.PaymentKeys = a.PaymentKeys
		return nil
	}
	if participant := s.FindParticipant(a.Name); participant != nil {
		participant.PaymentKeys = a.PaymentKeys
		return chain.ValidatePaymentKeys(a.Name, a.PaymentKeys)
	}
	return updateFirm(func(f *chain.Firm, a *Action) { f.PaymentKeys = a.PaymentKeys })(s, a, at)
}

func setIssuer(s *State, a *Action, _ changeContext) error {
	issuer := chain.Issuer{Name: a.Name, Currencies: a.Currencies, PaymentKeys: a.PaymentKeys}
	switch existing := s.FindIssuer(a.Name); {
	case existing != nil:
		*existing = issuer
	case len(s.Issuers) >= maxIssuers:
		return fmt.Errorf("the limit of %d issuers is reached", maxIssuers)
	default:
		s.Issuers = append(s.Issuers, issuer)
	}
	return nil
}

func removeIssuer(s *State, a *Action, at changeContext) error {
	if s.FindIssuer(a.Name) == nil {
		return fmt.Errorf("issuer %q does not exist", a.Name)
	}
	s.Issuers = slices.DeleteFunc(s.Issuers, func(issuer chain.Issuer) bool { return issuer.Name == a.Name })
	s.removeMemberSettings(a.Name, at)
	return nil
}

func addCurrency(s *State, a *Action, _ changeContext) error {
	s.Currencies = append(s.Currencies, chain.Currency{Code: a.Name, Decimals: uint8(min(a.Value, math.MaxUint8))})
	return nil
}

// setParameter saturates Value, so that an oversized one fails the range check of the parameters.
func setParameter(s *State, a *Action, _ changeContext) error {
	switch a.Name {
	case ParameterMaxBlockBytes:
		s.Parameters.MaxBlockBytes = int(min(a.Value, math.MaxInt32))
	case ParameterMinBlockIntervalMs:
		s.Parameters.MinBlockIntervalMs = int64(min(a.Value, math.MaxInt64))
	case ParameterIDRetentionMs:
		s.Parameters.IDRetentionMs = int64(min(a.Value, math.MaxInt64))
	default:
		return fmt.Errorf("parameter %q is unknown; expected %s, %s or %s", a.Name, ParameterMaxBlockBytes,
			ParameterMinBlockIntervalMs, ParameterIDRetentionMs)
	}
	return nil
}
