package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// Expected: the observer is ready, since it is on the kept branch. It stores no resolution, so it records a block of
// the abandoned branch as evidence of a new fork.
func TestKnownIssueAbandonedValidatorStopsAnObserverOfTheKeptBranch(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 1)
	config.observers = []int{config.addCandidate(0)}
	s := startScenario(t, config)
	holder, observer := s.machines[2], s.machines[4]
	keptValidators := []*machine{s.machines[0], s.machines[1], s.machines[3]}
	runMachines := func(duration time.Duration, machines ...*machine) {
		for _, m := range machines {
			m.start()
		}
		s.runDespiteViolations(duration)
	}
	s.clients.submitUntilFinal(0, s.clients.buildChange(governance.Action{
		Kind: governance.AdmitObserver, Name: observer.name, Site: getSiteName(0),
		Key: listConsensusKeys(observer.name)[0].GetPublicKey(),
	}), nil)
	s.waitUntil("the observer is ready", time.Minute, observer.isReady)
	s.killAll()
	s.machines[0].takeBackup()
	s.machines[1].takeBackup()
	runMachines(20*time.Second, s.machines[:3]...)
	s.clients.stopLoad()
	s.killAll()
	holder.takeBackup()
	s.machines[0].restoreBackup()
	s.machines[1].restoreBackup()
	runMachines(10*time.Second, keptValidators...)
	s.resolveFork(holder, keptValidators...)
	s.runDespiteViolations(20 * time.Second)
	require.True(t, observer.isReady())

	s.killAll()
	holder.restoreBackup() // The backup has no evidence of the fork.
	runMachines(7*time.Second, holder, observer)
	s.killAll()
	observer.start()
	runMachines(30*time.Second, keptValidators...)
	require.True(t, s.machines[0].isReady())
	require.NotNil(t, observer.process.replica.GetStatus().Fork, "the bug is fixed; require the observer to be ready")
}
