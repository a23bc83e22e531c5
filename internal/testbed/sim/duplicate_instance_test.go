package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// One frame has the certificate of the active height, and a proposal whose quorum holds a second prevote of the
// receiver's key.
func TestValidatorFindsADuplicateInstanceInTheTurnThatDecidesThatHeight(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 1)
	s := startScenario(t, config)
	height := s.history.getHeight() + 2*chain.DefaultPipelineDepth
	proposer := s.machines[getProposer(t, config, height, 1)]
	victim := s.machines[(proposer.firm+1)%len(s.machines)]
	victim.record.hasLostData = true // It will mark its log lost.
	s.dropMessages(wire.TypeBlocksResponse, selectAllLinks)
	s.dropVotes(func(to *machine, vote chain.Vote) bool {
		return to == victim && vote.Step == chain.StepPrecommit && vote.Height >= height
	})
	s.waitUntil("the others decide", recoveryTimeout, func() bool { return s.history.getHeight() >= height })
	s.runFor(100 * time.Millisecond)
	require.Equal(t, height-1, victim.getHeight())

	decided := s.history.blocks[height-1]
	header := *decided.Header
	header.TimeMs++
	quorum := &chain.Certificate{Ballot: decided.Certificate.Ballot}
	quorum.Step = chain.StepPrevote
	quorum.BlockHash = header.ComputeHash()
	for _, m := range s.machines {
		quorum.Signers.Set(m.firm)
		quorum.Signatures = append(quorum.Signatures, m.signBallot(quorum.Ballot).Signature)
	}
	ballot := chain.Ballot{Step: chain.StepPropose, Height: height, Round: 1, BlockHash: quorum.BlockHash}
	proposal := proposer.signProposal(wire.Proposal{
		Vote: chain.Vote{Ballot: ballot}, CompactBlock: &wire.CompactBlock{Header: &header}, Quorum: quorum,
		Authorization: new(wire.Authorization),
	})
	deliverMessages(proposer, victim, proposal, &wire.Votes{Certificate: decided.Certificate})
	require.NotPanics(t, func() {
		s.waitUntil("it decides", time.Second, func() bool { return victim.getHeight() == height })
	})
	require.Equal(t, 1, s.countEvents(event.DuplicateInstance{}))
	require.True(t, victim.process.replica.GetStatus().HasFoundDuplicate)
	require.False(t, proposer.process.replica.GetStatus().HasFoundDuplicate)
}
