package operator_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// The test runs the commands that the runbook prints, so it fails if they leave the encryption key in place.
func TestRunbookForStolenKeyFilesHidesLaterDetails(t *testing.T) {
	t.Parallel()
	c := &cluster{Network: devnettest.Start(t, devnet.Options{ValidatorCount: 2}), t: t}
	payer, victim := c.Validators[0], c.Validators[1]
	directory := t.TempDir()
	stolenPath := filepath.Join(directory, "payment-encryption.key")
	path := c.proposeChange("--author", victim.Name, governance.SetEncryptionKey, victim.Name, generateKey(t, stolenPath))
	signChange(t, path, stolenPath, victim.GetPaymentKeyPath(), getConsensusKeyPath(victim))
	c.applyChange(path)

	runbooks, err := os.ReadFile("../../docs/operators/runbooks.md")
	require.NoError(t, err)
	section := regexp.MustCompile(`(?s)\*\*Payment key.*?\n\*\*`).Find(runbooks)
	values := map[string]string{
		"acme": victim.Name, "payment.key": victim.GetPaymentKeyPath(), "consensus.key": getConsensusKeyPath(victim),
	}
	for _, match := range regexp.MustCompile(`(?m)^ +wickerline ([^#\n]*)(?:# prints (\w+))?`).FindAllSubmatch(section, -1) {
		words := strings.Fields(string(match[1]))
		for index, word := range words {
			if value, isKnown := values[word]; isKnown {
				words[index] = value
			} else if filepath.Ext(word) != "" {
				words[index] = filepath.Join(directory, word)
			}
		}
		switch words[1] {
		case "propose":
			words = append(words, "--genesis", c.GetGenesisPath())
		case "submit":
			words = append(words, "--profile", victim.GetProfilePath())
		}
		values[string(match[2])] = strings.TrimSpace(runCommand(t, words...))
	}

	c.waitUntilVoting(c.Validators...)
	runCommand(t, "transfer", "--profile", payer.GetProfilePath(), payer.Name+"/EUR", victim.Name+"/EUR", "1.00", "EUR",
		"--id", "invoice", "--memo", "secret")
	lookUp := []string{
		"status", "invoice", "--of", payer.Name, "--profile", victim.GetProfilePath(),
		"--key", filepath.Join(directory, "next.key"),
	}
	require.Contains(t, runCommand(t, lookUp...), "secret")
	require.NoError(t, os.Remove(filepath.Join(directory, "next-encryption.key")))
	require.NotContains(t, runCommand(t, append(lookUp, "--encryption-key", stolenPath)...), "secret")
}

// The test takes the steps after the change from the runbook. The quorum of two firms needs the victim's old key until
// the new epoch, which an idle chain reaches only seconds after the change.
func TestRunbookForAStolenConsensusKeyStallsNoChainThatNeedsTheFirm(t *testing.T) {
	t.Parallel()
	c := &cluster{Network: devnettest.Start(t, devnet.Options{ValidatorCount: 2}), t: t}
	victim := c.Validators[1]
	stagedPath := filepath.Join(victim.Directory, home.KeyDirectoryName, "consensus-next.key")
	path := c.proposeChange("--author", victim.Name, governance.SetConsensusKey, victim.Name, generateKey(t, stagedPath))
	signChange(t, path, getConsensusKeyPath(victim), victim.GetPaymentKeyPath(), stagedPath)
	c.applyChange(path)
	changeHeight := c.waitForReport(c.Validators[0], "running", func(*monitor.Report) bool { return true }).Height
	waitForBlocks := func(count uint64) {
		c.waitForReport(victim, "blocks commit", func(r *monitor.Report) bool { return r.Height >= changeHeight+count })
	}

	runbooks, err := os.ReadFile("../../docs/operators/runbooks.md")
	require.NoError(t, err)
	section := regexp.MustCompile(`(?s)\*\*Consensus key.*?\n\*\*`).FindString(string(runbooks))
	for _, step := range regexp.MustCompile("(?i)start (it|your validator)|`mv |8 heights above").FindAllString(section, -1) {
		switch step {
		case "8 heights above":
			waitForBlocks(8)
		case "`mv ":
			require.NoError(t, os.Rename(stagedPath, getConsensusKeyPath(victim)))
		default:
			require.NoError(t, victim.Stop())
			require.NoError(t, victim.Start())
		}
	}
	require.NoFileExists(t, stagedPath)
	waitForBlocks(chain.MaxPipelineDepth + 2)
}
