package operator_test

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	// keeperIndex is the firm that follows the runbooks. buildFork leaves it on the earlier branch.
	keeperIndex = 2
	// participantIndex is sponsored by the first firm, until the keeper takes over.
	participantIndex = 4
)

// historyCluster has a short retention. Its only archive is stopped during a runbook, so that it hides no loss.
type historyCluster struct {
	*cluster
	keeper, archive *devnet.Validator
	peers           []*devnet.Validator
	dataDirectory   string
}

// startPayments makes the keeper and the participant pay each other. A payment may fail while validators are stopped.
func (c *historyCluster) startPayments() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var payers sync.WaitGroup
	for _, pair := range [][2]int{{keeperIndex, participantIndex}, {participantIndex, keeperIndex}} {
		payer, err := client.New(c.GetClientConfig(pair[0]))
		require.NoError(c.t, err)
		payers.Go(func() {
			defer payer.Close()
			for amount := int64(1); ctx.Err() == nil; amount++ {
				_, _ = payer.Submit(ctx, client.NewTransfer(
					devnet.GetFirmName(pair[0])+"/EUR", devnet.GetFirmName(pair[1])+"/EUR", amount, "EUR"))
				time.Sleep(pollInterval)
			}
		})
	}
	stop = func() {
		cancel()
		payers.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

func (c *historyCluster) editStorage(node *devnet.Validator, edit func(*home.StorageConfig)) {
	config, err := home.ReadConfig(node.Directory)
	require.NoError(c.t, err)
	edit(&config.Storage)
	require.NoError(c.t, home.WriteConfig(node.Directory, config))
}

// setPeerRetention restarts the keeper's peers. A long retention makes a runbook's result independent of its duration.
func (c *historyCluster) setPeerRetention(retention time.Duration) {
	for _, peer := range c.peers {
		c.editStorage(peer, func(storage *home.StorageConfig) { storage.BlockRetention.Duration = retention })
		require.NoError(c.t, peer.Stop())
		require.NoError(c.t, peer.Start())
		c.waitUntilVoting(peer)
	}
}

func (c *historyCluster) getHeight() uint64 {
	return c.waitForReport(c.peers[0], "is ready", func(r *monitor.Report) bool { return r.Ready }).Height
}

// getFirstHeight returns the height of the first block that node stores, or 0 if it does not answer.
func (c *historyCluster) getFirstHeight(node *devnet.Validator) uint64 {
	service := apiv1.NewSettlementServiceClient(http.DefaultClient, "http://"+node.APIAddress)
	status, _ := service.GetNodeStatus(c.t.Context(), &apiv1.GetNodeStatusRequest{})
	return status.GetBaseHeight()
}

func (c *historyCluster) waitUntilPruned(height uint64, validators ...*devnet.Validator) {
	for _, validator := range validators {
		waitUntil(c.t, validator.Name+" has pruned", func() bool { return c.getFirstHeight(validator) > height })
	}
}

func (c *historyCluster) waitForCompleteHistory(runbook string) {
	c.t.Helper()
	c.waitUntilVoting(c.keeper)
	c.waitForReport(c.keeper, "has no gap after: "+runbook, func(r *monitor.Report) bool {
		return len(r.History.Gaps)+len(r.History.ParticipantGaps)+r.History.DamagedSegments == 0
	})
}

// replaceData stops the keeper, renames its data directory to oldPath, and starts it on what prepare has put there.
func (c *historyCluster) replaceData(oldPath string, prepare func() error) {
	require.NoError(c.t, c.keeper.Stop())
	require.NoError(c.t, os.Rename(c.dataDirectory, oldPath))
	require.NoError(c.t, os.Mkdir(c.dataDirectory, 0o700))
	require.NoError(c.t, prepare())
	require.NoError(c.t, c.keeper.Start())
}

// copySegments copies the segments below directory that destination lacks, from a validator that may be running.
func copySegments(t testing.TB, source, destination, directory string) error {
	for _, pattern := range []string{"*/*.segment", "participants/*/*/*.segment"} {
		paths, err := filepath.Glob(filepath.Join(source, directory, pattern))
		require.NoError(t, err)
		for _, path := range paths {
			copied := destination + strings.TrimPrefix(path, source)
			require.NoError(t, os.MkdirAll(filepath.Dir(copied), 0o700))
			if err := os.Link(path, copied); err != nil && !os.IsExist(err) {
				return err
			}
		}
	}
	return nil
}

func (c *historyCluster) followDataRunbooks(staleHistory string, staleHeight uint64) {
	t, renamed := c.t, c.dataDirectory+".old"
	for _, runbook := range []struct {
		name    string
		prepare func() error
	}{{"a restore", c.keeper.Restore}, {"a divergence", func() error { return nil }}} {
		c.replaceData(renamed, runbook.prepare)
		c.waitForCompleteHistory(runbook.name)
		require.NoError(t, os.Rename(renamed, filepath.Join(t.TempDir(), "removed")))
	}

	otherMachine := filepath.Join(t.TempDir(), "data")
	c.replaceData(otherMachine, func() error { return nil })
	c.waitUntilVoting(c.keeper)
	c.waitForFinding(c.keeper, "history_gap")
	require.NoError(t, copySegments(t, otherMachine, c.dataDirectory, firmhistory.Directory))
	c.waitForCompleteHistory("a standby's takeover")

	c.waitUntilPruned(staleHeight+300, c.keeper) // The backfill of the retention fetches up to 256 further blocks.
	c.replaceData(filepath.Join(t.TempDir(), "data"), func() error {
		return copySegments(t, staleHistory, c.dataDirectory, firmhistory.Directory)
	})
	c.waitForCompleteHistory("a move, or a lost disk")

	// A start checks the newest segment first. A running check would end later the longer this test has run.
	require.NoError(t, c.keeper.Stop())
	paths, err := filepath.Glob(filepath.Join(c.dataDirectory, firmhistory.Directory, "*", "*.segment"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[len(paths)-1], 100))
	require.NoError(t, c.keeper.Start())
	c.waitForReport(c.keeper, "has rebuilt a segment", func(r *monitor.Report) bool {
		return r.History.RepairedSegments > 0
	})
	c.waitForCompleteHistory("damaged data")
}

// followForkRunbook orphans the branch of the keeper and of the archive.
func (c *historyCluster) followForkRunbook() {
	reports := c.buildFork(func(isEarlier bool) {
		if isEarlier {
			height := c.getHeight()
			c.waitForReport(c.archive, "follows", func(r *monitor.Report) bool { return r.Height >= height })
		}
	})
	c.applyToEach(stopValidator, c.Validators...)
	forkHeight := reports[keeperIndex].Fork.Height
	getLastHeight := func(validator *devnet.Validator) uint64 {
		validatorHome, err := home.Load(validator.Directory)
		require.NoError(c.t, err)
		genesis, err := operator.BuildRestartGenesis(validatorHome, forkHeight)
		require.NoError(c.t, err)
		return genesis.Restarts[0].GetLastKeptBlock().Height
	}
	kept := slices.MaxFunc(c.peers, func(a, b *devnet.Validator) int {
		return cmp.Compare(getLastHeight(a), getLastHeight(b))
	})
	applyRestart := c.prepareRestart(kept, forkHeight)
	c.applyToEach(applyRestart, slices.Concat(c.Validators, c.ObserverNodes)...)
	restarted, err := home.Load(c.archive.Directory)
	require.NoError(c.t, err)
	require.NoError(c.t, home.WriteGenesis(c.GetGenesisPath()+".next", restarted.Genesis))
	require.NoError(c.t, os.Rename(c.GetGenesisPath()+".next", c.GetGenesisPath()))
	caches, err := filepath.Glob(filepath.Join(filepath.Dir(c.GetGenesisPath()), "*", "client-cache.json"))
	require.NoError(c.t, err)
	for _, path := range caches {
		require.NoError(c.t, os.Remove(path))
	}
	for _, peer := range c.peers { // They have backfilled their long retention from the archive.
		require.NoError(c.t, os.RemoveAll(filepath.Join(peer.Directory, "data", "blocks", "restored")))
	}
	c.applyToEach(startValidator, c.Validators...)
	c.waitForCompleteHistory("a fork")
}

func (c *historyCluster) startArchive() {
	require.NoError(c.t, c.archive.Start())
	height := c.getHeight()
	c.waitForReport(c.archive, "has every block", func(r *monitor.Report) bool {
		return r.Ready && r.Height >= height && c.getFirstHeight(c.archive) == 1 && len(r.Repair.ArchiveGaps) == 0
	})
}

// readStatement returns the statement of member until end from a new index, whose only endpoint is source.
func (c *historyCluster) readStatement(member *devnet.Member, source *devnet.Validator, end time.Time) string {
	return runCommand(c.t, "statement", member.Name+"/EUR", "--profile", member.GetProfilePath(),
		"--index", filepath.Join(c.t.TempDir(), "index"), "--endpoint", source.APIAddress,
		"--to", end.UTC().Format(time.RFC3339))
}

func TestIndexAfterEveryRunbookEqualsTheIndexOfAnArchive(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.IDRetentionMs = 10_000
	network := devnettest.Create(t, devnet.Options{
		ParticipantCount: 1, ObserversPerSite: 1, Parameters: parameters, ConfigOverrides: []string{
			"storage.segment_bytes = 4096", "storage.checkpoint_blocks = 8", `consensus.block_pace = "20ms"`,
		},
	})
	c := &historyCluster{
		cluster: &cluster{Network: network, t: t}, keeper: network.Validators[keeperIndex], archive: network.ObserverNodes[0],
		peers: slices.Delete(slices.Clone(network.Validators), keeperIndex, keeperIndex+1),
	}
	c.dataDirectory = filepath.Join(c.keeper.Directory, "data")
	participant := c.Participants[0]
	c.editStorage(c.archive, func(storage *home.StorageConfig) { storage.Archive = true })
	for _, node := range slices.Concat(c.Validators, c.ObserverNodes) {
		copyGenesis(t, node)
	}
	require.NoError(t, c.StartAll(devnettest.NewContext(t)))
	stopPayments := c.startPayments()
	c.waitUntilVoting(c.keeper)
	require.NoError(t, c.keeper.CreateBackup())
	c.waitUntilPruned(c.getHeight()+50, c.Validators...)
	require.NoError(t, c.archive.Stop())
	c.setPeerRetention(time.Hour)

	require.NoError(t, copySegments(t, filepath.Join(c.peers[0].Directory, "data"), c.dataDirectory,
		filepath.Join(firmhistory.Directory, "participants", participant.Name)))
	c.applyChange(c.signByAll(c.proposeChange(governance.SetSponsor, participant.Name, c.keeper.Name)))
	c.waitForCompleteHistory("a change of sponsor")
	staleHistory, staleHeight := t.TempDir(), c.getHeight()
	require.NoError(t, copySegments(t, c.dataDirectory, staleHistory, firmhistory.Directory))
	c.followDataRunbooks(staleHistory, staleHeight)

	key := strings.TrimSpace(runCommand(t, "keys", "show", participant.GetPaymentKeyPath()))
	c.applyChange(c.signByAll(c.proposeChange(governance.RemoveParticipant, participant.Name,
		governance.AppointAdministrator, participant.Name, key), participant.GetPaymentKeyPath()))
	c.startArchive()
	stopPayments()
	c.followForkRunbook()
	c.startArchive()

	runCommand(t, "transfer", participant.Name+"/EUR", c.keeper.Name+"/EUR", "12345.67", "EUR",
		"--profile", participant.GetProfilePath())
	lastHeight, end := c.getHeight(), time.Now().Add(2*time.Second)
	c.setPeerRetention(0)
	c.waitUntilPruned(lastHeight, c.Validators...)
	for _, member := range []*devnet.Member{c.keeper.Member, participant} {
		expected := c.readStatement(member, c.archive, end)
		require.Contains(t, expected, "12345.67")
		require.Equal(t, expected, c.readStatement(member, c.keeper, end), member.Name)
	}
	require.NoError(t, c.keeper.Stop())
	require.NotContains(t, runCommand(t, "data", "verify", "--home", c.keeper.Directory), "lacks")
}
