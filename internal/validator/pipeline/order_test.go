package pipeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// newOrderFixture returns a validator that has executed the blocks below the returned one, and proposes its child.
func newOrderFixture(t *testing.T) (*fixture, *chain.CommittedBlock) {
	f := newFixture(t)
	blocks := f.BuildChain(make([]*chain.Batch, f.Env.PipelineDepth)...)
	for _, block := range blocks {
		schedule := consensus.NewSchedule(block.Header.Height, f.View.Epoch, nil)
		if schedule.GetProposer(0) != 0 && schedule.MoveTo(block.Header.Height+1).GetProposer(0) == 0 {
			return f, block
		}
		f.receiveBlock(block)
	}
	require.FailNow(t, "validator 0 follows no other proposer at the heights in flight")
	return nil, nil
}

// receiveOrder passes the order of block, changed by change, and runs what it starts.
func (f *fixture) receiveOrder(sender int, block *chain.CommittedBlock, change func(*chain.Header)) {
	header := *block.Header
	header.ParentHash = chain.Hash{}
	header.ResultsRoot = chain.Hash{}
	header.StateHash = chain.Hash{}
	header.NextEpochHash = chain.Hash{}
	change(&header)
	order := &wire.Order{CompactBlock: wire.NewCompactBlock(&chain.Manifest{Header: &header})}
	f.pipeline.HandleOrder(f.View, f.table.FindPeer(f.View.Epoch.Validators[sender].Name), order)
	f.pipeline.FinishTurn(f.View)
	f.RunJobs()
}

func (f *fixture) countExecutions() int {
	return len(componenttest.ListEvents[event.ExecutionStarted](f.Fixture))
}

func (f *fixture) getProposer(block *chain.CommittedBlock) int {
	return f.pipeline.heights.findHeight(block.Header.Height).getProposer()
}

func TestBlockUsesTheExecutionOfItsOrderOnlyIfEveryInputIsEqual(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(*chain.Header)
		expectedCount int
	}{
		"equal":       {func(*chain.Header) {}, 1},
		"other time":  {func(h *chain.Header) { h.TimeMs++ }, 2},
		"other data":  {func(h *chain.Header) { h.DataHash[0]++ }, 1},
		"no proposer": {func(h *chain.Header) { h.Proposer = 4000 }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f, block := newOrderFixture(t)
			countBefore := f.countExecutions()
			f.receiveOrder(f.getProposer(block), block, test.change)
			require.Equal(t, name == "equal" || name == "other time", f.countExecutions() > countBefore)
			f.receiveBlock(block)
			require.Equal(t, test.expectedCount, f.countExecutions()-countBefore)
			require.True(t, f.hasPrecommitted(block))
		})
	}
}

func TestOrderNeverMakesABlockWithWrongResultsValid(t *testing.T) {
	f, block := newOrderFixture(t)
	f.receiveOrder(f.getProposer(block), block, func(*chain.Header) {})
	block.Header.StateHash[0]++
	f.receiveBlock(block)
	require.False(t, f.hasPrecommitted(block))
}

func TestOnlyTheFirstOrderOfTheExpectedProposerIsExecuted(t *testing.T) {
	f, block := newOrderFixture(t)
	countBefore := f.countExecutions()
	proposer := f.getProposer(block)
	for _, sender := range slices.DeleteFunc([]int{1, 2, 3}, func(index int) bool { return index == proposer }) {
		f.receiveOrder(sender, block, func(*chain.Header) {})
	}
	require.Equal(t, countBefore, f.countExecutions())
	for offsetMs := range int64(3) {
		f.receiveOrder(proposer, block, func(h *chain.Header) { h.TimeMs += offsetMs })
	}
	require.Equal(t, countBefore+1, f.countExecutions())
}

// takeOrders runs the turns of height, and returns the orders that they have sent.
func (f *fixture) takeOrders(height uint64) []*wire.Order {
	f.advanceHeight(height)
	orders, _ := componenttest.ListMessages[*wire.Order](f.TakeSent())
	return orders
}

func (f *fixture) findOwnProposal(height uint64) *chain.Header {
	state := f.pipeline.heights.findHeight(height)
	if proposal := state.getProposal(); proposal != nil {
		return state.findHeader(proposal.BlockHash)
	}
	return nil
}

func TestProposerSelectsOnAnOrderAndAgainIfTheProposalDiffersOrIsLate(t *testing.T) {
	for name, test := range map[string]struct {
		timeOffsetMs    int64
		proposalDelay   time.Duration
		isSelectedAgain bool
	}{
		"equal":       {0, processingMargin, false},
		"false order": {1, 0, true},
		"late":        {0, processingMargin + time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, parent := newOrderFixture(t)
			height := parent.Header.Height + 1
			f.TakeSent()
			f.receiveOrder(f.getProposer(parent), parent, func(h *chain.Header) { h.TimeMs += test.timeOffsetMs })
			f.View.Now += chain.IdleBlockIntervalMs * time.Millisecond
			orders := f.takeOrders(height)
			require.Len(t, orders, 1)
			require.Nil(t, f.findOwnProposal(height))
			require.Empty(t, f.takeOrders(height+1), "the grandparent has no proposal")

			f.View.Now += test.proposalDelay
			f.receiveBlock(parent)
			if test.isSelectedAgain {
				f.View.Now += chain.IdleBlockIntervalMs * time.Millisecond
			}
			require.Equal(t, test.isSelectedAgain, len(f.takeOrders(height)) > 0)
			header := f.findOwnProposal(height)
			require.Equal(t, parent.Header.ComputeHash(), header.ParentHash)
			require.Equal(t, test.isSelectedAgain, header.TimeMs != orders[0].Header.TimeMs)
		})
	}
}

func TestSecondBlockOfARunIsSelectedWhileTheFirstProposalIsSynced(t *testing.T) {
	f, parent := newOrderFixture(t)
	height := parent.Header.Height + 1
	f.receiveBlock(parent)
	f.View.Now += chain.IdleBlockIntervalMs * time.Millisecond
	f.pipeline.AdvanceHeight(f.View, height)
	f.RunJobs()
	unsynced := f.pipeline.AdvanceHeight(f.View, height).Unsigned
	require.Len(t, unsynced, 1)
	f.TakeSent()

	f.View.Now += chain.IdleBlockIntervalMs * time.Millisecond
	require.Len(t, f.takeOrders(height+1), 1)
	require.Nil(t, f.findOwnProposal(height+1))
	f.releaseMessages(unsynced)
	f.advanceHeight(height)
	require.Empty(t, f.takeOrders(height+1))
	require.Equal(t, unsynced[0].Vote.BlockHash, f.findOwnProposal(height+1).ParentHash)
}
