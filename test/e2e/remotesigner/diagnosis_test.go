package remotesigner

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func hasFinding(report *monitor.Report, code string) bool {
	return slices.ContainsFunc(report.Findings, func(finding monitor.Finding) bool { return finding.Code == code })
}

// restartSignerWithWrongKey returns the path of the key file. The right key is at that path with the suffix ".right".
func restartSignerWithWrongKey(t *testing.T, validator *devnet.Validator) string {
	keyPath := filepath.Join(validator.Signer.Directory, home.ConsensusKeyPath)
	require.NoError(t, validator.Signer.Kill())
	require.NoError(t, os.Rename(keyPath, keyPath+".right"))
	runCommand(t, "keys", "generate", keyPath)
	require.NoError(t, validator.Signer.Start())
	waitForLogLine(t, validator.Signer, "does not have the key")
	return keyPath
}

func TestValidatorWhoseSignerHasAWrongKeyFollowsTheChainAfterALossOfItsPeers(t *testing.T) {
	t.Parallel()
	network := startNetwork(t)
	validator, peers := network.Validators[0], network.Validators[1:4]
	restartSignerWithWrongKey(t, validator)
	for _, peer := range peers {
		require.NoError(t, peer.Pause())
	}
	stalled := devnettest.WaitForReport(t, validator, "it is not ready", func(r *monitor.Report) bool { return !r.Ready })
	time.Sleep(11 * time.Second) // Two of the checks for a restart.
	for _, peer := range peers {
		require.NoError(t, peer.Resume())
	}
	devnettest.WaitForReport(t, validator, "it follows the chain", func(r *monitor.Report) bool {
		return r.Ready && r.Height >= stalled.Height+3
	})
}

func TestValidatorWhoseSignerHasAWrongKeyNeverCountsAsVoting(t *testing.T) {
	t.Parallel()
	network := startNetwork(t)
	validator, peer := network.Validators[0], network.Validators[1]
	keyPath := restartSignerWithWrongKey(t, validator)

	first := devnettest.WaitForReport(t, validator, "it names the key", func(r *monitor.Report) bool {
		return strings.Contains(r.SigningDetail, "does not have the key")
	})
	devnettest.WaitForReport(t, validator, "further blocks commit or it claims to vote", func(r *monitor.Report) bool {
		first.Signing = first.Signing || r.Signing
		return r.Signing || r.Height >= first.Height+3
	})
	require.False(t, first.Signing, "a session that signs nothing counted as voting")
	require.True(t, hasFinding(first, "not_signing"))
	devnettest.WaitForReport(t, peer, "no stop is safe", func(r *monitor.Report) bool {
		return !r.FindValidator(validator.Name).Voting && !r.EvaluateStop(0).Safe
	})

	require.NoError(t, validator.Signer.Kill())
	require.NoError(t, os.Rename(keyPath+".right", keyPath))
	require.NoError(t, validator.Signer.Start())
	waitUntilSigning(t, validator)
	devnettest.WaitForReport(t, peer, "it votes again", func(r *monitor.Report) bool {
		return r.FindValidator(validator.Name).Voting
	})
}

// delayedWriter delays each write by a number of nanoseconds.
type delayedWriter struct {
	io.Writer
	delay *atomic.Int64
}

func (w delayedWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(w.delay.Load()))
	return w.Writer.Write(data)
}

// startDelayProxy returns the address of a proxy to target that delays each response.
func startDelayProxy(t *testing.T, target string, delay *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forward := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			defer server.Close()
			_, _ = io.Copy(server, client)
		}()
		_, _ = io.Copy(delayedWriter{client, delay}, server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forward(client)
		}
	}()
	return listener.Addr().String()
}

func TestSlowSignerIsAFindingWhileItLasts(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, devnet.Options{HasRemoteSigners: true})
	validator := network.Validators[0]
	var delay atomic.Int64
	config, err := home.ReadConfig(validator.Directory)
	require.NoError(t, err)
	config.RemoteSigner.Address = startDelayProxy(t, validator.SignerAddress, &delay)
	require.NoError(t, home.WriteConfig(validator.Directory, config))
	require.NoError(t, network.StartAll(devnettest.NewContext(t)))
	waitUntilSigning(t, network.Validators...)

	delay.Store(int64(130 * time.Millisecond))
	report := devnettest.WaitForReport(t, validator, "it reports the delay", func(r *monitor.Report) bool {
		return hasFinding(r, "signing_slow") && r.Verdict.Margin != ""
	})
	require.Equal(t, monitor.StateDegraded, report.Verdict.State)
	require.Contains(t, report.Verdict.Margin, "slows every block")

	delay.Store(0)
	devnettest.WaitForReport(t, validator, "the finding ends", func(r *monitor.Report) bool {
		return r.Signing && !hasFinding(r, "signing_slow")
	})
}

func TestValidatorVotesOnceItsSignerHasTheKeyThatTheValidatorSetNames(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, devnet.Options{HasRemoteSigners: true})
	validator := network.Validators[0]
	keyPath := filepath.Join(validator.Signer.Directory, home.ConsensusKeyPath)
	require.NoError(t, os.Rename(keyPath, keyPath+".right"))
	runCommand(t, "keys", "generate", keyPath)
	for _, member := range network.Validators {
		require.NoError(t, member.Start())
	}
	waitUntilSigning(t, network.Validators[1:]...)
	devnettest.WaitForReport(t, validator, "it does not sign", func(r *monitor.Report) bool { return !r.Signing })
	processID := validator.GetPID()

	require.NoError(t, validator.Signer.Stop())
	require.NoError(t, os.Rename(keyPath+".right", keyPath))
	require.NoError(t, validator.Signer.Start())
	waitUntilSigning(t, validator)
	require.NoError(t, network.Validators[3].Kill())
	devnettest.StartLoad(t, network, 1).WaitForTransfers(50)
	require.Equal(t, processID, validator.GetPID())
}
