package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// writeSignedChange returns the file of a change that the keys at keyPaths have signed.
func writeSignedChange(t *testing.T, network *devnet.Network, keyPaths []string, proposal ...string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "change.json")
	requireCommand(t, append([]string{"governance", "propose", "--genesis", network.GetGenesisPath(), "--output", path},
		proposal...)...)
	for _, keyPath := range keyPaths {
		requireCommand(t, "governance", "sign", path, "--key", keyPath)
	}
	return path
}

// applyVote has every firm, and the keys at keyPaths, sign actions.
func applyVote(t *testing.T, network *devnet.Network, keyPaths []string, actions ...string) {
	t.Helper()
	for _, member := range network.Members {
		keyPaths = append(keyPaths, filepath.Join(member.Directory, home.ConsensusKeyPath))
	}
	path := writeSignedChange(t, network, keyPaths, actions...)
	requireOutcome(t, "settled", 0, network.Members[0].GetProfilePath(), "governance", "submit", path)
}

// waitUntilPruned loads the network until no validator has the block at height.
func waitUntilPruned(t *testing.T, network *devnet.Network, height uint64) {
	c := devnettest.NewClient(t, network, 0)
	require.Eventually(t, func() bool {
		var transfers sync.WaitGroup
		for range 200 {
			transfers.Add(1)
			assert.NoError(t, c.SubmitAsync(client.NewTransfer("firm-000/JPY", "firm-001/JPY", 1, "JPY"),
				func(*client.Receipt, error) { transfers.Done() }))
		}
		transfers.Wait()
		_, err := c.GetCommit(t.Context(), height)
		return errors.Is(err, client.ErrPruned)
	}, 2*time.Minute, time.Millisecond)
}

func TestParticipantThatJoinsAPrunedChainGetsItsHistoryFromItsSponsor(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.IDRetentionMs = shortRetention.Milliseconds()
	network := devnettest.Start(t, devnet.Options{
		ValidatorCount: 2, Parameters: parameters,
		ConfigOverrides: []string{"storage.segment_bytes = 4096", "storage.checkpoint_blocks = 20",
			"api.require_tls = true"},
	})
	waitUntilPruned(t, network, 1)

	directory := t.TempDir()
	keyPath, descriptorPath := filepath.Join(directory, "payment.key"), filepath.Join(directory, "descriptor.json")
	requireCommand(t, "init", "participant", "corner", "--sponsor", "firm-001", "--payment-key", keyPath,
		"--output", descriptorPath)
	applyVote(t, network, []string{keyPath}, "admit_participant", descriptorPath,
		"set_quota", "corner", "volume_per_second", "16384")
	removal := writeSignedChange(t, network, nil, "remove_firm", "firm-001")
	_, err := devnettest.RunCommand(t, "governance", "check", removal, "--home", network.Members[1].Directory)
	require.ErrorContains(t, err, "no validator keeps the history of corner")
	profile := filepath.Join(directory, "client.toml")
	require.NoError(t, os.WriteFile(profile, fmt.Appendf(nil,
		"version = 1\ngenesis_file = %q\nendpoints = [%q]\nsigner = 'corner'\nkey_file = %q\n",
		network.GetGenesisPath(), "https://"+network.Members[0].APIAddress, keyPath), 0o600))
	requireOutcome(t, "settled", 0, profile, "account", "open", "corner/EUR", "EUR")
	requireOutcome(t, "settled", 0, network.Members[0].GetProfilePath(), "transfer", "firm-000/EUR", "corner/EUR", "50",
		"EUR")
	buildPayment := func(id string) []string {
		return appendPresentTime("transfer", "corner/EUR", "firm-000/EUR", "10", "EUR", "--id", id, "--memo", "Rent")
	}
	requireOutcome(t, "settled", 0, profile, buildPayment("invoice-1")...)
	commit, err := devnettest.NewClient(t, network, 0).GetCommit(t.Context(), 0)
	require.NoError(t, err)
	waitUntilPruned(t, network, commit.Header.Height)

	require.NoError(t, os.RemoveAll(filepath.Join(directory, "corner"+firmindex.Extension)))
	requireCommandError(t, `id "invoice-1" belongs to the transfer`, profile, buildPayment("invoice-1")...)
	requireOutcome(t, "settled", 0, profile, buildPayment("invoice-2")...)
	requireBalance(t, "30.00", profile, "corner/EUR")
}

func TestGenesisDividesItsDiskBudgetAmongTheMembers(t *testing.T) {
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	requireCommand(t, "init", "firm", "acme", "--home", getPath("acme"), "--site", "eu", "--peer-address", "acme:7400",
		"--payment-key", getPath("acme.key"))
	requireCommand(t, "init", "participant", "corner", "--sponsor", "acme", "--payment-key", getPath("corner.key"),
		"--output", getPath("corner.json"))
	create := []string{
		"genesis", "create", "--name", "test", "--currency", "EUR:2", "--output", getPath("genesis.json"),
		getPath("acme/descriptor.json"), getPath("corner.json"), "--disk-budget", "2000000000000",
	}
	_, err := devnettest.RunCommand(t, append(create, "--quota", "acme:volume_per_second=3000000")...)
	require.ErrorContains(t, err, "the quota disk_budget is 2000000000000")
	requireCommand(t, append(create, "--quota", "acme:volume_per_second=2000000")...)
	require.Contains(t, requireCommand(t, "genesis", "check", getPath("genesis.json"), getPath("corner.json")),
		"corner, sponsored by acme")

	genesis, err := home.ReadGenesis(getPath("genesis.json"))
	require.NoError(t, err)
	state := governance.NewState(genesis)
	spareBytes := state.GetDiskBudget() - state.SumVolumes()
	require.InEpsilon(t, 4*8*86_400*genesis.Quotas[len(genesis.Quotas)-1].Value, spareBytes, 0.01,
		"four more members fit")
}
