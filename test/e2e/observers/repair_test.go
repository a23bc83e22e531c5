package observers

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestValidatorsRepairBlocksThatOnlyAnObserverHolds(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{ObserversPerSite: 1, ConfigOverrides: []string{
		"storage.segment_bytes = 16384", "storage.checkpoint_blocks = 20", "storage.archive = true",
	}})
	ctx := devnettest.NewContext(t)
	devnettest.StartLoad(t, network, 1)
	for _, process := range append([]*devnet.Validator{network.ObserverNodes[0]}, network.Validators...) {
		devnettest.WaitForReport(t, process, "its checkpoint is above its first segment", func(r *monitor.Report) bool {
			return r.Height > 100
		})
	}
	expected, err := newReader(t, network, network.ObserverNodes[0], devnettest.Timeout).GetBlock(ctx, 1)
	require.NoError(t, err)
	for _, validator := range network.Validators {
		require.NoError(t, validator.Stop())
		directory, err := validator.GetDataDirectory()
		require.NoError(t, err)
		require.NoError(t, os.Truncate(filepath.Join(directory, "blocks", "00000000000000000001.log"), 0))
	}
	for _, validator := range network.Validators {
		require.NoError(t, validator.Start())
	}
	for index, validator := range network.Validators {
		devnettest.WaitForReport(t, validator, "its blocks are repaired", func(r *monitor.Report) bool {
			return r.Repair.RepairedBlocks > 0 && r.Repair.DamagedBlocks == 0
		})
		config := network.GetClientConfig(index)
		config.Endpoints = []string{validator.APIAddress}
		config.DisableFallback = true
		reader, err := client.New(config)
		require.NoError(t, err)
		t.Cleanup(reader.Close)
		actual, err := reader.GetBlock(devnettest.NewContext(t), 1)
		require.NoError(t, err)
		require.Equal(t, expected.Header, actual.Header)
	}
}
