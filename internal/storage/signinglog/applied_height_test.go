package signinglog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// Releases through format version 3 refuse a log with recordAppliedHeight.
func TestAppliedHeightOutlastsARestartButIsNotInTheLog(t *testing.T) {
	memory, s := createSigner(t)
	for _, height := range []uint64{3, 20} {
		s.RecordAppliedHeight(height)
		for range 2 { // The first log has appended records, and the second is rewritten.
			require.NoError(t, s.Close())
			log, err := recordlog.Open(memory, LogPath)
			require.NoError(t, err)
			stored := contents{heights: map[uint64]heightRecords{}}
			require.NoError(t, log.Scan(func(_ int64, frame []byte) error {
				return stored.applyRecords(frame[recordlog.FrameHeaderBytes:])
			}))
			require.Zero(t, stored.appliedHeight)
			s = openSigner(t, memory)
			require.Equal(t, height, s.contents.buildSummary().AppliedHeight)
		}
	}
	require.NoError(t, s.Close())

	withoutLog := memory.Clone()
	require.NoError(t, withoutLog.Remove(LogPath))
	require.Zero(t, openSigner(t, withoutLog).contents.buildSummary().AppliedHeight)
	require.NoError(t, memory.MarkUnreadable(appliedHeightPath, 0))
	require.EqualValues(t, 20-chain.MaxPipelineDepth, openSigner(t, memory).contents.buildSummary().AppliedHeight)
}
