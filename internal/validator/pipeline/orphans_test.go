package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// receiveProposal gives the pipeline the proposal of round 0 for manifest, by the proposer that its header names.
func (f *fixture) receiveProposal(manifest *chain.Manifest) {
	header, compact := manifest.Header, wire.NewCompactBlock(manifest)
	ballot := chain.Ballot{
		Step: chain.StepPropose, Height: header.Height, BlockHash: header.ComputeHash(), ValidRound: chain.NoRound,
	}
	key := ledgertest.GetConsensusKey(f.View.Epoch.Validators[header.Proposer].Name)
	proposal := &wire.Proposal{
		Vote: f.SignVote(header.Proposer, ballot), CompactBlock: compact,
		Authorization: &wire.Authorization{Signature: key.Sign(compact.BuildMessage())},
	}
	_, err := f.pipeline.HandleProposal(f.View, f.getSource(), proposal, f.Env.GetWallMs())
	require.NoError(f.t, err)
}

func TestProposalOnALostParentGetsANilPrevoteWithoutItsBatches(t *testing.T) {
	for _, height := range []uint64{1, 2} {
		f := newFixture(t)
		batches := make([]*chain.Batch, height)
		batches[height-1] = f.SignBatch(1, "transfer")
		blocks := f.BuildChain(batches...)
		if height == 2 {
			f.receiveBlock(blocks[0])
		}
		orphan := blocks[height-1].Manifest
		orphan.Header.ParentHash[0]++
		orphan.Header.Proposer = f.getProposer(blocks[height-1])
		f.receiveProposal(orphan)
		f.advanceHeight(height)
		require.Contains(t, f.ownBallots, chain.Ballot{Step: chain.StepPrevote, Height: height})
	}
}
