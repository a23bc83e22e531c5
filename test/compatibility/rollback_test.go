package compatibility

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/server/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// Expected: after a rollback, release 0.2.0 finds no damage in a gap, and keeps the blocks above it.
func TestKnownIssuePreviousReleaseTreatsASnapshotGapAsDamage(t *testing.T) {
	isolateCache(t)
	u := startUpgrade(t, "0.2.0")
	source, lagging := u.Validators[0], u.Validators[3]
	u.replaceBinary(source, u.current.path)
	u.waitUntilSigning(source)
	u.waitUntilSigning(lagging)
	report, err := monitor.FetchReport(t.Context(), lagging.AdminAddress)
	require.NoError(t, err)
	require.NoError(t, lagging.Kill())
	devnettest.StartLoad(t, u.Network, 1)
	u.waitForReport(source.AdminAddress, func(r *monitor.Report) bool { return r.Height > report.Height+30 })
	u.current.run("snapshot", "export", "--home", source.Directory, u.getPath(snapshotFileName))
	u.current.run("snapshot", "import", "--home", lagging.Directory, u.getPath(snapshotFileName))
	require.Contains(t, u.current.run("data", "verify", "--home", lagging.Directory), "A snapshot has skipped blocks")
	_, err = devnettest.RunProgram(t, u.previous.path, "data", "verify", "--home", lagging.Directory)
	require.ErrorContains(t, err, "damaged")

	// Without its checkpoint, that release scans the log from the start, and cuts it at the gap.
	dataDirectory, err := lagging.GetDataDirectory()
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(dataDirectory, "ledger", "checkpoint")))
	require.NoError(t, lagging.Start())
	u.waitUntil("it cuts the log", func() bool {
		log, _ := os.ReadFile(lagging.GetLogPath())
		return bytes.Contains(log, []byte("the block log is damaged above height"))
	})
}
