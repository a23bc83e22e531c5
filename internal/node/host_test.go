package node_test

import (
	"context"
	"crypto"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/node/transport"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/validator/wire"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// setShellPrelude makes the validator's later starts run a shell command first.
func setShellPrelude(t *testing.T, validator *devnet.Validator, prelude string) {
	path := filepath.Join(t.TempDir(), "wickerline")
	script := fmt.Sprintf("#!/bin/sh\n%s\nexec '%s' \"$@\"\n", prelude, devnettest.BuildBinary(t))
	// No child that another test forks may inherit the open file, or running it would fail as busy.
	syscall.ForkLock.RLock()
	err := os.WriteFile(path, []byte(script), 0o755)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	validator.SetBinary(path)
}

// requireSettlementOverTLS submits a transfer on a new connection to validator.
func requireSettlementOverTLS(t *testing.T, network *devnet.Network, validator *devnet.Validator, id string) {
	config := network.GetClientConfig(0)
	config.Endpoints, config.DisableFallback = []string{"https://" + validator.APIAddress}, true
	member, err := client.New(config)
	require.NoError(t, err)
	defer member.Close()
	_, err = member.Submit(devnettest.NewContext(t), buildTransfer(id))
	require.NoError(t, err)
}

func TestConnectionsWithoutAKeyNeitherEndAValidatorNorKeepMembersOut(t *testing.T) {
	t.Parallel()
	const connectionsPerPort, sourceCount = 3000, 24
	// Small segments make the validator open new files during the test.
	network := devnettest.Create(t, devnet.Options{
		ValidatorCount: 2, ConfigOverrides: []string{"api.require_tls = true", "storage.segment_bytes = 4096"},
	})
	target, peer, ctx := network.Validators[0], network.Validators[1], devnettest.NewContext(t)
	setShellPrelude(t, target, "ulimit -n 1024")
	require.NoError(t, network.StartAll(ctx))
	require.NoError(t, peer.Kill())
	for _, address := range []string{target.PeerAddress, target.APIAddress, target.AdminAddress} {
		for index := range connectionsPerPort {
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+index%sourceCount))}}
			connection, err := dialer.DialContext(ctx, "tcp", address)
			require.NoError(t, err)
			defer connection.Close()
			if index%2 == 0 {
				_, _ = connection.Write([]byte{0x16}) // The start of a TLS record. It may be evicted already.
			}
		}
	}
	require.NoError(t, network.StartAll(ctx))
	for index := range 10 {
		requireSettlementOverTLS(t, network, target, fmt.Sprint("during-flood-", index))
	}
	require.NotContains(t, readLog(t, target), "too many open files")
}

func TestARequestBodyThatNeverEndsLosesItsConnection(t *testing.T) {
	t.Parallel()
	validator := devnettest.Start(t, devnet.Options{ValidatorCount: 1}).Validators[0]
	var connections []net.Conn
	for _, address := range []string{validator.AdminAddress, validator.APIAddress} {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer connection.Close()
		// The host name is refused, so the handler never reads the body.
		_, err = io.WriteString(connection, "POST / HTTP/1.1\r\nHost: refused.invalid\r\nContent-Length: 1000\r\n\r\n{")
		require.NoError(t, err)
		connections = append(connections, connection)
	}
	for _, connection := range connections {
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(devnettest.Timeout)))
		_, err := io.ReadAll(connection)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
}

func TestAMemberThatFloodsProbesIsSlowedDownAndNamed(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, devnet.Options{})
	f, target, faulty := newForger(t, network), network.Validators[0], network.Members[3]
	for _, validator := range network.Validators[:3] {
		require.NoError(t, validator.Start())
	}
	mesh, err := transport.Listen(transport.Config{
		ListenAddress: faulty.PeerAddress, ChainID: network.ChainID, Name: faulty.Name,
		Keys: []crypto.Signer{credential.ConvertKey(f.keys[3])}, BootNonce: 1,
		Handler: silentHandler{},
	})
	require.NoError(t, err)
	defer mesh.Close()
	mesh.SetPeers(f.epoch)
	ctx, stopFlood := context.WithCancel(devnettest.NewContext(t))
	defer stopFlood()
	go func() {
		frame := wire.EncodeFrame(0, slices.Repeat([]wire.Message{&wire.Probe{RequestID: 1}}, wire.MaxFrameMessages)...)
		for ticks := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-ticks {
			for range 100 {
				mesh.Send(target.Name, transport.LaneBulk, frame)
			}
		}
	}()
	require.Eventually(t, func() bool {
		report, err := monitor.FetchReport(ctx, target.AdminAddress)
		return err == nil && slices.Equal(report.RateLimitedPeers, []string{faulty.Name})
	}, devnettest.Timeout, pollInterval)
	// Each commit needs the target's votes.
	for index := range 10 {
		_, err := newDirectClient(t, network, target).Submit(ctx, buildTransfer(fmt.Sprint("during-flood-", index)))
		require.NoError(t, err)
	}
}

func TestAValidatorSurvivesSIGHUPAndAClosedOrUnreadStandardError(t *testing.T) {
	for _, isClosed := range []bool{true, false} {
		t.Run(fmt.Sprint("isClosed=", isClosed), func(t *testing.T) {
			t.Parallel()
			network := devnettest.Create(
				t,
				devnet.Options{ValidatorCount: 1, ConfigOverrides: []string{"log.votes = true"}},
			)
			validator, ctx := network.Validators[0], devnettest.NewContext(t)
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			if isClosed {
				require.NoError(t, reader.Close())
			} else {
				go func() { _, _ = writer.Write(make([]byte, 1<<20)) }() // Fills the pipe.
			}
			command := exec.CommandContext(ctx, devnettest.BuildBinary(t), "node", "--home", validator.Directory)
			command.Stderr = writer
			require.NoError(t, command.Start())
			for _, id := range []string{"before-hangup", "after-hangup"} {
				_, err = newDirectClient(t, network, validator).Submit(ctx, buildTransfer(id))
				require.NoError(t, err)
				require.NoError(t, command.Process.Signal(syscall.SIGHUP))
			}
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.NoError(t, command.Wait())
		})
	}
}

func TestAValidatorThatFailsExitsAlthoughItsStandardErrorIsNotRead(t *testing.T) {
	t.Parallel()
	validator := devnettest.Create(t, devnet.Options{ValidatorCount: 1}).Validators[0]
	occupied, err := net.Listen("tcp", validator.AdminAddress)
	require.NoError(t, err)
	defer occupied.Close()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
	_, err = writer.Write(make([]byte, 1<<20))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the pipe is full")
	writer.Fd() // The child's writes block.
	binary := devnettest.BuildBinary(t)
	command := exec.CommandContext(devnettest.NewContext(t), binary, "node", "--home", validator.Directory)
	command.Stderr = writer
	require.EqualError(t, command.Run(), "exit status 1")
}

func TestAWaitingSubmitIsAnsweredBeforeAGracefulStopInAStallEnds(t *testing.T) {
	t.Parallel()
	network, ctx := devnettest.Start(t, devnet.Options{}), devnettest.NewContext(t)
	target := network.Validators[0]
	require.NoError(t, network.Validators[2].Pause())
	require.NoError(t, network.Validators[3].Pause())
	key := network.GetClientConfig(0).Key
	batch, err := ledgertest.SignLatestBatch(network.ChainID, target.Name, key, time.Now().Add(time.Hour).UnixMilli(),
		[]chain.Operation{buildTransfer("in-a-stall")})
	require.NoError(t, err)
	service := apiv1.NewSettlementServiceClient(http.DefaultClient, "http://"+target.APIAddress)
	states := make(chan apiv1.State)
	go func() {
		response, _ := service.Submit(ctx, &apiv1.SubmitRequest{Batch: batch.Encoded, WaitMs: 60_000})
		states <- response.GetState()
	}()
	require.Eventually(t, func() bool {
		report, err := monitor.FetchReport(ctx, target.AdminAddress)
		return err == nil && report.MempoolBytes > 0
	}, devnettest.Timeout, pollInterval)

	require.NoError(t, syscall.Kill(target.GetPID(), syscall.SIGTERM))
	require.Equal(t, apiv1.State_STATE_PENDING, <-states)
	// The API closes its listener at once when the replica has stopped.
	_, err = service.GetNodeStatus(ctx, new(apiv1.GetNodeStatusRequest))
	require.NoError(t, err)
}

func TestValidatorsInFIPSModeWorkWithEachOtherAndWithOthers(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(
		t,
		devnet.Options{ValidatorCount: 3, ConfigOverrides: []string{"api.require_tls = true"}},
	)
	setShellPrelude(t, network.Validators[0], "export GODEBUG=fips140=on")
	setShellPrelude(t, network.Validators[1], "export GODEBUG=fips140=on")
	require.NoError(t, network.StartAll(devnettest.NewContext(t)))
	requireSettlementOverTLS(t, network, network.Validators[0], "fips")
}

func TestTheCongestionControlInEffectIsLoggedAndExported(t *testing.T) {
	t.Parallel()
	if transport.GetCongestionControl().Consensus == "" {
		t.Skip("the system has no selectable congestion control")
	}
	validator := devnettest.Start(t, devnet.Options{ValidatorCount: 1}).Validators[0]
	response, err := http.Get("http://" + validator.AdminAddress + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	var metrics strings.Builder
	_, err = io.Copy(&metrics, response.Body)
	require.NoError(t, err)
	require.Contains(t, metrics.String(), `wickerline_congestion_control{algorithm="reno",lane="consensus"} 1`)
	require.Regexp(t, `wickerline_congestion_control{algorithm="(bbr|cubic|reno)",lane="bulk"} 1`, metrics.String())
	require.Contains(t, readLog(t, validator), `"consensus_congestion_control":"reno"`)
}
