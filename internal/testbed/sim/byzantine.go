package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// behavior is a set of Byzantine behaviours. A Byzantine firm runs a production replica, whose frames
// the adversary rewrites and adds to.
type behavior uint

const (
	staysSilent behavior = 1 << iota
	equivocates
	forgetsLocks
	proposesInvalidBlocks
	withholdsData
	tampersAsRelay
	tampersWithCatchUp
	floodsFutureRounds
	sendsGarbage
	runsTwin
	claimsPruning
	mutatesMessages
	usesEndedEpochs
)

// signsExtraVotes are the behaviours whose votes the replica must not see, or it would stop signing.
const signsExtraVotes = equivocates | forgetsLocks | runsTwin | mutatesMessages | usesEndedEpochs

// voterBehaviorCount counts the behaviours through runsTwin. Each later one is a feature of its own.
const voterBehaviorCount = 10

var behaviorNames = []string{
	"silence", "equivocation", "forgotten locks", "invalid blocks", "withheld data", "lying relay", "lying sync peer",
	"future rounds", "garbage", "twin", "false pruning claims", "mutated messages", "ended epochs",
}

func (b behavior) String() string {
	var names []string
	for index, name := range behaviorNames {
		if b&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, "+")
}

// adversary controls all Byzantine firms. It knows every vote that an honest firm has sent.
type adversary struct {
	proposals map[uint64][]*chain.Manifest // Seen at each undecided height.
	// oldVotes holds a sample of the honest votes that it has received, for replay.
	oldVotes []chain.Vote
	batchIDs map[chain.ShortID]chain.Hash // Of every batch that a client has signed.
	// headers holds the latest proposed blocks, and latestMessages the last received message of each type.
	headers        []*chain.Header
	latestMessages [64]wire.Message
}

func (a *adversary) recordBatch(batch *chain.Batch) { a.batchIDs[batch.GetShortID()] = batch.ID }

// expandCompactBlock returns the manifest of a proposal. A batch that nobody signed gets an arbitrary ID.
func (a *adversary) expandCompactBlock(compact *wire.CompactBlock) *chain.Manifest {
	manifest := &chain.Manifest{Header: compact.Header, Evidence: compact.Evidence}
	for _, id := range compact.ShortIDs {
		manifest.BatchIDs = append(manifest.BatchIDs, a.batchIDs[id])
	}
	return manifest
}

func (c *cluster) startAdversary() {
	if len(c.config.behaviors) == 0 {
		return
	}
	var act func()
	act = func() {
		if c.drawChance(0.1) {
			c.network.twinSeed = c.random.Uint64()
			for _, m := range c.selectMachines(func(m *machine) bool { return m.twin != nil }) {
				c.updateConnections(m)
			}
		}
		for _, m := range c.machines {
			if p := m.process; p != nil && !m.isHonest() {
				p.execute(p.attacker.attack)
			}
		}
		c.scheduleAfter(c.drawDuration(0, 400*time.Millisecond), act)
	}
	c.scheduleAfter(0, act)
}

// attacker is the adversary's part of the process of a Byzantine firm.
type attacker struct {
	*process
	attackedProposal chain.Ballot
	// staleVotes holds, by receiver, the votes of an ended epoch that it may have verified.
	staleVotes map[int][]wire.Message
}

// attack performs the behaviours that no frame triggers.
func (p *attacker) attack() {
	c, status := p.cluster, p.replica.GetStatus()
	if status.Ready && status.IsSigningLogLost && c.drawChance(0.2) {
		// The replica has noticed the adversary's votes and stopped signing.
		p.kill()
		p.home = disk.NewMemory()
		if err := errors.Join(p.disk.Remove(signinglog.LogPath), signinglog.Create(p.disk)); err != nil {
			c.writeTrace("%s keeps its signing log: %v", p, err)
		}
		p.start()
		return
	}
	height := c.history.getHeight() + 1
	if p.behavior&(1<<voterBehaviorCount-1) != 0 {
		c.recordFeature(featureByzantineVoter)
	}
	if p.behavior&mutatesMessages != 0 {
		p.sendMutatedMessages()
	}
	if p.behavior&usesEndedEpochs != 0 {
		p.attackWithEndedEpochs()
	}
	if p.behavior&floodsFutureRounds != 0 {
		var messages []wire.Message
		for range 20 {
			ballot := chain.Ballot{
				Step:   drawElement(c.random, chain.StepPrevote, chain.StepPrecommit),
				Height: height + c.random.Uint64N(1<<c.random.IntN(8)),
				Round:  c.random.Int32N(chain.MaxRound >> c.random.IntN(30)),
			}
			messages = append(messages, &wire.Relayed{
				Hop: wire.HopCollect, Content: wire.NewSingleVote(p.signBallot(ballot)),
			},
				&wire.Abstention{Height: ballot.Height, Round: ballot.Round})
		}
		p.injectMessages(drawElement(c.random, c.machines...).firm, messages...)
	}
	if p.behavior&forgetsLocks != 0 {
		p.revealQuorum(height)
	}
	if p.behavior&tampersAsRelay != 0 && len(c.adversary.oldVotes) > 0 {
		p.injectMessages(drawElement(c.random, c.machines...).firm,
			wire.NewSingleVote(drawElement(c.random, c.adversary.oldVotes...)))
	}
}

// signBallot signs with the firm's key at the ballot's height, without any signing log.
func (m *machine) signBallot(ballot chain.Ballot) chain.Vote {
	key, index := m.findConsensusKey(ballot.Height)
	return chain.Vote{Ballot: ballot, Validator: index, Signature: key.Sign(ballot.BuildMessage(m.cluster.chainID))}
}

// findConsensusKey returns the firm's key and index at height.
func (m *machine) findConsensusKey(height uint64) (key fakeKey, index int) {
	epoch := m.cluster.history.getEpoch(height)
	index, isMember := epoch.FindValidator(m.name)
	if !isMember {
		return listConsensusKeys(m.name)[0], index
	}
	return fakeKey(epoch.Validators[index].ConsensusKey), index
}

func (p *process) injectMessages(firm int, messages ...wire.Message) {
	p.transmit(firm, false, wire.EncodeFrame(p.getHeight(), messages...))
}

// assembleVotes returns the sent honest votes for ballot, with those of all Byzantine firms.
func (c *cluster) assembleVotes(ballot chain.Ballot) *chain.Certificate {
	group, senders := &chain.Certificate{Ballot: ballot}, c.signing.getHeight(ballot.Height).senders[ballot]
	for index, validator := range c.history.getEpoch(ballot.Height).Validators {
		if m := c.machines[c.firmsByName[validator.Name]]; !m.isHonest() || senders.Has(m.firm) {
			group.Signers.Set(index)
			group.Signatures = append(group.Signatures, m.signBallot(ballot).Signature)
		}
	}
	return group
}

// revealQuorum shows one validator all the votes that the adversary can gather for some block.
func (p *attacker) revealQuorum(height uint64) {
	c := p.cluster
	if prevotes := c.signing.getHeight(height).prevotedBlocks; len(prevotes) > 0 {
		ballot := drawElement(c.random, prevotes...)
		ballot.Step = drawElement(c.random, chain.StepPrevote, chain.StepPrecommit)
		p.injectMessages(drawElement(c.random, c.machines...).firm, &wire.Votes{Certificate: c.assembleVotes(ballot)})
	}
}

// inspectFrame learns from a frame for a Byzantine replica, and hides the adversary's own votes from it.
func (p *attacker) inspectFrame(frame []byte) []byte {
	c := p.cluster
	return rewriteFrame(frame, func(message wire.Message) wire.Message {
		// Evidence with retired keys must not be replayed to a validator that is still in their epoch.
		if p.behavior&mutatesMessages != 0 && message.GetType() != wire.TypeFork {
			c.adversary.latestMessages[int(message.GetType())%len(c.adversary.latestMessages)] = message
		}
		switch message := message.(type) {
		case *wire.Evidence:
			return nil
		case *wire.Proposal:
			p.learnProposal(message)
			if self, _ := c.history.getEpoch(message.Vote.Height).FindValidator(p.name); message.Vote.Validator ==
				self {
				return nil
			}
		case *wire.Votes:
			if votes := message.ListVotes(); len(votes) > 0 && c.drawChance(0.05) {
				c.adversary.oldVotes = append(c.adversary.oldVotes, drawElement(c.random, votes...))
			}
			if self, _ := c.history.getEpoch(message.Height).FindValidator(p.name); p.behavior&signsExtraVotes != 0 {
				return filterVotes(message, func(vote chain.Vote) bool { return vote.Validator != self })
			}
		}
		return message
	})
}

func (p *attacker) learnProposal(proposal *wire.Proposal) {
	c, vote := p.cluster, proposal.Vote
	known := c.adversary.proposals[vote.Height]
	if !slices.ContainsFunc(known, func(manifest *chain.Manifest) bool {
		return manifest.Header.ComputeHash() == vote.BlockHash
	}) {
		c.adversary.proposals[vote.Height] = append(known, c.adversary.expandCompactBlock(proposal.CompactBlock))
		c.adversary.headers = recent.Append(c.adversary.headers, proposal.CompactBlock.Header, maxKeptHeaders)
	}
	delete(c.adversary.proposals, c.history.getHeight())
	if p.behavior&(equivocates|forgetsLocks) != 0 && p.attackedProposal != vote.Ballot {
		p.attackedProposal = vote.Ballot
		p.voteForAnything(vote.Ballot)
	}
}

// voteForAnything sends each peer a prevote and a precommit in the proposal's round, whatever the locks.
func (p *attacker) voteForAnything(proposal chain.Ballot) {
	c := p.cluster
	for firm := range p.connections {
		for _, step := range []chain.Step{chain.StepPrevote, chain.StepPrecommit} {
			ballot := chain.Ballot{
				Step: step, Height: proposal.Height, Round: proposal.Round, BlockHash: proposal.BlockHash,
			}
			if known := c.adversary.proposals[proposal.Height]; p.behavior&equivocates != 0 && len(known) > 0 {
				ballot.BlockHash = drawElement(c.random, proposal.BlockHash, chain.Hash{},
					drawElement(c.random, known...).Header.ComputeHash())
			}
			p.injectMessages(firm, wire.NewSingleVote(p.signBallot(ballot)))
		}
	}
}
