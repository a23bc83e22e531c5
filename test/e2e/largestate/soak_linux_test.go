package largestate

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/testbed/wan"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

var (
	soakDuration  = flag.Duration("soak-duration", 10*time.Minute, "length of the load of BenchmarkSoak")
	soakRate      = flag.Float64("soak-rate", 20_000, "transfers per second of BenchmarkSoak")
	soakRetention = flag.Duration("soak-retention", 3*time.Minute, "id_retention of BenchmarkSoak")
)

const (
	soakValidatorCount = 4
	// The last member exceeds its volume, and the others play the steady scenario.
	soakMemberCount = 25
	flooderIndex    = soakMemberCount - 1
	flooderRate     = 1000
	// volumePerTransfer is that of docs/operators/sizing.md for transfers that are signed singly.
	volumePerTransfer = 650
	// burstSeconds of each member's volume are all that is left of its burst, which is otherwise a day's.
	burstSeconds = 3
	historyBytes = 128 << 20
	// rejoinTimeout bounds the time from a wipe until the validator signs again.
	rejoinTimeout = 5 * time.Minute
)

// soak is a network under a load that outlasts its retention.
type soak struct {
	b         *testing.B
	network   *devnet.Network
	workload  *workload.Workload
	clients   map[string]*client.Client
	followers []follower

	mutex sync.Mutex
	// latencies holds those of the current minute, and balances the sums of the settled transfers.
	latencies    []time.Duration
	balances     map[string]int64
	failure      error
	floodedCount atomic.Int64
}

// follower is a process of `wickerline index --follow`.
type follower struct {
	member    *devnet.Member
	processID int
}

func (f follower) getIndexPath() string { return filepath.Join(f.member.Directory, "soak.index") }

func buildVolumeQuotas(member string, transfersPerSecond float64) []chain.QuotaSetting {
	volume := uint64(transfersPerSecond * volumePerTransfer)
	return []chain.QuotaSetting{
		{Member: member, Name: quota.VolumeRate.String(), Value: volume},
		{Member: member, Name: quota.VolumeBurst.String(), Value: volume * burstSeconds},
	}
}

func startSoak(b *testing.B) *soak {
	var members []string
	for index := range flooderIndex {
		members = append(members, devnet.GetFirmName(index))
	}
	load, err := workload.Generate(workload.Scenario{
		Name: workload.ScenarioSteady, Seed: 1, Rate: *soakRate, AccountCount: 100_000, Duration: *soakDuration,
	}, workload.Network{Firms: members})
	require.NoError(b, err)
	topology, err := wan.LoadTopology("reference")
	require.NoError(b, err)
	flooder := devnet.GetFirmName(flooderIndex)
	options := devnet.Options{
		ValidatorCount: soakValidatorCount, ParticipantCount: soakMemberCount - soakValidatorCount, Topology: topology,
		Parameters: chain.GetDefaultParameters(), Accounts: slices.Clone(load.Accounts),
		Quotas: append(buildVolumeQuotas(flooder, flooderRate/10),
			chain.QuotaSetting{Name: quota.DiskBudget.String(), Value: quota.MaxValue}),
		ConfigOverrides: []string{
			fmt.Sprint("storage.history_bytes = ", historyBytes),
			fmt.Sprint("storage.participant_history_bytes = ", historyBytes/4),
		},
	}
	options.Parameters.IDRetentionMs = soakRetention.Milliseconds()
	for _, account := range []string{flooder + "/a", flooder + "/b"} {
		options.Accounts = append(options.Accounts, chain.GenesisAccount{Account: account, Currency: "EUR", Balance: 1e9})
	}
	for _, member := range members {
		meanRate := float64(load.RowCountByFirm[member]) / soakDuration.Seconds()
		options.Quotas = append(options.Quotas, buildVolumeQuotas(member, meanRate)...)
	}
	s := &soak{
		b: b, network: devnettest.Start(b, options), workload: load, clients: make(map[string]*client.Client),
		balances: make(map[string]int64),
	}
	for _, account := range load.Accounts {
		s.balances[account.Account] = account.Balance
	}
	for index, member := range members {
		config := s.network.GetClientConfig(index)
		config.MaxPending, config.Timeout = workload.MaxRowCount, *soakRetention
		s.clients[member], err = client.New(config)
		require.NoError(b, err)
		b.Cleanup(s.clients[member].Close)
		require.NoError(b, s.clients[member].WaitUntilReady(b.Context()))
	}
	// The accounts are in order of the members' traffic. The fourth member has about an eighth of all entries.
	for _, rank := range []int{3, len(members) - 1} {
		s.startFollower(slices.Index(members, chain.GetAccountFirm(load.Accounts[rank].Account)))
	}
	return s
}

func (s *soak) startFollower(memberIndex int) {
	f := follower{member: s.network.GetMember(memberIndex)}
	command := exec.CommandContext(s.b.Context(), devnettest.BuildBinary(s.b),
		"index", "--follow", "--profile", f.member.GetProfilePath(), "--index", f.getIndexPath())
	command.Stderr = os.Stderr
	require.NoError(s.b, command.Start())
	s.b.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	f.processID = command.Process.Pid
	s.followers = append(s.followers, f)
}

// submitTransfers plays the workload in an open loop, until every row has its receipt or one has failed.
func (s *soak) submitTransfers() error {
	var results sync.WaitGroup
	start := time.Now()
	err := s.workload.VisitTransfers(func(transfer *workload.Transfer) error {
		scheduledAt := start.Add(time.Duration(transfer.OffsetMs) * time.Millisecond)
		time.Sleep(time.Until(scheduledAt))
		operation, isOriginal := transfer.BuildOperation(start.UnixMilli()), transfer.OriginalRow == transfer.Row
		results.Add(1)
		err := s.clients[transfer.GetFirm()].SubmitAsync(operation, func(receipt *client.Receipt, err error) {
			defer results.Done()
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if err != nil {
				s.failure = cmp.Or(s.failure, fmt.Errorf("transfer %s has no receipt: %w", operation.ID, err))
				return
			}
			s.latencies = append(s.latencies, time.Since(scheduledAt))
			if isOriginal && receipt.Result.Outcome == chain.OutcomeSettled {
				s.balances[operation.Debit] -= operation.Amount
				s.balances[operation.Credit] += operation.Amount
			}
		})
		if err != nil {
			results.Done()
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return cmp.Or(err, s.failure)
	})
	results.Wait()
	return cmp.Or(err, s.failure)
}

// exceedVolume offers ten times the flooder's volume until done is closed.
func (s *soak) exceedVolume(done <-chan struct{}) {
	flooder, name := devnettest.NewClient(s.b, s.network, flooderIndex), devnet.GetFirmName(flooderIndex)
	const burstCount = 10
	ticker := time.NewTicker(burstCount * time.Second / flooderRate)
	defer ticker.Stop()
	for sequence := 0; ; sequence++ {
		if sequence%burstCount == 0 {
			select {
			case <-done:
				return
			case <-ticker.C:
			}
		}
		_ = flooder.SubmitAsync(chain.Operation{ // Its queue may be full.
			Kind: chain.KindTransfer, ID: strconv.Itoa(sequence), CreatedAtMs: time.Now().UnixMilli(),
			Debit: name + "/a", Credit: name + "/b", Currency: "EUR", Amount: 1,
		}, func(_ *client.Receipt, err error) {
			if err == nil {
				s.floodedCount.Add(1)
			}
		})
	}
}

// wipeValidator restarts the validator that serves the first follower with an empty disk, and waits until it signs.
func (s *soak) wipeValidator() {
	validator := s.network.Validators[s.network.FindSponsor(s.followers[0].member.Index)]
	if !assert.NoError(s.b, errors.Join(validator.Kill(), validator.Wipe(), validator.Start())) {
		return
	}
	start := time.Now()
	assert.Eventually(s.b, func() bool {
		report, err := monitor.FetchReport(s.b.Context(), validator.AdminAddress)
		return err == nil && report.Ready && report.Signing
	}, rejoinTimeout, 100*time.Millisecond, "%s signs after its wipe", validator.Name)
	fmt.Printf("wiped=%s rejoin_s=%.1f\n", validator.Name, time.Since(start).Seconds())
}

// sumFileMegabytes ignores the files that disappear during the walk.
func sumFileMegabytes(path string) (megabytes int64) {
	var byteCount int64
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount >> 20
}

func describeProcess(processID int) string {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return err.Error()
	}
	stat, statErr := process.Stat()
	descriptorCount, err := process.FileDescriptorsLen()
	if err = errors.Join(err, statErr); err != nil {
		return err.Error()
	}
	return fmt.Sprintf("rss_mb=%d fds=%d cpu_s=%.0f", stat.ResidentMemory()>>20, descriptorCount, stat.CPUTime())
}

// printMinute prints the latencies since its last call, and the state of every process.
func (s *soak) printMinute(minute int) {
	s.mutex.Lock()
	latencies := s.latencies
	s.latencies = nil
	s.mutex.Unlock()
	if len(latencies) == 0 {
		s.b.Errorf("minute %d has no receipt", minute)
		return
	}
	p99Ms := computeP99Ms(latencies)
	loadAverage, _ := os.ReadFile("/proc/loadavg")
	fmt.Printf("minute=%d clients receipts=%d p50_ms=%d p99_ms=%.0f max_ms=%d flooded=%d %s load=%.5s\n",
		minute, len(latencies), latencies[len(latencies)/2].Milliseconds(), p99Ms,
		latencies[len(latencies)-1].Milliseconds(), s.floodedCount.Swap(0), describeProcess(os.Getpid()), loadAverage)
	var height uint64
	for _, validator := range s.network.Validators {
		report, err := monitor.FetchReport(s.b.Context(), validator.AdminAddress)
		directory, directoryErr := validator.GetDataDirectory()
		if assert.NoError(s.b, errors.Join(err, directoryErr)) {
			height = report.Height
			fmt.Printf("minute=%d validator=%s height=%d disk_mb=%d ledger_mb=%d %s\n", minute, validator.Name, height,
				sumFileMegabytes(directory), sumFileMegabytes(filepath.Join(directory, "ledger")),
				describeProcess(validator.GetPID()))
		}
	}
	for _, f := range s.followers {
		var index struct{ Height uint64 }
		output, err := devnettest.RunCommand(s.b,
			"index", "--offline", "--json", "--profile", f.member.GetProfilePath(), "--index", f.getIndexPath())
		if assert.NoError(s.b, errors.Join(err, json.Unmarshal([]byte(output), &index))) {
			fmt.Printf("minute=%d index=%s lag_blocks=%d disk_mb=%d %s\n", minute, f.member.Name,
				int64(height-index.Height), sumFileMegabytes(f.getIndexPath()), describeProcess(f.processID))
		}
	}
}

// checkBalances compares every account with the sum of the receipts.
func (s *soak) checkBalances() {
	balances := make(map[string]int64)
	for member, reader := range s.clients {
		for after := ""; ; {
			accounts, _, err := reader.ListAccounts(s.b.Context(), member+"/", after, 1000)
			require.NoError(s.b, err)
			if len(accounts) == 0 {
				break
			}
			for _, account := range accounts {
				balances[account.Name], after = account.Balance, account.Name
			}
		}
	}
	assert.True(s.b, maps.Equal(s.balances, balances), "the balances equal the sums of the receipts")
}

// BenchmarkSoak holds a load while IDs expire, blocks are pruned and indexes follow. Every member's burst is nearly
// spent, one member exceeds its volume, and one validator loses its disk in the middle of the run. It prints latency,
// memory and disk for each minute.
func BenchmarkSoak(b *testing.B) {
	s, done := startSoak(b), make(chan struct{})
	var background sync.WaitGroup
	background.Go(func() { s.exceedVolume(done) })
	background.Go(func() {
		ticker := time.NewTicker(time.Minute)
		defer ticker.Stop()
		for minute := 1; ; minute++ {
			select {
			case <-done:
				return
			case <-ticker.C:
				s.printMinute(minute)
			}
			if minute == max(int(soakDuration.Minutes())/2, 1) {
				s.wipeValidator()
			}
		}
	})
	err := s.submitTransfers()
	close(done)
	background.Wait()
	require.NoError(b, err)
	s.checkBalances()
}
