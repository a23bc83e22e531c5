package sim

import (
	"flag"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/event"
)

var traceFlag = flag.Bool("sim.trace", false, "print the trace of each scenario")

// scenario is a cluster that a test drives. Every checker runs in it, as in a random run.
type scenario struct {
	*cluster
	t *testing.T
}

func newScenario(t *testing.T, config config) scenario {
	if *traceFlag {
		config.trace = os.Stdout
	}
	s := scenario{newCluster(config), t}
	checked := s.cluster
	t.Cleanup(func() {
		violation := checked.violation
		checked = nil // Package testing keeps this function, and so would keep every parallel test's cluster, to the end.
		require.NoError(t, violation)
	})
	return s
}

// startScenario returns a network that has committed a few blocks and is under load.
func startScenario(t *testing.T, config config) scenario {
	s := newScenario(t, config)
	s.startAll()
	s.clients.startLoad(100 * time.Millisecond)
	s.waitForBlocks(8, 10*time.Second)
	return s
}

func (s scenario) waitUntil(description string, timeout time.Duration, condition func() bool) {
	s.t.Helper()
	isMet := s.runUntil(timeout, condition)
	require.NoError(s.t, s.violation)
	if !isMet {
		s.t.Fatalf("timeout of %v waiting until %s%s", timeout, description, s.describeMachines())
	}
}

func (s scenario) waitForBlocks(count uint64, timeout time.Duration) {
	s.t.Helper()
	target := s.history.getHeight() + count
	s.waitUntil("blocks commit", timeout, func() bool { return s.history.publishedHeight >= target })
}

// requireRecovery checks the liveness promise, and that every operation reaches its outcome.
func (s scenario) requireRecovery() {
	s.t.Helper()
	s.clients.stopLoad()
	s.checkLiveness()
	require.NoError(s.t, s.violation)
}

func (s scenario) dropStep(step chain.Step) (undo func()) {
	return s.dropVotes(func(_ *machine, vote chain.Vote) bool { return vote.Step == step })
}

// recordVotes returns the ballots that m sends from now on.
func recordVotes(m *machine) *[]chain.Ballot {
	ballots := new([]chain.Ballot)
	m.onVoteSent = func(vote ownVote) { *ballots = append(*ballots, vote.Ballot) }
	return ballots
}

// getProposer returns the firm that proposes round at height, if nobody is skipped.
func getProposer(t *testing.T, config config, height uint64, round int32) int {
	epoch, err := config.buildGenesis().BuildEpoch()
	require.NoError(t, err)
	return consensus.NewSchedule(height, epoch, nil).GetProposer(round)
}

func getRound(m *machine) int32 { return m.process.replica.GetStatus().Round }

// countEvents returns how many events of the type of sample the honest validators have emitted.
func (c *cluster) countEvents(sample event.Event) int { return c.coverage[getCoverageName(sample)] }
