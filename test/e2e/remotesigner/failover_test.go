package remotesigner

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// failoverFixture is a chain under load that needs firm-000 for every quorum. That firm has a standby.
type failoverFixture struct {
	network           *devnet.Network
	original, standby *devnet.Validator
	load              *devnettest.Load
}

// startFailoverFixture sets the standby up as docs/operators/remote-signer.md says: without the data directory and the
// watermark.
func startFailoverFixture(t *testing.T) failoverFixture {
	network := devnettest.Start(t, devnet.Options{
		HasRemoteSigners: true, CandidateCount: 1, ConfigOverrides: []string{"log.votes = true"},
	})
	f := failoverFixture{network: network, original: network.Validators[0], load: devnettest.StartLoad(t, network, 1)}
	f.load.MayStall.Store(true)
	f.standby = copyToStandby(t, network, f.original, network.Validators[4])
	require.NoError(t, f.standby.Wipe())
	require.NoError(t, os.Remove(filepath.Join(f.standby.Directory, home.WatermarkFileName)))
	require.NoError(t, f.standby.Start())
	waitForLogLine(t, f.standby, "standing by")
	require.NoError(t, network.Validators[3].Kill())
	f.load.WaitForTransfers(100)
	return f
}

func TestPausedSignerKeepsItsValidatorAndTheChainResumes(t *testing.T) {
	t.Parallel()
	f := startFailoverFixture(t)
	for range 2 {
		require.NoError(t, f.original.Signer.Pause())
		devnettest.WaitForReport(t, f.original, "the session's timeout passes", func(r *monitor.Report) bool {
			return r.SignerFailure != "" && r.CommitAgeMs >= 5000
		})
		require.NoError(t, f.original.Signer.Resume())
		f.load.WaitForTransfers(100)
		require.NotContains(t, f.standby.ReadLogTail(), `"msg":"validator started"`)
		require.NotZero(t, f.original.GetPID())
	}
	requireConsistentVotes(t, f.network, f.original)
}

func TestStandbyWithoutDataEndsAStall(t *testing.T) {
	t.Parallel()
	f := startFailoverFixture(t)
	require.NoError(t, f.original.Kill())
	waitUntilSigning(t, f.standby)
	f.load.WaitForTransfers(100)

	// The original returns with an empty data directory and its old watermark.
	require.NoError(t, f.original.Wipe())
	require.NoError(t, f.original.Start())
	require.NoError(t, f.standby.Kill())
	waitUntilSigning(t, f.original)
	f.load.WaitForTransfers(100)
	requireConsistentVotes(t, f.network, f.original, f.standby)
}

func TestValidatorAndSignerWorkWithRelease040(t *testing.T) {
	t.Parallel()
	released := devnettest.FindReleaseBinary(t, "0.4.0")
	parameters := chain.GetDefaultParameters()
	parameters.ProtocolVersion = chain.ProtocolV5
	network := devnettest.Create(t, devnet.Options{HasRemoteSigners: true, CandidateCount: 1, Parameters: parameters})
	original := network.Validators[0]
	original.Signer.SetBinary(released)
	network.Validators[1].SetBinary(released)
	require.NoError(t, network.StartAll(devnettest.NewContext(t)))
	waitUntilSigning(t, network.Validators[:4]...)
	standby := copyToStandby(t, network, original, network.Validators[4])
	require.NoError(t, standby.Start())
	waitForLogLine(t, standby, "has no relay")
	require.NoError(t, original.Kill())
	waitUntilSigning(t, standby)

	// The signer's upgrade keeps its log, so the chain resumes although it needs every running firm.
	require.NoError(t, network.Validators[3].Kill())
	require.NoError(t, original.Signer.Stop())
	original.Signer.SetBinary(devnettest.BuildBinary(t))
	require.NoError(t, original.Signer.Start())
	devnettest.StartLoad(t, network, 2).WaitForTransfers(20)
}
