package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"
)

// Result is the outcome of one seed.
type Result struct {
	Violation error // nil if every promise held.
	// Digest covers every frame and its time.
	Digest        uint64
	Height        uint64
	SimulatedTime time.Duration
	// RecoveryTime is the time from the end of the faults to the next commit.
	RecoveryTime time.Duration
	// Coverage counts the faults injected and the situations reached, by name.
	Coverage map[string]int
	// Features are the elements of ListFeatures that occurred.
	Features []string
}

// randomRun drives a cluster by its seed.
type randomRun struct {
	*cluster
	hasStartedChanges bool
	// outsider and insider, if not nil, are the machines that the last episode suggests for outside and inside the
	// minimal quorum.
	outsider, insider *machine
}

// RunSeed runs the network, the features and the faults that seed determines. trace may be nil.
func RunSeed(seed uint64, trace io.Writer) Result {
	config := drawConfig(seed)
	config.trace = trace
	return runRandomFaults(newCluster(config))
}

func runRandomFaults(c *cluster) (result Result) {
	r := &randomRun{cluster: c}
	config := c.config
	defer func() {
		if cause := recover(); cause != nil {
			r.reportViolation("panic", "%v\n%s", cause, debug.Stack())
		}
		result.Violation = r.violation
		result.Digest = r.digest
		result.Height = r.history.getHeight()
		result.SimulatedTime = r.now
		result.Coverage = r.coverage
		result.Features = r.occurredFeatures.listNames()
	}()
	r.writeTrace("features %q, stakes %v, sites %v, depth %d, Byzantine %v, remote signers %v, observers %v, "+
		"parameters %+v, options %+v", config.features.listNames(), config.stakes, config.sites, config.pipelineDepth,
		config.behaviors, config.remoteSignerFirms, config.observers, config.parameters, config.options)
	r.coverage[fmt.Sprintf("runs with %3d firms", len(config.stakes))]++
	r.startNetwork()
	r.runFaults()
	if !r.hasQuorumWithout(nil) {
		r.coverage["runs that end with one third faulty"]++
		r.runFor(5 * time.Second)
		return result
	}
	result.RecoveryTime = r.checkMinimalQuorum()
	return result
}

func (r *randomRun) startNetwork() {
	for _, firm := range r.config.remoteSignerFirms {
		r.machines[firm].signerHost.dropsLockHeaders = r.drawChance(0.2)
	}
	if r.config.features.has(featureSnapshot) && r.drawChance(0.25) {
		drawElement(r.random, r.machines...).options.Archive = true
	}
	r.startAll()
	r.clients.maxPendingCount = drawElement(r.random, 20, 20, 20, 0)
	interval := drawElement(r.random, 100*time.Millisecond, 200*time.Millisecond, time.Second)
	if r.config.features.has(featuresWithManyHeights) {
		interval = 150 * time.Millisecond
	}
	r.clients.startLoad(interval)
	r.clients.startPaymentLoad(drawElement(r.random, 300*time.Millisecond, time.Second))
	if r.config.hasIdentityLoad && r.drawChance(0.5) { // The other runs show that progress needs no read.
		r.clients.startBarrierReads(drawElement(r.random, 50*time.Millisecond, 500*time.Millisecond))
	}
	r.admitObservers()
	r.runFor(r.drawSkewedDuration(2 * time.Second))
	if r.config.prunesEarly {
		r.runFor(r.drawDuration(5*time.Second, 9*time.Second))
	}
}

// startChanges submits the planned changes and the activation, on its first call.
func (r *randomRun) startChanges() {
	if r.hasStartedChanges {
		return
	}
	r.hasStartedChanges = true
	r.clients.submitChanges(r.config.changes)
	if r.config.features.has(featureActivation) {
		r.scheduleAfter(r.drawSkewedDuration(time.Second), r.activateProtocols)
	}
}

// runFaults injects random faults and plays the episodes. It ends them all at the instant at which the validators
// outside a minimal quorum stop, so that the quorum inherits whatever state they have caused.
func (r *randomRun) runFaults() {
	duration := r.drawDuration(2*time.Second, 10*time.Second)
	episodes := r.drawEpisodes()
	switch {
	case len(r.config.stakes) > 20 || len(episodes) > 0:
		duration /= 3
	case r.drawChance(0.08):
		duration *= 3 // Long enough to prune blocks and forget IDs.
	}
	if len(episodes) == 0 || r.drawChance(0.4) {
		r.scheduleAfter(r.drawSkewedDuration(duration/2), r.startChanges) // Otherwise an episode may start them.
	}
	if !r.config.features.has(featureDataLoss|featureSnapshot|featureRepair|featureOrphanLock) && r.drawChance(0.4) {
		r.coverage["runs on a minimal quorum throughout"]++
		r.keepMinimalQuorum()
	}
	r.interruptsInstallations = r.config.features.has(featureInterruptedInstallation)
	interval := drawElement(r.random, 200*time.Millisecond, 600*time.Millisecond, 2*time.Second)
	endFaults := r.startFaults(r.drawFaultKinds(), 2*duration, interval)
	r.runFor(duration)
	if r.hasStartedChanges && r.drawChance(0.6) {
		planned := r.config.features & (featureActivation | featureMembershipChange | featureKeyRotation)
		r.runUntil(episodeTimeout, func() bool { return planned&^r.occurredFeatures == 0 })
	}
	endEpisode := func() {}
	for _, playEpisode := range episodes {
		endEpisode()
		if r.drawChance(0.6) || !r.runForHeights(1, time.Second) { // Other faults often keep an episode from its goal.
			endFaults()
			r.runForHeights(1, episodeTimeout)
		}
		endEpisode = playEpisode()
	}
	endFaults()
	r.interruptsInstallations = false
	r.clients.stopLoad()
	r.keepMinimalQuorum()
	endEpisode()
	r.restartQuorum()
}

// drawFaultKinds returns a few kinds of fault, since many kinds at once mostly stop the chain, and those of the run's
// features.
func (r *randomRun) drawFaultKinds() (kinds []fault) {
	for range 1 + r.random.IntN(5) {
		kinds = append(kinds, drawElement(r.random, faults...))
	}
	features := r.config.features
	if features.has(featureDataLoss) {
		for range 1 + r.random.IntN(3) {
			kinds = append(kinds, drawElement(r.random, dataLossFaults...))
		}
	}
	if features.has(featureDataLoss) && features.has(featureSnapshot) {
		kinds = append(kinds, drawElement(r.random, stateLossFaults...))
	}
	if features.has(featureFailover) {
		kinds = slices.Concat(kinds, failoverFaults[:1+r.random.IntN(len(failoverFaults))])
	}
	if features.has(featureRepair) {
		kinds = append(kinds, fault{"damaged block", applyToOne(damageStoredBlock)})
	}
	return kinds
}
