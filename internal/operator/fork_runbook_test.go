package operator_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// listProcesses returns validators, followed by their remote signers.
func listProcesses(validators ...*devnet.Validator) []*devnet.Validator {
	processes := slices.Clone(validators)
	for _, validator := range validators {
		if validator.Signer != nil {
			processes = append(processes, validator.Signer)
		}
	}
	return processes
}

// buildFork rolls validators 0 and 1 back. They commit an earlier branch with validator 2 and a later one with validator
// 3, and useBranch runs on each. It returns the reports of the four once they have found the first difference.
func (c *cluster) buildFork(useBranch func(isEarlier bool)) (reports []*monitor.Report) {
	c.waitUntilVoting(c.Validators...)
	c.applyToEach(killValidator, c.Validators[2:]...)
	rolledBack, images := listProcesses(c.Validators[:2]...), map[*devnet.Validator]homeImage{}
	c.applyToEach((*devnet.Validator).Pause, rolledBack...)
	for _, process := range rolledBack {
		images[process] = readHome(c.t, process)
	}
	c.applyToEach((*devnet.Validator).Resume, rolledBack...)
	for _, witness := range c.Validators[2:] {
		isEarlier := witness == c.Validators[2]
		quorum := []*devnet.Validator{c.Validators[0], c.Validators[1], witness}
		c.applyToEach(startValidator, quorum...)
		c.waitUntilVoting(quorum...)
		useBranch(isEarlier)
		if isEarlier {
			c.applyToEach(killValidator, slices.Concat(listProcesses(quorum...), c.ObserverNodes)...)
			for process, image := range images {
				restoreHome(c.t, process, image, true)
			}
		}
	}
	require.NoError(c.t, c.Validators[2].Start())
	for _, validator := range c.Validators {
		reports = append(reports, c.waitForReport(validator, "has searched", func(r *monitor.Report) bool {
			return r.Fork != nil && r.Fork.IsFirstDifference
		}))
	}
	return reports
}

// The observer and validator 2 are on the abandoned branch, and every process has its own genesis file.
func TestRunbookForkWithSignersObserverAndClients(t *testing.T) {
	t.Parallel()
	c := &cluster{Network: devnettest.Create(t, devnet.Options{HasRemoteSigners: true, ObserversPerSite: 1}), t: t}
	nodes, observer := slices.Concat(c.Validators, c.ObserverNodes), c.ObserverNodes[0]
	for _, node := range nodes {
		copyGenesis(t, node)
	}
	require.NoError(t, c.StartAll(devnettest.NewContext(t)))
	directory, createdAt := t.TempDir(), time.Now().Format(time.RFC3339)
	profilePath := c.Validators[0].GetProfilePath()
	profile, err := client.ReadProfile(profilePath)
	require.NoError(t, err)
	pay := func(id, amount string) string {
		return runCommand(t, "transfer", "firm-000/EUR", "firm-001/EUR", amount, "EUR", "--id", id,
			"--created-at", createdAt, "--profile", profilePath, "--receipt", filepath.Join(directory, id))
	}
	indexPath := filepath.Join(directory, "index")
	positions := []string{"positions", "--profile", profilePath, "--index", indexPath}
	reports := c.buildFork(func(isEarlier bool) {
		if !isEarlier {
			require.NoError(t, os.RemoveAll(profile.CacheFile)) // The client would notice the fork.
			pay("kept", "1")
			return
		}
		pay("abandoned", "20")
		require.Contains(t, runCommand(t, positions...), "-20.00")
		height := c.waitForReport(c.Validators[0], "runs", func(*monitor.Report) bool { return true }).Height
		c.waitForReport(observer, "follows", func(r *monitor.Report) bool { return r.Height >= height })
	})

	// Steps 2 to 4, except for the signer of validator 3.
	c.applyToEach(stopValidator, listProcesses(c.Validators...)...)
	keptIndex := 0
	for _, index := range []int{1, 3} {
		if reports[index].Height > reports[keptIndex].Height {
			keptIndex = index
		}
	}
	applyRestart := c.prepareRestart(c.Validators[keptIndex], reports[0].Fork.Height)
	lateSigner := c.Validators[3].Signer
	c.applyToEach(applyRestart, slices.Concat(listProcesses(c.Validators[:3]...), nodes[3:])...)
	c.applyToEach(startValidator, nodes...)
	c.waitUntilVoting(c.Validators[:3]...)
	c.waitForReport(observer, "is ready", func(r *monitor.Report) bool { return r.Ready })

	waitUntil(t, "the validator names the remedy", func() bool {
		log, err := os.ReadFile(c.Validators[3].GetLogPath())
		return err == nil && bytes.Contains(log, []byte("fork apply"))
	})
	require.ErrorContains(t, applyRestart(lateSigner), "must be stopped")
	for _, action := range []func(*devnet.Validator) error{stopValidator, applyRestart, applyRestart, startValidator} {
		require.NoError(t, action(lateSigner))
	}
	c.waitUntilVoting(c.Validators[3])

	// Step 5. A client that has not followed it gets no answer.
	_, err = devnettest.RunCommand(t, "account", "show", "firm-000/EUR", "--profile", profilePath, "--timeout", "2s")
	require.ErrorContains(t, err, "restart record")
	restarted, err := home.Load(observer.Directory)
	require.NoError(t, err)
	require.NoError(t, os.Rename(restarted.Config.GenesisFile, c.GetGenesisPath()))
	require.NoError(t, os.RemoveAll(profile.CacheFile))
	runCommand(t, "receipt", "verify", filepath.Join(directory, "kept"), "--profile", profilePath)
	_, err = devnettest.RunCommand(t, "receipt", "verify", filepath.Join(directory, "abandoned"), "--profile", profilePath)
	require.ErrorContains(t, err, "signature")
	_, err = devnettest.RunCommand(t, "watch", "--profile", profilePath, "--after", fmt.Sprint(reports[0].Fork.Height))
	require.ErrorContains(t, err, "block_hash")

	_, err = devnettest.RunCommand(t, append(positions, "--offline")...)
	require.ErrorContains(t, err, "rename the index")
	require.NoError(t, os.Rename(indexPath, indexPath+".abandoned"))

	// Step 6 pays each once.
	for id, amount := range map[string]string{"abandoned": "20", "kept": "1"} {
		require.NoError(t, os.Remove(filepath.Join(directory, id)))
		pay(id, amount)
	}
	require.Contains(t, runCommand(t, "account", "show", "firm-000/EUR", "--profile", profilePath), "999979.00")
	require.Contains(t, runCommand(t, positions...), "-21.00")
	require.Contains(t, runCommand(t, append(positions, "--offline")...), "-21.00")
}

func TestKnownIssueOrphanedValidatorsRefuseTheObserverWithTheKeptBlocks(t *testing.T) {
	t.Parallel()
	c := &cluster{Network: devnettest.Create(t, devnet.Options{ObserversPerSite: 1}), t: t}
	nodes, observer, importer := slices.Concat(c.Validators, c.ObserverNodes), c.ObserverNodes[0], c.Validators[0]
	for _, node := range nodes {
		copyGenesis(t, node)
	}
	require.NoError(t, c.StartAll(devnettest.NewContext(t)))
	c.waitForReport(observer, "is ready", func(r *monitor.Report) bool { return r.Ready })
	require.NoError(t, observer.Stop())
	c.waitUntilVoting(c.Validators...)
	// The observer may have had a block that the validators had not yet reported.
	height := c.waitForReport(importer, "runs", func(*monitor.Report) bool { return true }).Height + chain.MaxPipelineDepth
	for _, validator := range c.Validators {
		c.waitForReport(validator, "is above the observer", func(r *monitor.Report) bool { return r.Height > height })
	}
	c.applyToEach(stopValidator, c.Validators...)
	c.applyToEach(c.prepareRestart(observer, 1, "--orphan-descendants"), nodes...)
	c.applyToEach(startValidator, nodes...)
	waitUntil(t, "a validator refuses the observer", func() bool {
		log, err := os.ReadFile(importer.GetLogPath())
		return err == nil && bytes.Contains(log, []byte("nor an observer of this site"))
	})
	report := c.waitForReport(importer, "advises the import", func(r *monitor.Report) bool {
		return strings.Contains(fmt.Sprint(r.Findings), "import its snapshot")
	})
	require.Zero(t, report.Height)

	require.NoError(t, importer.Stop())
	path := filepath.Join(t.TempDir(), "snapshot")
	runCommand(t, "snapshot", "export", "--home", observer.Directory, path)
	runCommand(t, "snapshot", "import", "--home", importer.Directory, path)
	require.NoError(t, importer.Start())
	c.waitUntilVoting(c.Validators...)
}

func TestNetworkWhoseForkRelease030HasResolvedUpgrades(t *testing.T) {
	t.Parallel()
	current, released := devnettest.BuildBinary(t), devnettest.FindReleaseBinary(t, "0.3.0")
	directory := filepath.Join(t.TempDir(), "network")
	_, err := devnettest.RunProgram(t, released, "devnet", "generate", "--directory", directory, "--first-port", "0")
	require.NoError(t, err)
	c := &cluster{Network: devnettest.Open(t, directory, released), t: t}
	c.applyToEach(startValidator, c.Validators...)
	reports := c.buildFork(func(bool) {})
	c.applyToEach(stopValidator, c.Validators...)

	holder := c.Validators[2]
	dataDirectory, err := holder.GetDataDirectory()
	require.NoError(t, err)
	require.NoError(t, os.Rename(dataDirectory, dataDirectory+".abandoned"))
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	highest := max(reports[0].Height, reports[1].Height, reports[2].Height, reports[3].Height)
	for _, validator := range c.Validators {
		_, err := devnettest.RunProgram(t, released, "resolve-fork", "--home", validator.Directory,
			"--keep-height", fmt.Sprint(reports[0].Fork.Height), "--keep-block", reports[0].Fork.LocalBlock.String(),
			"--through-height", fmt.Sprint(highest))
		require.NoError(t, err)
	}
	c.applyToEach(startValidator, c.Validators...)
	c.waitUntilVoting(c.Validators...)

	for _, validator := range c.Validators {
		require.NoError(t, validator.Stop())
		validator.SetBinary(current)
		require.NoError(t, validator.Start())
		c.waitUntilVoting(c.Validators...)
	}
	var actions []string
	version := fmt.Sprint(chain.ProtocolV5)
	for _, validator := range c.Validators {
		actions = append(actions, governance.DeclareProtocol, validator.Name, version)
	}
	isReady := func(r *monitor.Report) bool { return r.Ready }
	activationHeight := c.waitForReport(holder, "is ready", isReady).Height + 60
	actions = append(actions, governance.ActivateProtocol, version, fmt.Sprint(activationHeight))
	c.applyChange(c.signByAll(c.proposeChange(actions...)))
	payee := devnettest.NewClient(t, c.Network, 1)
	for c.waitForReport(holder, "is ready", isReady).Height <= activationHeight {
		devnettest.CommitEmptyAnswer(t, payee, c.Validators[1].Name)
	}
	require.EqualValues(t, chain.ProtocolV5, c.waitForReport(holder, "is ready", isReady).ProtocolVersion)
	runCommand(t, "transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR", "--profile", c.Validators[0].GetProfilePath())

	// The abandoned branch does not start. A node without data or resolution joins.
	require.NoError(t, holder.Stop())
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Rename(dataDirectory+".abandoned", dataDirectory))
	_, err = devnettest.RunCommand(t, "node", "--home", holder.Directory)
	require.ErrorContains(t, err, "not on the canonical branch")
	config, err := home.ReadConfig(holder.Directory)
	require.NoError(t, err)
	config.ResolvedForks = nil
	require.NoError(t, home.WriteConfig(holder.Directory, config))
	require.NoError(t, holder.Wipe())
	require.NoError(t, holder.Start())
	c.waitUntilVoting(c.Validators...)
}

func (c *cluster) commitTwoBlocks() {
	for _, verb := range [][]string{{"open", "firm-001/new", "EUR"}, {"close", "firm-001/new"}} {
		runCommand(c.t, append([]string{"account", "--profile", c.Validators[1].GetProfilePath()}, verb...)...)
	}
}
