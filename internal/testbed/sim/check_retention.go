package sim

import (
	"io"
	"log/slog"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/replica"
	"github.com/wickerline/wickerline/internal/validator/sync/statesync"
)

// checkRetention follows every step of a process. Appends remove nothing, so it reads the disk only after a step that
// has created, renamed, truncated or removed a file of the block log. It reads what a power loss would leave.
func (m *machine) checkRetention() {
	if committed := m.cluster.history.blocks; len(committed) > 0 {
		wallTimeMs := startTime.Add(m.cluster.now + m.clockOffset).UnixMilli()
		agreedTimeMs := min(wallTimeMs, committed[len(committed)-1].Header.TimeMs)
		m.storedBlocks.maxAgreedTimeMs = max(m.storedBlocks.maxAgreedTimeMs, agreedTimeMs)
	}
	hasChanged := m.hasChangedBlockFiles
	m.hasChangedBlockFiles = false
	if !hasChanged || !m.isHonest() || m.cluster.config.isLatencyRun() {
		return
	}
	m.cluster.coverage["checks of retention"]++
	image := m.buildCrashImage()
	blocks := m.openStore(image)
	checkStoredBlocksAreKept(m, blocks)
	if m.record.isImpaired {
		return
	}
	baseHeight, storedHeight := blocks.GetRange()
	m.checkLockedBlocksAreKept(storedHeight, blocks.ListUncommitted())
	if storedHeight == 0 || m.hasDamage { // A damaged ledger needs a peer's snapshot.
		return
	}
	// A snapshot leaves no block at storedHeight. Pruning is far more frequent, so only a sample of it is checked.
	_, err := blocks.ReadStored(storedHeight)
	if err != nil || baseHeight > 1 && m.cluster.drawChance(2*m.cluster.config.diskAuditRate) {
		m.checkHeightCanBeServed(m.buildCrashImage(), storedHeight)
	}
}

// checkLockedBlocksAreKept checks that a block is kept while a lock needs it. That covers an undecided certificate,
// whose honest signers are locked on its block.
func (m *machine) checkLockedBlocksAreKept(storedHeight uint64, uncommitted []*chain.Block) {
	c := m.cluster
	for _, height := range slices.Sorted(maps.Keys(m.record.locks)) {
		lock := m.record.locks[height]
		decided, _ := c.getDecidable(height)
		if height <= storedHeight || c.isLockVoid(lock) || !decided.IsZero() && decided != lock.BlockHash ||
			isBlockDamaged(m, lock.BlockHash) {
			continue
		}
		if !slices.ContainsFunc(uncommitted, func(block *chain.Block) bool {
			return block.Header.ComputeHash() == lock.BlockHash
		}) {
			c.reportViolation(promiseDurability, "%s signed %s, but its disk at height %d no longer holds that block",
				m, describeBallot(lock), storedHeight)
		}
	}
}

// checkHeightCanBeServed checks that a validator without the earlier blocks can bring any other to its height: started
// on image, and without any peer, it must be able to export a snapshot of storedHeight.
func (m *machine) checkHeightCanBeServed(image *disk.Memory, storedHeight uint64) {
	c := m.cluster
	c.coverage["checks that a height can be served"]++
	config := replica.Config{Name: m.name, Genesis: m.genesis, ChainID: c.chainID, Options: m.options}
	config.Options.Store.Salt, config.Options.Signer.Salt = 1, 1
	config.Options.Ledger.Salt = 1
	var jobs []func() func()
	started, err := replica.Open(config, replica.Environment{
		Clock: newProcess(m), Network: discardingNetwork{}, Disk: image, Verifier: fakeVerifier{},
		Logger: slog.New(slog.DiscardHandler), OnCommit: func(*chain.CommittedBlock) {}, OnEpochs: func(...*chain.Epoch) {},
		RunAsync: func(job func() func()) { jobs = append(jobs, job) },
	})
	if err == nil {
		_, err = started.Advance()
	}
	for ; err == nil && len(jobs) > 0; jobs = jobs[1:] {
		if completion := jobs[0](); completion != nil {
			completion()
		}
	}
	if err == nil {
		err = statesync.Export(started.GetLedger(), started.GetStore(), io.Discard, nil)
	}
	if err != nil || started.GetLedger().GetHeight() < storedHeight {
		c.reportViolation(promiseLiveness,
			"after a power loss %s would be at height %d, with neither its blocks nor its snapshot to serve (%v)",
			m, storedHeight, err)
	}
}

type discardingNetwork struct{}

// Send implements component.Network.
func (discardingNetwork) Send(string, bool, []byte) {}
