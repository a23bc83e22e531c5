// Package bench plays a workload against a network of validator processes through the public SDK,
// audits the run and writes the report. docs/internals/benchmark.md describes the commands and the files.
//
// A load generator measures one part. Run has a single load generator beside all validators; on
// separate machines, each RunPart writes a part and Merge combines them in the same way.
package bench

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/wan"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

// The full-block profile. At 4,000 transfers/s its blocks are full, and the longer gap between
// batches keeps their signatures from taking a quarter of each block.
const (
	fullBlockInterval = 2 * time.Second
	fullBlockBatchGap = 500 * time.Millisecond
)

// lateProposalSetting fixes the first propose timeout of the late-proposal scenario.
const lateProposalSetting = "consensus.propose_timeout=500ms"

// Plan determines the network, the workload and the clients of a run.
type Plan struct {
	ValidatorCount int `json:"validators"`
	// ParticipantCount adds members without a validator, whose names follow the validators'.
	ParticipantCount int `json:"participants,omitempty"`
	// Topology is "reference", "none" or a file. TopologyCSV is its content; resolve sets it.
	Topology    string `json:"topology"`
	TopologyCSV string `json:"topology_csv,omitempty"`
	// Sites, Stakes and Hosts are each repeated over the validators.
	Sites     []string `json:"sites,omitempty"`
	Stakes    []uint   `json:"stakes,omitempty"`
	Hosts     []string `json:"hosts,omitempty"`
	FirstPort int      `json:"first_port,omitempty"`

	// WorkloadDirectory, if set, replaces Scenario.
	WorkloadDirectory string            `json:"workload,omitempty"`
	Scenario          workload.Scenario `json:"scenario"`
	// WarmUp is the length of the traffic before the workload, which moves no money and is not measured.
	WarmUp time.Duration `json:"warm_up_ns"`

	// A zero value below selects the production default.
	FullBlocks       bool          `json:"full_blocks,omitempty"`
	MinBlockInterval time.Duration `json:"min_block_interval_ns,omitempty"`
	MaxBlockBytes    int           `json:"max_block_bytes,omitempty"`
	IDRetention      time.Duration `json:"id_retention_ns,omitempty"`
	PipelineDepth    int           `json:"pipeline_depth,omitempty"`
	HasRemoteSigners bool          `json:"remote_signers,omitempty"`
	ObserversPerSite int           `json:"observers_per_site,omitempty"`
	// Settings are KEY=VALUE overrides of every validator's config.toml.
	Settings           []string      `json:"settings,omitempty"`
	MaxBatchOperations int           `json:"max_batch_operations,omitempty"`
	BatchGap           time.Duration `json:"batch_gap_ns,omitempty"`
	ProtocolVersion    uint32        `json:"protocol_version,omitempty"`
	// CallerTimeout, if not 0, is the time after which a call ends and its row is submitted again.
	CallerTimeout time.Duration `json:"caller_timeout_ns,omitempty"`
	// HasGateways sends each row as one JSON request to its firm's gateway, in place of the SDK.
	HasGateways bool `json:"gateways,omitempty"`
	// Quotas are those of the genesis file. sizeForWorkload adds to the given ones.
	Quotas []chain.QuotaSetting `json:"quotas,omitempty"`
}

func (p *Plan) String() string {
	load := "workload " + p.WorkloadDirectory
	if p.WorkloadDirectory == "" {
		load = fmt.Sprintf("scenario %s at %.0f transfers/s, seed %d", p.Scenario.Name, p.Scenario.Rate,
			p.Scenario.Seed)
	}
	if p.ParticipantCount > 0 {
		load = fmt.Sprintf("%d participants, %s", p.ParticipantCount, load)
	}
	if len(p.Hosts) > 0 {
		return fmt.Sprintf("%d validators on separate hosts, %s", p.ValidatorCount, load)
	}
	return fmt.Sprintf("%d validators, topology %s, %s", p.ValidatorCount, p.Topology, load)
}

// resolve reads the topology and expands the profiles, after which the plan stands alone.
func (p *Plan) resolve() error {
	if p.ValidatorCount < 1 || p.ValidatorCount > chain.MaxValidators {
		return fmt.Errorf("validator count %d must be from 1 to %d", p.ValidatorCount, chain.MaxValidators)
	}
	if p.ParticipantCount < 0 || p.ParticipantCount > chain.MaxParticipants {
		return fmt.Errorf("participant count %d must be from 0 to %d", p.ParticipantCount, chain.MaxParticipants)
	}
	if p.CallerTimeout < 0 {
		return fmt.Errorf("caller timeout %s must not be negative", p.CallerTimeout)
	}
	if p.HasGateways && (p.WorkloadDirectory != "" || len(p.Hosts) > 0 || p.Scenario.PublicMemos) {
		return errors.New("gateways need a scenario with encrypted memos, on one machine")
	}
	topology, err := wan.LoadTopology(p.Topology)
	if err != nil {
		return err
	}
	if topology != nil {
		p.TopologyCSV = string(topology.Source)
	}
	if p.WorkloadDirectory != "" {
		p.Scenario = workload.Scenario{Seed: p.Scenario.Seed, PublicMemos: p.Scenario.PublicMemos}
		p.WorkloadDirectory, err = filepath.Abs(p.WorkloadDirectory)
	}
	p.CallerTimeout = cmp.Or(p.CallerTimeout, p.Scenario.GetCallerTimeout())
	if p.Scenario.Name == workload.ScenarioLateProposal {
		p.FullBlocks, p.Settings = true, slices.Concat([]string{lateProposalSetting}, p.Settings)
	}
	if p.FullBlocks {
		p.MinBlockInterval, p.BatchGap = cmp.Or(p.MinBlockInterval, fullBlockInterval), cmp.Or(p.BatchGap,
			fullBlockBatchGap)
	}
	return err
}

func (p *Plan) parseTopology() (*wan.Topology, error) {
	if p.TopologyCSV == "" {
		return nil, nil
	}
	return wan.ParseTopology([]byte(p.TopologyCSV))
}

func listFirmNames(firstIndex, count int) []string {
	names := make([]string, count)
	for offset := range names {
		names[offset] = devnet.GetFirmName(firstIndex + offset)
	}
	return names
}

func (p *Plan) listFirms() []string { return listFirmNames(0, p.ValidatorCount) }

func (p *Plan) listParticipants() []string {
	return listFirmNames(p.ValidatorCount, p.ParticipantCount)
}

// addParticipants returns firmIndexes, followed by the indexes of the participants that those firms sponsor.
func (p *Plan) addParticipants(firmIndexes []int) []int {
	indexes := slices.Clone(firmIndexes)
	for offset := range p.ParticipantCount {
		if slices.Contains(firmIndexes, offset%p.ValidatorCount) {
			indexes = append(indexes, p.ValidatorCount+offset)
		}
	}
	return indexes
}

func (p *Plan) listStakes() (stakes []uint64) {
	for _, stake := range p.Stakes {
		stakes = append(stakes, uint64(stake))
	}
	return stakes
}

func (p *Plan) describeNetwork() (workload.Network, error) {
	topology, err := p.parseTopology()
	return workload.Network{
		Firms: p.listFirms(), Participants: p.listParticipants(), Topology: topology, Sites: p.Sites, Stakes: p.listStakes(),
	}, err
}

func (p *Plan) loadWorkload() (*workload.Workload, error) {
	network, err := p.describeNetwork()
	if err != nil {
		return nil, err
	}
	if p.WorkloadDirectory != "" {
		return workload.Read(p.WorkloadDirectory, network)
	}
	return workload.Generate(p.Scenario, network)
}

func (p *Plan) buildParameters() chain.Parameters {
	parameters := chain.GetDefaultParameters()
	parameters.ProtocolVersion = cmp.Or(p.ProtocolVersion, parameters.ProtocolVersion)
	parameters.MinBlockIntervalMs = p.MinBlockInterval.Milliseconds()
	parameters.MaxBlockBytes = cmp.Or(p.MaxBlockBytes, parameters.MaxBlockBytes)
	parameters.IDRetentionMs = cmp.Or(p.IDRetention.Milliseconds(), parameters.IDRetentionMs)
	return parameters
}

// buildNetworkOptions returns the plan's network, with the log of sent votes that the audit reads.
func (p *Plan) buildNetworkOptions(w *workload.Workload) (options devnet.Options, err error) {
	options = devnet.Options{
		ValidatorCount: p.ValidatorCount, Sites: p.Sites, Hosts: p.Hosts, FirstPort: p.FirstPort,
		PipelineDepth:    p.PipelineDepth,
		HasRemoteSigners: p.HasRemoteSigners, ObserversPerSite: p.ObserversPerSite,
		Accounts: append([]chain.GenesisAccount{}, w.Accounts...), Parameters: p.buildParameters(),
		ParticipantCount: p.ParticipantCount, Quotas: p.Quotas,
	}
	options.Stakes = p.listStakes()
	for _, setting := range slices.Concat([]string{"log.votes=true"}, p.Settings) {
		override, err := convertSetting(setting)
		if err != nil {
			return options, err
		}
		options.ConfigOverrides = append(options.ConfigOverrides, override)
	}
	options.Topology, err = p.parseTopology()
	return options, err
}

// convertSetting returns KEY=VALUE as TOML. A string value needs no quotation marks.
func convertSetting(setting string) (string, error) {
	key, value, hasValue := strings.Cut(setting, "=")
	if !hasValue {
		return "", fmt.Errorf("setting %q must be KEY=VALUE, such as log.level=DEBUG", setting)
	}
	if config := home.GetDefaultConfig(""); config.Merge([]byte(setting)) == nil {
		return setting, nil
	}
	return key + "=" + strconv.Quote(value), nil
}
