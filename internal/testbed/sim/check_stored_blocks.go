package sim

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// storedBlockRecord holds the committed blocks that one disk has stored durably.
type storedBlockRecord struct {
	disk       *disk.Memory
	headers    map[uint64]*chain.Header
	lastHeight uint64
	// maxAgreedTimeMs is the latest time that both the clock and the chain had reached after one step. The clock may have
	// been set back since.
	maxAgreedTimeMs int64
	// mayHaveShrunk means that a file of the block log was removed, cut or damaged since headers were last read.
	mayHaveShrunk bool
}

// checkStoredBlocksAreKept checks that blocks, a copy of the block log after a power loss, holds every committed block
// that this disk has held, unless its retention has ended or its own bytes are damaged.
func checkStoredBlocksAreKept(m *machine, blocks *blocklog.Store) {
	record := &m.storedBlocks
	if record.disk != m.disk {
		*record = storedBlockRecord{
			disk: m.disk, headers: map[uint64]*chain.Header{}, maxAgreedTimeMs: record.maxAgreedTimeMs,
		}
	}
	baseHeight, storedHeight := blocks.GetRange()
	firstHeight := max(baseHeight, record.lastHeight+1)
	if record.mayHaveShrunk || blocks.WasDamaged() {
		m.cluster.coverage["checks that stored blocks are kept"]++
		firstHeight = baseHeight
		for _, height := range slices.Sorted(maps.Keys(record.headers)) {
			_, err := blocks.ReadStored(height)
			if err == nil {
				continue
			}
			if header := record.headers[height]; !hasExpired(m, header) && !isBlockDamaged(m, header.ComputeHash()) {
				m.cluster.reportViolation(promiseDurability, "%s has lost block %d within its retention: %v", m, height, err)
			}
			delete(record.headers, height)
		}
	}
	for height := firstHeight; height <= storedHeight; height++ {
		if record.headers[height] != nil {
			continue
		}
		if header, err := blocks.ReadHeader(height); err == nil {
			record.headers[height] = header
		}
	}
	record.lastHeight = storedHeight
	record.mayHaveShrunk = false
}

func checkAllStoredBlocks(m *machine) {
	if m.isHonest() {
		m.storedBlocks.mayHaveShrunk = true
		checkStoredBlocksAreKept(m, m.openStore(m.buildCrashImage()))
	}
}

// hasExpired reports whether a block is older than both retention periods by the machine's own clock and the chain's.
func hasExpired(m *machine, header *chain.Header) bool {
	retentionMs := max(m.cluster.config.parameters.IDRetentionMs, m.options.BlockRetention.Milliseconds())
	return !m.options.Archive && header.TimeMs < m.storedBlocks.maxAgreedTimeMs-retentionMs
}

// recordDamagedBytes precedes damage at offset of the file at name, which holds data. The unit of damage is a frame of
// a segment, or a whole file of restored blocks. Damage to any other file excuses the loss of no block.
func recordDamagedBytes(m *machine, name string, data []byte, offset int64) {
	checkAllStoredBlocks(m)
	m.storedBlocks.mayHaveShrunk = true
	if strings.Contains(name, blocklog.Directory+"/restored/") {
		m.damagedBytes = append(m.damagedBytes, data)
	} else if _, isSegment := blocklog.CutSegmentSuffix(name); isSegment && strings.Contains(name, blocklog.Directory+"/") {
		_, err := recordlog.Salvage(m.disk, name, func(frameOffset int64, frame []byte) error {
			if frameOffset <= offset && offset < frameOffset+int64(len(frame)) {
				m.damagedBytes = append(m.damagedBytes, frame)
			}
			return nil
		})
		m.cluster.checkSetup(err)
	}
}

// isBlockDamaged reports whether a damaged unit names the block with hash, as each of its records does.
func isBlockDamaged(m *machine, hash chain.Hash) bool {
	return slices.ContainsFunc(m.damagedBytes, func(data []byte) bool { return bytes.Contains(data, hash[:]) })
}
