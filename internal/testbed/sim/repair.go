package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

const (
	maxRepairInterval = time.Second
	maxRepairedBlocks = 8
)

// repairer models package repair, which runs on goroutines. It makes that package's calls to the block log between the
// replica's steps, with a delay between the fetch and the write in which the log may be pruned or skip heights.
type repairer struct {
	*process
	repairedHeights []uint64
	// hasNewDamage means that a file was damaged after the start, so a restart may find less than was synced.
	hasNewDamage bool
}

// damageStoredBlock flips a bit in a sealed segment while the process runs.
func damageStoredBlock(m *machine) func() {
	c := m.cluster
	segments := slices.DeleteFunc(listFiles(m.disk, blocklog.Directory), func(name string) bool {
		_, isSegment := blocklog.CutSegmentSuffix(name)
		return !isSegment
	})
	if len(segments) > 1 && m.canBecomeFaulty() {
		m.damageFile(drawElement(c.random, segments[:len(segments)-1]...))
		m.recordSigningLogLoss() // The segment may hold a locked block.
	}
	return nil
}

func (p *repairer) scheduleRepair() {
	p.cluster.scheduleAfter(p.cluster.drawDuration(0, maxRepairInterval), func() {
		p.execute(func() {
			p.fetchUnreadableBlocks()
			p.scheduleRepair()
		})
	})
}

// fetchUnreadableBlocks asks a random peer for the highest damaged or skipped block, or else those below the base.
func (p *repairer) fetchUnreadableBlocks() {
	c, blocks := p.cluster, p.replica.GetStore()
	baseHeight, storedHeight := blocks.GetRange()
	childHeight, count := baseHeight, 1+c.random.Uint64N(maxRepairedBlocks)
	for height := baseHeight; height < storedHeight; height++ {
		if _, err := blocks.ReadStored(height); err != nil {
			childHeight, count = height+1, 1
		}
	}
	child, err := blocks.ReadHeader(childHeight)
	connection := drawElement(c.random, p.connections...)
	if err != nil || connection == nil || !connection.remote.isAlive() || connection.remote.isObserver() {
		return
	}
	epochs, err := blocks.BuildEpochHistory(p.genesis)
	c.checkSetup(err)
	var fetched []blocklog.StoredBlock
	for ; count > 0 && child.Height > 1; count-- {
		block, err := connection.remote.replica.GetStore().ReadStored(child.Height - 1)
		if err != nil {
			break
		}
		header := chain.ReadHeader(codec.NewReader(block.Block))
		if header.Height > blocks.GetEpochHeight() && header.EpochHash != epochs.GetAt(header.Height).GetHash() {
			break // The epoch changes are lost, and package repair retries until they are back.
		}
		if child, err = block.Verify(c.chainID, child, epochs, fakeVerifier{}); err != nil {
			c.reportViolation(promiseDurability, "%s cannot verify a stored block of %s: %v", p, connection.remote, err)
			return
		}
		fetched = slices.Insert(fetched, 0, block)
	}
	if len(fetched) > 0 {
		c.scheduleAfter(c.drawSkewedDuration(maxRepairInterval), func() {
			p.execute(func() { p.restoreBlocks(child.Height, fetched) })
		})
	}
}

func (p *repairer) restoreBlocks(firstHeight uint64, fetched []blocklog.StoredBlock) {
	if p.replica.GetStore().RestoreBlocks(firstHeight, fetched) == nil {
		p.cluster.writeTrace("%s restores %d blocks from height %d", p, len(fetched), firstHeight)
		p.cluster.recordFeature(featureRepair)
		p.repairedHeights = append(p.repairedHeights, firstHeight)
	}
}

// checkStoredBlocks checks that the honest machines hold the committed chain throughout their ranges, except in the
// gaps that snapshots leave. A block in a damaged frame may be unreadable, unless the process has repaired it.
func (r *randomRun) checkStoredBlocks() {
	for _, m := range r.selectMachines(func(m *machine) bool { return m.isHonest() && m.process != nil }) {
		checkAllStoredBlocks(m)
		blocks := m.process.replica.GetStore()
		baseHeight, storedHeight := blocks.GetRange()
		for height := baseHeight; height <= min(storedHeight, r.history.getHeight()); height++ {
			header, err := blocks.ReadHeader(height)
			isRepaired := slices.Contains(m.process.repairer.repairedHeights, height)
			if errors.Is(err, blocklog.ErrSkipped) || err != nil && !isRepaired && isBlockDamaged(m, r.history.hashes[height-1]) {
				continue
			}
			if err == nil && header.ComputeHash() != r.history.hashes[height-1] {
				err = errors.New("it differs from the committed block")
			}
			if err != nil {
				r.reportViolation(promiseDurability, "%s stores heights %d to %d, but not block %d: %v",
					m, baseHeight, storedHeight, height, err)
			}
		}
	}
}
