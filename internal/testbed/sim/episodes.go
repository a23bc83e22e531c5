package sim

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// episodeTimeout bounds each wait of an episode, which then continues without the state that it waited for.
const episodeTimeout = 8 * time.Second

const minSnapshotGap = 2

// episode steers the network into a state that independent faults almost never produce, with random participants,
// heights and follow-up faults. It returns the function that removes its link faults.
type episode func() (end func())

func (r *randomRun) drawEpisodes() (episodes []episode) {
	features := r.config.features
	if features.has(featureConfinedDecision) {
		episodes = append(episodes, r.confineDecision)
	}
	if features.has(featureOrphanLock) {
		episodes = append(episodes, r.orphanLocks)
	}
	if features.has(featureSnapshot) && (!features.has(featureConfinedDecision) || r.drawChance(0.3)) {
		episodes = append(episodes, r.playAbsence)
	}
	r.random.Shuffle(len(episodes), func(a, b int) { episodes[a], episodes[b] = episodes[b], episodes[a] })
	return episodes
}

// drawRunningMachine prefers one that isPreferred selects, and returns nil if matches selects no running machine.
func (r *randomRun) drawRunningMachine(matches, isPreferred func(*machine) bool) *machine {
	candidates := r.selectMachines(func(m *machine) bool { return m.process != nil && matches(m) })
	preferred := slices.DeleteFunc(slices.Clone(candidates), func(m *machine) bool { return !isPreferred(m) })
	if len(preferred) > 0 && r.drawChance(0.8) {
		candidates = preferred
	}
	if len(candidates) == 0 {
		return nil
	}
	return drawElement(r.random, candidates...)
}

func combineFunctions(functions ...func()) func() {
	return func() {
		for _, function := range functions {
			function()
		}
	}
}

// suspendFirm stops or disconnects an honest firm, and starts the planned changes. It returns nil if none
// runs, and otherwise the machine and the function that reconnects and starts it.
func (r *randomRun) suspendFirm(excluded *machine) (absent *machine, resumeFirm func()) {
	absent = r.drawRunningMachine(func(m *machine) bool { return m.isHonest() && m != excluded }, (*machine).isMember)
	if absent == nil {
		return nil, func() {}
	}
	r.startChanges()
	r.runForHeights(drawElement(r.random, 0, r.random.Uint64N(uint64(r.config.pipelineDepth)+3)), episodeTimeout)
	r.writeTrace("%s is left behind", absent)
	resumeFirm = r.isolateFirm(absent.firm)
	if r.drawChance(0.5) {
		absent.kill()
		resumeFirm = combineFunctions(resumeFirm, absent.start)
	}
	return absent, resumeFirm
}

// runPastSnapshotGap runs until a validator that has stopped now needs or prefers a snapshot.
func (r *randomRun) runPastSnapshotGap() {
	gap := r.config.options.SnapshotGap
	r.runForHeights(gap+1+r.random.Uint64N(drawElement[uint64](r.random, 4, 12)), episodeTimeout)
	if gap == 0 {
		r.runFor(episodeTimeout) // Until its next block is pruned.
	}
}

// drawEpochTarget reports whether an episode aims at the start of an epoch.
func (r *randomRun) drawEpochTarget() bool {
	return (len(r.config.changes) > 0 || r.config.features.has(featureActivation)) && r.drawChance(0.6)
}

// waitForNextEpoch waits until an epoch is scheduled, and returns an undecided height near its start.
func (r *randomRun) waitForNextEpoch() uint64 {
	r.startChanges()
	getStartHeight := func() uint64 { return r.history.epochs[len(r.history.epochs)-1].StartHeight }
	r.runUntil(episodeTimeout/2, func() bool { return getStartHeight() > r.history.getHeight() })
	return max(getStartHeight()+r.random.Uint64N(4), r.history.getHeight()+3) - 2
}

func (r *randomRun) isolateFirm(firm int) (undo func()) {
	return r.addLinkFault(linkFault{
		selects: func(from, to *machine) bool { return from.firm == firm || to.firm == firm }, isCut: true,
	})
}

func (r *randomRun) runForHeights(count uint64, timeout time.Duration) bool {
	target := r.history.getHeight() + count
	return r.runUntil(timeout, func() bool { return r.history.getHeight() >= target })
}

// playAbsence lets a validator return to a chain that has moved on. Its block downloads may be lost, so that it needs
// the snapshot that they would otherwise overtake.
func (r *randomRun) playAbsence() func() {
	absent, resumeFirm := r.suspendFirm(nil)
	if absent == nil {
		return resumeFirm
	}
	release := func() {}
	if r.drawEpochTarget() {
		lastHeight := r.waitForNextEpoch()
		if r.config.options.SnapshotGap != minSnapshotGap { // The absence is too short for a larger gap.
			for _, m := range absent.listFirmMachines() {
				m.options.SnapshotGap = minSnapshotGap
			}
			absent.restart()
		}
		release = r.dropVotes(func(_ *machine, vote chain.Vote) bool { return vote.Height > lastHeight })
		r.runUntil(episodeTimeout, func() bool { return r.history.getHeight() >= lastHeight })
	} else {
		r.runPastSnapshotGap()
	}
	r.writeTrace("EPISODE: %s returns", absent)
	dropsBlocks := r.drawChance(0.7)
	undo := r.dropMessages(wire.TypeBlocksResponse, func(_, to *machine) bool {
		return dropsBlocks && to.firm == absent.firm
	})
	height := r.history.getHeight()
	resumeFirm()
	r.runUntil(episodeTimeout, func() bool { return r.getFirmHeight(absent.firm) >= height })
	r.runFor(r.drawDuration(0, time.Second))
	if r.drawChance(0.7) {
		release()
		r.runForHeights(r.random.Uint64N(6), episodeTimeout/4)
	}
	r.outsider, r.insider = nil, absent
	return combineFunctions(undo, release)
}

// confineDecision lets only one validator, the source, decide the next heights. A joiner may obtain them from it.
func (r *randomRun) confineDecision() func() {
	hasJoiner := r.config.features.has(featureSnapshot)
	source := r.drawRunningMachine((*machine).isMember, func(m *machine) bool { return m.isHonest() != hasJoiner })
	if source == nil {
		return func() {}
	}
	joiner, resumeFirm := (*machine)(nil), func() {}
	if hasJoiner {
		joiner, resumeFirm = r.suspendFirm(source)
	}
	depth := uint64(r.config.pipelineDepth)
	commonHeight := r.history.getHeight() + depth
	if r.drawEpochTarget() {
		commonHeight = r.waitForNextEpoch() - 1
	} else if hasJoiner {
		r.runPastSnapshotGap()
		commonHeight = r.history.getHeight() + depth
	}
	leadHeight := commonHeight + drawElement(r.random, 1, 1+r.random.Uint64N(depth))
	r.writeTrace("EPISODE: only %s decides heights %d to %d", source, commonHeight+1, leadHeight)
	isJoiner := func(m *machine) bool { return joiner != nil && m.firm == joiner.firm }
	joinerGetsBlocks := r.drawChance(0.2)
	undo := combineFunctions(
		r.dropVotes(func(to *machine, vote chain.Vote) bool {
			return vote.Height > commonHeight && vote.Step == chain.StepPrecommit &&
				(to != source || vote.Height > leadHeight)
		}),
		r.dropMessages(wire.TypeBlocksResponse, func(from, to *machine) bool {
			if isJoiner(to) {
				return !joinerGetsBlocks
			}
			return from.getHeight() > commonHeight
		}),
		r.dropMessages(wire.TypeSnapshotOffer, func(from, to *machine) bool {
			return isJoiner(to) != (from == source)
		}))
	if joiner != nil && r.drawChance(0.5) {
		undo = combineFunctions(undo, r.dropSnapshotBlocks(joiner.firm))
	}
	losesDecision := joiner == nil && r.drawChance(0.5)
	if r.waitForDecision(source, leadHeight, losesDecision) {
		r.recordFeature(featureConfinedDecision)
	}
	if resumeFirm(); joiner != nil {
		r.runUntil(2*episodeTimeout, func() bool { return r.getFirmHeight(joiner.firm) > commonHeight })
		r.runFor(r.drawSkewedDuration(8 * time.Second))
	}
	r.outsider, r.insider = source, joiner
	if source.areJobsBlocked {
		r.outsider, r.insider = nil, source
		r.keepMinimalQuorum() // Those that restart then need the answer of source.
	}
	r.restartSome(func(m *machine) bool { return m != source })
	if source.areJobsBlocked {
		source.areJobsBlocked = false
		source.restart()
	}
	return undo
}

// dropSnapshotBlocks makes the snapshots of firm come without their last blocks, as those of earlier releases do.
func (c *cluster) dropSnapshotBlocks(firm int) (undo func()) {
	return c.addLinkFault(linkFault{
		selects: func(_, to *machine) bool { return to.firm == firm },
		rewrite: func(_, _ *machine, message wire.Message) wire.Message {
			if chunk, isChunk := message.(*wire.PartChunk); isChunk && slices.Contains(c.history.hashes, chunk.Request.Digest) {
				chunk.Data = nil
			}
			return message
		},
	})
}

// waitForDecision reports whether m has decided height. With blocksJobs, its disk then stops before it has synced that.
func (r *randomRun) waitForDecision(m *machine, height uint64, blocksJobs bool) (isDecided bool) {
	m.onEvent = func(reported event.Event) {
		if decided, isDecision := reported.(event.BlockDecided); isDecision && decided.Height >= height {
			isDecided = true
			m.areJobsBlocked = blocksJobs
		}
	}
	r.runUntil(2*episodeTimeout, func() bool { return isDecided })
	m.onEvent = nil
	return isDecided
}

// restartSome restarts up to two of the honest machines that matches selects, and lets them ask their peers.
func (r *randomRun) restartSome(matches func(*machine) bool) {
	for range r.random.IntN(3) {
		isCandidate := func(m *machine) bool { return m.isHonest() && matches(m) }
		if m := r.drawRunningMachine(isCandidate, (*machine).hasRemoteSigner); m != nil {
			m.restart()
			r.runFor(r.drawDuration(0, 1500*time.Millisecond))
		}
	}
}

// orphanLocks lets one validator alone lock on a block and on its descendants. The others then restart, and may decide
// another block at that height.
func (r *randomRun) orphanLocks() func() {
	isHonestMember := func(m *machine) bool { return m.isHonest() && m.isMember() }
	locked := r.drawRunningMachine(isHonestMember, (*machine).hasRemoteSigner)
	if locked == nil {
		return func() {}
	}
	height := r.history.getHeight() + uint64(r.config.pipelineDepth) + 1
	if r.drawEpochTarget() {
		height = r.waitForNextEpoch()
	}
	r.writeTrace("EPISODE: only %s locks from height %d", locked, height)
	releasePrevotes := r.dropVotes(func(to *machine, vote chain.Vote) bool {
		return vote.Height >= height && vote.Round == 0 && vote.Step == chain.StepPrevote && to != locked
	})
	hasLock := func(at uint64) bool { return locked.record.locks[at].Height == at }
	if !r.runUntil(episodeTimeout, func() bool { return hasLock(height) }) {
		return releasePrevotes
	}
	r.runUntil(episodeTimeout/3, func() bool { return hasLock(height + 1) })
	r.recordFeature(featureOrphanLock)
	reconnect := r.isolateFirm(locked.firm)
	for _, m := range r.selectMachines(func(m *machine) bool { return m.firm != locked.firm && m.process != nil }) {
		m.restart()
	}
	var excludedHash chain.Hash // Without it, a later round often decides the locked block, and no lock becomes void.
	if r.drawChance(0.7) {
		excludedHash = locked.record.locks[height].BlockHash
	}
	releaseChild := r.dropVotes(func(_ *machine, vote chain.Vote) bool {
		return vote.Height > height || !excludedHash.IsZero() && vote.BlockHash == excludedHash
	})
	if r.drawChance(0.8) {
		r.runUntil(2*episodeTimeout, func() bool { return r.history.getHeight() >= height })
	}
	if locked.hasRemoteSigner() || r.drawChance(0.5) {
		locked.restart()
	}
	r.outsider, r.insider = nil, locked
	return combineFunctions(reconnect, releaseChild, releasePrevotes)
}

// getFirmHeight returns the highest height among the machines of firm.
func (r *randomRun) getFirmHeight(firm int) (height uint64) {
	for _, m := range r.machines[firm].listFirmMachines() {
		height = max(height, m.getHeight())
	}
	return height
}
