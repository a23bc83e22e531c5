// Package devnet generates networks of validators and runs them as processes on one machine.
package devnet

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

// Names in every generated network.
const (
	// IssuerName is the issuer of every currency.
	IssuerName = "issuer"
	// defaultSite holds all validators when the options name no sites.
	defaultSite = "local"
)

const (
	portsPerValidator = 3 // Peer, API and admin.
	// DefaultFirstPort is the peer port of home.GetDefaultConfig; its API and admin ports follow.
	DefaultFirstPort = 7400
	// fundedUnits is the opening balance of each default account, in whole currency units.
	fundedUnits = 1_000_000
)

// Options describe a network to generate. Only ValidatorCount is required.
type Options struct {
	ValidatorCount int
	// CandidateCount adds homes, after the validators, for firms that are not in the genesis file.
	CandidateCount int
	// ParticipantCount adds members without a validator, after the candidates. The validators sponsor them in turn.
	ParticipantCount int
	// HasRemoteSigners gives each firm a remote signer. ObserversPerSite adds observers, and excludes Hosts.
	HasRemoteSigners bool
	ObserversPerSite int
	// Stakes is repeated over the validators. The default is a stake of 1 each.
	Stakes []uint64
	// Sites is repeated over the validators. The default is the sites of Topology, or one site.
	Sites []string
	// Topology orders the sites in the genesis file. Unless Hosts is set, its links are emulated.
	Topology *wan.Topology
	// Hosts is repeated over the validators, for a network on separate machines.
	Hosts []string
	// FirstPort is the lowest port to use. The default is a random port, or DefaultFirstPort with Hosts.
	FirstPort int
	// KeySeed derives all keys, so that with GenesisTime and Hosts several machines generate the same
	// network. Whoever knows it holds every key. The default is random.
	KeySeed     string
	GenesisTime time.Time // The default is the current time.

	// Currencies defaults to EUR, USD and JPY. A currency that only Accounts names gets 2 decimals.
	Currencies []chain.Currency
	// Accounts defaults, if nil, to FIRM/CODE for each firm and currency, with a million units each.
	Accounts      []chain.GenesisAccount
	Parameters    chain.Parameters // The zero value selects chain.GetDefaultParameters.
	PipelineDepth int              // 0 selects chain.DefaultPipelineDepth.
	// Quotas defaults, under protocol 5, to a disk budget that no vote exceeds.
	Quotas []chain.QuotaSetting
	// ConfigOverrides are TOML documents, such as `log.level = "DEBUG"`, for every config.toml. They take
	// precedence over the settings for validators that share cores.
	ConfigOverrides []string
}

// GetFirmName returns the name of the firm with the given index, such as "firm-007".
func GetFirmName(index int) string { return fmt.Sprintf("firm-%03d", index) }

func (o Options) applyDefaults() (Options, error) {
	if o.ValidatorCount < 1 || o.CandidateCount < 0 || o.countHomes() > chain.MaxValidators {
		return o, fmt.Errorf("validator count %d must be from 1 to %d", o.ValidatorCount, chain.MaxValidators)
	}
	if o.ParticipantCount < 0 || o.ParticipantCount > chain.MaxParticipants {
		return o, fmt.Errorf("participant count %d must be from 0 to %d", o.ParticipantCount, chain.MaxParticipants)
	}
	if o.ObserversPerSite < 0 || o.ObserversPerSite > governance.MaxSiteObservers {
		return o, fmt.Errorf("observers per site %d must be from 0 to %d",
			o.ObserversPerSite, governance.MaxSiteObservers)
	}
	if o.ObserversPerSite > 0 && len(o.Hosts) > 0 {
		return o, errors.New("observers cannot be generated for a network on separate machines")
	}
	if len(o.Stakes) == 0 {
		o.Stakes = []uint64{1}
	}
	if len(o.Sites) == 0 {
		o.Sites = []string{defaultSite}
		if o.Topology != nil {
			o.Sites = o.Topology.Sites
		}
	}
	if o.Currencies == nil {
		o.Currencies = []chain.Currency{
			{Code: "EUR", Decimals: 2}, {Code: "USD", Decimals: 2}, {Code: "JPY", Decimals: 0},
		}
	}
	if o.Accounts == nil {
		o.Accounts = slices.Concat(buildFundedAccounts(0, o.ValidatorCount, o.Currencies),
			buildFundedAccounts(o.countHomes(), o.ParticipantCount, o.Currencies))
	}
	for _, account := range o.Accounts {
		if !slices.ContainsFunc(o.Currencies,
			func(currency chain.Currency) bool { return currency.Code == account.Currency }) {
			o.Currencies = append(slices.Clip(o.Currencies), chain.Currency{Code: account.Currency, Decimals: 2})
		}
	}
	o.KeySeed, o.GenesisTime = cmp.Or(o.KeySeed, rand.Text()), cmp.Or(o.GenesisTime, time.Now().Truncate(time.Second))
	o.Parameters = cmp.Or(o.Parameters, chain.GetDefaultParameters())
	o.PipelineDepth = cmp.Or(o.PipelineDepth, chain.DefaultPipelineDepth)
	if o.Quotas == nil && o.Parameters.GetProtocol().HasDiskBudget {
		o.Quotas = []chain.QuotaSetting{{Name: quota.DiskBudget.String(), Value: quota.MaxValue}}
		// Thousands of members exceed even that at the default volume. A fifth remains for admissions.
		share := quota.MaxValue / 5 * 4 / int64(o.countHomes()+o.ParticipantCount+1)
		if rate := quota.ComputeVolumeRate(share, o.Parameters.IDRetentionMs); rate < quota.GetDefaults()[quota.VolumeRate] {
			o.Quotas = append(o.Quotas, chain.QuotaSetting{Name: quota.VolumeRate.String(), Value: uint64(rate)})
		}
	}
	return o, nil
}

func (o Options) countHomes() int { return o.ValidatorCount + o.CandidateCount }

// countPorts counts the ports of the firms, the observers and the remote signers, which are used in that order.
func (o Options) countPorts() int {
	count := portsPerValidator * (o.countHomes() + len(o.listObserverSites()))
	if o.HasRemoteSigners {
		count += o.countHomes()
	}
	return count
}

func (o Options) deriveKey(signer, role string) *chain.PrivateKey {
	return chain.NewPrivateKey(chain.ComputeHash("wickerline/devnet-key\x00", []byte(signer+"/"+role+"/"+o.KeySeed)))
}

func (o Options) isEmulated() bool { return o.Topology != nil && len(o.Hosts) == 0 }

func buildFundedAccounts(firstIndex, firmCount int, currencies []chain.Currency) (accounts []chain.GenesisAccount) {
	for index := range firmCount {
		for _, currency := range currencies {
			balance := int64(fundedUnits)
			for range currency.Decimals {
				balance *= 10
			}
			accounts = append(accounts, chain.GenesisAccount{
				Account: GetFirmName(firstIndex+index) + "/" + currency.Code, Currency: currency.Code, Balance: balance,
			})
		}
	}
	return accounts
}

// listHostPorts returns the ports of a network on separate machines, where each host counts up from FirstPort.
func (o Options) listHostPorts() (ports []int) {
	usedCounts := make(map[string]int)
	for position := range o.countPorts() {
		index := position / portsPerValidator
		if index >= o.countHomes() {
			index = position - portsPerValidator*o.countHomes() // A remote signer's port.
		}
		host := o.Hosts[index%len(o.Hosts)]
		if net.ParseIP(host).IsLoopback() { // All loopback addresses are one machine, with one admin address.
			host = loopbackHost
		}
		ports = append(ports, cmp.Or(o.FirstPort, DefaultFirstPort)+usedCounts[host])
		usedCounts[host]++
	}
	return ports
}

// countSiteMembers counts the first firmCount firms that are in site.
func (o Options) countSiteMembers(site string, firmCount int) (count int) {
	for index := range firmCount {
		if o.Sites[index%len(o.Sites)] == site {
			count++
		}
	}
	return count
}

// buildMember returns the addresses and the configuration of the firm with the given index.
func (o Options) buildMember(index int, ports []int) (*Member, home.Config, error) {
	member := &Member{Name: GetFirmName(index), Site: o.Sites[index%len(o.Sites)]}
	member.PaymentKey = o.deriveKey(member.Name, "payment")
	config := home.GetDefaultConfig(member.Name)
	config.Consensus = o.selectConsensusConfig()
	config.API.RequireTLS = false // A devnet holds no real money, and plain curl should work on it.
	host, listenHost := loopbackHost, loopbackHost
	if o.Topology != nil {
		site, err := o.Topology.FindSite(member.Site)
		if err != nil {
			return nil, config, err
		}
		if o.isEmulated() && o.Topology.MachineQueuePackets > 0 {
			member.Machine = o.countSiteMembers(member.Site, index+1)
		}
		host = wan.GetMachineAddress(site, member.Machine).String()
		listenHost = host
	}
	if len(o.Hosts) > 0 {
		if host, listenHost = o.Hosts[index%len(o.Hosts)], ""; net.ParseIP(host).IsLoopback() {
			listenHost = host
		}
	}
	member.PeerAddress, config.Peer.ListenAddress = joinAddress(host, ports[0]), joinAddress(listenHost, ports[0])
	member.APIAddress, config.API.ListenAddress = joinAddress(host, ports[1]), joinAddress(listenHost, ports[1])
	member.AdminAddress = joinAddress(loopbackHost, ports[2])
	config.Admin.ListenAddress, config.GenesisFile = member.AdminAddress, "../"+home.GenesisFileName
	for _, override := range o.ConfigOverrides {
		if err := config.Merge([]byte(override)); err != nil {
			return nil, config, fmt.Errorf("configuration override %q: %w", override, err)
		}
	}
	return member, config, config.Validate()
}

func joinAddress(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
