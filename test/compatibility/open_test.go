package compatibility

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/watch"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/storage/waiver"
	"github.com/wickerline/wickerline/internal/validator/replica"
	"github.com/wickerline/wickerline/internal/validator/sync/statesync"
)

const (
	dataDirectoryName  = "data"
	snapshotFileName   = "snapshot.bin"
	receiptFileName    = "receipt.json"
	changeFileName     = "change.json"
	descriptorFileName = "descriptor.json"
	profileFileName    = "client.toml"
	indexFileName      = "firm-000.index"
	watchFileName      = "entries.jsonl"

	firmName, applicantName = "firm-000", "acme"
	waivedStallHeight       = 1
	settledID, cancelledID  = "invoice-17", "invoice-16"
	settledMemo             = "Rechnung Nr. 17, Köln"
	fillerCount             = 24
)

func TestCommittedFixturesOpen(t *testing.T) {
	entries, err := os.ReadDir("testdata")
	require.NoError(t, err)
	require.NotEmpty(t, entries)
	for _, entry := range entries {
		t.Run(entry.Name(), func(t *testing.T) { checkFixtures(t, filepath.Join("testdata", entry.Name())) })
	}
}

func checkFixtures(t *testing.T, directory string) {
	_, err := home.ReadConfig(directory)
	require.NoError(t, err)
	genesis, err := home.ReadGenesis(filepath.Join(directory, home.GenesisFileName))
	require.NoError(t, err)
	receipt := verifyReceipt(t, genesis, readFile(t, directory, receiptFileName))

	t.Run("data directory", func(t *testing.T) {
		dataDirectory := filepath.Join(copyFixtures(t, directory), dataDirectoryName)
		require.Empty(t, checkDataDirectory(t, genesis, dataDirectory, receipt))
	})
	t.Run("snapshot", func(t *testing.T) {
		snapshot, err := statesync.OpenFile(bytes.NewReader(readFile(t, directory, snapshotFileName)), genesis,
			genesis.ComputeChainID(), new(chain.Ed25519Verifier))
		require.NoError(t, err)
		dataDirectory := filepath.Join(t.TempDir(), dataDirectoryName)
		require.NoError(t, snapshot.ImportDirectory(dataDirectory))
		opened, _ := openReplica(t, genesis, dataDirectory)
		checkLedger(t, opened.GetLedger(), receipt)
	})
	t.Run("waiver and watermark", func(t *testing.T) { checkSigningFiles(t, genesis, copyFixtures(t, directory)) })
	t.Run("profile, descriptor and change", func(t *testing.T) { checkOperatorFiles(t, genesis, directory) })
	t.Run("history index", func(t *testing.T) { checkIndex(t, genesis, copyFixtures(t, directory)) })
	t.Run("watch file", func(t *testing.T) { checkWatchFile(t, genesis, copyFixtures(t, directory), receipt) })
	if genesis.Parameters.ProtocolVersion >= chain.ProtocolV2 {
		checkV2Fixtures(t, genesis, directory)
	}
	if name := filepath.Base(directory); name != "v1" && name != "v2" {
		checkRelease020Fixtures(t, genesis, directory)
	}
	if genesis.Parameters.ProtocolVersion >= chain.ProtocolV3 {
		t.Run("change with key controls", func(t *testing.T) { checkV3Change(t, directory) })
		t.Run("prepared import", func(t *testing.T) { checkConditionalFile(t, genesis, directory) })
	}
	if genesis.Parameters.ProtocolVersion >= chain.ProtocolV4 {
		t.Run("records of protocol 4", func(t *testing.T) { checkV4Records(t, directory) })
	}
	if genesis.Parameters.ProtocolVersion >= chain.ProtocolV5 {
		checkV5Fixtures(t, directory)
	}
}

func requireIntactData(t *testing.T, genesis *chain.Genesis, dataDirectory string) {
	report, err := operator.VerifyData(t.Context(),
		&home.Home{
			Config: home.Config{Name: firmName}, DataDirectory: dataDirectory, Genesis: genesis,
			ChainID: genesis.ComputeChainID(),
		},
		func(uint64, uint64) {})
	require.NoError(t, err)
	require.Empty(t, report.Problems)
}

// checkDataDirectory returns the warnings of opening, which recovers from an unreadable checkpoint or log.
func checkDataDirectory(t *testing.T, genesis *chain.Genesis, dataDirectory string, receipt *client.Receipt) string {
	requireIntactData(t, genesis, dataDirectory)
	opened, logText := openReplica(t, genesis, dataDirectory)
	checkLedger(t, opened.GetLedger(), receipt)
	require.NotZero(t, opened.GetLedger().GetCheckpointHeight())
	require.Len(t, opened.GetStore().ListEpochChanges(0), 1)
	parentHash := genesis.ComputeChainID()
	for height := uint64(1); height <= opened.GetLedger().GetHeight(); height++ {
		block, err := opened.GetStore().ReadBlock(height)
		require.NoError(t, err)
		require.Equal(t, parentHash, block.Header.ParentHash)
		parentHash = block.Header.ComputeHash()
	}
	return logText
}

// copyFixtures returns a temporary copy of directory, for the checks that write.
func copyFixtures(t *testing.T, directory string) string {
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	return copyDirectory
}

func checkSigningFiles(t *testing.T, genesis *chain.Genesis, directory string) {
	data, err := disk.OpenDirectory(filepath.Join(directory, dataDirectoryName))
	require.NoError(t, err)
	defer data.Close()
	waivedHeight, err := waiver.ReadWaivedHeight(data, genesis.PipelineDepth)
	require.NoError(t, err)
	require.EqualValues(t, waivedStallHeight+genesis.PipelineDepth+1, waivedHeight)

	// An unreadable watermark is ignored, so the check is that it marks a log without votes lost.
	watermark, err := disk.OpenOrCreateFile(filepath.Join(directory, home.WatermarkFileName))
	require.NoError(t, err)
	defer watermark.Close()
	emptyDisk := disk.NewMemory()
	require.NoError(t, signinglog.Create(emptyDisk))
	log, err := signinglog.Open(emptyDisk, genesis.ComputeChainID(), signinglog.Options{Watermark: watermark})
	require.NoError(t, err)
	require.True(t, log.IsLost())
	require.NoError(t, log.Close())
}

func checkOperatorFiles(t *testing.T, genesis *chain.Genesis, directory string) {
	profile, err := client.ReadProfile(filepath.Join(directory, profileFileName))
	require.NoError(t, err)
	config, err := profile.BuildConfig()
	require.NoError(t, err)
	require.Equal(t, firmName, config.Signer)

	descriptor, err := operator.ReadDescriptor(filepath.Join(directory, descriptorFileName))
	require.NoError(t, err)
	require.Equal(t, applicantName, descriptor.Firm.Name)

	change, err := operator.ReadChange(filepath.Join(directory, changeFileName))
	require.NoError(t, err)
	require.Len(t, change.Signatures, len(genesis.Firms))
}

func checkIndex(t *testing.T, genesis *chain.Genesis, directory string) {
	index, err := history.Open(t.Context(), filepath.Join(directory, indexFileName), genesis.ComputeChainID(), firmName,
		func() {})
	require.NoError(t, err)
	defer index.Close()
	statement, err := index.BuildStatement(t.Context(), "firm-000/savings", history.Period{})
	require.NoError(t, err)
	require.EqualValues(t, 48_750, statement.ClosingBalance)
	require.Equal(t, []int{1, 1}, []int{statement.Credits.Count, statement.Debits.Count})
	entries, _, err := index.ListEntries("firm-000/savings", nil, 1)
	require.NoError(t, err)
	require.Equal(t, []string{settledID, settledMemo, "firm-001/EUR"},
		[]string{entries[0].ID, entries[0].Memo, entries[0].Counterparty})
}

func checkWatchFile(t *testing.T, genesis *chain.Genesis, directory string, receipt *client.Receipt) {
	verifier, err := client.NewVerifier(genesis)
	require.NoError(t, err)
	watcher := watch.Watcher{Verifier: verifier, Firm: firmName}
	file, last, err := watcher.OpenFile(filepath.Join(directory, watchFileName))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	position := receipt.GetPosition()
	require.Equal(t, client.Cursor{Height: position.Height, Index: position.Index, Side: client.SideDebit}, last.Cursor)
}

func readFile(t *testing.T, directory, name string) []byte {
	data, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	return data
}

func verifyReceipt(t *testing.T, genesis *chain.Genesis, data []byte) *client.Receipt {
	verifier, err := client.NewVerifier(genesis)
	require.NoError(t, err)
	receipt, err := verifier.ImportReceipt(data)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeSettled, receipt.Result.Outcome)
	require.Equal(t, settledID, receipt.Operation.ID)
	require.EqualValues(t, 1250, receipt.Operation.Amount)
	require.EqualValues(t, 1, verifier.GetLatestEpoch().Number)
	require.Contains(t, verifier.GetLatestEpoch().Currencies, chain.Currency{Code: "KWD", Decimals: 3})
	return receipt
}

type stoppedClock struct{}

func (stoppedClock) GetMonotonic() time.Duration { return time.Second }
func (stoppedClock) GetWallTime() time.Time      { return time.Time{} }

// openReplica opens dataDirectory as a starting validator does, and returns the warnings that it logged.
func openReplica(t *testing.T, genesis *chain.Genesis, dataDirectory string) (opened *replica.Replica, logText string) {
	directory, err := disk.OpenDirectory(dataDirectory)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	var log bytes.Buffer
	opened, err = replica.Open(replica.Config{
		Name: firmName, Genesis: genesis, ChainID: genesis.ComputeChainID(),
		Options: replica.Options{Signer: signinglog.Options{AcceptsCopy: true}},
	}, replica.Environment{
		Clock: stoppedClock{}, Disk: directory, Verifier: new(chain.Ed25519Verifier),
		Logger:   slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelWarn})),
		RunAsync: func(func() func()) {}, OnEpochs: func(...*chain.Epoch) {},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened, log.String()
}

func checkLedger(t *testing.T, state *ledger.Ledger, receipt *client.Receipt) {
	for name, expectedBalance := range map[string]int64{
		"firm-000/savings": 48_750, "firm-001/EUR": 100_001_250, "firm-002/JPY": 1_000_000 + fillerCount,
	} {
		account, _, _ := state.GetAccount(name)
		require.Equal(t, expectedBalance, account.Balance, name)
	}
	position, _, err := state.LookUpID(firmName, settledID)
	require.NoError(t, err)
	require.Equal(t, receipt.GetPosition(), position)
	_, found, err := state.LookUpID(firmName, cancelledID)
	require.NoError(t, err)
	require.True(t, found)
	require.EqualValues(t, 5, state.GetNextEpoch().GetTotalStake())
	if state.GetNextEpoch().Parameters.ProtocolVersion >= chain.ProtocolV2 {
		checkV2Ledger(t, state)
	}
	if state.GetNextEpoch().Parameters.ProtocolVersion >= chain.ProtocolV3 {
		checkV3Ledger(t, state)
	}
	if state.GetNextEpoch().Parameters.ProtocolVersion >= chain.ProtocolV4 {
		checkV4Ledger(t, state)
	}
	if state.GetNextEpoch().Parameters.ProtocolVersion >= chain.ProtocolV5 {
		checkV5Ledger(t, state)
	}
}
