package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestIntactCommitOfAnInvalidLastFrameIsKept(t *testing.T) {
	t.Parallel()
	config := newConfig(1, 4, 2)
	config.options.Store.SegmentBytes = 64 << 20
	config.options.Ledger.CheckpointBlocks = 1_000_000
	s := startScenario(t, config)
	s.waitForBlocks(10, time.Minute)
	s.clients.stopLoad()
	s.runFor(10 * time.Second)
	damaged := s.machines[1]
	height := damaged.getHeight() + 1
	s.waitUntil("its last frame has a commit", time.Minute, func() bool { return damaged.getHeight() == height })
	expected, err := damaged.process.replica.GetStore().ReadStored(height)
	require.NoError(t, err)
	header, err := damaged.process.replica.GetStore().ReadHeader(height)
	require.NoError(t, err)
	damaged.kill()

	// The block hash that starts the commit record is no part of the block or its certificate.
	const name = blocklog.Directory + "/00000000000000000001.log"
	data, err := disk.ReadFile(damaged.disk, name)
	require.NoError(t, err)
	hash := header.ComputeHash()
	offset := int64(bytes.LastIndex(data[:bytes.Index(data, expected.Certificate)], hash[:]))
	recordDamagedBytes(damaged, name, data, offset)
	require.NoError(t, damaged.disk.FlipBit(name, 8*offset))
	damaged.hasDamage = true
	damaged.start()
	actual, err := damaged.process.replica.GetStore().ReadStored(height)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.True(t, damaged.process.replica.GetStatus().IsSigningLogLost, "the frame may have held a locked block")
	s.waitUntil("it follows the chain", time.Minute, func() bool { return damaged.getHeight() > height })
}
