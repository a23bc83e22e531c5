package chain

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/encoding/strict"
)

// Limits and defaults of the genesis file.
const (
	DefaultPipelineDepth = 8
	MaxPipelineDepth     = 8
	MaxPaymentKeys       = 16
)

// Genesis is the initial state of a chain and a client's root of trust.
type Genesis struct {
	Version int       `json:"version"`
	Name    string    `json:"name"`
	Time    time.Time `json:"time"`
	// PipelineDepth is the number of heights in flight. 1 is plain Tendermint.
	PipelineDepth int              `json:"pipeline_depth"`
	Parameters    Parameters       `json:"parameters"`
	Sites         []string         `json:"sites"`
	Currencies    []Currency       `json:"currencies"`
	Firms         []Firm           `json:"firms"`
	Issuers       []Issuer         `json:"issuers"`
	Accounts      []GenesisAccount `json:"accounts"`
	// EncryptionKeys lists the members whose encryption key is not their first payment key. A chain that
	// begins on protocol 1 has no such keys, and ignores the list.
	EncryptionKeys []GenesisEncryptionKey `json:"encryption_keys,omitempty"`
	// Participants and Quotas require protocol 5.
	Participants []Participant  `json:"participants,omitempty"`
	Quotas       []QuotaSetting `json:"quotas,omitempty"`
	// Restarts lists the restart records after forks, oldest first. The chain ID does not depend on them.
	Restarts []*RestartRecord `json:"restarts,omitempty"`
}

// GetIncarnation returns the current incarnation. chainID is the result of ComputeChainID, which reads every account.
func (g *Genesis) GetIncarnation(chainID Hash) Incarnation {
	return Incarnation{ChainID: chainID, Restarts: g.Restarts}
}

// HasMember reports whether name is one of the firms, issuers or participants.
func (g *Genesis) HasMember(name string) bool {
	return slices.ContainsFunc(g.Firms, func(firm Firm) bool { return firm.Name == name }) ||
		slices.ContainsFunc(g.Issuers, func(issuer Issuer) bool { return issuer.Name == name }) ||
		slices.ContainsFunc(g.Participants, func(participant Participant) bool { return participant.Name == name })
}

// GenesisEncryptionKey has the effect of the action set_encryption_key before the first block.
type GenesisEncryptionKey struct {
	Member string    `json:"member"`
	Key    PublicKey `json:"key"`
}

// EncodeTo appends the member and its key.
func (k GenesisEncryptionKey) EncodeTo(w *codec.Writer) {
	w.PutString8(k.Member)
	k.Key.EncodeTo(w)
}

// Firm is a member: a validator and the keys that sign its batches.
type Firm struct {
	Validator
	PaymentKeys []PublicKey `json:"payment_keys"`
}

// Issuer signs the issuance and redemption of its currencies.
type Issuer struct {
	Name        string      `json:"name"`
	Currencies  []string    `json:"currencies"`
	PaymentKeys []PublicKey `json:"payment_keys"`
}

// GenesisAccount is an account with its opening balance in minor units.
type GenesisAccount struct {
	Account  string `json:"account"`
	Currency string `json:"currency"`
	Balance  int64  `json:"balance,string"`
}

// ParseGenesis decodes and validates a genesis file. An error names its line.
func ParseGenesis(data []byte) (*Genesis, error) {
	genesis := new(Genesis)
	if err := strict.DecodeJSON(data, genesis); err != nil {
		return nil, fmt.Errorf("parse genesis: %w", err)
	}
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", strict.AddJSONLines(data, err))
	}
	return genesis, nil
}

// BuildEpoch returns epoch 0.
func (g *Genesis) BuildEpoch() (*Epoch, error) {
	validators := make([]Validator, len(g.Firms))
	for index, firm := range g.Firms {
		validators[index] = firm.Validator
	}
	return NewEpoch(0, 1, g.Parameters, g.Sites, validators, g.Currencies...)
}

// Validate checks every field and the references between them.
func (g *Genesis) Validate() error {
	err := g.ValidateState()
	if g.Parameters.GetProtocol().HasStrictValidation { // A chain that began on protocol 1 cannot correct its genesis.
		err = errors.Join(err, g.ValidatePorts())
	}
	if err == nil && len(g.Restarts) > 0 {
		err = strict.WithPath(g.GetIncarnation(g.ComputeChainID()).Validate(), "restarts")
	}
	return err
}

// ValidateState checks the rules that every later state of the chain satisfies too. They decide the validity of
// governance changes and of stored states, so a rule that protocol 1 lacks cannot be added here.
func (g *Genesis) ValidateState() error {
	if g.Version != FormatVersion {
		return strict.WithPath(
			fmt.Errorf("version is %d; this release supports %d", g.Version, FormatVersion),
			"version",
		)
	}
	if g.PipelineDepth < 1 || g.PipelineDepth > MaxPipelineDepth {
		err := fmt.Errorf("pipeline_depth %d must be from 1 to %d", g.PipelineDepth, MaxPipelineDepth)
		return strict.WithPath(err, "pipeline_depth")
	}
	for index, site := range g.Sites {
		if err := ValidateName("site", site); err != nil {
			return strict.WithPath(err, "sites", index)
		}
	}
	if len(g.Participants)+len(g.Quotas) > 0 && g.Parameters.ProtocolVersion < ProtocolV5 {
		err := fmt.Errorf("participants and quotas require protocol_version %d", ProtocolV5)
		return strict.WithPath(err, "parameters", "protocol_version")
	}
	epoch, err := g.BuildEpoch()
	if err = errors.Join(err, strict.WithPath(ValidateName("name", g.Name), "name")); err != nil {
		return err
	}
	currencies := make(map[string]bool, len(g.Currencies))
	for _, currency := range g.Currencies {
		currencies[currency.Code] = true
	}
	return errors.Join(g.validateSigners(epoch, currencies), g.validateAccounts(epoch, currencies))
}

// ValidatePorts checks the port of every firm's peer address.
func (g *Genesis) ValidatePorts() error {
	var portErrors []error
	for index, firm := range g.Firms {
		err := strict.ValidatePort("peer_address", firm.PeerAddress)
		portErrors = append(portErrors, strict.WithPath(err, "firms", index, "peer_address"))
	}
	return errors.Join(portErrors...)
}

func (g *Genesis) validateSigners(epoch *Epoch, currencies map[string]bool) error {
	signers := make(map[string]bool)
	validateSigner := func(name string, keys []PublicKey) error {
		if signers[name] {
			return fmt.Errorf("signer %s must have a unique name and 1 to %d payment keys", name, MaxPaymentKeys)
		} else if err := ValidatePaymentKeys(name, keys); err != nil {
			return err
		}
		signers[name] = true
		return strict.WithPath(ValidateName("signer", name), "name")
	}
	for index, firm := range g.Firms {
		if err := validateSigner(firm.Name, firm.PaymentKeys); err != nil {
			return strict.WithPath(err, "firms", index)
		}
	}
	for index, issuer := range g.Issuers {
		if err := validateSigner(issuer.Name, issuer.PaymentKeys); err != nil {
			return strict.WithPath(err, "issuers", index)
		}
		for currencyIndex, currency := range issuer.Currencies {
			if !currencies[currency] {
				err := fmt.Errorf("issuer %s names currency %.16q, which is not in currencies", issuer.Name, currency)
				return strict.WithPath(err, "issuers", index, "currencies", currencyIndex)
			}
		}
	}
	if len(g.Participants) > MaxParticipants {
		return strict.WithPath(fmt.Errorf("the limit is %d participants", MaxParticipants), "participants")
	}
	for index, participant := range g.Participants {
		err := validateSigner(participant.Name, participant.PaymentKeys)
		if _, hasSponsor := epoch.FindValidator(participant.Sponsor); err == nil && !hasSponsor {
			err = strict.WithPath(fmt.Errorf("sponsor %.64q is not in firms", participant.Sponsor), "sponsor")
		}
		if err != nil {
			return strict.WithPath(err, "participants", index)
		}
	}
	return errors.Join(g.validateEncryptionKeys(signers), g.validateQuotas(signers))
}

// ValidatePaymentKeys checks the number and the form of the payment keys of the member with name.
func ValidatePaymentKeys(name string, keys []PublicKey) error {
	if len(keys) == 0 || len(keys) > MaxPaymentKeys {
		return fmt.Errorf("signer %s must have a unique name and 1 to %d payment keys", name, MaxPaymentKeys)
	}
	for index, key := range keys {
		if err := key.Validate(); err != nil {
			return strict.WithPath(fmt.Errorf("payment_keys of signer %s: %w", name, err), "payment_keys", index)
		}
	}
	return nil
}

// validateQuotas checks the form of the settings. Their names and values are rules of the ledger.
func (g *Genesis) validateQuotas(signers map[string]bool) error {
	seenSettings := map[[2]string]bool{}
	for index, setting := range g.Quotas {
		key := [2]string{setting.Member, setting.Name}
		if seenSettings[key] || setting.Member != "" && !signers[setting.Member] || !quotaNamePattern.MatchString(setting.Name) {
			err := fmt.Errorf("quota %.64q of %.64q is repeated, is malformed or names no member", setting.Name, setting.Member)
			return strict.WithPath(err, "quotas", index)
		}
		seenSettings[key] = true
	}
	return nil
}

func (g *Genesis) validateEncryptionKeys(signers map[string]bool) error {
	seenMembers := map[string]bool{}
	for index, published := range g.EncryptionKeys {
		err := published.Key.Validate()
		if !signers[published.Member] || seenMembers[published.Member] {
			err = fmt.Errorf("member %.64q is repeated, or is no firm, issuer or participant", published.Member)
		}
		if err != nil {
			return strict.WithPath(err, "encryption_keys", index)
		}
		seenMembers[published.Member] = true
	}
	return nil
}

func (g *Genesis) validateAccounts(epoch *Epoch, currencies map[string]bool) error {
	accounts := make(map[string]struct{}, len(g.Accounts))
	isParticipant := make(map[string]bool, len(g.Participants))
	for _, participant := range g.Participants {
		isParticipant[participant.Name] = true
	}
	for index, account := range g.Accounts {
		_, isRepeated := accounts[account.Account]
		_, hasFirm := epoch.FindValidator(GetAccountFirm(account.Account))
		key, err := "account", ValidateAccount("account", account.Account)
		switch name := account.Account; {
		case err != nil:
		case isRepeated:
			err = fmt.Errorf("account %s is repeated", name)
		case !hasFirm && !isParticipant[GetAccountFirm(name)]:
			err = fmt.Errorf("account %s names a firm that is not in firms", name)
		case !currencies[account.Currency]:
			key = "currency"
			err = fmt.Errorf("account %s names currency %.16q, which is not in currencies", name, account.Currency)
		case account.Balance < 0:
			key, err = "balance", fmt.Errorf("account %s has balance %d, which is negative", name, account.Balance)
		}
		if err != nil {
			return strict.WithPath(err, "accounts", index, key)
		}
		accounts[account.Account] = struct{}{}
	}
	return nil
}

// ComputeChainID returns the hash of a valid genesis. It does not depend on the JSON layout.
func (g *Genesis) ComputeChainID() Hash {
	w := new(codec.Writer)
	w.PutString8(g.Name)
	w.PutInt64(g.Time.UnixMilli())
	w.PutUint8(uint8(g.PipelineDepth))
	g.Parameters.EncodeTo(w)
	codec.PutEach(w, g.Sites, w.PutString8)
	codec.PutList(w, g.Currencies)
	codec.PutEach(w, g.Firms, func(firm Firm) {
		firm.EncodeTo(w)
		codec.PutList(w, firm.PaymentKeys)
	})
	codec.PutEach(w, g.Issuers, func(issuer Issuer) {
		w.PutString8(issuer.Name)
		codec.PutEach(w, issuer.Currencies, w.PutString8)
		codec.PutList(w, issuer.PaymentKeys)
	})
	codec.PutEach(w, g.Accounts, func(account GenesisAccount) {
		w.PutString8(account.Account)
		w.PutString8(account.Currency)
		w.PutInt64(account.Balance)
	})
	hasProtocolV5Fields := len(g.Participants)+len(g.Quotas) > 0
	if len(g.EncryptionKeys) > 0 || hasProtocolV5Fields {
		codec.PutList(w, g.EncryptionKeys)
	}
	if hasProtocolV5Fields {
		codec.PutList(w, g.Participants)
		codec.PutList(w, g.Quotas)
	}
	return ComputeHash(tagGenesis, w.Buffer)
}

type parametersJSON struct {
	ProtocolVersion  uint32 `json:"protocol_version"`
	MaxBlockBytes    int    `json:"max_block_bytes"`
	MinBlockInterval string `json:"min_block_interval"`
	IDRetention      string `json:"id_retention"`
}

// MarshalJSON writes intervals as Go durations, such as "2s".
func (p Parameters) MarshalJSON() ([]byte, error) {
	formatMs := func(value int64) string { return (time.Duration(value) * time.Millisecond).String() }
	return json.Marshal(
		parametersJSON{p.ProtocolVersion, p.MaxBlockBytes, formatMs(p.MinBlockIntervalMs), formatMs(p.IDRetentionMs)},
	)
}

// UnmarshalJSON reads the form that MarshalJSON writes.
func (p *Parameters) UnmarshalJSON(data []byte) error {
	var fields parametersJSON
	if err := strict.DecodeJSON(data, &fields); err != nil {
		return err
	}
	interval, err := time.ParseDuration(fields.MinBlockInterval)
	if err != nil {
		return strict.AddJSONLines(
			data,
			strict.WithPath(fmt.Errorf("min_block_interval: %w", err), "min_block_interval"),
		)
	}
	retention, err := time.ParseDuration(fields.IDRetention)
	if err != nil {
		return strict.AddJSONLines(data, strict.WithPath(fmt.Errorf("id_retention: %w", err), "id_retention"))
	}
	*p = Parameters{fields.ProtocolVersion, fields.MaxBlockBytes, interval.Milliseconds(), retention.Milliseconds()}
	return nil
}
