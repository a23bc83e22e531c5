package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func sumBatchBytes(batches []*chain.Batch) (byteCount int) {
	for _, batch := range batches {
		byteCount += len(batch.Encoded)
	}
	return byteCount
}

// submitUntilFull returns the batches that m accepts before it refuses one.
func (s scenario) submitUntilFull(m *machine) (accepted []*chain.Batch) {
	for {
		batch := s.clients.buildLargeBatch(m.firm%payerCount, 8)
		if err := m.submit(batch); err != nil {
			require.ErrorIs(s.t, err, mempool.ErrFull)
			return accepted
		}
		accepted = append(accepted, batch)
		require.Less(s.t, len(accepted), 2000, "the mempool is not bounded")
	}
}

func TestBacklogOfALongStallIsBroadcastInBoundedBytesAndCommits(t *testing.T) {
	t.Parallel()
	// Every validator is a site, so each copy of a batch crosses a link between sites.
	const validatorCount, poolTargetBytes = 8, 4 * smallestBlockLimit
	for name, startStall := range map[string]func(scenario) (undo func()){
		"no precommit arrives": func(s scenario) func() { return s.dropStep(chain.StepPrecommit) },
		"partition in halves": func(s scenario) func() {
			return s.addLinkFault(linkFault{selects: func(from, to *machine) bool {
				return from.firm%2 != to.firm%2
			}, isCut: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newConfig(1, validatorCount, validatorCount)
			config.parameters.MaxBlockBytes = smallestBlockLimit
			s := startIdleScenario(t, config)
			// getCopyBytes returns the bytes broadcast so far per receiving site.
			getCopyBytes := func() (byteCount int) {
				for _, m := range s.machines {
					byteCount += int(m.process.replica.GetStatus().Counters.CrossSiteBatchBytes)
				}
				return byteCount / (validatorCount - 1)
			}
			undo := startStall(s)
			s.runFor(5 * time.Second)
			stalledHeight, initialBytes := s.history.getHeight(), getCopyBytes()
			var accepted []*chain.Batch
			for range 120 {
				for _, m := range s.machines {
					accepted = append(accepted, s.submitUntilFull(m)...)
				}
				s.runFor(time.Second)
			}
			require.Equal(t, stalledHeight, s.history.getHeight())
			stallBytes := getCopyBytes() - initialBytes
			require.Greater(t, sumBatchBytes(accepted), validatorCount*smallestBlockLimit)
			// The pool shows other origins' batches one delay late, so the origins may exceed its target.
			require.Less(t, stallBytes, 2*poolTargetBytes, "the backlog must wait at its origins")

			undo()
			s.waitUntilFinal(accepted, recoveryTimeout)
			totalBytes := getCopyBytes() - initialBytes
			t.Logf("%d bytes accepted; %d broadcast in the stall and %d in all",
				sumBatchBytes(accepted), stallBytes, totalBytes)
			// A batch may be broadcast again once, and a small bundle takes two paths.
			require.Less(t, totalBytes, 3*sumBatchBytes(accepted))
			s.requireRecovery()
		})
	}
}

func TestBatchSubmittedWhileInALosingProposalIsBroadcastAgain(t *testing.T) {
	t.Parallel()
	s := startIdleScenario(t, newConfig(1, 7, 1))
	origin, second := s.machines[0], s.machines[1]
	// Only second receives the origin's batch and proposal. Its own proposals never arrive.
	s.dropVotes(func(to *machine, vote chain.Vote) bool {
		return vote.Step == chain.StepPropose &&
			(vote.Validator == second.firm || vote.Validator == origin.firm && to != second)
	})
	allowBatches := s.dropMessages(wire.TypeBatches, func(from, to *machine) bool {
		return from != origin || to != second
	})
	batch := s.clients.buildLargeBatch(0, 1)
	require.NoError(t, origin.submit(batch))
	origin.process.injectMessages(second.firm, &wire.Batches{Encoded: [][]byte{batch.Encoded}})
	s.waitUntil("the origin's proposal has arrived", time.Minute, func() bool {
		status := second.process.replica.GetStatus()
		return status.HasProposal && status.Proposer == origin.firm
	})
	origin.kill()
	require.NoError(t, second.submit(batch))
	s.waitForBlocks(2, recoveryTimeout)
	allowBatches()
	s.waitUntilFinal([]*chain.Batch{batch}, recoveryTimeout)
}
