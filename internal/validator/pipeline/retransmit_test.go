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
			require.Equal(t, test.expectsExchange, f.pipeline.FinishTurn(f.View).AreVotesLost)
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
