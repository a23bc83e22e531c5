package compatibility

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// readBlockFiles returns the contents of the files of the stopped validator's block log, by name.
func readBlockFiles(t *testing.T, validator *devnet.Validator) map[string]string {
	dataDirectory, err := validator.GetDataDirectory()
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "blocks", "*.*"))
	require.NoError(t, err)
	files := map[string]string{}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		files[filepath.Base(path)] = string(data)
	}
	return files
}

// requireEarlierReleasesRefuse asserts that none of earlier opens or changes the block log of the stopped validator.
func requireEarlierReleasesRefuse(t *testing.T, validator *devnet.Validator, earlier []string) {
	// Without a checkpoint, which may have a later version too, they would rebuild the ledger from the log.
	dataDirectory, err := validator.GetDataDirectory()
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(filepath.Join(dataDirectory, "ledger", "checkpoint")))
	expectedFiles := readBlockFiles(t, validator)
	for _, release := range earlier {
		_, err := devnettest.RunProgram(t, devnettest.FindReleaseBinary(t, release), "node", "--home", validator.Directory)
		// Release 0.1.0 fails at the signing log first.
		require.Regexp(t, `format-\d-needs-a-release-after-|signing record kind \d is unknown`, err, release)
		require.True(t, maps.Equal(expectedFiles, readBlockFiles(t, validator)), "%s has changed the log", release)
	}
}

// upgradeWithPause restarts every validator with the current program.
func (u *upgrade) upgradeWithPause() {
	for _, validator := range u.Validators {
		require.NoError(u.t, validator.Kill())
		validator.SetBinary(u.current.path)
	}
	require.NoError(u.t, u.StartAll(devnettest.NewContext(u.t)))
}

func TestValidatorThatItsOlderPeersRefuseCanReturnToTheirRelease(t *testing.T) {
	t.Parallel()
	for _, release := range releases[:slices.Index(releases, "0.3.0")] {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			u := startUpgrade(t, release)
			u.payTransfer("before")
			upgraded := u.Validators[3]
			u.replaceBinary(upgraded, u.current.path)
			u.waitForReport(upgraded.AdminAddress, func(report *monitor.Report) bool {
				return slices.ContainsFunc(report.Findings, func(f monitor.Finding) bool { return f.Code == "outdated_peer" })
			})
			u.replaceBinary(upgraded, u.previous.path)
			u.waitUntilSigning(upgraded)
		})
	}
}

// Releases before 0.3.0 would report the gap as damage, and cut the log there if they had to rebuild the ledger.
func TestEarlierReleasesRefuseALogWithAGapUnderProtocolV2(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, "0.2.0")
	u.payTransfer("before")
	u.upgradeWithPause()
	source, lagging := u.Validators[0], u.Validators[3]
	u.waitUntilSigning(lagging)
	require.NoError(t, lagging.Kill())
	height := u.fetchReport().Height
	u.waitForReport(source.AdminAddress, func(report *monitor.Report) bool { return report.Height > height+2 })
	u.current.run("snapshot", "export", "--home", source.Directory, u.getPath(snapshotFileName))
	u.current.run("snapshot", "import", "--home", lagging.Directory, u.getPath(snapshotFileName))
	requireEarlierReleasesRefuse(t, lagging, releases[:slices.Index(releases, "0.4.0")])
	u.current.run("data", "verify", "--home", lagging.Directory)
}

func TestEarlierReleasesRefuseALogOfTheLatestProtocol(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, "0.1.0") // Every release reads its configuration.
	u.payTransfer("before")
	u.upgradeWithPause()
	u.activateLatestProtocol(idleActivationDelay)
	validator := u.Validators[0]
	require.NoError(t, validator.Stop())
	requireEarlierReleasesRefuse(t, validator, releases)
	require.NoError(t, validator.Start())
	u.waitUntilSigning(validator)
}
