package ageclock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

const retention = 7 * 24 * time.Hour

func TestFastWallClockDoesNotShortenTheRetentionAcrossRestarts(t *testing.T) {
	const day, interval = 24 * time.Hour, time.Hour
	getWallMs := func(elapsed time.Duration) int64 { return elapsed.Milliseconds() * 11 / 10 }
	fs := disk.NewMemory()
	for bootTime := time.Duration(0); bootTime < 3*retention; bootTime += day {
		clock, err := Open(fs, getWallMs(bootTime), 0)
		require.NoError(t, err)
		for uptime := interval; uptime <= day; uptime += interval {
			elapsed := bootTime + uptime
			startMs, err := clock.FindRetentionStart(getWallMs(elapsed), uptime, retention)
			require.NoError(t, err)
			require.Equal(t, max(0, getWallMs(elapsed-retention)), max(0, startMs))
			require.LessOrEqual(t, len(clock.samples), int(retention/interval)+1)
		}
	}
}

func TestDowntimeAndDamageDoNotExtendTheRetention(t *testing.T) {
	fs := disk.NewMemory()
	for index, isDamaged := range []bool{false, false, true} {
		wallMs := int64(index) * 2 * retention.Milliseconds()
		if isDamaged {
			require.NoError(t, disk.ReplaceFile(fs, FileName, []byte("[{")))
		}
		clock, err := Open(fs, wallMs, 0)
		require.Equal(t, isDamaged, err != nil)
		wallMs += time.Hour.Milliseconds()
		startMs, err := clock.FindRetentionStart(wallMs, time.Hour, retention)
		require.NoError(t, err)
		require.Equal(t, wallMs-retention.Milliseconds(), startMs)
	}
}
