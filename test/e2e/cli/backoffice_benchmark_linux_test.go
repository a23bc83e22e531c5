package cli

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/watch"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// These benchmarks run real commands against four validator processes. Run them with -benchtime 1x.

const benchmarkRowCount = 1_000_000

// measureCommand returns the duration and the peak resident memory of one run of the program.
func measureCommand(b *testing.B, profile string, arguments ...string) (seconds, peakMegabytes float64) {
	command, start := exec.CommandContext(b.Context(), devnettest.BuildBinary(b),
		append(arguments, "--profile", profile)...), time.Now()
	output, err := command.CombinedOutput()
	require.NoError(b, err, string(output))
	return time.Since(start).Seconds(), float64(command.ProcessState.SysUsage().(*syscall.Rusage).Maxrss) / 1024
}

func BenchmarkImport(b *testing.B) {
	network, path := devnettest.Start(b, devnet.Options{}), filepath.Join(b.TempDir(), "payments.csv")
	profile := network.Members[0].GetProfilePath()
	writePaymentFile(b, path, benchmarkRowCount)
	seconds, megabytes := measureCommand(b, profile, "import", path, "--results", path+".results")
	b.ReportMetric(benchmarkRowCount/seconds, "rows/s")
	b.ReportMetric(megabytes, "peak-MB")

	writePaymentFile(b, path, benchmarkRowCount)
	killImportMidway(b, network, path, benchmarkRowCount*3/2)
	seconds, _ = measureCommand(b, profile, "import", path, "--results", path+".results")
	b.ReportMetric(benchmarkRowCount/seconds, "rerun-rows/s")
	require.Equal(b, 2*benchmarkRowCount, getPaidCents(b, devnettest.NewClient(b, network, 0)))
}

// BenchmarkImportPacs008 runs under the default load quota, which bounds it, and under one that does not.
func BenchmarkImportPacs008(b *testing.B) {
	const transactionCount = 200_000
	for _, quota := range []string{"default", "67108864"} {
		b.Run("load_per_second="+quota, func(b *testing.B) {
			network := devnettest.Start(b, devnet.Options{})
			if quota != "default" {
				raiseLoadQuota(b, network, quota)
			}
			path, agentsPath := writeCreditTransfers(b, transactionCount)
			seconds, megabytes := measureCommand(b, network.Members[0].GetProfilePath(), "import", path,
				"--agents", agentsPath, "--results", path+".results.xml")
			b.ReportMetric(transactionCount/seconds, "payments/s")
			b.ReportMetric(megabytes, "peak-MB")
			require.Equal(b, transactionCount, getPaidCents(b, devnettest.NewClient(b, network, 0)))
		})
	}
}

func raiseLoadQuota(b *testing.B, network *devnet.Network, bytesPerSecond string) {
	path := filepath.Join(b.TempDir(), "change.json")
	profile := network.Members[0].GetProfilePath()
	_, err := devnettest.RunCommand(b, "governance", "propose", "--genesis", network.GetGenesisPath(), "--output", path,
		"set_quota", "firm-000", "load_per_second", bytesPerSecond)
	require.NoError(b, err)
	for _, validator := range network.Validators {
		_, err := devnettest.RunCommand(b, "governance", "sign", path,
			"--key", filepath.Join(validator.Directory, "keys", "consensus.key"))
		require.NoError(b, err)
	}
	measureCommand(b, profile, "governance", "submit", path)
}

// BenchmarkStatement writes the 100,000 entries of firm-002 on a chain of 10 million transfers.
func BenchmarkStatement(b *testing.B) {
	network, path := devnettest.Start(b, devnet.Options{}), filepath.Join(b.TempDir(), "payments.csv")
	for range 10 {
		writePaymentFile(b, path, benchmarkRowCount)
		measureCommand(b, network.Members[0].GetProfilePath(), "import", path)
	}
	profile := network.Members[2].GetProfilePath()
	seconds, _ := measureCommand(b, profile, "index")
	b.ReportMetric(seconds, "first-index-s")
	for _, extension := range []string{"csv", "xml"} {
		seconds, _ = measureCommand(b, profile, "statement", "firm-002/EUR", "--output", path+"."+extension)
		b.ReportMetric(seconds, extension+"-s")
		info, err := os.Stat(path + "." + extension)
		require.NoError(b, err)
		b.ReportMetric(float64(info.Size())/1e6, extension+"-MB")
	}
}

// BenchmarkNotification measures, at 4,000 transfers/s, the time until `wickerline watch` has printed a
// credit. It counts from the block's time, which is that of its proposal and so precedes every commit.
func BenchmarkNotification(b *testing.B) {
	const transferCount, interval = 40_000, time.Second / 4000
	network := devnettest.Start(b, devnet.Options{})
	payer := devnettest.NewClient(b, network, 0)
	_, lines := startProgram(b, "watch", "--profile", network.Members[1].GetProfilePath())
	readUntil(b, lines, watch.TypeCheckpoint)
	go func() {
		for index, start := 0, time.Now(); index < transferCount; index++ {
			time.Sleep(time.Until(start.Add(time.Duration(index) * interval)))
			err := payer.SubmitAsync(client.NewTransfer("firm-000/EUR", "firm-001/EUR", 1, "EUR"),
				func(*client.Receipt, error) {})
			if err != nil {
				b.Error(err)
			}
		}
	}()
	var delaysMs []float64
	for len(delaysMs) < transferCount && lines.Scan() {
		var line struct{ Time time.Time }
		require.NoError(b, json.Unmarshal(lines.Bytes(), &line))
		delaysMs = append(delaysMs, time.Since(line.Time).Seconds()*1000)
	}
	slices.Sort(delaysMs)
	b.ReportMetric(delaysMs[transferCount/2], "p50-ms")
	b.ReportMetric(delaysMs[transferCount*99/100], "p99-ms")
	b.ReportMetric(delaysMs[transferCount-1], "max-ms")
}
