package compatibility

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

// The segments of this backup start at heights 1, 5, ..., 45, 49 and 54.
const backupDirectory = "testdata/v2"

func TestVerifyReportsFilesThatABackupLacks(t *testing.T) {
	genesis, err := home.ReadGenesis(filepath.Join(backupDirectory, home.GenesisFileName))
	require.NoError(t, err)
	chainID := genesis.ComputeChainID()
	for name, test := range map[string]struct {
		removed []string
		// hasUnusedSigningLog is the case of an observer, whose signing log records no height.
		hasUnusedSigningLog bool
		expected            string
	}{
		"last segment":          {[]string{"blocks/*54.log"}, false, "are missing, which the signing log records"},
		"segments, not indexes": {[]string{"blocks/*54.log", "blocks/*49.log"}, true, "45.log are missing"},
		"segment and evidence":  {[]string{"blocks/*54.log", "blocks/*49.index"}, false, "blocks 54 to"},
		"middle segment":        {[]string{"blocks/*20.*"}, true, "20.log is damaged"},
		"both directories":      {[]string{"blocks", "ledger"}, true, "blocks/ is missing"},
		"their contents":        {[]string{"blocks/*", "ledger/*"}, true, "blocks/ has no segment"},
		"ledger":                {[]string{"ledger"}, true, "ledger/ is missing"},
		"ledger parts":          {[]string{"ledger/parts"}, true, "ledger checkpoint is damaged"},
		"one epoch file":        {[]string{"blocks/epochs-b"}, true, "missing or truncated: blocks/epochs-b"},
		"both epoch files":      {[]string{"blocks/epochs-*"}, true, "verify block"},
		"signing log":           {[]string{"signing"}, false, "signing log"},
	} {
		t.Run(name, func(t *testing.T) {
			dataDirectory := copyFixtures(t, filepath.Join(backupDirectory, dataDirectoryName))
			if test.hasUnusedSigningLog {
				replaceSigningLog(t, dataDirectory)
			}
			for _, pattern := range test.removed {
				removeMatches(t, filepath.Join(dataDirectory, pattern))
			}
			validatorHome := &home.Home{DataDirectory: dataDirectory, Genesis: genesis, ChainID: chainID}
			report, err := operator.VerifyData(t.Context(), validatorHome, func(uint64, uint64) {})
			require.NoError(t, err)
			require.Contains(t, strings.Join(report.Problems, "\n"), test.expected)
		})
	}
}

// An observer's signing log records no height, so only the index of the last segment shows the loss.
func TestVerifyReportsLostLastSegmentsAsDamageOnceThisReleaseHasOpenedTheLog(t *testing.T) {
	genesis, err := home.ReadGenesis(filepath.Join(backupDirectory, home.GenesisFileName))
	require.NoError(t, err)
	for _, wasOpened := range []bool{false, true} {
		dataDirectory := copyFixtures(t, filepath.Join(backupDirectory, dataDirectoryName))
		replaceSigningLog(t, dataDirectory)
		validatorHome := &home.Home{DataDirectory: dataDirectory, Genesis: genesis, ChainID: genesis.ComputeChainID()}
		if wasOpened {
			directory, err := disk.OpenDirectory(dataDirectory)
			require.NoError(t, err)
			blocks, err := blocklog.Open(directory, validatorHome.ChainID, blocklog.Options{})
			require.NoError(t, err)
			require.NoError(t, errors.Join(blocks.Close(), directory.Close()))
		}
		removeMatches(t, filepath.Join(dataDirectory, "blocks/*54.log"))
		removeMatches(t, filepath.Join(dataDirectory, "blocks/*49.*"))
		report, err := operator.VerifyData(t.Context(), validatorHome, func(uint64, uint64) {})
		require.NoError(t, err)
		require.Equal(t, !wasOpened, report.IsEndUncertain)
		require.Equal(t, wasOpened, strings.Contains(strings.Join(report.Problems, "\n"), "45.log are missing"))
	}
}

// The release of this backup kept no history.
func TestVerifyReportsPrunedBlocksWithoutAHistoryAsAGap(t *testing.T) {
	genesis, err := home.ReadGenesis(filepath.Join(backupDirectory, home.GenesisFileName))
	require.NoError(t, err)
	dataDirectory := copyFixtures(t, filepath.Join(backupDirectory, dataDirectoryName))
	removeMatches(t, filepath.Join(dataDirectory, "blocks/*01.*"))
	for fromHeight, expected := range map[uint64][]blocklog.Gap{0: {{First: 1, Last: 4}}, 5: nil} {
		validatorHome := &home.Home{DataDirectory: dataDirectory, Genesis: genesis, ChainID: genesis.ComputeChainID()}
		validatorHome.Config.Name, validatorHome.Config.Storage.HistoryFromHeight = firmName, fromHeight
		report, err := operator.VerifyData(t.Context(), validatorHome, func(uint64, uint64) {})
		require.NoError(t, err)
		require.Equal(t, expected, report.HistoryGaps)
	}
}

func removeMatches(t *testing.T, pattern string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	for _, path := range paths {
		require.NoError(t, os.RemoveAll(path))
	}
}

func replaceSigningLog(t *testing.T, dataDirectory string) {
	removeMatches(t, filepath.Join(dataDirectory, signinglog.LogPath))
	directory, err := disk.OpenDirectory(dataDirectory)
	require.NoError(t, err)
	require.NoError(t, signinglog.Create(directory))
	require.NoError(t, directory.Close())
}
