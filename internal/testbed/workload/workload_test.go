package workload

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/testbed/testtier"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

func buildNetwork(t *testing.T, firmCount int) Network {
	topology, err := wan.LoadTopology("reference")
	require.NoError(t, err)
	network := Network{Topology: topology}
	for index := range firmCount {
		network.Firms = append(network.Firms, fmt.Sprintf("firm-%03d", index))
	}
	return network
}

func generateWorkload(t *testing.T, scenario Scenario) *Workload {
	scenario.AccountCount = 1200
	w, err := Generate(scenario, buildNetwork(t, 120))
	require.NoError(t, err)
	return w
}

func listTransfers(t *testing.T, w *Workload) (transfers []Transfer) {
	require.NoError(t, w.VisitTransfers(func(transfer *Transfer) error {
		transfers = append(transfers, *transfer)
		return nil
	}))
	return transfers
}

func TestSteadyTrafficHasTheDocumentedShape(t *testing.T) {
	w := generateWorkload(t, Scenario{Name: ScenarioSteady, Seed: 1, Rate: 2000})
	keyring, err := encryption.NewKeyring(chain.Hash{}, chain.GeneratePrivateKey())
	require.NoError(t, err)
	key := keyring.ListPublicKeys()[0]
	var byteCount, retryCount, unfundedCount float64
	for _, transfer := range listTransfers(t, w) {
		operation := transfer.BuildOperation(1)
		require.NoError(t, operation.Validate())
		require.NoError(t, keyring.EncryptPadded("firm", &operation, key, key))
		byteCount += float64(len(codec.Encode(&operation)))
		if transfer.OriginalRow != transfer.Row {
			retryCount++
		}
		if transfer.Amount > maxAmount {
			unfundedCount++
		}
	}
	rowCount := float64(w.RowCount)
	require.InEpsilon(t, 120_000, rowCount, 0.02)
	require.InDelta(t, 250, byteCount/rowCount, 1.5)
	require.InEpsilon(t, 0.01, retryCount/rowCount, 0.1)
	require.InEpsilon(t, 0.005, unfundedCount/rowCount, 0.15)
	const harmonicNumber120 = 5.369
	require.InEpsilon(t, 1/harmonicNumber120,
		float64(slices.Max(slices.Collect(maps.Values(w.RowCountByFirm))))/rowCount, 0.05)
}

func TestBurstQuadruplesTheRateWithHalfFromOneFirm(t *testing.T) {
	countByFirm, total := make(map[string]int), 0
	for _, transfer := range listTransfers(t, generateWorkload(t, Scenario{Name: ScenarioBurst, Seed: 1, Rate: 500})) {
		if transfer.OffsetMs >= 10_000 && transfer.OffsetMs < 20_000 {
			countByFirm[transfer.GetFirm()]++
			total++
		}
	}
	require.InEpsilon(t, 20_000, total, 0.03)
	require.InEpsilon(t, 10_000, slices.Max(slices.Collect(maps.Values(countByFirm))), 0.1)
}

func TestEveryScenarioIsSeededAndSurvivesWriteAndRead(t *testing.T) {
	testtier.SkipIfQuick(t, "the test generates every scenario")
	expected := map[string]struct{ durationMs, faultCount int }{
		"steady": {60_000, 0}, "burst": {50_000, 0}, "restarts": {110_000, 90}, "restarts-together": {70_000, 90},
		"crawl-site": {160_000, 3}, "crawl-link": {160_000, 3}, "lossy": {100_000, 45}, "partition": {160_000, 18},
		"late-proposal": {80_000, 18}, "freeze": {70_000, 48}, "patch-day": {80_000, 72}, "site-outage": {70_000, 2},
		"random-faults": {durationMs: 160_000}, "dominant-firm": {60_000, 0}, "retry-storm": {60_000, 0},
		"slow-machines": {durationMs: 100_000}, "grey-failures": {durationMs: 100_000},
	}
	for _, name := range ListScenarios() {
		t.Run(name, func(t *testing.T) {
			scenario := Scenario{Name: name, Seed: 7, Rate: 20, Disks: DisksMixed}
			generated, directory := generateWorkload(t, scenario), t.TempDir()
			require.EqualValues(t, expected[name].durationMs, generated.DurationMs)
			if !slices.Contains([]string{ScenarioRandomFaults, ScenarioSlowMachines, ScenarioGreyFailures}, name) {
				require.Len(t, generated.Faults, expected[name].faultCount)
			}

			require.NoError(t, generateWorkload(t, scenario).Write(directory))
			read, err := Read(directory, buildNetwork(t, 120))
			require.NoError(t, err)
			require.Equal(t, generated.Accounts, read.Accounts)
			require.Equal(t, generated.Faults, read.Faults)
			require.Equal(t, listTransfers(t, generated), listTransfers(t, read))

			scenario.Seed++
			require.NotEqual(t, listTransfers(t, generated)[0], listTransfers(t, generateWorkload(t, scenario))[0])
		})
	}
}

func TestCrawlSiteUsesTheChosenSite(t *testing.T) {
	w := generateWorkload(t, Scenario{Name: "crawl-site", Rate: 1, Site: "eu-west", FaultDuration: 5 * time.Second})
	require.Equal(t, []Fault{
		{10_000, ActionRate, "eu-west", 1}, {10_000, ActionDelay, "eu-west", 500}, {15_000, ActionHeal, "eu-west", 0},
	}, w.Faults)
}

const (
	accountsHeader  = "account,currency,balance\n"
	transfersHeader = "offset_ms,id,debit_account,credit_account,amount,currency,memo\n"
	faultsHeader    = "offset_ms,action,target,value\n"
)

func readFiles(t *testing.T, files map[string]string) (*Workload, error) {
	directory := t.TempDir()
	contents := map[string]string{
		accountsFile: accountsHeader, transfersFile: transfersHeader, faultsFile: faultsHeader,
	}
	maps.Copy(contents, files)
	for name, content := range contents {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	return Read(directory, buildNetwork(t, 4))
}

func TestRetryRepeatsTheCreationTimeWithinOneFirm(t *testing.T) {
	w, err := readFiles(t, map[string]string{
		accountsFile: "\uFEFF" + accountsHeader + "firm-000/a,EUR,9007199254740993\r\n",
		transfersFile: transfersHeader + "5,x,firm-000/a,other/b,1,EUR,\"two,\nlines\"\n" +
			"6,x,firm-001/a,firm-000/a,1,XXX,\n" + "9,x,firm-000/b,firm-001/a,2,EUR\n",
	})
	require.NoError(t, err)
	require.EqualValues(t, 1<<53+1, w.Accounts[0].Balance)
	var creationTimes []int64
	for _, transfer := range listTransfers(t, w) {
		creationTimes = append(creationTimes, transfer.BuildOperation(1000).CreatedAtMs)
	}
	require.Equal(t, []int64{1005, 1006, 1005}, creationTimes)
}

func TestReadNamesTheLineAndCause(t *testing.T) {
	const transfer = ",x,firm-000/a,firm-001/a,1,EUR,\n"
	for _, test := range []struct{ file, content, expected string }{
		{accountsFile, "account,balance\n", "lacks column currency"},
		{accountsFile, accountsHeader + "firm-000/a,EUR,1.5\n", `line 2: balance "1.5"`},
		{accountsFile, accountsHeader + "firm-004/a,EUR,1\n", "has firm-000 to firm-003"},
		{
			accountsFile, accountsHeader + "firm-000/a,EUR,1\nfirm-000/a,EUR,1\n",
			"line 3: account firm-000/a is repeated",
		},
		{transfersFile, transfersHeader + "5" + transfer + "4" + transfer, "line 3: offset_ms 4 is below"},
		{transfersFile, transfersHeader + "5,x,firm-000/a,firm-001/a,0,EUR,\n", "amount 0 must be positive"},
		{transfersFile, transfersHeader + "5,x\n", "row has 2 fields; expected 7"},
		{faultsFile, faultsHeader + "1,explode,firm-000,\n", `action "explode" is unknown`},
		{faultsFile, faultsHeader + "1,loss,eu-west:z,1\n", `unknown site "z"`},
		{faultsFile, faultsHeader + "1,loss,eu-west,101\n", "from 0 to 100 percent"},
		{faultsFile, faultsHeader + "1,wipe,firm-000,\n", "requires an earlier stop or kill"},
		{
			faultsFile, faultsHeader + "1,kill,firm-000,\n2,restore,firm-000,\n",
			"line 3: action restore requires an earlier backup",
		},
	} {
		_, err := readFiles(t, map[string]string{test.file: test.content})
		require.ErrorContains(t, err, test.file)
		require.ErrorContains(t, err, test.expected)
	}
}

func FuzzRead(f *testing.F) {
	f.Add("firm-000/a,EUR,1\n", "5,x,firm-000/a,firm-001/a,1,EUR,memo\n",
		"1,kill,firm-000,\n2,rate,eu-west:na-east,1.5\n")
	f.Fuzz(func(t *testing.T, accounts, transfers, faults string) {
		w, err := readFiles(t, map[string]string{
			accountsFile: accountsHeader + accounts, transfersFile: transfersHeader + transfers,
			faultsFile: faultsHeader + faults,
		})
		if err == nil {
			require.Len(t, listTransfers(t, w), w.RowCount)
		}
	})
}

func BenchmarkGenerateTransfer(b *testing.B) {
	network := Network{}
	for index := range 120 {
		network.Firms = append(network.Firms, fmt.Sprintf("firm-%03d", index))
	}
	_, err := Generate(Scenario{
		Name: ScenarioSteady, Rate: float64(b.N) / 100, Duration: 100 * time.Second, AccountCount: 100_000,
	}, network)
	require.NoError(b, err)
}
