package pipeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// waitForStallCount advances the clock until the active height has been retransmitted stallCount times.
func (f *fixture) waitForStallCount(stallCount int) {
	for state := f.pipeline.heights.getActive(); state.stall.count < stallCount; {
		require.Less(f.t, f.View.Now, time.Minute, "stall count is %d; expected %d", state.stall.count, stallCount)
		f.View.Now += 10 * time.Millisecond
		f.advanceHeight(state.height)
		f.pipeline.FinishTurn(f.View)
	}
}

func (f *fixture) receiveVotes(sender int, group *chain.Certificate) {
	source := peers.Source{Peer: f.table.Mesh.FindMember(sender), IsFirstHand: true}
	require.NoError(f.t, f.pipeline.HandleVotes(f.View, source, &wire.Votes{Certificate: group}, 0))
}

func TestQuorumFromAnotherSiteStartsADirectExchangeOnlyIfTheLocalSiteWasSilentDuringAStall(t *testing.T) {
	const neighbor, remote = 1, 2
	for name, test := range map[string]struct {
		stallCount, sender                int
		hasLocalDelivery, expectsExchange bool
	}{
		"silent site":            {stallCount: 1, sender: remote, expectsExchange: true},
		"no stall":               {sender: remote},
		"local quorum":           {stallCount: 1, sender: neighbor},
		"another height's votes": {stallCount: 1, sender: remote, hasLocalDelivery: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithSites(t, 2)
			f.waitForStallCount(test.stallCount)
			if test.hasLocalDelivery {
				f.receiveVotes(neighbor, f.SignCertificate(chain.Ballot{Step: chain.StepPrevote, Height: 2}, 1, 2, 3))
			}
			f.receiveVotes(test.sender, f.SignCertificate(chain.Ballot{Step: chain.StepPrevote, Height: 1}, 1, 2, 3))
			for range 2 {
				require.Equal(t, test.expectsExchange, f.pipeline.FinishTurn(f.View).AreVotesLost)
			}
			f.receiveVotes(neighbor, f.SignCertificate(chain.Ballot{Step: chain.StepPrevote, Height: 3}, 1, 2, 3))
			require.False(t, f.pipeline.FinishTurn(f.View).AreVotesLost, "a local delivery ends the renewals")
		})
	}
}

func TestValidatorThatLacksOnlyTheDecidedBlockRepeatsNoVotes(t *testing.T) {
	for _, hasCertificate := range []bool{true, false} {
		f := newFixture(t)
		for _, peer := range f.table.ListPeers() {
			f.table.RecordFrame(f.View, peer, 1)
		}
		f.table.RunTick(f.View)
		f.pipeline.heights.getActive().machine.HandleTimeout(0, chain.StepPropose)
		if hasCertificate {
			precommit := chain.Ballot{Step: chain.StepPrecommit, Height: 1, BlockHash: chain.Hash{1}}
			f.receiveVotes(1, f.SignCertificate(precommit, 1, 2, 3))
		}
		f.waitForStallCount(2)
		f.View.Now += 10 * time.Millisecond
		sent, _ := componenttest.ListMessages[*wire.Votes](f.TakeSent())
		hasRepeated := slices.ContainsFunc(sent, func(votes *wire.Votes) bool { return votes.Signers.Has(0) })
		require.Equal(t, !hasCertificate, hasRepeated, "has the certificate: %t", hasCertificate)
	}
}

// takeStalledReceivers returns the peers that have been asked for the messages of height since the last call.
func (f *fixture) takeStalledReceivers(height uint64) (receivers []string) {
	f.View.Now += 10 * time.Millisecond
	requests, names := componenttest.ListMessages[*wire.Stalled](f.TakeSent())
	for index, request := range requests {
		if request.Height == height {
			receivers = append(receivers, names[index])
		}
	}
	return receivers
}

func TestCertificateThatTheNetworkHasIsRequestedBeforeTheNextRetransmission(t *testing.T) {
	f := newFixture(t)
	f.waitForStallCount(4)
	f.TakeSent()
	for _, peer := range f.table.ListPeers() {
		f.table.RecordFrame(f.View, peer, 1)
	}
	f.table.RunTick(f.View)
	f.pipeline.FinishTurn(f.View)
	f.View.Now += f.table.GetMargin()
	f.pipeline.FinishTurn(f.View)
	require.Equal(t, 4, f.pipeline.heights.getActive().stall.count)
	require.NotEmpty(t, f.takeStalledReceivers(1))
}

func TestFirstRepeatOfEachRoundGoesToTheRelays(t *testing.T) {
	f := newFixture(t)
	state := f.pipeline.heights.getActive()
	f.waitForStallCount(2)
	state.machine.HandleTimeout(0, chain.StepPrecommit)
	state.machine.HandleTimeout(1, chain.StepPropose)
	f.advanceHeight(1)
	f.View.Now += time.Minute
	require.NotEmpty(t, f.pipeline.FinishTurn(f.View).RepeatedVotes)
}

func TestProposalThatItsChildHasOvertakenIsAlsoRequestedFromOtherPeersThanTheChildsProposer(t *testing.T) {
	f := newFixtureWithSites(t, 4)
	blocks := f.BuildChain(make([]*chain.Batch, f.Env.PipelineDepth)...)
	index := slices.IndexFunc(blocks[1:], func(block *chain.CommittedBlock) bool { return f.getProposer(block) != 0 })
	child := blocks[index+1]
	child.Header.Proposer = f.getProposer(child)
	f.receiveProposal(child.Manifest)
	f.pipeline.FinishTurn(f.View)
	f.View.Now += f.table.GetMargin()
	f.pipeline.FinishTurn(f.View)
	require.Len(t, f.takeStalledReceivers(child.Header.Height-1), askedPeerCount)
}
