package sim

import (
	"bytes"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// retainedHeights is how far below the history's height votes are remembered.
const retainedHeights = 200

// ballotPrefixBytes precede the ballot in a signed message.
var ballotPrefixBytes = len(chain.Ballot{}.BuildMessage(chain.Hash{})) - len(codec.Encode(chain.Ballot{}))

// ownVote is a ballot that a replica has signed. It counts only once its signature leaves in a frame:
// a vote that a power loss erased before then never existed for anyone.
type ownVote struct {
	chain.Ballot
	signature chain.Signature
	// machine has asked for the signature. After a failover its partner may be the first to send it.
	machine *machine
	// signingDisk held the signing log then. A fault may have replaced it since.
	signingDisk *disk.Memory
}

type voteSlot struct {
	firm  int
	round int32
	step  chain.Step
}

// heightVotes is what honest firms have voted at one height.
type heightVotes struct {
	signers map[chain.Ballot]chain.Bitmap // By firm index; includes votes that have not left.
	senders map[chain.Ballot]chain.Bitmap
	// releasers have let a precommit of round 0 leave, although perhaps in no frame.
	releasers map[chain.Ballot]chain.Bitmap
	slots     map[voteSlot]chain.Ballot
	locks     map[int]chain.Ballot // Each firm's latest precommit for a block.
	// prevotedBlocks lists the ballots in signers that prevote a block.
	prevotedBlocks []chain.Ballot
	// certifiable is the block for which the faulty firms could complete a commit certificate.
	certifiable chain.Hash
	// certified is the block for which enough precommits have been signed, sent or not.
	certified chain.Hash
	// parents holds the parent of each block that a validator has executed.
	parents map[chain.Hash]chain.Hash
}

type signingRecord struct {
	heights map[uint64]*heightVotes
}

func (s *signingRecord) getHeight(height uint64) *heightVotes {
	if s.heights[height] == nil {
		s.heights[height] = &heightVotes{
			signers: map[chain.Ballot]chain.Bitmap{}, senders: map[chain.Ballot]chain.Bitmap{},
			releasers: map[chain.Ballot]chain.Bitmap{},
			slots:     map[voteSlot]chain.Ballot{}, locks: map[int]chain.Ballot{}, parents: map[chain.Hash]chain.Hash{},
		}
	}
	return s.heights[height]
}

func (c *cluster) pruneVotes() {
	if height := c.history.getHeight(); height%retainedHeights == 0 {
		maps.DeleteFunc(c.signing.heights, func(other uint64, _ *heightVotes) bool {
			return other+retainedHeights < height
		})
	}
}

func addFirm(sets map[chain.Ballot]chain.Bitmap, ballot chain.Ballot, firm int) {
	set := sets[ballot]
	set.Set(firm)
	sets[ballot] = set
}

// canCompleteQuorum reports whether firms, together with all Byzantine ones, are a quorum at height.
func (c *cluster) canCompleteQuorum(height uint64, firms chain.Bitmap) bool {
	epoch := c.history.getEpoch(height)
	return isQuorum(epoch, func(validator int) bool {
		firm := c.firmsByName[epoch.Validators[validator].Name]
		return firms.Has(firm) || !c.machines[firm].isHonest()
	})
}

// getKeyRecord returns the record with the unsent votes, which the two machines of a remote signer share.
func (m *machine) getKeyRecord() *machineRecord {
	if m.hasRemoteSigner() {
		return &m.cluster.machines[m.firm].record
	}
	return &m.record
}

func (p *process) recordSignature(message []byte, signature chain.Signature) {
	c := p.cluster
	if p.chargeTime(signingCost); c.config.isLatencyRun() {
		return
	}
	ballot, err := codec.Decode(message[ballotPrefixBytes:], chain.ReadBallot)
	c.checkSetup(err)
	keyRecord := p.getKeyRecord()
	keyRecord.unsentVotes = append(keyRecord.unsentVotes, ownVote{ballot, signature, p.machine, p.getSigningDisk()})
	p.record.signedHeight = max(p.record.signedHeight, ballot.Height)
	if !p.isHonest() {
		return
	}
	if ballot.Step == chain.StepPrecommit && !ballot.BlockHash.IsZero() && !p.record.isImpaired {
		p.recordLock(ballot)
	}
	votes := c.signing.getHeight(ballot.Height)
	if ballot.Step == chain.StepPrevote && !ballot.BlockHash.IsZero() && votes.signers[ballot] == nil {
		votes.prevotedBlocks = append(votes.prevotedBlocks, ballot)
	}
	addFirm(votes.signers, ballot, p.firm)
	if ballot.Step == chain.StepPrecommit && !ballot.BlockHash.IsZero() &&
		c.canCompleteQuorum(ballot.Height, votes.signers[ballot]) {
		votes.certified = ballot.BlockHash
	}
}

// checkOutgoingFrame finds the votes that leave for the first time, whatever message carries them.
func (p *process) checkOutgoingFrame(frame []byte) {
	var sent []ownVote
	keyRecord := p.getKeyRecord()
	keyRecord.unsentVotes = slices.DeleteFunc(keyRecord.unsentVotes, func(vote ownVote) bool {
		isSent := bytes.Contains(frame, vote.signature[:16])
		if isSent {
			sent = append(sent, vote)
		}
		return isSent || vote.Height+retainedHeights/4 < p.publishedHeight
	})
	for _, vote := range sent {
		p.cluster.writeTrace("%s sends %s", p, describeBallot(vote.Ballot))
		if p.isHonest() {
			p.checkVote(vote)
		}
		if p.onVoteSent != nil {
			p.onVoteSent(vote)
		}
	}
}

func (p *process) checkVote(vote ownVote) {
	c, ballot := p.cluster, vote.Ballot
	votes := c.signing.getHeight(ballot.Height)
	// A remote signer gives a restored machine its votes and locks back.
	keepsRecords := p.hasRemoteSigner()
	addFirm(votes.senders, ballot, p.firm)
	hasRoundFence := c.history.getEpoch(ballot.Height).Parameters.GetProtocol().HasRoundFence
	if ballot.Height > p.record.faultyHeight || hasRoundFence || keepsRecords {
		p.checkEquivocation(votes, ballot)
	}
	// Under protocol 1 a restored machine votes at an erased height only after it has resumed in a stall.
	if keepsRecords || ballot.Height > p.record.restoredHeight ||
		!hasRoundFence && ballot.Height > p.record.faultyHeight {
		p.checkLockingRule(votes, ballot)
	} else {
		c.coverage["votes at a height that a rollback may have erased"]++
	}
	if ballot.Step == chain.StepPrecommit {
		p.checkPrecommit(votes, ballot)
	}
	if vote.machine != p.machine {
		return
	}
	if p.drawDiskAudit() && (!keepsRecords || vote.signingDisk == p.getSigningDisk()) {
		p.checkVoteIsDurable(ballot)
	}
}

func (p *process) recordLock(precommit chain.Ballot) {
	locks := p.record.locks
	maps.DeleteFunc(locks, func(height uint64, _ chain.Ballot) bool { return height <= p.publishedHeight })
	if precommit.Round >= locks[precommit.Height].Round {
		locks[precommit.Height] = precommit
	}
}

func (p *process) checkEquivocation(votes *heightVotes, ballot chain.Ballot) {
	slot := voteSlot{p.firm, ballot.Round, ballot.Step}
	if previous, found := votes.slots[slot]; found && previous != ballot {
		p.cluster.reportViolation(promiseSigning, "%s sent %s and then %s",
			p, describeBallot(previous), describeBallot(ballot))
	}
	votes.slots[slot] = ballot
}

// checkLockingRule catches a step toward a fork even in a run whose adversary does not exploit it.
func (p *process) checkLockingRule(votes *heightVotes, ballot chain.Ballot) {
	c := p.cluster
	lock, isLocked := votes.locks[p.firm]
	switch {
	case ballot.BlockHash.IsZero():
		if isLocked && ballot.Step == chain.StepPrevote {
			c.coverage["nil prevotes while locked"]++
		}
	case ballot.Step == chain.StepPrecommit && (!isLocked || ballot.Round > lock.Round):
		votes.locks[p.firm] = ballot
	case ballot.Step == chain.StepPrevote && isLocked && c.isLockVoid(lock):
		c.coverage["prevotes after a chained lock lost its parent"]++
	case ballot.Step == chain.StepPrevote && isLocked && ballot.Round > lock.Round &&
		ballot.BlockHash != lock.BlockHash:
		c.coverage["prevotes that release a lock"]++
		if !slices.ContainsFunc(votes.prevotedBlocks, func(prevote chain.Ballot) bool {
			others := slices.Clone(votes.signers[prevote])
			if prevote == ballot { // The vote cannot justify itself.
				others[p.firm/8] &^= 1 << (p.firm % 8)
			}
			return prevote.BlockHash != lock.BlockHash && prevote.Round >= lock.Round &&
				prevote.Round <= ballot.Round && c.canCompleteQuorum(ballot.Height, others)
		}) {
			c.reportViolation(promiseAgreement, "%s sent %s after %s, without a later prevote quorum",
				p, describeBallot(ballot), describeBallot(lock))
		}
	}
}

func (p *process) checkPrecommit(votes *heightVotes, ballot chain.Ballot) {
	c := p.cluster
	if p.votedHeight > p.record.erasedHeight && ballot.Height > p.votedHeight+uint64(c.config.pipelineDepth) {
		p.record.isImpaired = false // The sync of this vote has stored a floor above the fence.
	}
	if p.votedHeight <= p.record.erasedHeight && ballot.Round == 0 {
		p.votedHeight = ballot.Height
	}
	p.checkPrecommitOrder(ballot)
	if !ballot.BlockHash.IsZero() && c.canCompleteQuorum(ballot.Height, votes.senders[ballot]) {
		c.recordCertifiable(ballot.Height, ballot.BlockHash)
	}
}

// checkVoteIsDurable checks what a power loss at the moment when ballot leaves would keep.
func (p *process) checkVoteIsDurable(ballot chain.Ballot) {
	c, log := p.cluster, p.openSyncedSigningLog()
	if !log.HasSigned(ballot) && ballot.Height > log.GetFloor() {
		c.reportViolation(promiseSigning, "%s sent %s before the signing log had synced it", p, describeBallot(ballot))
	}
	blocks := p.openStore(p.buildCrashImage())
	_, storedHeight := blocks.GetRange()
	isEarly := ballot.Round == 0 && ballot.Step != chain.StepPrecommit
	if c.history.getEpoch(ballot.Height).Parameters.GetProtocol().ChainsPrecommits {
		isEarly = ballot.Round == 0 || ballot.Round == 1 && ballot.Step != chain.StepPrecommit
	}
	if ballot.Height > storedHeight+uint64(c.config.pipelineDepth) || !isEarly && ballot.Height > storedHeight+1 ||
		log.GetFloor() > storedHeight && !p.record.isImpaired && !p.hasRemoteSigner() {
		c.reportViolation(promiseDurability, "%s sent %s with height %d synced and signing floor %d",
			p, describeBallot(ballot), storedHeight, log.GetFloor())
	}
	if ballot.Step != chain.StepPrecommit || ballot.BlockHash.IsZero() || ballot.Height <= storedHeight {
		return
	}
	hasBlock := slices.ContainsFunc(blocks.ListUncommitted(), func(block *chain.Block) bool {
		return block.Header.ComputeHash() == ballot.BlockHash
	})
	// A paused process sends its signed vote late. A standby may have raised the signer's floor above it meanwhile, and
	// the signer then neither keeps that height's lock nor signs there.
	needsLock := !p.wasSuperseded || ballot.Height > log.GetFloor()
	lock := log.GetLock(ballot.Height)
	if !hasBlock && !p.record.isImpaired || needsLock && (lock == nil || lock.Round < ballot.Round) {
		c.reportViolation(promiseDurability, "%s sent %s before the block and its prevote quorum were synced",
			p, describeBallot(ballot))
	}
}
