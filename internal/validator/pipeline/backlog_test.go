package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// No block is applied, as while a sync of the block log hangs, and each decided one stays in memory.
func TestDecisionsPauseWhileTooManyBlocksWaitForTheDisk(t *testing.T) {
	f := newFixture(t)
	for _, block := range f.BuildChain(make([]*chain.Batch, 100)...) {
		f.receiveBlock(block)
		f.receiveQuorum(chain.StepPrecommit, block)
		decision := f.advanceHeight(block.Header.Height)
		if decision == nil {
			require.Greater(t, block.Header.Height, uint64(2*chain.MaxPipelineDepth))
			require.NotNil(t, f.log.ApplyNextBlock())
			require.NotNil(t, f.advanceHeight(block.Header.Height))
			return
		}
		require.NoError(t, f.log.AppendDecision(f.View.Now, decision))
		f.View = f.log.GetView(f.View.Now)
		f.pipeline.MoveWindow(f.View, nil)
	}
	require.Fail(t, "100 blocks were decided although none was applied")
}
