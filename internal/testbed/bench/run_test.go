package bench

import (
	"encoding/csv"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

func TestRunPlaysAWorkloadWithEveryValidatorFault(t *testing.T) {
	t.Parallel()
	transfers := "0,a,firm-000/main,firm-001/main,9007199254740993,EUR,\"large, exact\"\n" +
		"0,a,firm-000/main,firm-001/main,9007199254740993,EUR,\"large, exact\"\n" +
		"0,b,firm-002/main,firm-000/main,1001,EUR,\n" +
		"0,c,firm-002/main,nobody/main,1,EUR,\n" +
		"0,d,firm-002/absent,firm-000/main,1,EUR,\n" +
		"0,e,firm-002/main,firm-003/main,1,EUR,\n" +
		"0,f,firm-000/main,firm-001/main,2,EUR,\n" + // In either order, one of these two is a conflict.
		"10,f,firm-000/main,firm-001/main,1,EUR,\n"
	for index := range 100 {
		transfers += fmt.Sprintf("%d,id-%d,firm-002/main,firm-001/main,1,EUR,\n", 20+40*index, index)
	}
	plan := Plan{ValidatorCount: 4, Topology: "none", WarmUp: time.Second, WorkloadDirectory: writeWorkload(t,
		"firm-000/main,EUR,9007199254740995\nfirm-001/main,EUR,0\nfirm-002/main,EUR,1000\nfirm-003/main,CHF,5\n",
		transfers,
		"300,backup,firm-002,\n600,pause,firm-002,\n900,resume,firm-002,\n1200,kill,firm-002,\n"+
			"1200,restore,firm-002,\n"+
			"1500,start,firm-002,\n2500,stop,firm-002,\n2500,wipe,firm-002,\n2800,start,firm-002,\n")}
	plan.Settings = []string{"consensus.bundle_interval=15ms"}
	output := t.TempDir()
	report, err := Run(devnettest.NewContext(t), plan, "", RunOptions{
		OutputDirectory: output, BinaryPath: devnettest.BuildBinary(t), Progress: io.Discard,
	})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Empty(t, report.Warnings)
	require.Equal(t, map[string]int{"settled": 103, "rejected": 4, "conflict": 1}, report.Outcomes)
	require.Len(t, report.Recoveries, 3)
	require.Positive(t, report.VotesAudited)
	require.Positive(t, report.VoteMessagesPerHeight)
	require.Positive(t, report.SentBytesPerSecond.Mean)
	require.Positive(t, report.BatchBytesPerHeight)
	require.True(t, slices.ContainsFunc(report.PeerTraffic.Flows, func(flow MessageFlow) bool {
		return flow.Kind == "votes" && flow.SentBytes > 0 && flow.ReceivedBytes > 0
	}), "flows: %v", report.PeerTraffic.Flows)
	require.Subset(t, report.Settings, map[string]string{
		"consensus.bundle_interval": "15ms", "log.votes": "true", "client.min_batch_gap": "5ms",
		"genesis.max_block_bytes": "2097152",
	})
	page := readOutputFile(t, output, pageFileName)
	require.Contains(t, page, "<td>consensus.bundle_interval<td>15ms")
	if runtime.GOOS == "linux" {
		require.Positive(t, report.Validators[0].Schedulings[0].CoreCount)
		require.Contains(t, page, "<td>validator: "+report.Validators[0].Schedulings[0].String())
		require.Contains(t, page, "<td>load generator: "+report.Generators[0].Schedulings[0].String())
	}

	rows, err := csv.NewReader(strings.NewReader(readOutputFile(t, output, resultsFileName))).ReadAll()
	require.NoError(t, err)
	require.Equal(t, rows[1][3:5], rows[2][3:5], "a retry shows the position of its original")
	require.Contains(t, readOutputFile(t, output, balancesFileName), "firm-002/main,EUR,900\n")
	entries, err := os.ReadDir(output)
	require.NoError(t, err)
	require.Len(t, entries, 5, "the validators' data is deleted")
}

// One machine runs two validators and their clients, one runs only a validator, one runs only
// clients, and the fourth validator is started by hand.
// reserveConsecutivePorts returns the first port of an unstarted network of four that has skipped no port in use.
func reserveConsecutivePorts(t *testing.T) int {
	const portsPerValidator = 3
	for {
		members := devnettest.Create(t, devnet.Options{}).Members
		firstPort := int(netip.MustParseAddrPort(members[0].PeerAddress).Port())
		lastPort := int(netip.MustParseAddrPort(members[len(members)-1].AdminAddress).Port())
		if lastPort == firstPort+portsPerValidator*len(members)-1 {
			return firstPort
		}
	}
}

func TestSeparateMachinesMergeIntoOneReport(t *testing.T) {
	t.Parallel()
	probe, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skip("this system has only one loopback address:", err)
	}
	require.NoError(t, probe.Close())
	ctx, binaryPath, root := devnettest.NewContext(t), devnettest.BuildBinary(t), t.TempDir()
	plan := Plan{
		ValidatorCount: 4, Topology: "none", Hosts: []string{"127.0.0.2", "127.0.0.2", "127.0.0.3", "127.0.0.4"},
		Scenario: workload.Scenario{
			Name: workload.ScenarioSteady, Rate: 200, Duration: 2 * time.Second, AccountCount: 40,
		},
	}
	plan.FirstPort = reserveConsecutivePorts(t)
	for _, machine := range []string{"a", "b", "c", "d"} {
		_, err := Prepare(plan, "seed", filepath.Join(root, machine), io.Discard)
		require.NoError(t, err)
	}
	byHand, err := devnet.Open(filepath.Join(root, "d"), binaryPath)
	require.NoError(t, err)
	defer byHand.Close()
	require.NoError(t, byHand.Validators[3].Start())

	partDirectory, start := t.TempDir(), time.Now().Add(12*time.Second)
	var machines errgroup.Group
	for machine, options := range map[string]PartOptions{
		"a": {Validators: []string{"127.0.0.2"}, Clients: []string{"0", "firm-001"}}, "b": {Validators: []string{"2"}},
		"c": {Clients: []string{"2", "3"}},
	} {
		options.Directory, options.Start, options.Linger = filepath.Join(root, machine), start, 10*time.Second
		options.RunOptions = RunOptions{OutputDirectory: partDirectory, BinaryPath: binaryPath, Progress: io.Discard}
		machines.Go(func() error {
			_, err := RunPart(ctx, options)
			return err
		})
	}
	require.NoError(t, machines.Wait())
	require.NoError(t, os.Link(byHand.Validators[3].GetLogPath(), filepath.Join(partDirectory, "firm-003.log")))
	report, err := Merge([]string{partDirectory}, "", t.TempDir())
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Empty(t, report.Warnings)
	require.Greater(t, report.Outcomes["settled"], 300)
	require.Zero(t, report.Outcomes[outcomePending])
}

func TestRunThroughGatewaysVerifiesEveryReceiptAndReadsTheFeeds(t *testing.T) {
	t.Parallel()
	plan := Plan{ValidatorCount: 2, Topology: "none", HasGateways: true, Scenario: workload.Scenario{
		Name: workload.ScenarioSteady, Rate: 200, Duration: 2 * time.Second, AccountCount: 400,
	}}
	report, err := Run(devnettest.NewContext(t), plan, "", RunOptions{
		OutputDirectory: t.TempDir(), BinaryPath: devnettest.BuildBinary(t), Progress: io.Discard,
	})
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Empty(t, report.Warnings)
	require.Zero(t, report.CountPendingRows())
	require.Len(t, report.Gateways, 2)
	require.Positive(t, report.Gateways[0].EventCount)
}
