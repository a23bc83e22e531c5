package idindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestOpenAdoptsTheRunsOfABuilderAndOfTheEarlierIndex(t *testing.T) {
	const segmentCount, segmentKeys = 11, maxRebuildRecords / 4
	fs := &openCounter{FS: disk.NewMemory()}
	x := newTestIndex(t, fs, 1)
	var logs []Log
	for height := range uint64(segmentCount + 1) {
		block := NewTable(0, segmentKeys)
		for _, key := range generateKeys(height, segmentKeys) {
			block.Add(&Record{Key: key, Position: chain.Position{Height: height + 1}})
		}
		x.log = x.log.Advance(0, x.limits).Append(0, block)
		require.NoError(t, disk.ReplaceFile(fs, x.log.Active.Digest.String(), block.data))
		logs = append(logs, x.log)
	}
	x.log = logs[2]
	x.reopen()
	require.NoError(t, fs.MakeDirectory("download"))
	builder := x.NewBuilder("download")
	missing := logs[segmentCount].Sealed[7].Digest
	isStored := func(digest chain.Hash) bool { return digest != missing }
	require.NoError(t, builder.Extend(logs[segmentCount-1], isStored, nil))
	require.Len(t, builder.index.runs, 1)
	require.NoError(t, builder.Extend(logs[segmentCount], func(chain.Hash) bool { return true }, nil))
	require.NoError(t, builder.Install(x.config.RunDirectory))

	x.log, fs.openCount = logs[segmentCount], 0
	x.reopen()
	require.Equal(t, 3+2, fs.openCount, "three runs, the last sealed segment and the active one")
	for height := range uint64(segmentCount + 1) {
		x.requireHeight(generateKeys(height, 500), height+1)
	}
}

// Each lookup probes the filter of every run. Expected: the installation merges the runs, as a growing index would have.
func TestKnownIssueInstalledSnapshotLeavesSmallRunsUnmerged(t *testing.T) {
	const runCount = 5
	fs := disk.NewMemory()
	x := newTestIndex(t, fs, 1)
	require.NoError(t, fs.MakeDirectory("download"))
	builder, log := x.NewBuilder("download"), x.log
	for height := range uint64(runCount + 1) {
		block := NewTable(0, maxRebuildRecords)
		for _, key := range generateKeys(height, maxRebuildRecords) {
			block.Add(&Record{Key: key, Position: chain.Position{Height: height + 1}})
		}
		log = log.Advance(0, x.limits).Append(0, block)
		require.NoError(t, disk.ReplaceFile(fs, log.Active.Digest.String(), block.data))
	}
	require.NoError(t, builder.Extend(log, func(chain.Hash) bool { return true }, nil))
	require.NoError(t, builder.Install(x.config.RunDirectory))
	require.Len(t, builder.index.runs, runCount)
}
