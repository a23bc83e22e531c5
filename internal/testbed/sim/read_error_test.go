package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

// Two of four validators cannot rejoin with lost signing logs.
func TestChainContinuesAfterAStartDuringTemporaryReadErrors(t *testing.T) {
	t.Parallel()
	for _, directories := range [][]string{{signinglog.Directory}, {blocklog.Directory}, {signinglog.Directory, blocklog.Directory}} {
		t.Run(strings.Join(directories, " and "), func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, newConfig(1, 4, 2))
			s.waitForBlocks(30, time.Minute)
			affected := s.machines[:2]
			var storedBlocks []storedBlockRecord
			for _, m := range affected {
				m.kill()
				checkAllStoredBlocks(m)
				storedBlocks = append(storedBlocks, m.storedBlocks)
			}
			for _, m := range affected {
				markLogsUnreadable(t, m, directories)
				m.start()
			}
			s.runFor(20 * time.Second)
			for index, m := range affected {
				require.False(t, m.process.replica.LossRecovery.IsRestartUseful())
				m.disk.ClearReadErrors()
				require.True(t, m.process.replica.LossRecovery.IsRestartUseful())
				m.kill()
				m.start()
				m.storedBlocks = storedBlocks[index]
				checkAllStoredBlocks(m)
			}
			s.waitForBlocks(20, time.Minute)
		})
	}
}

func markLogsUnreadable(t *testing.T, m *machine, directories []string) {
	t.Helper()
	m.recordDataLoss(false)
	m.hasDamage = true
	m.storedBlocks = storedBlockRecord{} // The caller checks the earlier record once the disk is readable.
	for _, directory := range directories {
		for _, name := range listFiles(m.disk, directory) {
			if !strings.HasSuffix(name, ".log") {
				continue
			}
			data, err := disk.ReadFile(m.disk, name)
			require.NoError(t, err)
			for offset := 0; offset < len(data); offset += 512 {
				require.NoError(t, m.disk.MarkUnreadable(name, int64(offset)))
			}
		}
	}
}
