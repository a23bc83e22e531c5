package remotesigner

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/audit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func startNetwork(t *testing.T, overrides ...string) *devnet.Network {
	return devnettest.Start(
		t,
		devnet.Options{HasRemoteSigners: true, ConfigOverrides: append(overrides, "log.votes = true")},
	)
}

func waitUntilSigning(t *testing.T, validators ...*devnet.Validator) {
	t.Helper()
	for _, validator := range validators {
		devnettest.WaitForReport(t, validator, "it signs", func(r *monitor.Report) bool { return r.Signing })
	}
}

func waitForLogLine(t *testing.T, process *devnet.Validator, text string) {
	t.Helper()
	devnettest.WaitUntil(t, process.Directory+" logs "+text, func() bool {
		data, _ := os.ReadFile(process.GetLogPath())
		return strings.Contains(string(data), text)
	})
}

// requireConsistentVotes checks the logs of processes of one firm together, and that each has voted.
func requireConsistentVotes(t *testing.T, network *devnet.Network, processes ...*devnet.Validator) {
	var findings audit.Findings
	checker := audit.NewVoteChecker(processes[0].Name, &findings)
	for _, process := range processes {
		file, err := os.Open(process.GetLogPath())
		require.NoError(t, err)
		earlierCount := len(checker.Times)
		require.NoError(t, checker.ReadLog(file))
		require.NoError(t, file.Close())
		require.Greater(t, len(checker.Times), earlierCount, process.Directory)
	}
	require.Empty(t, findings.List())
	evidence, err := devnettest.NewClient(t, network, 1).ListEvidence(t.Context())
	require.NoError(t, err)
	require.Empty(t, evidence)
}

// copyToStandby copies the whole home of a running validator, and gives the copy the ports of spare.
func copyToStandby(t *testing.T, network *devnet.Network, original, spare *devnet.Validator) *devnet.Validator {
	member := &devnet.Member{
		Name: original.Name, Directory: original.Directory + "-copy", AdminAddress: spare.AdminAddress,
	}
	require.NoError(t, original.Pause())
	require.NoError(t, os.CopyFS(member.Directory, os.DirFS(original.Directory)))
	require.NoError(t, original.Resume())
	require.NoError(t, os.Chmod(filepath.Join(member.Directory, home.SignerClientKeyPath), 0o600))
	config, err := home.ReadConfig(member.Directory)
	require.NoError(t, err)
	config.Peer.ListenAddress, config.API.ListenAddress = spare.PeerAddress, spare.APIAddress
	config.Admin.ListenAddress = spare.AdminAddress
	require.NoError(t, home.WriteConfig(member.Directory, config))
	standby := network.AddStandby(original, member)
	require.NoError(t, os.Remove(standby.GetLogPath()))
	return standby
}

func TestTwoProcessesWithOneSignerSignNothingConflicting(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{
		HasRemoteSigners: true, CandidateCount: 1, ConfigOverrides: []string{"log.votes = true"},
	})
	original, load := network.Validators[0], devnettest.StartLoad(t, network, 1)
	load.WaitForTransfers(100)
	standby := copyToStandby(t, network, original, network.Validators[4])
	load.WaitForTransfers(200)

	// From here the chain needs firm-000 for every quorum, so each process continues the other's heights.
	require.NoError(t, network.Validators[3].Kill())
	require.NoError(t, standby.Start())
	waitForLogLine(t, standby, "standing by")
	load.WaitForTransfers(100)

	require.NoError(t, original.Pause())
	waitUntilSigning(t, standby)
	load.WaitForTransfers(100)

	// The original continues with its old memory, like a machine that is restored from a snapshot.
	require.NoError(t, standby.Kill())
	require.NoError(t, original.Resume())
	load.WaitForTransfers(100)
	waitUntilSigning(t, original)

	// If the standby is alive when the original resumes, the original ends.
	require.NoError(t, standby.Start())
	require.NoError(t, original.Pause())
	waitUntilSigning(t, standby)
	require.NoError(t, original.Resume())
	devnettest.WaitUntil(t, "the original ends", func() bool { return original.GetPID() == 0 })
	crashes := network.TakeCrashes()
	require.Len(t, crashes, 1)
	require.ErrorContains(t, crashes[0], "holds the remote signer's session")
	load.WaitForTransfers(100)
	for _, validator := range network.Validators[1:3] {
		devnettest.WaitForReport(t, validator, "it reports no duplicate", func(r *monitor.Report) bool {
			return !hasFinding(r, "duplicate_peer")
		})
	}

	requireConsistentVotes(t, network, original, standby)
}

func TestSignerFailureCostsOnlyItsValidatorsVotes(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "api.require_tls = true")
	for _, member := range network.Members {
		member.APIAddress = "https://" + member.APIAddress
	}
	validator, load := network.Validators[0], devnettest.StartLoad(t, network, 1)
	signer := validator.Signer
	faults := []struct{ begin, end func() error }{{signer.Kill, signer.Start}, {signer.Pause, signer.Resume}}
	for _, fault := range faults {
		waitUntilSigning(t, network.Validators...)
		require.NoError(t, fault.begin())
		report := devnettest.WaitForReport(t, validator, "it reports the signer", func(r *monitor.Report) bool {
			return r.SignerFailure != "" && r.Ready
		})
		require.False(t, report.Signing)
		require.Contains(t, report.SigningDetail, "remote signer")
		load.WaitForTransfers(100)

		// A new client completes its TLS handshake with that validator, which still takes transfers.
		config := network.GetClientConfig(0)
		config.Endpoints, config.DisableFallback = config.Endpoints[:1], true
		ownClient, err := client.New(config)
		require.NoError(t, err)
		receipt, err := ownClient.Submit(devnettest.NewContext(t), devnettest.NewTransfer(0))
		ownClient.Close()
		require.NoError(t, err)
		require.Equal(t, client.OutcomeSettled, receipt.Result.Outcome)
		require.NoError(t, fault.end())
	}
	waitUntilSigning(t, validator)
	requireConsistentVotes(t, network, validator)
}

// A ballot that is on its way when the signer dies must still be signed later, or its round would never end.
func TestChainThatNeedsTheSignerResumesAfterEachKill(t *testing.T) {
	t.Parallel()
	network := startNetwork(t)
	validator, load := network.Validators[0], devnettest.StartLoad(t, network, 1)
	waitUntilSigning(t, network.Validators...)
	require.NoError(t, network.Validators[3].Kill())
	for range 8 {
		load.WaitForTransfers(50)
		require.NoError(t, validator.Signer.Kill())
		require.NoError(t, validator.Signer.Start())
	}
	load.WaitForTransfers(50)
	requireConsistentVotes(t, network, validator)
}

func TestSignerWithALostOrRestoredLogRecoversByItself(t *testing.T) {
	t.Parallel()
	network := startNetwork(t)
	validator, load := network.Validators[0], devnettest.StartLoad(t, network, 1)
	signer := validator.Signer
	load.WaitForTransfers(50)
	require.NoError(t, signer.CreateBackup())
	for _, damage := range []func() error{signer.Restore, signer.Wipe} {
		load.WaitForTransfers(50)
		require.NoError(t, signer.Kill())
		require.NoError(t, damage())
		require.NoError(t, os.Remove(signer.GetLogPath()))
		require.NoError(t, signer.Start())
		waitForLogLine(t, signer, "the signing log is lost")
		waitForLogLine(t, signer, "signing log is clean again")
		waitUntilSigning(t, validator)
	}
	require.NoError(t, network.Validators[3].Kill())
	load.WaitForTransfers(50)
	requireConsistentVotes(t, network, validator)
}

func TestRunbookEndsAStallWithLostSignerLogs(t *testing.T) {
	t.Parallel()
	network := startNetwork(t)
	waitUntilSigning(t, network.Validators...)
	for _, validator := range network.Validators[:2] {
		require.NoError(t, validator.Signer.Kill())
		require.NoError(t, validator.Signer.Wipe())
	}
	for _, validator := range network.Validators[:2] {
		require.NoError(t, validator.Signer.Start())
	}
	chosen := network.Validators[0]
	report := devnettest.WaitForReport(t, chosen, "the chain stalls", func(r *monitor.Report) bool {
		return r.Verdict.State == monitor.StateStalled
	})
	require.Contains(t, report.SigningDetail, "at the remote signer")
	height := strconv.FormatUint(report.Height, 10)
	require.NoError(t, errors.Join(chosen.Stop(), chosen.Signer.Stop()))
	runCommand(t, "signer", "accept-loss", "--home", chosen.Signer.Directory, "--stall-height", height)
	runCommand(t, "accept-signing-loss", "--home", chosen.Directory, "--stall-height", height)
	require.NoError(t, chosen.Start())
	devnettest.StartLoad(t, network, 2).WaitForTransfers(100)
	waitUntilSigning(t, network.Validators...)
}
