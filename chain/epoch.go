package chain

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/encoding/strict"
)

// Limits of an epoch.
const (
	MaxValidators = 2000
	MaxSites      = 64
	MaxCurrencies = 256
	maxDecimals   = 18
	// MaxTotalStake keeps quorum arithmetic far from overflow.
	MaxTotalStake = 1 << 60
	// MaxBlockBytesLimit is the largest allowed value of Parameters.MaxBlockBytes.
	MaxBlockBytesLimit = 8 << 20
	// IdleBlockIntervalMs is the interval of empty blocks when no operation waits.
	IdleBlockIntervalMs = 2000
)

// Parameters are the consensus rules that governance can change.
type Parameters struct {
	ProtocolVersion    uint32
	MaxBlockBytes      int // Limit on the encoded block: header, evidence and batches.
	MinBlockIntervalMs int64
	IDRetentionMs      int64
}

// GetDefaultParameters returns the latest protocol, 2 MiB blocks, no minimum interval and 7 days of ID retention.
func GetDefaultParameters() Parameters {
	return Parameters{
		ProtocolVersion: LatestProtocolVersion, MaxBlockBytes: 2 << 20, IDRetentionMs: 7 * 24 * 3600 * 1000,
	}
}

// Validate checks every parameter's range.
func (p Parameters) Validate() error {
	const maxIDRetentionMs = 10 * 366 * 24 * 3600 * 1000
	switch {
	case p.ProtocolVersion == 0:
		err := errors.New("protocol_version must be at least 1")
		return strict.WithPath(err, "protocol_version")
	case p.MaxBlockBytes < 2*MaxBatchBytes || p.MaxBlockBytes > MaxBlockBytesLimit:
		err := fmt.Errorf("max_block_bytes %d must be from %d to %d",
			p.MaxBlockBytes, 2*MaxBatchBytes, MaxBlockBytesLimit)
		return strict.WithPath(err, "max_block_bytes")
	case p.MinBlockIntervalMs < 0 || p.MinBlockIntervalMs > IdleBlockIntervalMs:
		err := fmt.Errorf("min_block_interval %d ms must be from 0 to %d ms", p.MinBlockIntervalMs, IdleBlockIntervalMs)
		return strict.WithPath(err, "min_block_interval")
	case p.IDRetentionMs < 1000 || p.IDRetentionMs > maxIDRetentionMs:
		err := fmt.Errorf("id_retention %d ms must be from 1 second to 10 years", p.IDRetentionMs)
		return strict.WithPath(err, "id_retention")
	}
	return nil
}

// EncodeTo appends the parameters.
func (p Parameters) EncodeTo(w *codec.Writer) {
	w.PutUint32(p.ProtocolVersion)
	w.PutUint32(uint32(p.MaxBlockBytes))
	w.PutInt64(p.MinBlockIntervalMs)
	w.PutInt64(p.IDRetentionMs)
}

// ReadParameters decodes Parameters.
func ReadParameters(r *codec.Reader) Parameters {
	return Parameters{r.ReadUint32(), int(r.ReadUint32()), r.ReadInt64(), r.ReadInt64()}
}

// Validator is a firm's role in consensus.
type Validator struct {
	Name         string    `json:"name"`
	Site         string    `json:"site"`
	Stake        uint64    `json:"stake"`
	ConsensusKey PublicKey `json:"consensus_key"`
	PeerAddress  string    `json:"peer_address"` // HOST:PORT.
}

// Validate checks the form of every field.
func (v Validator) Validate() error {
	nameError, siteError := ValidateName("firm", v.Name), ValidateName("site", v.Site)
	if err := errors.Join(strict.WithPath(nameError, "name"), strict.WithPath(siteError, "site")); err != nil {
		return err
	}
	if v.Stake == 0 || v.Stake > MaxTotalStake {
		err := fmt.Errorf("firm %s has stake %d; expected 1 to %d", v.Name, v.Stake, uint64(MaxTotalStake))
		return strict.WithPath(err, "stake")
	}
	if err := v.ConsensusKey.Validate(); err != nil {
		return strict.WithPath(fmt.Errorf("consensus_key of firm %s: %w", v.Name, err), "consensus_key")
	}
	if len(v.PeerAddress) > 255 || !peerAddressPattern.MatchString(v.PeerAddress) {
		err := fmt.Errorf("firm %s has peer_address %.64q; expected HOST:PORT of at most 255 bytes",
			v.Name, v.PeerAddress)
		return strict.WithPath(err, "peer_address")
	}
	return nil
}

// peerAddressPattern matches a host name, an IPv4 address or a bracketed IPv6 address, and a port.
// It decides the validity of governance changes, so it must not vary with the Go release.
var peerAddressPattern = regexp.MustCompile(`^([A-Za-z0-9._-]+|\[[A-Za-z0-9.:%_-]+\]):[0-9]{1,5}$`)

// EncodeTo appends the validator.
func (v Validator) EncodeTo(w *codec.Writer) {
	w.PutString8(v.Name)
	w.PutString8(v.Site)
	w.PutUint64(v.Stake)
	v.ConsensusKey.EncodeTo(w)
	w.PutString8(v.PeerAddress)
}

// ReadValidator decodes a Validator.
func ReadValidator(r *codec.Reader) Validator {
	return Validator{r.ReadString8(), r.ReadString8(), r.ReadUint64(), ReadPublicKey(r), r.ReadString8()}
}

// Currency is a currency code with its number of decimal places.
type Currency struct {
	Code     string `json:"code"`
	Decimals uint8  `json:"decimals"`
}

// EncodeTo appends the currency.
func (c Currency) EncodeTo(w *codec.Writer) {
	w.PutString8(c.Code)
	w.PutUint8(c.Decimals)
}

// ReadCurrency decodes a Currency.
func ReadCurrency(r *codec.Reader) Currency { return Currency{r.ReadString8(), r.ReadUint8()} }

func validateCurrencies(currencies []Currency) error {
	if len(currencies) > MaxCurrencies {
		return fmt.Errorf("there are %d currencies; the limit is %d", len(currencies), MaxCurrencies)
	}
	codes := make(map[string]bool, len(currencies))
	for index, currency := range currencies {
		if err := ValidateCurrency(currency.Code); err != nil {
			return strict.WithPath(err, "currencies", index, "code")
		}
		if codes[currency.Code] || currency.Decimals > maxDecimals {
			err := fmt.Errorf("currency %s is repeated or has more than %d decimals", currency.Code, maxDecimals)
			return strict.WithPath(err, "currencies", index)
		}
		codes[currency.Code] = true
	}
	return nil
}

// Epoch is the validator set, the parameters and the currencies for a range of heights. Build it with NewEpoch.
type Epoch struct {
	Number      uint64 // 0 at genesis.
	StartHeight uint64
	Parameters  Parameters
	// Sites is the order in which proposals travel around the sites. Each has a validator.
	Sites      []string
	Validators []Validator
	// Currencies lets a client verify decimals. A currency exists from the block that first names the
	// epoch, and is never changed or removed.
	Currencies []Currency

	hash        Hash
	totalStake  uint64
	indexByName map[string]int
	siteIndexes []int
	siteMembers [][]int
}

// NewEpoch validates its arguments and returns the epoch. Sites without a validator are dropped
// from siteOrder, and sites that it lacks are appended.
func NewEpoch(
	number, startHeight uint64, parameters Parameters, siteOrder []string, validators []Validator,
	currencies ...Currency,
) (*Epoch, error) {
	parametersError := strict.WithPath(parameters.Validate(), "parameters")
	if err := errors.Join(parametersError, validateCurrencies(currencies)); err != nil {
		return nil, err
	}
	if len(validators) == 0 || len(validators) > MaxValidators {
		return nil, fmt.Errorf("validator set has %d members; expected 1 to %d", len(validators), MaxValidators)
	}
	e := &Epoch{
		Number: number, StartHeight: startHeight, Parameters: parameters, Validators: slices.Clone(validators),
		Currencies: append([]Currency{}, currencies...), indexByName: make(map[string]int, len(validators)),
	}
	keys := make(map[PublicKey]bool, len(validators))
	var usedSites []string
	for index, validator := range validators {
		if err := validator.Validate(); err != nil {
			return nil, strict.WithPath(err, "firms", index)
		}
		if _, repeated := e.indexByName[validator.Name]; repeated || keys[validator.ConsensusKey] {
			err := fmt.Errorf("firm %s repeats the name or consensus key of another firm", validator.Name)
			return nil, strict.WithPath(err, "firms", index)
		}
		if e.totalStake += validator.Stake; e.totalStake > MaxTotalStake {
			return nil, fmt.Errorf("total stake exceeds %d", uint64(MaxTotalStake))
		}
		e.indexByName[validator.Name], keys[validator.ConsensusKey] = index, true
		usedSites = append(usedSites, validator.Site)
	}
	for _, site := range slices.Concat(siteOrder, usedSites) {
		if !slices.Contains(e.Sites, site) && slices.Contains(usedSites, site) {
			e.Sites = append(e.Sites, site)
		}
		if len(e.Sites) > MaxSites {
			return nil, fmt.Errorf("validator set has more than %d sites", MaxSites)
		}
	}
	e.siteMembers = make([][]int, len(e.Sites))
	for index, name := range usedSites {
		site := slices.Index(e.Sites, name)
		e.siteIndexes, e.siteMembers[site] = append(e.siteIndexes, site), append(e.siteMembers[site], index)
	}
	e.hash = ComputeHash(tagEpoch, codec.Encode(e))
	return e, nil
}

// GetHash returns the value that headers name.
func (e *Epoch) GetHash() Hash { return e.hash }

// GetTotalStake returns the stake of all validators.
func (e *Epoch) GetTotalStake() uint64 { return e.totalStake }

// IsQuorum reports whether stake is more than two thirds of the total.
func (e *Epoch) IsQuorum(stake uint64) bool { return 3*stake > 2*e.totalStake }

// ExceedsOneThird reports whether stake is more than one third of the total.
func (e *Epoch) ExceedsOneThird(stake uint64) bool { return 3*stake > e.totalStake }

// SumStake returns the stake of validators; inRange is false if an index is outside the epoch.
func (e *Epoch) SumStake(validators Bitmap) (stake uint64, inRange bool) {
	for index := range validators.IterateIndexes() {
		if index >= len(e.Validators) {
			return 0, false
		}
		stake += e.Validators[index].Stake
	}
	return stake, true
}

// FindValidator returns the index of the firm with name.
func (e *Epoch) FindValidator(name string) (index int, found bool) {
	index, found = e.indexByName[name]
	return index, found
}

// GetSiteIndex returns the index in Sites of a validator's site.
func (e *Epoch) GetSiteIndex(validator int) int { return e.siteIndexes[validator] }

// GetSiteMembers returns the validator indexes of a site. The caller must not modify them.
func (e *Epoch) GetSiteMembers(site int) []int { return e.siteMembers[site] }

// EncodeTo appends the epoch.
func (e *Epoch) EncodeTo(w *codec.Writer) {
	w.PutUint8(FormatVersion)
	w.PutUint64(e.Number)
	w.PutUint64(e.StartHeight)
	e.Parameters.EncodeTo(w)
	codec.PutEach(w, e.Sites, w.PutString8)
	codec.PutList(w, e.Validators)
	codec.PutList(w, e.Currencies)
}

// ReadEpoch decodes and validates an Epoch. It returns nil after a decoding error.
func ReadEpoch(r *codec.Reader) *Epoch {
	r.ReadVersion("epoch", FormatVersion)
	number, startHeight, parameters := r.ReadUint64(), r.ReadUint64(), ReadParameters(r)
	sites := codec.ReadList(r, 2, (*codec.Reader).ReadString8)
	validators := codec.ReadList(r, 45, ReadValidator)
	currencies := codec.ReadList(r, 2, ReadCurrency)
	if len(sites) > MaxSites {
		r.Fail("epoch has %d sites; the limit is %d", len(sites), MaxSites)
		return nil
	}
	epoch, err := NewEpoch(number, startHeight, parameters, sites, validators, currencies...)
	if err != nil {
		r.Fail("%v", err)
	} else if !slices.Equal(epoch.Sites, sites) {
		r.Fail("epoch's sites do not match its validators")
	}
	if r.GetError() != nil {
		return nil
	}
	return epoch
}
