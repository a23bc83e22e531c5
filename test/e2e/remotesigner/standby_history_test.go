package remotesigner

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// hasFirstSegment reports whether process has saved block 1 in its history.
func hasFirstSegment(t *testing.T, process *devnet.Validator) bool {
	directory := filepath.Join(process.Directory, "data", firmhistory.Directory)
	paths, err := filepath.Glob(filepath.Join(directory, "*", "00000000000000000001-*.segment"))
	require.NoError(t, err)
	return len(paths) > 0
}

func TestValidatorAndStandbyCompleteEachOthersHistory(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.IDRetentionMs = 10_000
	network := devnettest.Start(t, devnet.Options{
		HasRemoteSigners: true, CandidateCount: 1, Parameters: parameters,
		ConfigOverrides: []string{"storage.segment_bytes = 4096", "storage.checkpoint_blocks = 8"},
	})
	original := network.Validators[0]
	devnettest.StartLoad(t, network, 1).MayStall.Store(true)
	standby := copyToStandby(t, network, original, network.Validators[4])
	require.NoError(t, standby.Wipe())
	require.NoError(t, standby.Start())
	for _, peer := range network.Validators[1:4] {
		service := apiv1.NewSettlementServiceClient(http.DefaultClient, "http://"+peer.APIAddress)
		devnettest.WaitUntil(t, "a peer has pruned block 1", func() bool {
			status, _ := service.GetNodeStatus(t.Context(), &apiv1.GetNodeStatusRequest{})
			return status.GetBaseHeight() > 1
		})
	}
	devnettest.WaitUntil(t, "the standby has the pruned block", func() bool { return hasFirstSegment(t, standby) })

	// The validator loses its disk. The standby has the only copy, and fills the new disk of the replaced machine.
	require.NoError(t, original.Kill())
	require.NoError(t, original.Wipe())
	devnettest.WaitForReport(t, standby, "it has the first block", func(r *monitor.Report) bool {
		return r.Signing && r.History.FirstHeight == 1
	})
	require.NoError(t, original.Start())
	devnettest.WaitUntil(t, "the new standby has the pruned block", func() bool { return hasFirstSegment(t, original) })

	// A validator with an empty disk gets it back from its standby.
	require.NoError(t, original.Kill())
	require.NoError(t, standby.Kill())
	require.NoError(t, standby.Wipe())
	require.NoError(t, standby.Start())
	waitUntilSigning(t, standby)
	require.NoError(t, original.Start())
	devnettest.WaitForReport(t, standby, "it has the first block again", func(r *monitor.Report) bool {
		return r.History.FirstHeight == 1
	})
}
