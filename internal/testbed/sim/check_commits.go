package sim

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

// The promises of docs/reference/guarantees.md, as violations name them.
const (
	promiseAgreement  = "agreement"
	promiseDurability = "durability"
	promiseOrder      = "order"
	promiseSigning    = "signing"
	promiseLiveness   = "liveness"
	promiseMoney      = "money"
)

// history is the committed chain. It includes blocks that only a Byzantine firm's replica has committed,
// since their certificates are real and an honest validator may skip them by a snapshot.
type history struct {
	// publishedHeight is the highest block that an honest validator has shown to clients.
	publishedHeight uint64
	blocks          []*chain.CommittedBlock
	hashes          []chain.Hash
	epochs          []*chain.Epoch
}

func (h *history) getHeight() uint64 { return uint64(len(h.blocks)) }

func (h *history) getEpoch(height uint64) *chain.Epoch {
	for _, epoch := range slices.Backward(h.epochs) {
		if epoch.StartHeight <= height {
			return epoch
		}
	}
	return h.epochs[0]
}

// machineRecord is what the checkers remember of a machine across restarts.
type machineRecord struct {
	// publishedHeight is the highest block shown to clients since the disk last lost data.
	publishedHeight uint64
	unsentVotes     []ownVote
	// locks holds, by height, the latest precommit for a block that this machine has signed, whether or not it was sent.
	locks map[uint64]chain.Ballot
	// finalHeight is the height at which the last process ended.
	finalHeight  uint64
	signedHeight uint64
	hasLostData  bool
	// isImpaired lasts from a loss of data until the machine votes normally again.
	isImpaired bool
	// erasedHeight is the highest height with votes that an undetectable rollback may have erased.
	erasedHeight uint64
	// restoredHeight is the highest height at which any restore may have erased a lock.
	restoredHeight uint64
	// faultyHeight is erasedHeight once the machine has resumed from such a log in a stall. Protocol 1 has no
	// round fence, so at its heights up to this one the machine may sign twice.
	faultyHeight uint64
}

func (m *machine) recordDataLoss(isRollback bool) {
	m.recordSigningLogLoss()
	m.record.publishedHeight = 0
	m.record.finalHeight = 0
	clear(m.record.locks)
	m.cluster.recordFeature(featureDataLoss)
	if isRollback {
		m.record.erasedHeight, m.record.restoredHeight = m.record.signedHeight, m.record.signedHeight
	}
}

func (m *machine) recordSigningLogLoss() {
	m.record.hasLostData = true
	m.record.isImpaired = true
}

func (m *machine) recordResume() { m.record.faultyHeight = m.record.erasedHeight }

// recordBlockLogCut runs when a start reports damage, which earlier starts may not have read. The signing
// log is unaffected, so no vote is exempt from the checks.
func (m *machine) recordBlockLogCut() {
	if !m.hasDamage {
		m.cluster.reportViolation(promiseDurability, "%s cut its block log, but no file was damaged", m)
	}
	m.recordDataLoss(false)
}

// checkLossIsReal runs when a signing log is marked lost. If a power loss or a replayed vote could cause
// that, it could silence a third of the stake.
func (m *machine) checkLossIsReal() {
	if m.isHonest() && !m.record.hasLostData {
		m.cluster.reportViolation(promiseLiveness, "%s marked its signing log lost, but its disk has lost nothing", m)
	}
}

func (c *cluster) recordEpochs(epochs []*chain.Epoch) {
	for _, epoch := range epochs {
		if epoch.Number > c.history.epochs[len(c.history.epochs)-1].Number {
			c.recordEpochFeatures(c.history.epochs[len(c.history.epochs)-1], epoch)
			c.history.epochs = append(c.history.epochs, epoch)
			c.coverage["epoch changes"]++
		}
	}
}

func (c *cluster) recordEpochFeatures(previous, next *chain.Epoch) {
	if next.Parameters.ProtocolVersion != previous.Parameters.ProtocolVersion {
		c.recordFeature(featureActivation)
	}
	if next.GetTotalStake() != previous.GetTotalStake() {
		c.recordFeature(featureMembershipChange)
	}
	for _, validator := range next.Validators {
		index, wasMember := previous.FindValidator(validator.Name)
		if wasMember && previous.Validators[index].ConsensusKey != validator.ConsensusKey {
			c.recordFeature(featureKeyRotation)
		}
	}
}

// isQuorum repeats the arithmetic of chain.Epoch, so that a bug there cannot hide itself.
func isQuorum(epoch *chain.Epoch, isIncluded func(validator int) bool) bool {
	var stake, total uint64
	for index, validator := range epoch.Validators {
		if total += validator.Stake; isIncluded(index) {
			stake += validator.Stake
		}
	}
	return 3*stake > 2*total
}

// checkCommit runs when a block becomes visible to the clients of a validator.
func (p *process) checkCommit(block *chain.CommittedBlock) {
	c, height := p.cluster, block.Header.Height
	if !p.isAlive() {
		return
	}
	c.writeTrace("%s commits %d/%d %.6s with %d operations",
		p, height, block.Certificate.Round, block.Certificate.BlockHash, len(block.Results))
	c.checkAgreement(p.machine, block)
	if c.onCommit != nil && c.violation == nil {
		c.onCommit(p, block)
	}
	p.updateObservers()
	if p.isObserver() {
		c.recordFeature(featureObserver)
	}
	if !p.isHonest() {
		return
	}
	c.history.publishedHeight = max(c.history.publishedHeight, height)
	if p.checkOrder(height); c.config.isLatencyRun() {
		return
	}
	p.checkDurability(block)
	if c.violation == nil {
		p.checkBalances(height)
	}
}

func (p *process) checkOrder(height uint64) {
	if height <= max(p.publishedHeight, p.record.publishedHeight) {
		p.cluster.reportViolation(promiseOrder, "%s published height %d after height %d",
			p, height, max(p.publishedHeight, p.record.publishedHeight))
	}
	p.publishedHeight, p.record.publishedHeight = height, height
}

// checkAgreement compares block with the history, or extends the history with it.
func (c *cluster) checkAgreement(m *machine, block *chain.CommittedBlock) {
	header, hash, history := block.Header, block.Header.ComputeHash(), &c.history
	if header.Height <= history.getHeight() {
		if expected := history.hashes[header.Height-1]; hash != expected {
			c.reportViolation(
				promiseAgreement, "%s committed block %.6s at height %d; another validator committed %.6s",
				m, hash, header.Height, expected,
			)
		}
		return
	}
	if header.Height > history.getHeight()+1 ||
		header.Height > 1 && header.ParentHash != history.hashes[header.Height-2] {
		c.reportViolation(promiseAgreement, "block %d of %s does not extend the committed chain", header.Height, m)
		return
	}
	if block.Certificate.Round > 0 {
		c.coverage["heights with several rounds"]++
	}
	history.blocks, history.hashes = append(history.blocks, block), append(history.hashes, hash)
	c.applyToModel(block)
	c.pruneVotes()
}

func (p *process) checkDurability(block *chain.CommittedBlock) {
	c, certificate, height := p.cluster, block.Certificate, block.Header.Height
	epoch := c.history.getEpoch(height)
	if err := block.GetCommit().Verify(c.chainID, epoch, fakeVerifier{}); err != nil ||
		!isQuorum(epoch, certificate.Signers.Has) {
		c.reportViolation(promiseDurability,
			"%s published block %d without precommits from more than two thirds of stake (%v)", p, height, err)
	}
	if !p.drawDiskAudit() {
		return
	}
	if _, storedHeight := p.openStore(p.buildCrashImage()).GetRange(); storedHeight < height {
		c.reportViolation(promiseDurability, "%s published block %d, but a power loss would leave height %d",
			p, height, storedHeight)
	}
}

// drawDiskAudit reports whether to read a copy of the disk now.
func (p *process) drawDiskAudit() bool {
	return p.cluster.drawChance(p.cluster.config.diskAuditRate) && !p.repairer.hasNewDamage
}

// buildCrashImage returns what the disk would hold after a power loss that drops every unsynced write.
func (m *machine) buildCrashImage() *disk.Memory {
	return buildCrashImage(m.disk)
}

func buildCrashImage(source *disk.Memory) *disk.Memory {
	image := source.Clone()
	image.Crash(nil)
	return image
}

// getSigningDisk returns the disk with the log that guards the firm's keys.
func (m *machine) getSigningDisk() *disk.Memory {
	if m.hasRemoteSigner() {
		return m.signerHost.disk
	}
	return m.disk
}

// openSyncedSigningLog returns what a power loss would leave of that log.
func (m *machine) openSyncedSigningLog() *signinglog.Signer {
	incarnationID := m.genesis.GetIncarnation(m.cluster.chainID).GetID()
	log, err := signinglog.Open(buildCrashImage(m.getSigningDisk()), incarnationID, signinglog.Options{Salt: 1})
	m.cluster.checkSetup(err)
	return log
}

func (m *machine) openStore(image *disk.Memory) *blocklog.Store {
	blocks, err := blocklog.Open(image, m.cluster.chainID, blocklog.Options{Salt: 1})
	m.cluster.checkSetup(err)
	return blocks
}

// checkReadiness runs when a process first answers clients.
func (p *process) checkReadiness() {
	if p.wasReady || !p.isHonest() || !p.replica.IsReady() {
		return
	}
	p.wasReady = true
	c, height := p.cluster, p.getHeight()
	if height < p.record.publishedHeight {
		c.reportViolation(promiseOrder, "%s answers at height %d after it published height %d",
			p, height, p.record.publishedHeight)
	}
	if p.isObserver() { // Its answers may be as old as docs/operators/observers.md allows.
		return
	}
	if height < p.networkHeightAtStart {
		c.reportViolation(promiseSigning, "%s answers at height %d, but the chain had reached %d before it started",
			p, height, p.networkHeightAtStart)
	}
}

// checkReplayedBlocks covers blocks that were synced but not yet published when the last process ended.
func (p *process) checkReplayedBlocks() {
	c := p.cluster
	for height := c.history.getHeight() + 1; height <= p.publishedHeight; height++ {
		block, err := p.replica.GetStore().ReadBlock(height)
		if err != nil {
			c.reportViolation(promiseDurability, "%s cannot read block %d, which no other validator has published: %v",
				p, height, err)
			return
		}
		c.checkAgreement(p.machine, block)
	}
	if p.isHonest() && p.publishedHeight > 0 && c.violation == nil && !c.config.isLatencyRun() {
		p.checkBalances(p.publishedHeight)
	}
}
