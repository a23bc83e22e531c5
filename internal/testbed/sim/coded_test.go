package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func newCodedConfig() config {
	config := newConfig(1, 18, 3)
	config.options.Relay.CodedBlocks = true
	return config
}

func (s scenario) submitLargeBatches(count int) (batches []*chain.Batch) {
	for index := range count {
		batches = append(batches, s.buildLargeBatch(index%payerCount, 8))
		require.NoError(s.t, s.machines[index%len(s.machines)].submit(batches[index]))
	}
	return batches
}

func (s scenario) countFetchedBatches() (count uint64) {
	for _, m := range s.machines {
		count += m.process.replica.GetStatus().Counters.BatchesFetched
	}
	return count
}

func TestCodedBlocksNeedNoFetchWhenOneShardIsLost(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newCodedConfig())
	droppedCount := 0
	s.addLinkFault(linkFault{selects: selectAllLinks, rewrite: func(_, _ *machine, message wire.Message) wire.Message {
		if shard, isShard := message.(*wire.Shard); isShard && shard.Index == 0 {
			droppedCount++
			return nil
		}
		return message
	}})
	s.waitUntilFinal(s.submitLargeBatches(10), 10*time.Second)
	require.Positive(t, droppedCount)
	require.Zero(t, s.countFetchedBatches())
	s.requireRecovery()
}

func TestCodedBlocksCommitByFetchWhenEveryShardIsLost(t *testing.T) {
	t.Parallel()
	s := startScenario(t, newCodedConfig())
	s.dropMessages(wire.TypeShard, selectAllLinks)
	s.waitUntilFinal(s.submitLargeBatches(10), 10*time.Second)
	require.Positive(t, s.countFetchedBatches())
	s.requireRecovery()
}
