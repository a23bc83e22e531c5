package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// runOnFourWorkers is a chain.ParallelRunner with a validator's worker count.
func runOnFourWorkers(jobCount int, job func(index int)) {
	var workers errgroup.Group
	workers.SetLimit(4)
	for index := range jobCount {
		workers.Go(func() error { job(index); return nil })
	}
	_ = workers.Wait() // The jobs return no error.
}

// BenchmarkBlockOfOldIDs commits -ids transfers of one member. It then times, with an empty page cache, the execution
// of blocks that reuse random ones of these IDs. Run it with -benchtime 1x.
func BenchmarkBlockOfOldIDs(b *testing.B) {
	const batchSize, repetitionCount = 1024, 5
	root, genesis := b.TempDir(), ledgertest.NewGenesis(testFirmCount, 8)
	for _, limit := range []quota.Limit{quota.LoadRate, quota.LoadBurst, quota.SignerOperations} {
		genesis.Quotas = append(genesis.Quotas, chain.QuotaSetting{Name: limit.String(), Value: 1 << 30})
	}
	directory, err := disk.OpenDirectory(root)
	require.NoError(b, err)
	defer directory.Close()
	h := newHarness(b, directory, genesis, Options{Parallel: runOnFourWorkers})
	buildInput := func(numbers []int) Input {
		input := Input{Height: h.GetHeight() + 1, TimeMs: h.timeMs}
		for batchNumbers := range slices.Chunk(numbers, batchSize) {
			var transfers []chain.Operation
			for _, number := range batchNumbers {
				transfers = append(transfers, h.buildTransfer(fmt.Sprint("id-", number), 1))
			}
			input.Batches = append(input.Batches, buildBatch(firmA, transfers...))
		}
		return input
	}
	numbers := rand.Perm(*benchmarkIDs)
	for blockNumbers := range slices.Chunk(numbers, 4*batchSize) {
		h.commitInput(buildInput(blockNumbers))
		h.blocks = nil
		h.runJobs()
	}
	h.writeCheckpoint()
	rand.Shuffle(len(numbers), func(a, b int) { numbers[a], numbers[b] = numbers[b], numbers[a] })
	for b.Loop() {
		for _, idCount := range []int{4096, 8192, 15_625} {
			var durations []time.Duration
			for repetition := range repetitionCount {
				input := buildInput(numbers[repetition*idCount:][:idCount])
				require.NoError(b, ledgertest.EvictPageCache(root))
				start := time.Now()
				execution, err := h.Execute(nil, input)
				durations = append(durations, time.Since(start))
				require.NoError(b, err)
				require.NotEqual(b, chain.OutcomeSettled, execution.Results[0].Outcome)
			}
			slices.Sort(durations)
			b.ReportMetric(durations[repetitionCount/2].Seconds()*1000, fmt.Sprint("ms/", idCount, "-ids"))
		}
	}
	require.NoError(b, h.Close())
}
