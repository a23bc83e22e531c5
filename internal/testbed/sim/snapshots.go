package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

// snapshotFaults are the faults that leave a validator without its state or far behind.
var snapshotFaults = []string{"wiped disk", "restored backup", "kill", "disconnection"}

// enablePruning makes validators prune the blocks that are more than a few seconds old.
func (c *config) enablePruning() {
	c.parameters.IDRetentionMs = 2000
	c.options.Store.SegmentBytes, c.options.Ledger.CheckpointBlocks, c.options.Ledger.SegmentRecords = 4000, 4, 8
}

// drawSnapshotOptions makes one run in six prune early, prefer snapshots, or both.
func (c *config) drawSnapshotOptions() {
	random := rand.New(rand.NewPCG(c.seed, 2))
	if random.IntN(6) > 0 || len(c.stakes) > 20 {
		return
	}
	c.usesSnapshots, c.options.SnapshotGap = true, drawElement[uint64](random, 0, 2, 8)
	if c.options.SnapshotGap == 0 || random.IntN(2) == 0 {
		c.enablePruning()
	}
}

// prepareSnapshotRun lets the chain grow until blocks are pruned, and adds faults that need snapshots.
func (c *cluster) prepareSnapshotRun(kinds []fault) []fault {
	if !c.config.usesSnapshots {
		return kinds
	}
	c.runFor(c.drawDuration(6*time.Second, 12*time.Second))
	for _, name := range []string{"wiped disk", drawElement(c.random, snapshotFaults...)} {
		kinds = append(kinds, faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })])
	}
	return append(kinds, fault{"damaged ledger", loseData((*machine).damageLedger)})
}

func (m *machine) damageLedger() {
	if files := slices.DeleteFunc(listFiles(m.disk, "."), func(name string) bool {
		return !strings.Contains(name, "ledger/")
	}); len(files) > 0 {
		m.flipBit(drawElement(m.cluster.random, files...))
	}
}

// corruptSnapshotAnswer alters or withholds some of a lying sync peer's offers and chunks.
func (c *cluster) corruptSnapshotAnswer(message wire.Message) wire.Message {
	var fields []*[]byte
	switch message := message.(type) {
	case *wire.SnapshotOffer:
		if c.drawChance(0.2) {
			message.EpochChanges = nil
		}
		fields = []*[]byte{&message.Manifest, &message.Certificate}
	case *wire.PartChunk:
		fields = []*[]byte{&message.Data}
	default:
		return message
	}
	switch field, choice := drawElement(c.random, fields...), c.random.IntN(5); choice {
	case 0:
		return nil
	case 1:
		*field = nil
	case 2:
		*field = c.changeOneByte(*field)
	}
	return message
}
