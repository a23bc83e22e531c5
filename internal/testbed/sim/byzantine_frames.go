package sim

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// frameCorrupter rewrites what the process of a Byzantine firm sends to one machine.
type frameCorrupter struct {
	from *process
	to   *machine
}

// corruptFrame returns what a Byzantine firm sends instead of its replica's frame, or nil.
func (f frameCorrupter) corruptFrame(frame []byte) []byte {
	p, c := f.from, f.from.cluster
	if p.behavior&staysSilent != 0 {
		return nil
	}
	frame = rewriteFrame(frame, func(message wire.Message) wire.Message { return f.corruptMessage(message) })
	if p.behavior&tampersWithCatchUp != 0 {
		claims := []uint64{0, p.getHeight() + 1, p.getHeight() + 1000, math.MaxUint64}
		binary.BigEndian.PutUint64(frame[wire.HeaderBytes-8:],
			claims[p.drawStableIndex(len(claims), uint64(f.to.index), uint64(c.now/(4*time.Second)))])
	}
	if p.behavior&sendsGarbage != 0 && c.drawChance(0.5) {
		frame[c.random.IntN(min(len(frame), 16<<c.random.IntN(8)))] ^= byte(1 << c.random.IntN(8))
	}
	return frame
}

func (p *process) drawStableIndex(count int, keys ...uint64) int {
	return int(drawStableFraction(p.cluster.config.seed+uint64(p.index), keys...) * float64(count))
}

func (f frameCorrupter) corruptMessage(message wire.Message) wire.Message {
	p, c := f.from, f.from.cluster
	if proposal, isProposal := message.(*wire.Proposal); isProposal {
		if self, isMember := c.history.getEpoch(proposal.Vote.Height).FindValidator(p.name); isMember &&
			proposal.Vote.Validator == self {
			proposal = f.corruptProposal(proposal)
			p.attacker.learnProposal(proposal)
			return proposal
		}
	}
	if p.behavior&withholdsData != 0 && p.drawStableIndex(3, uint64(f.to.index), uint64(c.now/time.Second)) > 0 {
		switch message.(type) {
		case *wire.Batches, *wire.Manifest, *wire.BlocksResponse, *wire.PartChunk:
			return nil
		}
	}
	if p.behavior&tampersAsRelay != 0 {
		message = f.corruptRelayedContent(message)
	}
	if p.behavior&tampersWithCatchUp != 0 {
		message = c.corruptSnapshotAnswer(f.corruptAnswer(message))
	}
	if probe, isProbe := message.(*wire.Probe); isProbe && p.behavior&claimsPruning != 0 {
		probe.BaseHeight = p.getHeight() + 1
		if f.to.process != nil && f.to.getHeight() < p.getHeight() {
			c.recordFeature(featureFalsePruningClaim)
		}
	}
	if message != nil && p.behavior&mutatesMessages != 0 && c.drawChance(0.1) {
		message = mutateMessage(c.random, p.machine, message)
	}
	return message
}

func (f frameCorrupter) corruptProposal(proposal *wire.Proposal) *wire.Proposal {
	p, c, ballot := f.from, f.from.cluster, proposal.Vote.Ballot
	manifest, quorum := c.adversary.expandCompactBlock(proposal.CompactBlock), proposal.Quorum
	drawIndex := func(count int, purpose behavior, keys ...uint64) int {
		return p.drawStableIndex(count, append(keys, uint64(purpose), ballot.Height, uint64(ballot.Round))...)
	}
	// A change makes it a new block of this round, proposed without regard to any lock.
	changeBlock := func(change func(*chain.Manifest)) {
		header := *manifest.Header
		header.Round, header.Proposer = ballot.Round, proposal.Vote.Validator
		manifest, quorum = &chain.Manifest{
			Header: &header, Evidence: manifest.Evidence, BatchIDs: slices.Clone(manifest.BatchIDs),
		}, nil
		change(manifest)
		header.DataHash = chain.ComputeDataHash(manifest.BatchIDs, manifest.Evidence)
	}
	if p.behavior&forgetsLocks != 0 {
		changeBlock(func(*chain.Manifest) {})
		if oldManifest, oldQuorum := c.findOldestQuorum(ballot); oldQuorum != nil && drawIndex(3, forgetsLocks) > 0 {
			manifest, quorum = oldManifest, oldQuorum
		}
	}
	if p.behavior&equivocates != 0 && drawIndex(2, equivocates, uint64(f.to.index)) == 0 {
		changeBlock(func(m *chain.Manifest) { m.Header.Absent = chain.Bitmap{byte(1 + drawIndex(15, equivocates))} })
	}
	if p.behavior&proposesInvalidBlocks != 0 {
		changeBlock(invalidations[drawIndex(len(invalidations), proposesInvalidBlocks)])
	}
	ballot.BlockHash, ballot.ValidRound = manifest.Header.ComputeHash(), chain.NoRound
	if quorum != nil {
		ballot.ValidRound = quorum.Round
	}
	changed := *proposal
	changed.Vote.Ballot, changed.CompactBlock, changed.Quorum = ballot, wire.NewCompactBlock(manifest), quorum
	return p.signProposal(changed)
}

// signProposal replaces the signatures of an altered proposal of this firm.
func (m *machine) signProposal(proposal wire.Proposal) *wire.Proposal {
	proposal.Vote = m.signBallot(proposal.Vote.Ballot)
	if proposal.Authorization != nil {
		key, _ := m.findConsensusKey(proposal.Vote.Height)
		signature := key.Sign(proposal.CompactBlock.BuildMessage())
		authorization := *proposal.Authorization
		authorization.Signature = signature
		if proposal.Quorum != nil || proposal.CompactBlock.Header.Round == proposal.Vote.Round {
			authorization.Original = nil
		}
		proposal.Authorization = &authorization
	}
	return &proposal
}

var invalidations = []func(*chain.Manifest){
	func(m *chain.Manifest) { m.Header.StateHash[0]++ },
	func(m *chain.Manifest) { m.Header.ResultsRoot[0]++ },
	func(m *chain.Manifest) { m.Header.ParentHash[0]++ },
	func(m *chain.Manifest) { m.Header.NextEpochHash[0]++ },
	func(m *chain.Manifest) { m.Header.OperationCount++ },
	func(m *chain.Manifest) { m.Header.TimeMs = 1 },
	func(m *chain.Manifest) { m.Header.TimeMs += time.Hour.Milliseconds() },
	func(m *chain.Manifest) { m.Header.TimeMs = math.MaxInt64 },
	func(m *chain.Manifest) { m.Header.TimeMs += 1900 << min(m.Header.Round, 5) }, // Just within the tolerance.
	func(m *chain.Manifest) { m.Header.Absent.Set(chain.MaxValidators - 1) },
	func(m *chain.Manifest) { m.BatchIDs = append(m.BatchIDs, chain.Hash{1}) },
	func(m *chain.Manifest) { m.BatchIDs = append(m.BatchIDs, m.BatchIDs...) },
	func(m *chain.Manifest) {
		vote := chain.Vote{Ballot: chain.Ballot{Step: chain.StepPrevote, Height: 1}}
		other := vote
		other.BlockHash[0]++
		m.Evidence = []chain.Evidence{
			{Key: listConsensusKeys(getFirmName(0))[0].GetPublicKey(), First: vote, Second: other},
		}
	},
}

// findOldestQuorum returns the first block of an earlier round for which the adversary can show a quorum.
func (c *cluster) findOldestQuorum(proposal chain.Ballot) (*chain.Manifest, *chain.Certificate) {
	votes := c.signing.getHeight(proposal.Height)
	for _, prevote := range votes.prevotedBlocks {
		if prevote.Round >= proposal.Round || !c.canCompleteQuorum(prevote.Height, votes.senders[prevote]) {
			continue
		}
		for _, manifest := range c.adversary.proposals[proposal.Height] {
			if manifest.Header.ComputeHash() == prevote.BlockHash {
				return manifest, c.assembleVotes(prevote)
			}
		}
	}
	return nil, nil
}

func (f frameCorrupter) corruptRelayedContent(message wire.Message) wire.Message {
	c := f.from.cluster
	switch message := message.(type) {
	case *wire.Votes:
		switch c.random.IntN(4) {
		case 0:
			return filterVotes(message, func(chain.Vote) bool { return c.drawChance(0.5) })
		case 1:
			message.BlockHash[0]++
		case 2:
			clear(message.Signatures)
		}
	case *wire.Voters:
		message.Validators = chain.Bitmap{0xFF, 0xFF}
	case *wire.Proposal:
		if c.drawChance(0.4) {
			return nil
		}
		if shortIDs := message.CompactBlock.ShortIDs; len(shortIDs) > 0 && c.drawChance(0.5) {
			message.CompactBlock.ShortIDs = shortIDs[1:]
		} else {
			message.CompactBlock.ShortIDs = append(shortIDs, chain.ShortID(c.random.Uint64()))
		}
	case *wire.Batches:
		for index, encoded := range message.Encoded {
			message.Encoded[index] = c.changeOneByte(encoded)
		}
	}
	return message
}

func (c *cluster) changeOneByte(data []byte) []byte {
	if data = slices.Clone(data); len(data) > 0 {
		data[c.random.IntN(len(data))]++
	}
	return data
}

func (f frameCorrupter) corruptAnswer(message wire.Message) wire.Message {
	p, c := f.from, f.from.cluster
	switch message := message.(type) {
	case *wire.BlocksResponse:
		if len(message.Blocks) == 0 || c.drawChance(0.3) {
			return nil
		}
		index := c.random.IntN(len(message.Blocks))
		message.Blocks[index] = c.forgeBlock(message.Blocks[index])
	case *wire.RejoinAnswer:
		c.falsifyRejoinAnswer(f.to, message)
	case *wire.RoundAnswer:
		c.falsifyRejoinAnswer(f.to, &message.RejoinAnswer)
		if message.IsRestored = c.drawChance(0.3); message.IsRestored && message.Height%2 == 1 {
			message.IsRestored = false
			message.IsWaived = true
		}
		for index, roundCount := range message.PassedRounds {
			message.PassedRounds[index] = drawElement(c.random, 0, roundCount, chain.MaxRound)
		}
	case *wire.Probe:
		message.BaseHeight, message.FenceHeight = drawElement(c.random, 0, uint64(math.MaxUint64)),
			drawElement(c.random, 0, p.getHeight()+2, math.MaxUint64)
		message.IsStopping, message.ClockMs = c.drawChance(0.2), c.random.Int64()
		for site := range message.RoundTrips {
			message.RoundTrips[site] = drawElement(c.random, time.Millisecond, time.Minute)
		}
	}
	return message
}

// forgeBlock returns another block, with the real certificate or with the Byzantine firms' precommits.
func (c *cluster) forgeBlock(encoded wire.EncodedBlock) wire.EncodedBlock {
	block, err := codec.Decode(encoded.Block, chain.ReadBlock)
	c.checkSetup(err)
	block.Header.Absent = append(block.Header.Absent, 1)
	if encoded.Block = codec.Encode(block); c.drawChance(0.5) {
		encoded.Certificate = codec.Encode(c.assembleVotes(chain.Ballot{
			Step: chain.StepPrecommit, Height: block.Header.Height, BlockHash: block.Header.ComputeHash(),
		}))
	}
	return encoded
}

func (c *cluster) falsifyRejoinAnswer(to *machine, message *wire.RejoinAnswer) {
	message.Height, message.Votes = drawElement(c.random, 0, message.Height, math.MaxUint64), nil
	for _, vote := range c.adversary.oldVotes {
		if index, _ := c.history.getEpoch(vote.Height).FindValidator(to.name); vote.Validator == index &&
			len(message.Votes) < 100 {
			message.Votes = append(message.Votes, vote)
		}
	}
}
