package sim

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// The adversary obtains every retired consensus key. The keys of a past epoch can mislead a validator that is still in
// that epoch (docs/reference/guarantees.md), so it uses one only at the heights after its last epoch, and in evidence
// for a validator that has seen that epoch end.

const (
	maxKeptHeaders = 256
	maxStaleVotes  = 32
)

// ownsKey reports whether the adversary has the key of validator at height.
func (p *attacker) ownsKey(validator chain.Validator, height uint64) bool {
	c := p.cluster
	return !c.machines[c.firmsByName[validator.Name]].isHonest() || p.isKeyRetired(validator.ConsensusKey, height)
}

func (p *attacker) isKeyRetired(key chain.PublicKey, height uint64) bool {
	c := p.cluster
	return !slices.ContainsFunc(c.history.getEpoch(height).Validators, func(validator chain.Validator) bool {
		return validator.ConsensusKey == key
	})
}

// attackWithEndedEpochs sends votes of an ended epoch to each validator that does not know the latest one, and sends
// them again once it does. Other validators get such votes, and false evidence, only sometimes.
func (p *attacker) attackWithEndedEpochs() {
	c := p.cluster
	latest := c.history.epochs[len(c.history.epochs)-1]
	if latest.Number == 0 {
		return
	}
	for firm, connection := range p.connections {
		if connection == nil || !connection.remote.isAlive() {
			continue
		}
		receiver := connection.remote.machine
		switch known := c.history.getEpoch(receiver.getHeight() + uint64(c.config.pipelineDepth)); {
		case known.StartHeight < latest.StartHeight:
			votes := p.voteUnderEpoch(known, latest)
			p.staleVotes[firm] = append(votes, p.staleVotes[firm][:min(len(p.staleVotes[firm]), maxStaleVotes)]...)
			p.injectMessages(firm, votes...)
		case len(p.staleVotes[firm]) > 0:
			p.injectMessages(firm, p.staleVotes[firm]...)
			delete(p.staleVotes, firm)
		case c.drawChance(0.1):
			p.injectMessages(firm, p.voteUnderEpoch(c.history.getEpoch(c.random.Uint64N(latest.StartHeight)), latest)...)
			p.sendFalseForkEvidence(receiver)
		}
	}
}

// voteUnderEpoch returns votes for undecided heights of latest, with the keys and indexes of ended.
func (p *attacker) voteUnderEpoch(ended, latest *chain.Epoch) (messages []wire.Message) {
	c := p.cluster
	firstHeight := max(c.history.getHeight()+1, latest.StartHeight)
	for index, validator := range ended.Validators {
		if !p.ownsKey(validator, firstHeight) {
			continue
		}
		if p.isKeyRetired(validator.ConsensusKey, firstHeight) {
			c.recordFeature(featureRetiredKey)
		}
		for range 2 {
			ballot := chain.Ballot{
				Step:   drawElement(c.random, chain.StepPrevote, chain.StepPrecommit),
				Height: firstHeight + c.random.Uint64N(drawElement[uint64](c.random, 2, component.FutureHeightRange)),
				Round:  drawElement[int32](c.random, 0, 0, 0, 1),
			}
			if known := c.adversary.proposals[ballot.Height]; len(known) > 0 && c.drawChance(0.5) {
				ballot.BlockHash = drawElement(c.random, known...).Header.ComputeHash()
			}
			var message wire.Message = wire.NewSingleVote(chain.Vote{
				Ballot: ballot, Validator: index,
				Signature: fakeKey(validator.ConsensusKey).Sign(ballot.BuildMessage(c.chainID)),
			})
			if c.drawChance(0.8) {
				message = &wire.Relayed{Hop: wire.HopCollect, Content: message}
			}
			messages = append(messages, message)
		}
	}
	return messages
}

// sendFalseForkEvidence certifies a block that has lost, or else an altered one, with the honest precommits for it and
// every key that the adversary has.
func (p *attacker) sendFalseForkEvidence(receiver *machine) {
	c := p.cluster
	tip := min(receiver.getHeight(), c.history.getHeight())
	if tip == 0 {
		return
	}
	altered := *c.history.blocks[c.random.Uint64N(tip)].Header
	altered.TimeMs++
	candidates := []*chain.Header{&altered}
	for _, header := range c.adversary.headers {
		if header.Height > 0 && header.Height <= tip && header.ComputeHash() != c.history.hashes[header.Height-1] {
			candidates = append(candidates, header)
		}
	}
	header := drawElement(c.random, candidates...)
	ballot := chain.Ballot{
		Step: chain.StepPrecommit, Height: header.Height, Round: header.Round, BlockHash: header.ComputeHash(),
	}
	forged := &chain.Certificate{Ballot: ballot}
	senders := c.signing.getHeight(ballot.Height).senders[ballot]
	for index, validator := range c.history.getEpoch(ballot.Height).Validators {
		if p.ownsKey(validator, tip+1) || senders.Has(c.firmsByName[validator.Name]) {
			forged.Signers.Set(index)
			forged.Signatures = append(forged.Signatures, fakeKey(validator.ConsensusKey).Sign(ballot.BuildMessage(c.chainID)))
		}
	}
	if len(forged.Signatures) > 0 {
		p.injectMessages(receiver.firm, &wire.Fork{
			First:  c.history.blocks[header.Height-1].GetCommit(),
			Second: chain.Commit{Header: header, Certificate: forged},
		})
	}
}
