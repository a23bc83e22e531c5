package sim

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// stateLossFaults leave a validator without its state or its blocks.
var stateLossFaults = []fault{
	{"wiped disk", loseData((*machine).wipeDisk)},
	{"damaged ledger", loseData((*machine).damageLedger)},
	{"damaged epoch changes", loseData(damageEpochCopies)},
	{"removed block log", loseData((*machine).removeBlockFiles)},
}

// enablePruning makes validators prune the blocks that are more than a few seconds old.
func (c *config) enablePruning() {
	c.parameters.IDRetentionMs = 2000
	c.options.Store.SegmentBytes, c.options.Ledger.CheckpointBlocks, c.options.Ledger.SegmentRecords = 4000, 4, 8
}

// drawSnapshotOptions makes validators prefer snapshots, prune early, or both.
func (c *config) drawSnapshotOptions(random *rand.Rand) {
	if !c.features.has(featureSnapshot) {
		return
	}
	c.options.SnapshotGap = drawElement[uint64](random, 0, 2, 2, 2, 2, 4, 4, 8)
	c.prunesEarly = c.options.SnapshotGap == 0 || random.IntN(10) == 0
	if c.prunesEarly {
		c.enablePruning()
	}
}

func (m *machine) removeBlockFiles() {
	m.kill()
	m.cluster.writeTrace("%s loses its block log", m)
	for _, name := range listFiles(m.disk, blocklog.Directory) {
		if err := m.disk.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			m.cluster.checkSetup(errors.Join(err, m.disk.SyncDirectory(path.Dir(name))))
		}
	}
	m.storedBlocks = storedBlockRecord{}
	m.recordDataLoss(true) // Before its first checkpoint, nothing shows the loss of a locked block.
}

func damageEpochCopies(m *machine) {
	for _, name := range listFiles(m.disk, blocklog.Directory) {
		if strings.Contains(name, "epochs-") {
			m.flipBit(name)
		}
	}
}

func (m *machine) damageLedger() {
	if files := slices.DeleteFunc(listFiles(m.disk, "."), func(name string) bool {
		return !strings.Contains(name, "ledger/")
	}); len(files) > 0 {
		m.flipBit(drawElement(m.cluster.random, files...))
	}
}

// corruptSnapshotAnswer alters or withholds some of a faulty sync peer's offers and chunks.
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
