package node_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/bench"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

const pollInterval = 20 * time.Millisecond

func readLog(t *testing.T, validator *devnet.Validator) string {
	data, err := os.ReadFile(validator.GetLogPath())
	require.NoError(t, err)
	return string(data)
}

func buildTransfer(id string) chain.Operation {
	return chain.Operation{
		Kind: chain.KindTransfer, ID: id, CreatedAtMs: time.Now().UnixMilli(), Debit: "firm-000/EUR",
		Credit: "firm-001/EUR", Currency: "EUR", Amount: 1,
	}
}

// newDirectClient returns a client of the first firm that uses only validator.
func newDirectClient(t *testing.T, network *devnet.Network, validator *devnet.Validator) *client.Client {
	config := network.GetClientConfig(0)
	config.Endpoints, config.DisableFallback = []string{validator.APIAddress}, true
	directClient, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(directClient.Close)
	return directClient
}

func requireExitStatus(t *testing.T, expected int, err error) {
	t.Helper()
	var exit *exec.ExitError
	require.ErrorAs(t, err, &exit)
	require.Equal(t, expected, exit.ExitCode())
}

// The benchmark's audit compares each receipt with every chain, and each vote with all earlier ones.
func TestKillingEachValidatorAndThenAllUnderLoadLosesNoReceiptAndSignsNothingTwice(t *testing.T) {
	t.Parallel()
	const validatorCount, transferCount, durationMs = 4, 4000, 8000
	accounts, faults := "account,currency,balance\n", "offset_ms,action,target,value\n"
	addFaults := func(offsetMs int, action string, firms ...int) {
		for _, firm := range firms {
			faults += fmt.Sprintf("%d,%s,%s,\n", offsetMs, action, devnet.GetFirmName(firm))
		}
	}
	for firm := range validatorCount {
		accounts += fmt.Sprintf("%s/main,EUR,%d\n", devnet.GetFirmName(firm), transferCount)
		addFaults(500+1000*firm, "kill", firm)
		addFaults(700+1000*firm, "start", firm)
	}
	for _, offsetMs := range []int{5000, 6000, 7000} {
		addFaults(offsetMs, "kill", 0, 1, 2, 3)
		addFaults(offsetMs+100, "start", 0, 1, 2, 3)
	}
	transfers := []byte("offset_ms,id,debit_account,credit_account,amount,currency,memo\n")
	for index := range transferCount {
		transfers = fmt.Appendf(transfers, "%d,id-%d,%s/main,%s/main,1,EUR,\n", index*durationMs/transferCount, index,
			devnet.GetFirmName(index%validatorCount), devnet.GetFirmName((index+1)%validatorCount))
	}
	plan := bench.Plan{ValidatorCount: validatorCount, Topology: "none", WorkloadDirectory: t.TempDir()}
	for name, content := range map[string]string{
		"accounts.csv": accounts, "transfers.csv": string(transfers), "faults.csv": faults,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(plan.WorkloadDirectory, name), []byte(content), 0o600))
	}
	report, err := bench.Run(devnettest.NewContext(t), plan, "", bench.RunOptions{
		OutputDirectory: t.TempDir(), BinaryPath: devnettest.BuildBinary(t), Progress: io.Discard,
	})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, map[string]int{"settled": transferCount}, report.Outcomes)
	require.Positive(t, report.VotesAudited)
}

func TestSIGTERMEndsAValidatorCleanlyWithOrWithoutAQuorum(t *testing.T) {
	t.Parallel()
	network, ctx := devnettest.Start(t, devnet.Options{}), devnettest.NewContext(t)
	last := network.Validators[3]
	lastClient, operation := newDirectClient(t, network, last), buildTransfer("before-stop")
	expected, err := lastClient.Submit(ctx, operation)
	require.NoError(t, err)
	for _, validator := range network.Validators {
		if validator == network.Validators[2] {
			// Without a quorum this stays pending, and its open stream must not delay the exit. After one more stop the
			// last validator would be cut off, and refuse it.
			require.NoError(t, lastClient.SubmitAsync(buildTransfer("pending"), func(*chain.Receipt, error) {}))
			require.Eventually(t, func() bool {
				status, err := lastClient.GetNodeStatus(ctx)
				return err == nil && status.GetMempoolBatches() > 0
			}, devnettest.Timeout, pollInterval)
		}
		require.NoError(t, validator.Stop(), "exit status 0")
		log := readLog(t, validator)
		require.True(t, strings.HasSuffix(log, `"msg":"validator stopped"}`+"\n"), log)
		require.NotContains(t, log, `"level":"ERROR"`)
	}
	require.NoError(t, network.StartAll(ctx))
	receipt, err := newDirectClient(t, network, network.Validators[0]).Submit(ctx, operation)
	require.NoError(t, err)
	require.Equal(t, expected.GetPosition(), receipt.Result.Original)
	for _, validator := range network.Validators {
		require.NotContains(t, readLog(t, validator), "signing log is lost")
	}
}

func TestLockedDirectoryOrUsedPortEndsTheProcessWithItsCause(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{ValidatorCount: 1})
	validator := network.Validators[0]
	requireFailedStart := func(expectedCause string) {
		_, err := devnettest.RunCommand(t, "node", "--home", validator.Directory)
		requireExitStatus(t, 1, err)
		require.ErrorContains(t, err, expectedCause)
	}
	requireFailedStart("another process")
	require.NoError(t, validator.Stop())
	for key, address := range map[string]string{
		"peer": validator.PeerAddress, "api": validator.APIAddress, "admin": validator.AdminAddress,
	} {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		requireFailedStart(key + ".listen_address")
		require.NoError(t, listener.Close())
	}
}
