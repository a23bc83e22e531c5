package node

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wickerline/wickerline/internal/storage/ageclock"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
)

// openPruneHooks opens what pruning waits for.
func (n *node) openPruneHooks(directory disk.FS) (hooks commitlog.PruneHooks, err error) {
	if hooks.FindRetentionStart, err = n.openAgeClock(directory); err != nil || n.history == nil {
		return hooks, err
	}
	hooks.SaveBlocks = func(blockLog *blocklog.Store, belowHeight uint64) uint64 {
		return n.history.SaveBlocks(n.loop.ended, blockLog, belowHeight)
	}
	return hooks, err
}

func (n *node) openAgeClock(directory disk.FS) (findRetentionStart func(time.Duration) int64, err error) {
	monotonic, err := readRawMonotonicClock()
	if err != nil {
		return nil, err
	}
	clock, err := ageclock.Open(directory, time.Now().UnixMilli(), monotonic)
	if err != nil {
		n.log.Warn("the age of the stored blocks now counts by the wall clock alone", "error", err)
	}
	return func(retention time.Duration) (startMs int64) {
		monotonic, err := readRawMonotonicClock()
		if err == nil {
			startMs, err = clock.FindRetentionStart(time.Now().UnixMilli(), monotonic, retention)
		}
		if err != nil {
			n.log.Warn("cannot record the age of blocks", "error", err)
		}
		return startMs
	}, nil
}

// readRawMonotonicClock avoids the monotonic clock of package time, whose rate an NTP daemon adjusts.
func readRawMonotonicClock() (time.Duration, error) {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading); err != nil {
		return 0, fmt.Errorf("read CLOCK_MONOTONIC_RAW: %w", err)
	}
	return time.Duration(reading.Nano()), nil
}
