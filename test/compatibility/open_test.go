package compatibility

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/chain"
	"github.com/wickerline/wickerline/internal/disk"
	"github.com/wickerline/wickerline/internal/home"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/replica"
	"github.com/wickerline/wickerline/internal/signer"
	"github.com/wickerline/wickerline/internal/statesync"
)

const (
	dataDirectoryName = "data"
	snapshotFileName  = "snapshot.bin"
	receiptFileName   = "receipt.json"

	settledID, cancelledID = "invoice-17", "invoice-16"
	fillerCount            = 24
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
		dataDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(filepath.Join(directory, dataDirectoryName))))
		opened, logText := openReplica(t, genesis, dataDirectory)
		// Opening recovers from an unreadable checkpoint or log, and only warns of it.
		require.Empty(t, logText)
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
	})
	t.Run("snapshot", func(t *testing.T) {
		snapshot, err := statesync.OpenFile(bytes.NewReader(readFile(t, directory, snapshotFileName)), genesis, genesis.ComputeChainID(), new(chain.Ed25519Verifier))
		require.NoError(t, err)
		dataDirectory := filepath.Join(t.TempDir(), dataDirectoryName)
		require.NoError(t, snapshot.ImportDirectory(dataDirectory))
		opened, _ := openReplica(t, genesis, dataDirectory)
		checkLedger(t, opened.GetLedger(), receipt)
	})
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
		Name: "firm-000", Genesis: genesis, ChainID: genesis.ComputeChainID(),
		Options: replica.Options{Signer: signer.Options{AdoptsCopy: true}},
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
	for name, expectedBalance := range map[string]int64{"firm-000/savings": 48_750, "firm-001/EUR": 100_001_250, "firm-002/JPY": 1_000_000 + fillerCount} {
		account, _, _ := state.GetAccount(name)
		require.Equal(t, expectedBalance, account.Balance, name)
	}
	position, _, err := state.LookUpID("firm-000", settledID)
	require.NoError(t, err)
	require.Equal(t, receipt.GetPosition(), position)
	_, found, err := state.LookUpID("firm-000", cancelledID)
	require.NoError(t, err)
	require.True(t, found)
	require.EqualValues(t, 5, state.GetNextEpoch().TotalStake())
}
