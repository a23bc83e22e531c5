package compatibility

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// The files that the sets have since release 0.2.0, which added gaps and the headers of locks to version 2.
const (
	skippedDirectoryName = "skipped-data"
	transferFileName     = "prepared-transfer.json"

	skippedHeight = 1000
)

func generatePreparedTransfer(current program, network *devnet.Network, directory string) {
	path := filepath.Join(directory, transferFileName)
	current.runAs(network.Members[0], "transfer", "firm-000/USD", "firm-002/USD", "1", "USD", "--prepare", path)
	current.runAs(network.Members[0], "prepared", "approve", path)
}

// generateSkippedData continues the block log of the joined validator after a gap, as a further snapshot would.
func generateSkippedData(t *testing.T, chainID chain.Hash, directory string) {
	require.NoError(t, os.CopyFS(filepath.Join(directory, skippedDirectoryName, blocklog.Directory),
		os.DirFS(filepath.Join(directory, joinedDirectoryName, blocklog.Directory))))
	require.NoError(t, openSkippedLog(t, chainID, directory).SkipTo(blocklog.Skip{Height: skippedHeight}))
}

func openSkippedLog(t *testing.T, chainID chain.Hash, directory string) *blocklog.Store {
	data, err := disk.OpenDirectory(filepath.Join(directory, skippedDirectoryName))
	require.NoError(t, err)
	log, err := blocklog.Open(data, chainID, blocklog.Options{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(log.Close(), data.Close())) })
	return log
}

func checkRelease020Fixtures(t *testing.T, genesis *chain.Genesis, directory string) {
	settledHeight := verifyReceipt(t, genesis, readFile(t, directory, receiptFileName)).Commit.Header.Height
	t.Run("block log with a gap", func(t *testing.T) {
		log := openSkippedLog(t, genesis.ComputeChainID(), copyFixtures(t, directory))
		require.False(t, log.WasDamaged())
		_, height := log.GetRange()
		require.EqualValues(t, skippedHeight, height)
		_, err := log.ReadBlock(settledHeight)
		require.NoError(t, err)
		_, err = log.ReadBlock(skippedHeight)
		require.ErrorIs(t, err, blocklog.ErrSkipped)
	})
	t.Run("headers of locks", func(t *testing.T) {
		data, err := disk.OpenDirectory(filepath.Join(copyFixtures(t, directory), dataDirectoryName))
		require.NoError(t, err)
		defer data.Close()
		log, err := signinglog.Open(data, genesis.ComputeChainID(), signinglog.Options{AcceptsCopy: true})
		require.NoError(t, err)
		defer log.Close()
		headerCount := 0
		for height := range uint64(skippedHeight) {
			if header := log.GetLockHeader(height); header != nil {
				require.Equal(t, log.GetLock(height).BlockHash, header.ComputeHash())
				headerCount++
			}
		}
		require.NotZero(t, headerCount)
	})
	t.Run("prepared transfer", func(t *testing.T) {
		prepared := importPrepared(t, genesis, readFile(t, directory, transferFileName))
		require.Equal(t, 1, prepared.Operation.CountApprovals())
		// Release 0.2.0 also signed the legs that it prepared.
		require.Equal(t, genesis.Parameters.ProtocolVersion == chain.ProtocolV2, prepared.MayBeLeg)
	})
}
