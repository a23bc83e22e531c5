package statesync_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// cluster is four validator processes under a light load of transfers.
type cluster struct {
	*devnet.Network
	t   *testing.T
	ctx context.Context
}

func startCluster(t *testing.T, retention time.Duration, configOverrides ...string) *cluster {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.IDRetentionMs = retention.Milliseconds()
	network := devnettest.Start(t, devnet.Options{Parameters: parameters, ConfigOverrides: configOverrides})
	return &cluster{network, t, devnettest.NewContext(t)}
}

// connectTo returns a client of the first firm that uses only the validator with index.
func (c *cluster) connectTo(index int) *client.Client {
	config := c.GetClientConfig(0)
	config.Endpoints, config.DisableFallback = []string{c.Members[index].APIAddress}, true
	connected, err := client.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(connected.Close)
	return connected
}

func buildTransfer(amount int64) client.Operation {
	return client.NewTransfer("firm-000/EUR", "firm-001/EUR", amount, "EUR")
}

// transferUntil settles transfers through the first validator until isDone.
func (c *cluster) transferUntil(isDone func(*client.Receipt) bool) {
	sender := c.connectTo(0)
	for {
		receipt, err := sender.Submit(c.ctx, buildTransfer(1))
		require.NoError(c.t, err)
		if isDone(receipt) {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *cluster) countLogLines(index int, text string) int {
	log, err := os.ReadFile(c.Validators[index].GetLogPath())
	require.NoError(c.t, err)
	return strings.Count(string(log), text)
}

// requireVoting shows that the last validator votes: without the third, no quorum lacks it.
func (c *cluster) requireVoting() {
	observer := c.connectTo(3)
	c.transferUntil(func(*client.Receipt) bool {
		status, err := observer.GetNodeStatus(c.ctx)
		return err == nil && status.GetSigning()
	})
	require.NoError(c.t, c.Validators[2].Stop())
	receipt, err := observer.Submit(c.ctx, buildTransfer(1))
	require.NoError(c.t, err)
	require.True(c.t, receipt.Result.IsApplied())
}

func TestWipedValidatorJoinsAfterItsBlocksArePruned(t *testing.T) {
	c := startCluster(t, 2*time.Second, "storage.segment_bytes = 16384", "storage.checkpoint_blocks = 20")
	require.NoError(t, c.Validators[3].Kill())
	require.NoError(t, c.Validators[3].Wipe())
	peers := []*client.Client{c.connectTo(0), c.connectTo(1), c.connectTo(2)}
	c.transferUntil(func(*client.Receipt) bool {
		if _, err := peers[0].GetBlock(c.ctx, 1); err != nil {
			require.ErrorContains(t, err, "pruned")
			peers = peers[1:]
		}
		return len(peers) == 0
	})
	require.NoError(t, c.Validators[3].Start())
	c.requireVoting()
	require.NotZero(t, c.countLogLines(3, "snapshot installed"))
}

func TestRetryAfterSnapshotReturnsTheOriginalOutcome(t *testing.T) {
	c := startCluster(t, time.Hour)
	transfer := buildTransfer(500)
	original, err := c.connectTo(0).Submit(c.ctx, transfer)
	require.NoError(t, err)
	path, home := filepath.Join(t.TempDir(), "state.snapshot"), c.Members[3].Directory
	require.NoError(t, c.Validators[3].Kill())
	c.transferUntil(func(receipt *client.Receipt) bool {
		return receipt.GetPosition().Height > original.GetPosition().Height+10
	})

	output, err := devnettest.RunCommand(t, "snapshot", "export", "--home", c.Members[0].Directory, path)
	require.NoError(t, err)
	require.Contains(t, output, "Exported the snapshot of height")
	for _, step := range []struct {
		arguments     []string
		expectedError string
	}{
		{[]string{"export", "--home", c.Members[0].Directory, path}, "already exists"},
		{[]string{"export", "--home", home, path + "2"}, "no validator answers"},
		{[]string{"import", "--home", c.Members[0].Directory, path}, "in use"},
		{[]string{"verify", "--home", home, c.GetGenesisPath()}, "not a snapshot"},
		{[]string{"verify", "--home", home, path}, ""},
		{[]string{"import", "--home", home, path}, ""},
		{[]string{"import", "--home", home, path}, "not newer"},
	} {
		if _, err := devnettest.RunCommand(t,
			append([]string{"snapshot"}, step.arguments...)...); step.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, step.expectedError)
		}
	}
	require.NoError(t, c.Validators[3].Start())
	c.requireVoting()

	restored := c.connectTo(3)
	repeat, err := restored.Submit(c.ctx, transfer)
	require.NoError(t, err)
	expected := chain.Result{
		Outcome: chain.OutcomeSettled, Original: original.GetPosition(), OriginalOutcome: chain.OutcomeSettled,
		OriginalKind: chain.KindTransfer,
	}
	require.Equal(t, expected, repeat.Result)
	transfer.Amount++
	conflict, err := restored.Submit(c.ctx, transfer)
	require.NoError(t, err)
	require.Equal(t, chain.OutcomeConflict, conflict.Result.Outcome)
}

// findSealedIDSegment returns the path of the oldest sealed ID segment in the checkpoint of validator, or "".
func (c *cluster) findSealedIDSegment(validator *devnet.Validator) string {
	directory, err := validator.GetDataDirectory()
	require.NoError(c.t, err)
	checkpoint, err := os.ReadFile(filepath.Join(directory, "ledger", "checkpoint"))
	if os.IsNotExist(err) {
		return ""
	}
	require.NoError(c.t, err)
	manifest, err := codec.Decode(checkpoint[:len(checkpoint)-sha256.Size], ledger.ReadStateManifest)
	require.NoError(c.t, err)
	if part := manifest.ListParts()[0]; part.IsFinal {
		return filepath.Join(directory, "ledger", "parts", part.Digest.String())
	}
	return ""
}

func TestExportWaitsForTheRepairOfADamagedIDSegment(t *testing.T) {
	c := startCluster(t, 4*time.Minute, "storage.checkpoint_blocks = 20")
	var segmentPath string
	c.transferUntil(func(*client.Receipt) bool {
		segmentPath = c.findSealedIDSegment(c.Validators[0])
		return segmentPath != ""
	})
	intact, err := os.ReadFile(segmentPath)
	require.NoError(t, err)
	file, err := os.OpenFile(segmentPath, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.Write([]byte{^intact[0]})
	require.NoError(t, errors.Join(err, file.Close()))

	path, home := filepath.Join(t.TempDir(), "state.snapshot"), c.Members[0].Directory
	for _, command := range []string{"export", "verify"} {
		_, err = devnettest.RunCommand(t, "snapshot", command, "--home", home, path)
		require.NoError(t, err, command)
	}
	repaired, err := os.ReadFile(segmentPath)
	require.NoError(t, err)
	require.Equal(t, intact, repaired)
}
