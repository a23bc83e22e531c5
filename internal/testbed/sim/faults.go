package sim

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// fault is one kind of failure. inject starts it and returns the function that ends it, or nil.
type fault struct {
	name   string
	inject func(c *cluster) (undo func())
}

var faults = []fault{
	{"delay", func(c *cluster) func() {
		return c.addLinkFault(linkFault{selects: c.drawLinks(), delay: c.drawSkewedDuration(4 * time.Second)})
	}},
	{"slow link", func(c *cluster) func() {
		return c.addLinkFault(linkFault{selects: c.drawLinks(), bytesPerSecond: drawElement(c.random, 5_000, 50_000)})
	}},
	{"loss", func(c *cluster) func() {
		return c.addLinkFault(linkFault{selects: c.drawLinks(), lossRate: drawElement(c.random, 0.05, 0.3, 0.6)})
	}},
	{"duplication and reordering", func(c *cluster) func() {
		return c.addLinkFault(linkFault{
			selects: c.drawLinks(), duplicationRate: 0.2, reorderingDelay: c.drawSkewedDuration(3 * time.Second),
		})
	}},
	{"silent partition", func(c *cluster) func() {
		return c.addLinkFault(linkFault{selects: c.drawLinks(), lossRate: 1})
	}},
	{"disconnection", func(c *cluster) func() {
		return c.addLinkFault(linkFault{selects: c.drawLinks(), isCut: true})
	}},
	{"hidden votes", dropRandomVotes},
	{"split rounds", splitRounds},
	{"lost message type", func(c *cluster) func() {
		return c.dropMessages(drawElement(c.random, repeatedMessageTypes...), c.drawLinks())
	}},
	{"pause", applyToOne(pauseProcess)},
	{"clock skew", applyToOne(func(m *machine) func() {
		m.clockOffset = m.cluster.drawSkewedDuration(time.Minute) * time.Duration(drawElement(m.cluster.random, -1, 1))
		return func() { m.clockOffset = m.cluster.drawDuration(-100*time.Millisecond, 100*time.Millisecond) }
	})},
	{"slow disk", applyToOne(func(m *machine) func() {
		m.extraDelay = m.cluster.drawSkewedDuration(3 * time.Second)
		return func() { m.extraDelay = 0 }
	})},
	{"kill", applyToOne(func(m *machine) func() { m.kill(); return m.start })},
	{"graceful stop", applyToOne(func(m *machine) func() {
		if p := m.process; p != nil {
			p.deliverInput(p.replica.BeginStop)
		}
		return nil
	})},
	{"power loss", applyToOne(func(m *machine) func() { m.cutPower(); return m.start })},
	{"power loss on all", func(c *cluster) func() {
		for _, m := range c.machines {
			m.cutPower()
		}
		return func() {
			for _, m := range c.machines {
				c.scheduleAfter(c.drawSkewedDuration(2*time.Second), m.start)
			}
		}
	}},
	{"power loss at a write", applyToOne(func(m *machine) func() {
		m.writesUntilPowerCut = 1 + m.cluster.random.IntN(30)
		return func() { m.writesUntilPowerCut = 0 }
	})},
	{"power loss after a vote", applyToOne(cutPowerAfterVotes)},
	{"failed sync", applyToOne(func(m *machine) func() {
		m.hasDiskFault = true
		m.disk.FailNextSync()
		return nil
	})},
	{"full disk", applyToOne(func(m *machine) func() {
		full := m.disk
		m.hasDiskFault = true
		full.SetCapacity(full.GetUsedBytes() + 1 + m.cluster.random.Int64N(3000))
		return func() { full.SetCapacity(0) }
	})},
}

// repeatedMessageTypes are the requests and responses whose loss only a timer repairs.
var repeatedMessageTypes = []wire.Type{
	wire.TypeStalled, wire.TypeFetch, wire.TypeManifest, wire.TypeProbe, wire.TypeBlocksRequest, wire.TypeBlocksResponse,
	wire.TypeRejoinRequest, wire.TypeRejoinAnswer, wire.TypeRoundAnswer, wire.TypeAbstention, wire.TypeSkip,
	wire.TypeSnapshotRequest, wire.TypeSnapshotOffer, wire.TypePartRequest, wire.TypePartChunk,
}

var dataLossFaults = []fault{
	{"wiped disk", loseData((*machine).wipeDisk)},
	{"removed signing log", loseData((*machine).removeSigningLog)},
	{"damaged file", loseData(func(m *machine) {
		files := listFiles(m.disk, ".")
		if len(files) > 0 {
			m.flipBit(drawElement(m.cluster.random, files...))
		}
	})},
	{"restored backup", restoreLater((*machine).restoreBackup)},
	{"restored files", restoreLater((*machine).restoreFiles)},
	{"restored volume", restoreLater((*machine).restoreVolume)},
	{"repeated rollbacks", applyToOne(rollBackRepeatedly)},
	{"unobserved rollback", applyToOne(rollBackUnobserved)},
}

func pauseProcess(m *machine) (resume func()) {
	p := m.process
	if p == nil {
		return nil
	}
	p.isPaused = true
	return p.resume
}

func restoreLater(restore func(*machine)) func(*cluster) func() {
	return applyToOne(func(m *machine) func() {
		m.takeBackup()
		return func() {
			if m.canBecomeFaulty() {
				restore(m)
				m.cluster.scheduleAfter(m.cluster.drawSkewedDuration(time.Second), m.start)
			}
		}
	})
}

func applyToOne(inject func(*machine) func()) func(*cluster) func() {
	return func(c *cluster) func() {
		m := drawElement(c.random, c.machines...)
		c.writeTrace("the fault is on %s", m)
		return inject(m)
	}
}

// isFaulty counts a machine with a damaged file for the whole run, since any later start may find it.
func (m *machine) isFaulty() bool {
	return !m.isHonest() || m.record.isImpaired || m.hasDamage || m.isKeptDown
}

func (c *cluster) isFirmFaulty(firm int) bool {
	return slices.ContainsFunc(c.machines[firm].listFirmMachines(), (*machine).isFaulty)
}

// canBecomeFaulty reports whether the faulty stake would stay within its limit with this machine's.
func (m *machine) canBecomeFaulty() bool {
	c := m.cluster
	return m.isHonest() && c.config.isWithinFaultLimit(func(firm int) bool {
		return firm == m.firm || c.isFirmFaulty(firm)
	})
}

func loseData(lose func(*machine)) func(*cluster) func() {
	return applyToOne(func(m *machine) func() {
		if !m.canBecomeFaulty() {
			return nil
		}
		lose(m)
		return m.start
	})
}

func cutPowerAfterVotes(m *machine) func() {
	c := m.cluster
	m.onVoteSent = func(vote ownVote) {
		isLock := vote.Step == chain.StepPrecommit && !vote.BlockHash.IsZero()
		if p := m.process; c.drawChance(0.1) || isLock && c.drawChance(0.5) {
			c.scheduleAfter(0, func() { p.execute(func() { p.isPowerCut = true }) })
		}
	}
	return func() { m.onVoteSent = nil }
}

// drawLinks selects all links, or those out of or into one machine, one site or a random half.
func (c *cluster) drawLinks() func(from, to *machine) bool {
	chosen, shape := drawElement(c.random, c.machines...), c.random.IntN(4)
	var group chain.Bitmap
	for _, m := range c.machines {
		if m == chosen || shape == 1 && m.site == chosen.site || shape == 2 && c.drawChance(0.5) {
			group.Set(m.index)
		}
	}
	if shape == 3 {
		return selectAllLinks
	}
	direction := drawElement(c.random, "both ways", "both ways", "outward", "inward")
	c.writeTrace("the fault is %s around machines %v", direction, slices.Collect(group.IterateIndexes()))
	return func(from, to *machine) bool {
		isOutward := group.Has(from.index)
		return isOutward != group.Has(to.index) && (direction == "both ways" || isOutward == (direction == "outward"))
	}
}

// drawStableFraction returns a value in [0, 1) that depends only on its arguments.
func drawStableFraction(seed uint64, keys ...uint64) float64 {
	for _, key := range keys {
		seed = rand.NewPCG(seed, key).Uint64()
	}
	return float64(seed>>11) / (1 << 53)
}

// dropRandomVotes hides single votes from single receivers on every route, retransmissions included.
func dropRandomVotes(c *cluster) func() {
	seed, rate := c.random.Uint64(), drawElement(c.random, 0.15, 0.3, 0.5)
	return c.addLinkFault(
		linkFault{selects: selectAllLinks, rewrite: buildVoteFilter(func(to *machine, vote chain.Vote) bool {
			return drawStableFraction(seed, uint64(c.now/time.Second), vote.Height, uint64(vote.Round),
				uint64(vote.Step), uint64(vote.Validator), uint64(to.index)) < rate
		})})
}

// splitRounds keeps rounds moving but undecided, with different validators locked in different rounds.
// In each round some receivers miss the proposal, and some see only as many prevotes or precommits for
// the block as leaves them short of a quorum.
func splitRounds(c *cluster) func() {
	seed := c.random.Uint64()
	return c.addLinkFault(
		linkFault{selects: selectAllLinks, rewrite: buildVoteFilter(func(to *machine, vote chain.Vote) bool {
			count, round := uint64(len(c.config.stakes)), uint64(vote.Round)
			isInThird := func(firm int, keys ...uint64) bool {
				offset := uint64(drawStableFraction(seed, keys...) * float64(count))
				return (uint64(firm)+offset)%count < (count-1)/3
			}
			if vote.Step == chain.StepPropose {
				return isInThird(to.firm, vote.Height, round)
			}
			isShortOfQuorum := drawStableFraction(seed, vote.Height, round, uint64(vote.Step), uint64(to.index)) < 0.6
			return isShortOfQuorum && !vote.BlockHash.IsZero() &&
				isInThird(vote.Validator, vote.Height, round, uint64(to.index), uint64(c.now/time.Second))
		})})
}

// startFaults injects faults of the given kinds at a mean interval, each for at most maxDuration. The result ends them
// all, and does nothing when it is called again.
func (r *randomRun) startFaults(kinds []fault, maxDuration, interval time.Duration) (end func()) {
	var undoFunctions []func()
	var injectNext func()
	hasEnded := false
	injectNext = func() {
		if hasEnded {
			return
		}
		kind := drawElement(r.random, kinds...)
		r.writeTrace("FAULT %s", kind.name)
		r.coverage["fault: "+kind.name]++
		if undo := kind.inject(r.cluster); undo != nil {
			undoOnce := sync.OnceFunc(func() {
				r.writeTrace("END of %s", kind.name)
				undo()
			})
			undoFunctions = append(undoFunctions, undoOnce)
			r.scheduleAfter(r.drawSkewedDuration(maxDuration), undoOnce)
		}
		r.scheduleAfter(r.drawDuration(0, 2*interval), injectNext)
	}
	injectNext()
	return sync.OnceFunc(func() {
		hasEnded = true
		combineFunctions(undoFunctions...)()
		r.writeTrace("END of all faults")
	})
}
