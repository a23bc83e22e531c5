package sim

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/event"
)

// cluster is one run: the machines, the network, the clients and the checkers.
type cluster struct {
	scheduler
	config  config
	genesis *chain.Genesis
	chainID chain.Hash
	// machines has one element per firm, and then the second copy of each twin and each standby.
	machines    []*machine
	firmsByName map[string]int
	network     network
	transport   transport
	adversary   adversary
	coalition   *coalition // nil except in a latency run with faulty firms.
	clients     clients
	// sharedBatches is nil except in a latency run.
	sharedBatches *sharedBatches

	history history
	signing signingRecord
	money   moneyModel
	// violation is the first broken promise. It ends the run.
	violation error
	// digest covers every frame and its time, so that two runs can be compared.
	digest     uint64
	frameCount int
	// onCommit, if set, runs when a process shows a block to its clients.
	onCommit func(*process, *chain.CommittedBlock)
	// onExecution, if set, runs when a process starts to execute a block.
	onExecution func(*process, event.ExecutionStarted)
	// coverage counts how often the run reached situations of interest.
	coverage         map[string]int
	occurredFeatures feature
	// interruptsInstallations makes the power fail during most installations of a snapshot.
	interruptsInstallations bool
}

// newCluster returns a cluster whose machines are all stopped.
func newCluster(config config) *cluster {
	c := &cluster{
		config: config, genesis: config.buildGenesis(), firmsByName: map[string]int{}, coverage: map[string]int{},
	}
	c.random, c.chainID = newRandom(config.seed, 1), c.genesis.ComputeChainID()
	c.signing.heights, c.adversary.proposals = map[uint64]*heightVotes{}, map[uint64][]*chain.Manifest{}
	c.adversary.batchIDs = map[chain.ShortID]chain.Hash{}
	c.clients.cluster, c.transport, c.money = c, c, newMoneyModel(c.genesis)
	epoch, err := c.genesis.BuildEpoch()
	c.checkSetup(err)
	c.history.epochs = []*chain.Epoch{epoch}
	for firm := range config.stakes {
		c.firmsByName[getFirmName(firm)] = firm
		c.addMachine(firm)
	}
	for firm := range config.stakes {
		if config.behaviors[firm]&runsTwin != 0 {
			c.machines[firm].twin = c.addMachine(firm)
			c.machines[firm].twin.twin = c.machines[firm]
		}
	}
	for _, firm := range config.remoteSignerFirms {
		c.addStandby(c.machines[firm])
	}
	if config.isLatencyRun() {
		c.sharedBatches = newSharedBatches(c.chainID)
	} else {
		c.startAdversary()
	}
	return c
}

// checkSetup panics on an error of the simulator itself.
func (c *cluster) checkSetup(err error) {
	if err != nil {
		panic(fmt.Errorf("simulator setup: %w", err))
	}
}

func (c *cluster) startAll() {
	for _, m := range c.machines {
		m.start()
	}
}

func (c *cluster) runFor(duration time.Duration) {
	for deadline := c.now + max(duration, 0); c.violation == nil && c.runNextTask(deadline); {
	}
}

// runUntil reports whether condition held within timeout.
func (c *cluster) runUntil(timeout time.Duration, condition func() bool) bool {
	const pollInterval = 20 * time.Millisecond
	for deadline := c.now + timeout; !condition(); c.runFor(pollInterval) {
		if c.violation != nil || c.now >= deadline {
			return false
		}
	}
	return c.violation == nil
}

func (c *cluster) reportViolation(promise, format string, arguments ...any) {
	if c.violation == nil {
		c.violation = fmt.Errorf("%s, at %.3f s: %s", promise, c.now.Seconds(), fmt.Sprintf(format, arguments...))
		c.writeTrace("VIOLATION %v", c.violation)
	}
}

func (c *cluster) writeTrace(format string, arguments ...any) {
	if c.config.trace != nil {
		_, _ = fmt.Fprintf(c.config.trace, "%10.4f %s\n", c.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (c *cluster) addToDigest(frame []byte) {
	const fnvPrime = 0x100000001b3
	c.digest = ((c.digest^uint64(c.now))*fnvPrime ^ uint64(crc32.ChecksumIEEE(frame))) * fnvPrime
}

func (c *cluster) selectMachines(matches func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return !matches(m) })
}

// listHonestMembers returns the honest machines of the latest epoch, without the standbys.
func (c *cluster) listHonestMembers() []*machine {
	return c.selectMachines(func(m *machine) bool { return m.isMember() && m.isHonest() && !m.isStandingBy() })
}
