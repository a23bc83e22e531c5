package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// observedFork is a stopped network after a resolution. The observer is on the kept branch and stores no resolution.
// The holder has a longer abandoned branch, and no evidence of the fork.
type observedFork struct {
	scenario
	holder, observer *machine
	keptValidators   []*machine
}

func (f observedFork) runMachines(duration time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.start()
	}
	f.runDespiteViolations(duration)
}

func buildObservedFork(t *testing.T) observedFork {
	config := newConfig(1, 4, 1)
	config.observers = []int{config.addCandidate(0)}
	s := startScenario(t, config)
	f := observedFork{
		scenario: s, holder: s.machines[2], observer: s.machines[4],
		keptValidators: []*machine{s.machines[0], s.machines[1], s.machines[3]},
	}
	s.clients.submitUntilFinal(0, s.clients.buildChange(governance.Action{
		Kind: governance.AdmitObserver, Name: f.observer.name, Site: getSiteName(0),
		Key: listConsensusKeys(f.observer.name)[0].GetPublicKey(),
	}), nil)
	s.waitUntil("the observer is ready", time.Minute, f.observer.isReady)
	s.killAll()
	s.machines[0].takeBackup()
	s.machines[1].takeBackup()
	f.runMachines(time.Minute, s.machines[:3]...)
	s.clients.stopLoad()
	s.killAll()
	f.holder.takeBackup()
	s.machines[0].restoreBackup()
	s.machines[1].restoreBackup()
	f.runMachines(10*time.Second, f.keptValidators...)
	s.resolveFork(f.holder, f.keptValidators...)
	s.runDespiteViolations(20 * time.Second)
	require.True(t, f.observer.isReady())
	s.killAll()
	f.holder.restoreBackup()
	return f
}

// stopObserverByEvidence runs the observer with the holder as its only peer.
func (f observedFork) stopObserverByEvidence() {
	f.runMachines(7*time.Second, f.holder, f.observer)
	require.NotNil(f.t, f.observer.process.replica.GetStatus().Fork)
}

func TestObserverOfTheKeptBranchResumesOnceItsValidatorsConfirmItsBlock(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"it keeps running": false, "it restarts": true} {
		t.Run(name, func(t *testing.T) {
			f := buildObservedFork(t)
			f.stopObserverByEvidence()
			if isRestarted {
				f.killAll()
				f.observer.start()
			}
			f.runMachines(30*time.Second, f.keptValidators...)
			status := f.observer.process.replica.GetStatus()
			require.True(t, status.Ready, "fork: %v; staleness: %s", status.Fork, status.Staleness)
			f.observer.cutPower()
			f.runMachines(0, f.observer)
			require.Nil(t, f.observer.process.replica.GetStatus().Fork)
		})
	}
}

func TestObserverIgnoresAValidatorThatDoesNotFollowTheResolutionOfItsSite(t *testing.T) {
	t.Parallel()
	f := buildObservedFork(t)
	f.observer.start()
	f.runMachines(10*time.Second, f.keptValidators...)
	forkCount := f.countEvents(event.ForkDetected{})
	for _, messageType := range []wire.Type{wire.TypeResolutions, wire.TypeTip, wire.TypeConflictingCommit} {
		f.dropMessages(messageType, func(_, to *machine) bool { return to == f.holder })
	}
	f.runMachines(20*time.Second, f.holder)
	require.Greater(t, f.holder.getHeight(), f.observer.getHeight())
	abandoned, err := f.holder.process.replica.GetStore().ReadBlock(f.observer.getHeight())
	require.NoError(t, err)
	deliverMessages(f.holder, f.observer, &wire.ConflictingCommit{Commit: abandoned.GetCommit()})
	observer := f.observer.process
	observer.deliverInput(func() { observer.replica.HandleRejectedChange(abandoned.GetCommit()) })
	f.runDespiteViolations(5 * time.Second)
	require.Equal(t, forkCount, f.countEvents(event.ForkDetected{}))
	require.True(t, f.observer.isReady())
}

func TestObserverKeepsItsEvidenceWithoutEnoughConfirmations(t *testing.T) {
	t.Parallel()
	for name, runValidators := range map[string]func(observedFork){
		"under half of the site follows": func(f observedFork) { f.runMachines(20*time.Second, f.keptValidators[0]) },
		"one follower does not confirm": func(f observedFork) {
			f.dropMessages(wire.TypeTip, func(from, to *machine) bool { return from == f.machines[0] && to == f.observer })
			f.runMachines(20*time.Second, f.keptValidators...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := buildObservedFork(t)
			f.stopObserverByEvidence()
			f.holder.kill()
			runValidators(f)
			require.NotNil(t, f.observer.process.replica.GetStatus().Fork)
			log, err := fork.Open(f.observer.buildCrashImage())
			require.NoError(t, err)
			require.NotNil(t, log.GetSummary())
		})
	}
}
