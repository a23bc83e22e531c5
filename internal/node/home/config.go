package home

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/strict"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// ConfigVersion is the version of config.toml that this release reads and writes.
const ConfigVersion = 1

// Config is the content of config.toml. docs/operators/configuration.md describes every key.
type Config struct {
	Version       int    `toml:"version"`
	Name          string `toml:"name" comment:"The firm's name in the validator set."`
	GenesisFile   string `toml:"genesis_file" comment:"Relative paths start at this file's directory."`
	DataDirectory string `toml:"data_directory"`

	Peer      PeerConfig      `toml:"peer"`
	API       APIConfig       `toml:"api"`
	Admin     AdminConfig     `toml:"admin"`
	Log       LogConfig       `toml:"log"`
	Storage   StorageConfig   `toml:"storage,omitempty"`
	Consensus ConsensusConfig `toml:"consensus,omitempty"`

	RemoteSigner *RemoteSignerConfig `toml:"remote_signer,omitempty"`
	Observer     *ObserverConfig     `toml:"observer,omitempty"`

	ResolvedForks []ResolvedFork `toml:"resolved_forks,omitempty"`
}

// ResolvedFork is an entry that release 0.3.0 has written. wire.Resolution documents the fields.
type ResolvedFork struct {
	Height        uint64     `toml:"height"`
	BlockHash     chain.Hash `toml:"block_hash"`
	ThroughHeight uint64     `toml:"through_height"`
}

// ListResolutions returns ResolvedForks as a validator takes them.
func (c *Config) ListResolutions() (resolutions []wire.Resolution) {
	for _, resolved := range c.ResolvedForks {
		resolutions = append(resolutions, wire.Resolution(resolved))
	}
	return resolutions
}

func (c *Config) validateResolvedForks() error {
	var previousHeight uint64
	for _, resolved := range c.ResolvedForks {
		if resolved.Height <= previousHeight || resolved.ThroughHeight < resolved.Height || resolved.BlockHash.IsZero() {
			return newValueError("resolved_forks", "entry of height %d must have a height above %d, a block_hash, and "+
				"a through_height of at least its height", resolved.Height, previousHeight)
		}
		previousHeight = resolved.Height
	}
	return nil
}

// PeerConfig configures the connections between validators.
type PeerConfig struct {
	ListenAddress string `toml:"listen_address" comment:"Other validators connect here, with mutual TLS."`
	// Addresses, by firm, are dialed before the addresses on chain, which only a block can change.
	Addresses map[string]string `toml:"addresses,omitempty"`
}

func (c PeerConfig) validateAddresses() (err error) {
	for _, name := range slices.Sorted(maps.Keys(c.Addresses)) {
		key := "peer.addresses." + name
		if strings.HasPrefix(c.Addresses[name], ":") {
			err = errors.Join(err, newValueError(key, "%q must name a host", c.Addresses[name]))
		}
		err = errors.Join(err, withKey(key, chain.ValidateName("firm", name)), ValidateAddress(key, c.Addresses[name]))
	}
	return err
}

// NoPublicAddress is the APIConfig.PublicAddress that publishes none.
const NoPublicAddress = "none"

// APIConfig configures the client API.
type APIConfig struct {
	ListenAddress string `toml:"listen_address" comment:"Clients connect here, with mutual TLS."`
	// PublicAddress is the address that other firms' clients fall back on, or NoPublicAddress. Default: ListenAddress.
	PublicAddress string `toml:"public_address,omitempty"`
	// RequireTLS makes clients on loopback authenticate too. See journal/decisions/clients/api-access.md.
	RequireTLS bool      `toml:"require_tls" comment:"false makes a loopback address plain HTTP, which every local user can read."`
	Limits     APILimits `toml:"limits,omitempty"`
}

// APILimits applies to each firm separately. Zero selects the default; api.Limits documents the fields.
type APILimits struct {
	RequestsPerSecond   uint32 `toml:"requests_per_second,omitempty"`
	OperationsPerSecond uint32 `toml:"operations_per_second,omitempty"`
	Connections         uint32 `toml:"connections,omitempty"`
	ConcurrentRequests  uint32 `toml:"concurrent_requests,omitempty"`
	Subscriptions       uint32 `toml:"subscriptions,omitempty"`
	WaitingBatches      uint32 `toml:"waiting_batches,omitempty"`
}

// AdminConfig configures the listener for metrics, health checks and profiles.
type AdminConfig struct {
	ListenAddress string `toml:"listen_address" comment:"Other hosts get only /healthz, /readyz and /metrics."`
}

// LogConfig configures the JSON log on standard error.
type LogConfig struct {
	Level slog.Level `toml:"level" comment:"DEBUG, INFO, WARN or ERROR."`
	// Votes logs every vote and proposal that the validator sends, so that an audit can look for
	// conflicts. It is off because it adds about 20 lines a second; the benchmark turns it on.
	Votes bool `toml:"votes,omitempty"`
}

// StorageConfig configures pruning and snapshots.
type StorageConfig struct {
	// Archive keeps every block. It is off because disk use then grows without bound; turn it on to
	// serve receipts and statements beyond the ID retention period. See journal/decisions/storage/snapshots.md.
	Archive bool `toml:"archive,omitempty"`
	// BlockRetention keeps blocks for this long, if that exceeds the ID retention period.
	BlockRetention Duration `toml:"block_retention,omitempty"`
	// HistoryBytes is the disk budget for the firm's history segments, which outlast pruning. 0 means the disk's room.
	HistoryBytes int64 `toml:"history_bytes,omitempty"`
	// ParticipantHistoryBytes is that budget for each participant that the firm sponsors.
	ParticipantHistoryBytes int64 `toml:"participant_history_bytes,omitempty"`
	// HistoryFromHeight is the height below which the firm's history is neither saved, fetched nor reported as a gap.
	// ParticipantHistoryFromHeight is the same for other members, by name.
	HistoryFromHeight            uint64            `toml:"history_from_height,omitempty"`
	ParticipantHistoryFromHeight map[string]uint64 `toml:"participant_history_from_height,omitempty"`
	// SnapshotGap is the lag, in heights, from which the validator prefers a snapshot to blocks.
	SnapshotGap uint64 `toml:"snapshot_gap,omitempty"`
	// SegmentBytes is the size of a block log file, the unit of pruning.
	SegmentBytes int64 `toml:"segment_bytes,omitempty"`
	// CheckpointBlocks is the most blocks between ledger checkpoints.
	CheckpointBlocks int `toml:"checkpoint_blocks,omitempty"`
}

func (c StorageConfig) validateRanges() error {
	const minSegmentBytes, maxSegmentBytes = 4 << 10, 1 << 30
	if c.SegmentBytes != 0 && (c.SegmentBytes < minSegmentBytes || c.SegmentBytes > maxSegmentBytes) {
		return newValueError("storage.segment_bytes", "%d must be from %d to %d", c.SegmentBytes, minSegmentBytes,
			maxSegmentBytes)
	}
	if c.ParticipantHistoryBytes < 0 {
		return newValueError("storage.participant_history_bytes", "%d must not be negative", c.ParticipantHistoryBytes)
	}
	if c.HistoryBytes < 0 {
		return newValueError("storage.history_bytes", "%d must not be negative", c.HistoryBytes)
	}
	if c.CheckpointBlocks < 0 {
		return newValueError("storage.checkpoint_blocks", "%d must not be negative", c.CheckpointBlocks)
	}
	return nil
}

// ConsensusConfig holds the settings that affect speed and never which blocks are valid.
type ConsensusConfig struct {
	// ProposeTimeout fixes the propose timeout of round 0. Zero derives it from measured delay.
	ProposeTimeout Duration `toml:"propose_timeout,omitempty"`
	// BlockPace fixes the least interval between proposals. Zero derives it from measured delay.
	BlockPace Duration `toml:"block_pace,omitempty"`
	// VotePaths is the number of paths on which this validator's votes and proposals enter each site. Zero is the default.
	VotePaths int `toml:"vote_paths,omitempty"`
	// BatchPaths is that of its batches. Zero is the default, 2. One saves frames and copies, and a lost packet or a slow
	// relay then costs a fetch; set it where CPU is scarce. See journal/decisions/testing/launcher-settings.md.
	BatchPaths int `toml:"batch_paths,omitempty"`
	// BundleInterval is how long a site collects batches for the other sites. Zero is the default, 10 ms. A longer
	// interval saves frames and adds latency; raise it where CPU is scarce. See journal/decisions/testing/launcher-settings.md.
	BundleInterval Duration `toml:"bundle_interval,omitempty"`
	// BatchGap is the gap between batches that clients are asked for while 1 MiB is pending. Zero is the default, 14 ms.
	// A longer gap saves signatures and adds latency; raise it where CPU is scarce. See journal/decisions/testing/launcher-settings.md.
	BatchGap Duration `toml:"batch_gap,omitempty"`
	// MaxCreditTargetBytes limits the pending batches of all firms, so that a backlog waits in the clients. It is off
	// because it also limits the rate; set it where CPU is scarce. See journal/decisions/testing/launcher-settings.md.
	MaxCreditTargetBytes uint32 `toml:"max_credit_target_bytes,omitempty"`

	// Release 0.1.0 wrote these two keys with the only values that remain.
	VoteRouting  string `toml:"vote_routing,omitempty"`
	BlockRouting string `toml:"block_routing,omitempty"`
}

func (c ConsensusConfig) validateBundleInterval() error {
	const minInterval, maxInterval = 10 * time.Millisecond, 100 * time.Millisecond
	if interval := c.BundleInterval.Duration; interval != 0 && (interval < minInterval || interval > maxInterval) {
		return newValueError("consensus.bundle_interval", "%s must be from %s to %s", interval, minInterval, maxInterval)
	}
	return nil
}

// Duration is a time.Duration that TOML holds as a string, such as "500ms".
type Duration struct{ time.Duration }

// MarshalText returns the form of time.Duration.String.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText parses a duration that is not negative.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil || d.Duration < 0 {
		return fmt.Errorf(`%q must be a duration of zero or more with a unit, such as "500ms"`, text)
	}
	return nil
}

// GetDefaultConfig returns the configuration of the firm called name, with every other key at its default.
func GetDefaultConfig(name string) Config {
	return Config{
		Version:       ConfigVersion,
		Name:          name,
		GenesisFile:   GenesisFileName,
		DataDirectory: "data",
		Peer:          PeerConfig{ListenAddress: ":7400"},
		API:           APIConfig{ListenAddress: "127.0.0.1:7401", RequireTLS: true},
		Admin:         AdminConfig{ListenAddress: "127.0.0.1:7402"},
	}
}

// ParseConfig decodes and validates config.toml. Absent keys other than version and name take their defaults.
func ParseConfig(data []byte) (Config, error) {
	config := GetDefaultConfig("")
	config.Version = 0
	if err := config.Merge(data); err != nil {
		return Config{}, err
	}
	return config, strict.AddTOMLLines(data, config.Validate())
}

// Merge sets the keys that the TOML document data holds.
func (c *Config) Merge(data []byte) error { return strict.DecodeTOML(data, c) }

// Validate checks every value.
func (c *Config) Validate() error {
	if c.Version != ConfigVersion {
		err := fmt.Errorf("version is %d or missing; this release supports %d", c.Version, ConfigVersion)
		return strict.WithPath(err, "version")
	}
	return errors.Join(
		strict.WithPath(chain.ValidateName("name", c.Name), "name"),
		validateNotEmpty("genesis_file", c.GenesisFile),
		validateNotEmpty("data_directory", c.DataDirectory),
		ValidateAddress("peer.listen_address", c.Peer.ListenAddress),
		ValidateAddress("api.listen_address", c.API.ListenAddress),
		validatePublicAddress(c.API.PublicAddress),
		c.Peer.validateAddresses(),
		ValidateAddress("admin.listen_address", c.Admin.ListenAddress),
		c.Storage.validateRanges(),
		c.RemoteSigner.validateValues(),
		c.validateObserver(),
		c.validateResolvedForks(),
		c.Consensus.validateBundleInterval(),
		validateChoice("consensus.vote_paths", fmt.Sprint(cmp.Or(c.Consensus.VotePaths, 3)), "2", "3", "4"),
		validateChoice("consensus.batch_paths", fmt.Sprint(cmp.Or(c.Consensus.BatchPaths, 2)), "1", "2"),
		validateChoice("consensus.vote_routing", cmp.Or(c.Consensus.VoteRouting, "relay"), "relay"),
		validateChoice("consensus.block_routing", cmp.Or(c.Consensus.BlockRouting, "batches"), "batches"),
	)
}

// withKey records that err, which may be nil, concerns the dotted key, so that ParseConfig can name its line.
func withKey(key string, err error) error {
	for _, part := range slices.Backward(strings.Split(key, ".")) {
		err = strict.WithPath(err, part)
	}
	return err
}

// newValueError returns an error whose message is key followed by the formatted text.
func newValueError(key, format string, arguments ...any) error {
	return withKey(key, errors.New(key+" "+fmt.Sprintf(format, arguments...)))
}

func validateNotEmpty(key, value string) error {
	if value == "" {
		return newValueError(key, "must not be empty")
	}
	return nil
}

func validatePublicAddress(address string) error {
	if address == "" || address == NoPublicAddress {
		return nil
	}
	return ValidateAddress("api.public_address", address)
}

// ValidateAddress checks that the value of key is HOST:PORT.
func ValidateAddress(key, address string) error {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return newValueError(key, "%q must be HOST:PORT", address)
	}
	return withKey(key, strict.ValidatePort(key, address))
}

func validateChoice(key, value string, choices ...string) error {
	if !slices.Contains(choices, value) {
		return newValueError(key, "%q must be one of %q", value, choices)
	}
	return nil
}
