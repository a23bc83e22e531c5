package compatibility

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const (
	// activationDelay is the number of heights from the proposal of a vote to its protocol. They take 10 s or more.
	activationDelay = 40
	// blockInterval bounds the block rate under load, so that activationDelay outlasts the vote.
	blockInterval = "250ms"
	// paymentsPerDay is the number of transfers that one call of playDay settles.
	paymentsPerDay = 2
)

// upgrade is a network whose files the previous release has written, and whose firms still run its clients.
type upgrade struct {
	*devnet.Network
	t                 *testing.T
	previous, current program
	payer, payee      *devnet.Member
	directory         string
	dayCount          int
	previousDebits    []string // The payer's statement by the previous release, while that can still read the blocks.
}

// The audit of an upgrade under load, with the current clients, is in test/audit.
func TestClientsAndFilesOfProtocolV1OutlastEveryUpgrade(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, "0.1.0")
	stopWatch := u.startWatch(u.previous)
	u.playDay()
	u.previous.run("snapshot", "export", "--home", u.payer.Directory, u.getPath(snapshotFileName))
	admissionPath := u.proposeAdmission()

	u.current.run("genesis", "check", u.GetGenesisPath())
	for _, release := range []string{"0.2.0", "0.3.0"} {
		for _, validator := range u.Validators {
			u.replaceBinary(validator, findRelease(t, release).path)
			u.playDay()
			u.waitUntilSigning(validator)
		}
	}
	u.activateEarlierProtocol(chain.ProtocolV2)
	u.playDay()
	stopWatch()
	u.previousDebits = u.listDebits(u.previous)
	u.replaceBinaries(u.current)
	u.activateLatestProtocol(idleActivationDelay)
	u.admitCandidate(admissionPath)

	u.checkFirmFiles()
	// The previous release signs batches of version 1, in which a chosen ID could pay twice.
	output, err := devnettest.RunProgram(t, u.previous.path, "transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR",
		"--id", "last", "--timeout", "3m", "--profile", u.payer.GetProfilePath())
	require.ErrorContains(t, err, "refused", output)
	u.waitForBalance(u.current, "account", "show", "firm-000/EUR")
}

func findRelease(t *testing.T, release string) program {
	return program{t, devnettest.FindReleaseBinary(t, release)}
}

// startUpgrade starts a network that release has generated.
func startUpgrade(t *testing.T, release string) *upgrade {
	u := &upgrade{
		t: t, current: program{t, devnettest.BuildBinary(t)}, previous: findRelease(t, release), directory: t.TempDir(),
	}
	directory := u.getPath("network")
	u.previous.run("devnet", "generate", "--directory", directory, "--first-port", "0",
		"--min-block-interval", blockInterval,
		"--set", "storage.segment_bytes=4096", "--set", "storage.checkpoint_blocks=10")
	u.Network = devnettest.Open(t, directory, u.previous.path)
	u.payer = u.Members[0]
	u.payee = u.Members[1]
	require.NoError(t, u.StartAll(devnettest.NewContext(t)))
	return u
}

// replaceBinary restarts validator on the program at path, after the current release has verified its data.
func (u *upgrade) replaceBinary(validator *devnet.Validator, path string) {
	require.NoError(u.t, validator.Stop())
	u.current.run("data", "verify", "--home", validator.Directory)
	validator.SetBinary(path)
	require.NoError(u.t, validator.Start())
}

// replaceBinaries restarts one validator after another on p.
func (u *upgrade) replaceBinaries(p program) {
	for _, validator := range u.Validators {
		u.replaceBinary(validator, p.path)
		u.waitUntilSigning(validator)
	}
}

func (u *upgrade) waitUntilSigning(validator *devnet.Validator) {
	u.waitForReport(validator.AdminAddress, func(r *monitor.Report) bool { return r.Ready && r.Signing })
}

func (u *upgrade) getPath(name string) string { return filepath.Join(u.directory, name) }

func (u *upgrade) waitUntil(description string, condition func() bool) {
	u.t.Helper()
	require.Eventually(u.t, condition, devnettest.Timeout, 50*time.Millisecond, description)
}

func (u *upgrade) waitForReport(adminAddress string, condition func(*monitor.Report) bool) (report *monitor.Report) {
	u.t.Helper()
	u.waitUntil("a report of "+adminAddress, func() bool {
		var err error
		report, err = monitor.FetchReport(u.t.Context(), adminAddress)
		return err == nil && condition(report)
	})
	return report
}

// startProcess runs p until the returned function, or the end of the test, kills it.
func (u *upgrade) startProcess(p program, arguments ...string) (kill func()) {
	command := exec.CommandContext(u.t.Context(), p.path, arguments...)
	command.Stderr = u.t.Output()
	require.NoError(u.t, command.Start())
	kill = func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	u.t.Cleanup(kill)
	return kill
}

// startWatch appends the payee's entries to one file. stop waits until that has each payment exactly once.
func (u *upgrade) startWatch(p program) (stop func()) {
	path := u.getPath(watchFileName)
	kill := u.startProcess(p, "watch", "--after", "0", "--output", path, "--profile", u.payee.GetProfilePath())
	return func() {
		defer kill()
		u.waitUntil("every credit is in "+path, func() bool {
			data, _ := os.ReadFile(path)
			return bytes.Count(data, []byte(`"type":"credit"`)) == u.dayCount*paymentsPerDay
		})
	}
}

func (u *upgrade) payTransfer(id string) {
	u.previous.runAs(u.payer, "transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR", "--id", id, "--memo", settledMemo,
		"--receipt", u.getPath(id+".json"))
}

// playDay runs the client commands of the previous release.
func (u *upgrade) playDay() {
	u.dayCount++
	id := fmt.Sprint("day-", u.dayCount)
	u.payTransfer(id)
	rows := fmt.Sprintf("id,created_at,debit_account,credit_account,amount,currency,memo\n"+
		"%s-row,%s,firm-000/EUR,firm-001/EUR,1,EUR,Rent\n", id, time.Now().UTC().Format(time.RFC3339))
	require.NoError(u.t, os.WriteFile(u.getPath(id+".csv"), []byte(rows), 0o600))
	u.previous.runAs(u.payer, "import", u.getPath(id+".csv"))
	require.Contains(u.t, u.previous.runAs(u.payer, "cancel", id+"-cancelled"), "cancelled")
	for _, command := range []string{"status", "status day-1", "block", "evidence", "account list", "positions"} {
		u.previous.runAs(u.payer, strings.Fields(command)...)
	}
	u.waitForBalance(u.previous, "account", "show", "firm-000/EUR")
	u.waitForBalance(u.previous, "statement", "firm-000/EUR")
}

// waitForBalance repeats a read, since a new client of the previous release may read from a validator that is behind.
func (u *upgrade) waitForBalance(p program, arguments ...string) {
	expected := fmt.Sprintf("%d.00", 1_000_000-u.dayCount*paymentsPerDay)
	for deadline := time.Now().Add(devnettest.Timeout); !strings.Contains(p.runAs(u.payer, arguments...), expected); {
		require.True(u.t, time.Now().Before(deadline), "%v lacks the balance %s", arguments, expected)
	}
}

// proposeAdmission has the previous release write a firm's home, and a change that half of the members have signed.
func (u *upgrade) proposeAdmission() (changePath string) {
	changePath, candidateHome := u.getPath("admit.json"), u.getPath(applicantName)
	addresses := devnettest.Create(u.t, devnet.Options{ValidatorCount: 1}).Members[0] // It only reserves ports.
	u.previous.run("init", "firm", applicantName, "--home", candidateHome, "--site", "local",
		"--payment-key", u.getPath("payment.key"), "--peer-address", addresses.PeerAddress,
		"--peer-listen", addresses.PeerAddress, "--api-listen", addresses.APIAddress,
		"--admin-listen", addresses.AdminAddress)
	require.NoError(u.t, os.Link(u.GetGenesisPath(), filepath.Join(candidateHome, home.GenesisFileName)))
	u.previous.proposeChange(u.Network, changePath, "admit_firm", filepath.Join(candidateHome, descriptorFileName),
		"set_parameter", "min_block_interval_ms", "0")
	u.previous.run("governance", "sign", changePath, "--key", u.getPath("payment.key"),
		"--key", filepath.Join(candidateHome, home.ConsensusKeyPath))
	u.previous.signChange(changePath, u.Members[:2]...)
	return changePath
}

// submitChange adds the remaining signatures with p.
func (u *upgrade) submitChange(p program, path string, voters ...*devnet.Member) {
	p.signChange(path, voters...)
	p.run("governance", "check", path, "--home", u.payer.Directory)
	p.runAs(u.payer, "governance", "submit", path)
}

// voteForProtocol returns the activation height, which is heightDelay above the present one.
func (u *upgrade) voteForProtocol(p program, version uint32, heightDelay uint64) uint64 {
	var actions []string
	if u.fetchReport().ProtocolVersion > chain.ProtocolV1 { // Protocol 1 has no declarations.
		for _, member := range u.Members {
			actions = append(actions, "declare_protocol", member.Name, fmt.Sprint(version))
		}
	}
	height := u.waitForReport(u.payer.AdminAddress, func(r *monitor.Report) bool {
		return !slices.ContainsFunc(r.Validators, func(v monitor.ValidatorReport) bool {
			// While a validator rejoins, blocks follow without a pause and could pass the activation height.
			return v.SupportedProtocol < version || !v.Voting
		})
	}).Height + heightDelay
	path := u.getPath(fmt.Sprintf("activate-%d.json", version))
	p.proposeChange(u.Network, path, append(actions, "activate_protocol", fmt.Sprint(version), fmt.Sprint(height))...)
	u.submitChange(p, path, u.Members...)
	return height
}

// activateEarlierProtocol uses the latest release, which the validators must run.
func (u *upgrade) activateEarlierProtocol(version uint32) {
	height := u.voteForProtocol(findRelease(u.t, "0.3.0"), version, activationDelay)
	// An idle chain commits only every 2 s.
	for u.fetchReport().Height <= height {
		u.previous.runAs(u.payer, "transfer", "firm-000/JPY", "firm-002/JPY", "1", "JPY")
	}
	u.waitForReport(u.payer.AdminAddress, func(r *monitor.Report) bool { return r.ProtocolVersion == version })
}

// admitCandidate starts the candidate from the previous release's snapshot, from which it catches up.
func (u *upgrade) admitCandidate(changePath string) {
	candidateHome := u.getPath(applicantName)
	u.current.run("snapshot", "import", "--home", candidateHome, u.getPath(snapshotFileName))
	u.startProcess(u.current, "node", "--home", candidateHome)
	u.submitChange(u.current, changePath, u.Members[2:]...)
	config, err := home.ReadConfig(candidateHome)
	require.NoError(u.t, err)
	u.waitForReport(config.Admin.ListenAddress, func(r *monitor.Report) bool { return r.Ready && r.Signing })
}

func (u *upgrade) listDebits(p program) []string {
	lines := strings.Split(p.runAs(u.payer, "statement", "firm-000/EUR"), "\n")
	return slices.DeleteFunc(lines, func(line string) bool { return !strings.HasPrefix(line, "debit,") })
}

// checkFirmFiles continues the receipts, payment files, index and watch file with the current release.
func (u *upgrade) checkFirmFiles() {
	stopWatch := u.startWatch(u.current)
	expected := u.previousDebits
	require.Len(u.t, expected, u.dayCount*paymentsPerDay)
	actual := u.listDebits(u.current)
	require.Len(u.t, actual, len(expected))
	for index, line := range actual { // A release may append columns.
		require.True(u.t, strings.HasPrefix(line+",", expected[index]+","), "%s\n%s", expected[index], line)
	}
	for day := 1; day <= u.dayCount; day++ {
		id := fmt.Sprint("day-", day)
		require.Contains(u.t, u.current.runAs(u.payer, "receipt", "verify", u.getPath(id+".json")), "settled")
		require.Contains(u.t, u.current.runAs(u.payer, "status", id), settledMemo)
		require.Contains(u.t, u.current.runAs(u.payer, "import", u.getPath(id+".csv")), "earlier")
	}
	u.current.runAs(u.payer, "index", "--verify")
	u.waitForBalance(u.current, "account", "show", "firm-000/EUR")
	stopWatch()
}
