package compatibility

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const (
	latestRelease = "0.4.0"
	rowsPerFile   = 200
	// idleActivationDelay is activationDelay for a chain without payments, which commits one block in 2 s.
	idleActivationDelay = 28
	// openingBalance is that of every account of a generated network, in major units.
	openingBalance = 1_000_000
)

// releases are the names in scripts/build-previous-release, oldest first.
var releases = []string{"0.1.0", "0.2.0-dev", "0.2.0", "0.3.0-dev", "0.3.0", latestRelease}

func TestUpgradeContinuesTheDataOfEveryKilledRelease(t *testing.T) {
	t.Parallel()
	for _, release := range releases {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			u := startUpgrade(t, release)
			u.payTransfer("before")
			fileCount := u.killDuringImports()

			for _, validator := range u.Validators {
				u.current.run("data", "verify", "--home", validator.Directory)
				validator.SetBinary(u.current.path)
			}
			require.NoError(t, u.StartAll(devnettest.NewContext(t)))
			u.activateLatestProtocol(idleActivationDelay)

			require.Contains(t, u.current.runAs(u.payer, "transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR"), "settled")
			settled := fmt.Sprintf(`settled +%d\n`, rowsPerFile)
			for index := range fileCount - 1 {
				require.Regexp(t, fmt.Sprintf(`%s +of these, earlier +%d\b`, settled, rowsPerFile),
					u.current.runAs(u.payer, "import", u.getLoadFilePath(index)))
			}
			// The last file was interrupted, so any number of its rows has settled before.
			require.Regexp(t, settled, u.current.runAs(u.payer, "import", u.getLoadFilePath(fileCount-1))+"\n")
			u.requireDebitCount(2 + fileCount*rowsPerFile)

			require.Contains(t, u.current.runAs(u.payer, "receipt", "verify", u.getPath("before.json")), "settled")
			require.Contains(t, u.current.runAs(u.payer, "status", "before"), settledMemo)
			u.current.runAs(u.payer, "index", "--verify")
		})
	}
}

func TestLatestReleaseKeepsPayingDuringALiveUpgrade(t *testing.T) {
	t.Parallel()
	t.Run("chain of the latest release", func(t *testing.T) {
		t.Parallel()
		startUpgrade(t, latestRelease).payDuringUpgrade()
	})
	// On such a chain, a new client of the latest release begins with batches of version 1.
	t.Run("chain that began with protocol 4", func(t *testing.T) {
		t.Parallel()
		u := startUpgrade(t, "0.3.0")
		u.previous = findRelease(t, latestRelease)
		u.replaceBinaries(u.previous)
		u.activateProtocolV5(u.previous, idleActivationDelay)
		u.payDuringUpgrade()
	})
}

func (u *upgrade) payDuringUpgrade() {
	t := u.t
	payAndVerify := func(ctx context.Context, name string, flags ...string) error {
		path := u.getPath(name + ".json")
		arguments := append([]string{"transfer", "firm-000/EUR", "firm-001/EUR", "1", "EUR", "--receipt", path}, flags...)
		if err := u.runPreviousAsPayer(ctx, arguments...); err != nil {
			return err
		}
		return u.runPreviousAsPayer(ctx, "receipt", "verify", path)
	}
	loops := []*commandLoop{
		startCommandLoop(t, func(ctx context.Context, index int) error {
			return payAndVerify(ctx, fmt.Sprint("generated-", index))
		}),
		startCommandLoop(t, func(ctx context.Context, index int) error {
			id := fmt.Sprint("chosen-", index)
			return payAndVerify(ctx, id, "--id", id, "--memo", settledMemo)
		}),
	}
	loops = append(loops, u.startSDKPayers(0)...)
	load := devnettest.StartLoad(t, u.Network, 2)
	waitForPayments := func() {
		load.WaitForTransfers(100)
		for _, loop := range loops {
			loop.waitForIterations(3)
		}
	}
	require.Contains(t, u.current.run("safe-to-stop", "--admin", u.Validators[0].AdminAddress, "--wait", "3m"),
		"Safe to stop.")
	for _, validator := range u.Validators {
		waitForPayments()
		u.replaceBinary(validator, u.current.path)
		u.waitUntilSigning(validator)
	}
	u.activateLatestProtocol(activationDelay)
	loops = slices.Concat(loops, u.startSDKPayers(1), u.startSDKPayers(2))
	waitForPayments()

	paymentCount := 0
	for _, loop := range loops {
		paymentCount += loop.finishIteration()
	}
	u.requireDebitCount(paymentCount)
}

// commandLoop repeats a step, which must not fail, in a goroutine.
type commandLoop struct {
	t              *testing.T
	killCommands   context.CancelFunc
	worker         sync.WaitGroup
	shouldStop     atomic.Bool
	iterationCount atomic.Int64 // Includes the iteration in progress.
}

func startCommandLoop(t *testing.T, step func(ctx context.Context, index int) error) *commandLoop {
	ctx, cancel := context.WithCancel(t.Context())
	loop := &commandLoop{t: t, killCommands: cancel}
	loop.worker.Go(func() {
		for ctx.Err() == nil && !loop.shouldStop.Load() {
			err := step(ctx, int(loop.iterationCount.Add(1))-1)
			if ctx.Err() == nil && !assert.NoError(t, err) {
				return
			}
		}
	})
	t.Cleanup(loop.worker.Wait)
	return loop
}

func (l *commandLoop) waitForIterations(count int64) {
	target := l.iterationCount.Load() + count
	devnettest.WaitUntil(l.t, "the commands succeed", func() bool {
		return l.iterationCount.Load() > target || l.t.Failed()
	})
	require.False(l.t, l.t.Failed())
}

// finishIteration ends the loop, and returns the number of iterations that it has begun.
func (l *commandLoop) finishIteration() int {
	l.shouldStop.Store(true)
	l.worker.Wait()
	return int(l.iterationCount.Load())
}

// runPreviousAsPayer may be called from any goroutine. The end of ctx kills the command.
func (u *upgrade) runPreviousAsPayer(ctx context.Context, arguments ...string) error {
	arguments = append(arguments, "--profile", u.payer.GetProfilePath())
	if output, err := exec.CommandContext(ctx, u.previous.path, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", u.previous.path, arguments, err, output)
	}
	return nil
}

func (u *upgrade) getLoadFilePath(index int) string {
	return u.getPath(fmt.Sprintf("load-%d.csv", index))
}

// killDuringImports has the previous release import one file after another, and kills it and every validator.
func (u *upgrade) killDuringImports() (fileCount int) {
	imports := startCommandLoop(u.t, func(ctx context.Context, fileIndex int) error {
		rows := []byte("id,created_at,debit_account,credit_account,amount,currency,memo\n")
		for rowIndex := range rowsPerFile {
			rows = fmt.Appendf(rows, "load-%d-%d,%s,firm-000/EUR,firm-001/EUR,1,EUR,Invoice %[1]d/%[2]d\n",
				fileIndex, rowIndex, time.Now().UTC().Format(time.RFC3339))
		}
		if err := os.WriteFile(u.getLoadFilePath(fileIndex), rows, 0o600); err != nil {
			return err
		}
		return u.runPreviousAsPayer(ctx, "import", u.getLoadFilePath(fileIndex))
	})
	imports.waitForIterations(3)
	u.previous.runAs(u.payer, "statement", "firm-000/EUR") // It writes the index.
	// The data then has several checkpoints.
	u.waitForReport(u.payer.AdminAddress, func(r *monitor.Report) bool { return r.Height > 25 })
	imports.waitForIterations(1)
	height := u.fetchReport().Height
	u.waitForReport(u.payer.AdminAddress, func(r *monitor.Report) bool { return r.Height > height })
	imports.killCommands()
	require.NoError(u.t, u.KillAll())
	return imports.finishIteration()
}

func (u *upgrade) fetchReport() *monitor.Report {
	return u.waitForReport(u.payer.AdminAddress, func(*monitor.Report) bool { return true })
}

// activateLatestProtocol sends only governance changes, which the current release admits under every protocol.
func (u *upgrade) activateLatestProtocol(heightDelay uint64) {
	if u.fetchReport().ProtocolVersion < chain.ProtocolV5 {
		u.activateProtocolV5(u.current, heightDelay)
	}
	u.activateProtocol(u.current, chain.LatestProtocolVersion, heightDelay)
}

// activateProtocolV5 also votes on a disk budget, which the later protocols require.
func (u *upgrade) activateProtocolV5(p program, heightDelay uint64) {
	u.activateProtocol(p, chain.ProtocolV5, heightDelay)
	path := u.getPath("budget.json")
	p.proposeChange(u.Network, path, "set_quota", "*", "disk_budget", fmt.Sprint(int64(8e12)))
	u.submitChange(p, path, u.Members...)
}

func (u *upgrade) activateProtocol(p program, version uint32, heightDelay uint64) {
	height := u.voteForProtocol(p, version, heightDelay)
	// A report names the protocol of the lowest undecided height, which can be several above its own.
	for _, validator := range u.Validators {
		u.waitForReport(validator.AdminAddress, func(r *monitor.Report) bool {
			return r.Height >= height && r.ProtocolVersion == version
		})
	}
}

// requireDebitCount checks the ledger and the payer's index for count payments of 1 EUR.
func (u *upgrade) requireDebitCount(count int) {
	u.t.Helper()
	require.Contains(u.t, u.current.runAs(u.payer, "account", "show", "firm-000/EUR"),
		fmt.Sprintf("%d.00", openingBalance-count))
	require.Equal(u.t, count, strings.Count(u.current.runAs(u.payer, "statement", "firm-000/EUR"), "\ndebit,"))
}
