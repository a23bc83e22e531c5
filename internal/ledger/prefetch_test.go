package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// serialOpenCounter counts the files that are opened outside the jobs of its runner.
type serialOpenCounter struct {
	disk.FS
	isInJob   bool
	openCount int
}

func (c *serialOpenCounter) Open(path string) (disk.File, error) {
	if !c.isInJob {
		c.openCount++
	}
	return c.FS.Open(path)
}

func (c *serialOpenCounter) runJobs(jobCount int, job func(index int)) {
	c.isInJob = true
	for index := range jobCount {
		job(index)
	}
	c.isInJob = false
}

func TestPreconditionsReturnsAndLegsReadOldRecordsInParallel(t *testing.T) {
	const count = 1024
	fs := &serialOpenCounter{FS: disk.NewMemory()}
	genesis := ledgertest.NewGenesis(testFirmCount, 8)
	genesis.Parameters.ProtocolVersion = chain.ProtocolV4 // The last with preconditions.
	h := newHarness(t, fs, genesis, Options{Parallel: fs.runJobs, SegmentRecords: 1, AdmitsEarlierPayments: true})
	old := h.signTransfers(count)
	h.proposeBlock(old)
	h.advanceTime(0)
	h.writeCheckpoint()
	for expected, batch := range map[chain.Reason]*chain.Batch{
		chain.ReasonPreconditionFailed: h.signBatch(firmA, count, func(index int) chain.Operation {
			return h.buildConditionalTransfer(firmA, fmt.Sprint(index), chain.ComputeIDKey(firmA, old.Operations[index].ID))
		}),
		chain.ReasonNone: h.signBatch(firmB, count, func(index int) chain.Operation {
			return mustBuild(chain.BuildReturn(fmt.Sprint(index), h.timeMs, old.Operations[index], 1))
		}),
		chain.ReasonLegIDUsed: h.signBatch(firmA, count, func(index int) chain.Operation {
			return h.buildGroup(fmt.Sprint("group-", index), old.Operations[index])
		}),
	} {
		fs.openCount = 0
		execution, err := h.Execute(nil, Input{Height: h.GetHeight() + 1, TimeMs: h.timeMs, Batches: []*chain.Batch{batch}})
		require.NoError(t, err)
		require.Equal(t, expected, execution.Results[count-1].Reason)
		require.Zero(t, fs.openCount, expected)
	}
}
