package monitor

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservedBlocksDoNotCountAsUsedDiskSpace(t *testing.T) {
	const blockCount, reservedCount = 1000, 600
	for availableCount, expectedCodes := range map[uint64][]string{90: nil, 40: nil, 39: {"disk_low"}} {
		report, findings := &Report{}, findingList{}
		report.setDiskSpace(&syscall.Statfs_t{
			Bsize: 4096, Blocks: blockCount, Bfree: reservedCount + availableCount, Bavail: availableCount,
		})
		report.checkResources(&findings)
		var codes []string
		for _, finding := range findings {
			codes = append(codes, finding.Code)
		}
		require.Equal(t, expectedCodes, codes, "%d available blocks", availableCount)
	}
}
