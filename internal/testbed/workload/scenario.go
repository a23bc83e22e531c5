package workload

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// Names of the scenarios that other packages treat specially.
const (
	ScenarioSteady       = "steady"
	ScenarioBurst        = "burst"
	ScenarioLateProposal = "late-proposal"
	ScenarioRandomFaults = "random-faults"
	ScenarioDominantFirm = "dominant-firm"
	ScenarioGreyFailures = "grey-failures"
	ScenarioRetryStorm   = "retry-storm"
	ScenarioSlowMachines = "slow-machines"
)

// Values of Scenario.Disks.
const (
	DisksIntact   = "intact"
	DisksWiped    = "wiped"
	DisksRestored = "restored"
	DisksMixed    = "mixed" // Intact, wiped and restored in turn.
)

// Times that all scenarios share.
const (
	faultStartMs   = 10_000
	backupOffsetMs = 5_000
	recoveryMs     = 30_000
	steadyDuration = 60 * time.Second
	restartDelayMs = 10_000
	// patchSpreadMs is the time over which patch-day stops its validators.
	patchSpreadMs = 10_000
)

// Scenario holds the parameters of a generated workload.
type Scenario struct {
	Name         string  `json:"name"`
	Seed         uint64  `json:"seed"`
	Rate         float64 `json:"rate"`
	AccountCount int     `json:"accounts"`
	// Duration and FaultDuration take the scenario's defaults when zero.
	Duration      time.Duration `json:"duration_ns"`
	FaultDuration time.Duration `json:"fault_duration_ns"`
	// Site is the target of crawl-site and site-outage, and one end of crawl-link. When empty, the seed chooses it.
	Site string `json:"site"`
	// Disks says what happens to the data directories of killed validators.
	Disks string `json:"disks"`
	// PublicMemos means that the clients do not encrypt memos. The memos are then longer, so that an
	// encoded transfer has the same mean size.
	PublicMemos bool `json:"public_memos,omitempty"`
}

type scenarioDefinition struct {
	faultDuration time.Duration
	extraMs       int64 // Time between the end of faultDuration and the last action.
	minSiteCount  int
	addFaults     func(*faultBuilder)
	// overloadFactor, if not 0, multiplies the rate for faultDuration.
	overloadFactor float64
	callerTimeout  time.Duration
}

var scenarioDefinitions = map[string]scenarioDefinition{
	ScenarioSteady:       {},
	ScenarioDominantFirm: {},
	ScenarioBurst:        {faultDuration: 10 * time.Second, overloadFactor: burstRateFactor},
	ScenarioRetryStorm: {
		faultDuration: 20 * time.Second, overloadFactor: stormRateFactor, callerTimeout: 5 * time.Second,
	},
	ScenarioSlowMachines: {faultDuration: 60 * time.Second, addFaults: (*faultBuilder).addSlowMachines},
	ScenarioGreyFailures: {faultDuration: 60 * time.Second, minSiteCount: 2, addFaults: (*faultBuilder).addGreyFailures},
	"restarts": {
		faultDuration: 60 * time.Second, extraMs: restartDelayMs, addFaults: (*faultBuilder).addRestarts,
	},
	"restarts-together": {faultDuration: 30 * time.Second, addFaults: (*faultBuilder).addSimultaneousRestarts},
	"crawl-site": {
		faultDuration: 120 * time.Second, minSiteCount: 2, addFaults: (*faultBuilder).addCrawlingSite,
	},
	"crawl-link": {
		faultDuration: 120 * time.Second, minSiteCount: 2, addFaults: (*faultBuilder).addCrawlingLink,
	},
	"lossy":     {faultDuration: 60 * time.Second, minSiteCount: 2, addFaults: (*faultBuilder).addLoss},
	"partition": {faultDuration: 120 * time.Second, minSiteCount: 2, addFaults: (*faultBuilder).addPartition},
	ScenarioLateProposal: {
		faultDuration: 40 * time.Second, minSiteCount: 3, addFaults: (*faultBuilder).addLateProposals,
	},
	"freeze": {faultDuration: 30 * time.Second, addFaults: (*faultBuilder).addFreeze},
	"patch-day": {
		faultDuration: 30 * time.Second, extraMs: patchSpreadMs, addFaults: (*faultBuilder).addPatchDay,
	},
	"site-outage":        {faultDuration: 30 * time.Second, minSiteCount: 2, addFaults: (*faultBuilder).addSiteOutage},
	ScenarioRandomFaults: {faultDuration: 120 * time.Second, addFaults: (*faultBuilder).addRandomFaults},
}

// ListScenarios returns the scenario names in alphabetical order.
func ListScenarios() []string { return slices.Sorted(maps.Keys(scenarioDefinitions)) }

// GetCallerTimeout returns the time after which the scenario's callers submit a row again, or 0 if they never do.
func (s Scenario) GetCallerTimeout() time.Duration { return scenarioDefinitions[s.Name].callerTimeout }

// Generate returns the workload of scenario. Equal arguments give equal workloads.
func Generate(scenario Scenario, network Network) (*Workload, error) {
	if err := scenario.validate(network); err != nil {
		return nil, err
	}
	definition := scenarioDefinitions[scenario.Name]
	faultEndMs := faultStartMs + cmp.Or(scenario.FaultDuration, definition.faultDuration).Milliseconds()
	if definition.faultDuration == 0 {
		scenario.Duration = cmp.Or(scenario.Duration, steadyDuration)
	}
	scenario.Duration = cmp.Or(scenario.Duration,
		time.Duration(faultEndMs+definition.extraMs+recoveryMs)*time.Millisecond)

	traffic := newTraffic(scenario, network)
	traffic.hasBurstFirm = scenario.Name == ScenarioBurst
	traffic.hasDominantFirm = scenario.Name == ScenarioDominantFirm
	var faultPeriod Period
	if definition.faultDuration > 0 && traffic.durationMs > faultStartMs {
		faultPeriod = Period{faultStartMs, min(faultEndMs+definition.extraMs, traffic.durationMs)}
		if definition.overloadFactor > 0 {
			traffic.overloadPeriod = faultPeriod
			traffic.overloadFactor = definition.overloadFactor
		}
	}
	builder := &faultBuilder{
		scenario: scenario, network: network, endMs: faultEndMs,
		random: rand.New(rand.NewPCG(scenario.Seed, streamFaults)),
	}
	if definition.addFaults != nil {
		definition.addFaults(builder)
	}
	slices.SortStableFunc(builder.faults, func(a, b Fault) int { return cmp.Compare(a.OffsetMs, b.OffsetMs) })
	w := &Workload{
		Accounts: traffic.accounts, Faults: builder.faults, VisitTransfers: traffic.visitTransfers,
		RowCountByFirm: make(map[string]int), DurationMs: traffic.durationMs, FaultPeriod: faultPeriod,
	}
	err := w.VisitTransfers(w.countRow)
	w.PeakRate = scenario.Rate * max(1, traffic.overloadFactor)
	return w, err
}

func (s Scenario) validate(network Network) error {
	const maxRate, maxAccountCount, maxDuration = 10_000_000, 100_000_000, MaxOffsetMs / 2 * time.Millisecond
	definition, isKnown := scenarioDefinitions[s.Name]
	diskModes := []string{DisksIntact, DisksWiped, DisksRestored, DisksMixed}
	switch {
	case !isKnown:
		return fmt.Errorf("scenario %.32q is unknown; expected one of %v", s.Name, ListScenarios())
	case !(s.Rate > 0 && s.Rate <= maxRate):
		return fmt.Errorf("rate %v must be above 0 and at most %d transfers per second", s.Rate, maxRate)
	case min(s.Duration, s.FaultDuration) < 0 || max(s.Duration, s.FaultDuration) > maxDuration:
		return fmt.Errorf("duration %s and fault duration %s must be from 0 to %s",
			s.Duration, s.FaultDuration, maxDuration)
	case s.AccountCount < 2*len(network.listMembers()) || s.AccountCount > maxAccountCount:
		return fmt.Errorf("account count %d must be from %d (two per firm) to %d",
			s.AccountCount, 2*len(network.listMembers()), maxAccountCount)
	case len(network.listSites()) < definition.minSiteCount:
		return fmt.Errorf("scenario %s requires a topology of at least %d sites", s.Name, definition.minSiteCount)
	case s.Site != "" && !slices.Contains(network.listSites(), s.Site):
		return fmt.Errorf("site %.64q is unknown; expected one of %v", s.Site, network.listSites())
	case s.Disks != "" && !slices.Contains(diskModes, s.Disks):
		return fmt.Errorf("disks %.32q is unknown; expected one of %v", s.Disks, diskModes)
	}
	return nil
}

// faultBuilder collects the faults of a scenario whose fault lasts from faultStartMs to endMs.
type faultBuilder struct {
	scenario Scenario
	network  Network
	endMs    int64
	random   *rand.Rand
	faults   []Fault
}

func (b *faultBuilder) add(offsetMs int64, action Action, target string, value float64) {
	b.faults = append(b.faults, Fault{OffsetMs: offsetMs, Action: action, Target: target, Value: value})
}

func (b *faultBuilder) drawQuarterOfFirms() []string {
	return shuffleNames(b.random, b.network.Firms)[:max(1, len(b.network.Firms)/4)]
}

// drawSites returns all sites in random order, except that Scenario.Site comes first.
func (b *faultBuilder) drawSites() []string {
	sites := shuffleNames(b.random, b.network.listSites())
	if index := slices.Index(sites, b.scenario.Site); index > 0 {
		sites[0], sites[index] = sites[index], sites[0]
	}
	return sites
}

func shuffleNames(random *rand.Rand, names []string) []string {
	shuffled := slices.Clone(names)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}

func (b *faultBuilder) addRestarts() {
	firms := b.drawQuarterOfFirms()
	for index, firm := range firms {
		killMs := faultStartMs + (b.endMs-faultStartMs)*int64(index)/int64(len(firms))
		b.addRestart(index, firm, killMs, killMs+restartDelayMs)
	}
}

func (b *faultBuilder) addSimultaneousRestarts() {
	for index, firm := range b.drawQuarterOfFirms() {
		b.addRestart(index, firm, faultStartMs, b.endMs)
	}
}

func (b *faultBuilder) addRestart(index int, firm string, killMs, startMs int64) {
	b.add(killMs, ActionKill, firm, 0)
	disks := b.scenario.Disks
	if disks == DisksMixed {
		disks = []string{DisksWiped, DisksRestored, DisksIntact}[index%3]
	}
	switch disks {
	case DisksWiped:
		b.add((killMs+startMs)/2, ActionWipe, firm, 0)
	case DisksRestored:
		b.add(backupOffsetMs, ActionBackup, firm, 0)
		b.add((killMs+startMs)/2, ActionRestore, firm, 0)
	}
	b.add(startMs, ActionStart, firm, 0)
}

func (b *faultBuilder) addFreeze() {
	for _, firm := range shuffleNames(b.random, b.network.Firms)[:max(1, len(b.network.Firms)/5)] {
		b.add(faultStartMs, ActionPause, firm, 0)
		b.add(b.endMs, ActionResume, firm, 0)
	}
}

// addSlowMachines gives a tenth of the validators, to the nearest number, a third of their speed, and stalls each
// independently.
func (b *faultBuilder) addSlowMachines() {
	const speedPercent, minStallMs, maxStallMs, minGapMs, maxGapMs = 33.3, 50, 300, 1000, 5000
	for _, firm := range shuffleNames(b.random, b.network.Firms)[:max(1, (len(b.network.Firms)+5)/10)] {
		b.add(faultStartMs, ActionSlow, firm, speedPercent)
		for stallMs := faultStartMs + b.drawMs(0, maxGapMs); stallMs+maxStallMs < b.endMs; {
			resumeMs := stallMs + b.drawMs(minStallMs, maxStallMs)
			b.add(stallMs, ActionPause, firm, 0)
			b.add(resumeMs, ActionResume, firm, 0)
			stallMs = resumeMs + b.drawMs(minGapMs, maxGapMs)
		}
		b.add(b.endMs, ActionSlow, firm, FullSpeedPercent)
	}
}

// addPatchDay stops consecutive names, from one that the seed chooses. Each stays down for the fault's duration.
func (b *faultBuilder) addPatchDay() {
	count := max(1, 3*len(b.network.Firms)/10)
	first := b.random.IntN(len(b.network.Firms) - count + 1)
	for index, firm := range b.network.Firms[first : first+count] {
		delayMs := patchSpreadMs * int64(index) / int64(count)
		b.add(faultStartMs+delayMs, ActionStop, firm, 0)
		b.add(b.endMs+delayMs, ActionStart, firm, 0)
	}
}

func (b *faultBuilder) addSiteOutage() {
	site := b.drawSites()[0]
	b.add(faultStartMs, ActionCut, site, 0)
	b.add(b.endMs, ActionHeal, site, 0)
}

func (b *faultBuilder) addCrawlingSite() { b.addCrawl(b.drawSites()[0]) }

func (b *faultBuilder) addCrawlingLink() {
	sites := b.drawSites()
	b.addCrawl(sites[0] + ":" + sites[1])
}

func (b *faultBuilder) addCrawl(target string) {
	const rateMbitPerSecond, extraDelayMs = 1, 500
	b.add(faultStartMs, ActionRate, target, rateMbitPerSecond)
	b.add(faultStartMs, ActionDelay, target, extraDelayMs)
	b.add(b.endMs, ActionHeal, target, 0)
}

// addLoss names each site pair, since conditions on both sites of a link would accumulate.
func (b *faultBuilder) addLoss() {
	const lossPercent, reorderPercent = 1, 2
	for index, first := range b.network.listSites() {
		for _, second := range b.network.listSites()[index+1:] {
			b.add(faultStartMs, ActionLoss, first+":"+second, lossPercent)
			b.add(faultStartMs, ActionReorder, first+":"+second, reorderPercent)
			b.add(b.endMs, ActionHeal, first+":"+second, 0)
		}
	}
}

func (b *faultBuilder) addPartition() {
	sites := b.drawSites()
	for _, first := range sites[:len(sites)/2] {
		for _, second := range sites[len(sites)/2:] {
			b.add(faultStartMs, ActionCut, first+":"+second, 0)
			b.add(b.endMs, ActionHeal, first+":"+second, 0)
		}
	}
}

// addLateProposals delays the links of the farthest site throughout, and those of the second
// farthest periodically. Two of six equal sites that prevote nil leave no quorum for the block.
func (b *faultBuilder) addLateProposals() {
	const extraDelayMs, periodMs, secondSiteMs = 600, 20_000, 4_000
	topology, totalRoundTrips := b.network.Topology, make(map[string]time.Duration)
	for index, site := range topology.Sites {
		for _, roundTrip := range topology.RoundTrips[index] {
			totalRoundTrips[site] += roundTrip
		}
	}
	sites := slices.SortedStableFunc(slices.Values(topology.Sites), func(a, b string) int {
		return cmp.Compare(totalRoundTrips[b], totalRoundTrips[a])
	})
	farthest, second := sites[0], sites[1]
	b.add(faultStartMs, ActionDelay, farthest, extraDelayMs)
	b.add(b.endMs, ActionHeal, farthest, 0)
	for healMs := int64(faultStartMs + 2*secondSiteMs); healMs <= b.endMs; healMs += periodMs {
		for _, site := range sites[2:] {
			b.add(healMs-secondSiteMs, ActionDelay, second+":"+site, extraDelayMs)
			b.add(healMs, ActionHeal, second+":"+site, 0)
		}
	}
}
