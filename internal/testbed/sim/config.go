package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

const (
	// payerCount firms have accounts and clients.
	payerCount     = 4
	openingBalance = 1000
)

var (
	startTime  = time.UnixMilli(1_800_000_000_000)
	currencies = []string{"EUR", "JPY"}
)

// config describes a network.
type config struct {
	seed uint64
	// stakes and sites have one element per firm. A firm with stake 0 is a candidate for admission.
	stakes []uint64
	sites  []int
	// oneWayDelays[a][b] is the normal delay from site a to site b.
	oneWayDelays  [][]time.Duration
	pipelineDepth int
	parameters    chain.Parameters
	options       replica.Options
	// peerProtocol, if not 0, is the one that every connection has negotiated, and remotePeerProtocol that of the
	// connections between sites.
	peerProtocol, remotePeerProtocol uint32
	// earlierReleaseFirms is LatencyOptions.EarlierReleaseFirms.
	earlierReleaseFirms []int
	// syncDelay is the longest normal duration of a background job, such as a sync.
	syncDelay time.Duration
	// behaviors has the Byzantine firms, by index.
	behaviors map[int]behavior
	// changes are the membership changes that may take effect, in order.
	changes []governance.Action
	// maxFaultyIsOneThird lets the faulty stake reach exactly one third, where only safety is promised.
	maxFaultyIsOneThird bool
	// diskAuditRate is the share of commits and votes at which a copy of the disk loses power and is read.
	diskAuditRate float64
	// hasLargeBatches adds batches to the load that take the striped routes and the bulk lane.
	hasLargeBatches bool
	// hasIdentityLoad makes the clients use the forms of protocol 5 once it is active, and read through the barrier.
	hasIdentityLoad bool
	// features are those that a random run has drawn.
	features feature
	// prunesEarly makes a random run long enough for pruning.
	prunesEarly bool
	// remoteSignerFirms have a remote signer and a standby. observers are candidates that run as observers.
	remoteSignerFirms, observers []int
	// costFactor multiplies processor time. It is 0 except in a latency run, which in turn skips the checks of single
	// votes, certificates and balances.
	costFactor float64
	// measuresCPU is LatencyOptions.MeasuresCPU.
	measuresCPU bool
	// accounts and siteOrder, if set, replace the defaults of the genesis file.
	accounts  []chain.GenesisAccount
	siteOrder []string
	trace     io.Writer
}

// newConfig returns equal validators that are spread over sites 40 ms apart.
func newConfig(seed uint64, validatorCount, siteCount int) config {
	c := config{
		seed: seed, stakes: slices.Repeat([]uint64{1}, validatorCount), pipelineDepth: chain.DefaultPipelineDepth,
		parameters: chain.GetDefaultParameters(), syncDelay: 2 * time.Millisecond, behaviors: map[int]behavior{},
		diskAuditRate: 0.02,
	}
	for index := range validatorCount {
		c.sites = append(c.sites, index%siteCount)
	}
	for site := range siteCount {
		c.oneWayDelays = append(c.oneWayDelays, slices.Repeat([]time.Duration{40 * time.Millisecond}, siteCount))
		c.oneWayDelays[site][site] = 300 * time.Microsecond
	}
	return c
}

func getFirmName(firm int) string { return fmt.Sprintf("firm-%03d", firm) }

func getSiteName(site int) string { return fmt.Sprintf("site-%d", site) }

func getAccountName(firm int, currency string) string { return getFirmName(firm) + "/" + currency }

func getPaymentKey(firm int) fakeKey { return deriveKey("payment " + getFirmName(firm)) }

// listConsensusKeys returns a firm's first key and the one that it may rotate to.
func listConsensusKeys(name string) []fakeKey {
	return []fakeKey{deriveKey("consensus " + name), deriveKey("staged " + name)}
}

func (c *config) buildFirm(firm int, stake uint64) chain.Firm {
	name := getFirmName(firm)
	return chain.Firm{
		Validator: chain.Validator{
			Name: name, Site: getSiteName(c.sites[firm]), Stake: stake,
			ConsensusKey: listConsensusKeys(name)[0].GetPublicKey(), PeerAddress: name + ".invalid:7400",
		},
		PaymentKeys: []chain.PublicKey{getPaymentKey(firm).GetPublicKey()},
	}
}

func (c *config) buildGenesis() *chain.Genesis {
	genesis := &chain.Genesis{
		Version: chain.FormatVersion, Name: "simulation", Time: startTime, PipelineDepth: c.pipelineDepth,
		Parameters: c.parameters,
	}
	for firm, stake := range c.stakes {
		if stake > 0 {
			genesis.Firms = append(genesis.Firms, c.buildFirm(firm, stake))
		}
	}
	for _, currency := range currencies {
		genesis.Currencies = append(genesis.Currencies, chain.Currency{Code: currency})
		for firm := range payerCount {
			genesis.Accounts = append(genesis.Accounts, chain.GenesisAccount{
				Account: getAccountName(firm, currency), Currency: currency, Balance: openingBalance,
			})
		}
	}
	if c.accounts != nil {
		genesis.Accounts, genesis.Sites = c.accounts, c.siteOrder
	}
	return genesis
}

func (c *config) isLatencyRun() bool { return c.costFactor > 0 }

// isWithinFaultLimit reports whether the firms that isFaulty selects stay within the limit on faulty
// stake, before and after each change.
func (c *config) isWithinFaultLimit(isFaulty func(firm int) bool) bool {
	stakes := slices.Clone(c.stakes)
	isWithinLimit := func() bool {
		faulty, total := sumStakes(stakes, isFaulty)
		return 3*faulty < total || 3*faulty == total && c.maxFaultyIsOneThird
	}
	for _, change := range c.changes {
		if !isWithinLimit() {
			return false
		}
		applyChange(stakes, change)
	}
	return isWithinLimit()
}

func sumStakes(stakes []uint64, isSelected func(firm int) bool) (selected, total uint64) {
	for firm, stake := range stakes {
		total += stake
		if isSelected(firm) {
			selected += stake
		}
	}
	return selected, total
}

func isBelowOneThird(stakes []uint64, isSelected func(firm int) bool) bool {
	selected, total := sumStakes(stakes, isSelected)
	return 3*selected < total
}

// applyChange updates stakes, which is indexed by firm.
func applyChange(stakes []uint64, change governance.Action) {
	for firm := range stakes {
		if change.Name == getFirmName(firm) && (change.Stake > 0 || change.Kind == governance.RemoveFirm) {
			stakes[firm] = change.Stake
		}
	}
}
