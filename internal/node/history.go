package node

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/node/repair"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
)

// The history leaves one part in diskReserveDivisor of the file system free, or maxDiskReserveBytes if that is less.
// diagnose warns of a full disk earlier.
const (
	diskReserveDivisor  = 20
	maxDiskReserveBytes = 64 << 30
)

// Blocks take at most disk_budget, one part in blockOverheadDivisor of it, and certificateBytes; see
// docs/operators/sizing.md. The histories may always take minHistoryBytes.
const (
	blockOverheadDivisor = 20
	certificateBytes     = 60_000_000_000
	minHistoryBytes      = 64 << 30
)

// openHistory returns nil for an observer, which has no accounts.
func (n *node) openHistory(directory disk.FS) *firmhistory.History {
	if n.home.Config.Observer != nil {
		return nil
	}
	options := n.buildHistoryOptions()
	options.GetState = func() firmhistory.State { return n.loop.replica.GetLedger() }
	options.GetMaxTotalBytes = n.getMaxHistoryBytes
	options.IsUnconfirmed = func(height uint64) bool { return height <= n.loop.getStatus().UnconfirmedHeight }
	return firmhistory.Open(directory, options)
}

// buildHistoryOptions returns the options that need no ledger.
func (n *node) buildHistoryOptions() firmhistory.Options {
	config := n.home.Config
	return firmhistory.Options{
		Firm: config.Name, ChainID: n.home.ChainID, FirstHeight: config.Storage.HistoryFromHeight, Logger: n.log,
		ParticipantFirstHeights: config.Storage.ParticipantHistoryFromHeight,
		BudgetBytes:             config.Storage.HistoryBytes, ParticipantBudgetBytes: config.Storage.ParticipantHistoryBytes,
		HasDiskRoom: n.hasDiskRoom,
	}
}

// hasDiskRoom reports whether a write of byteCount bytes leaves the reserve that the validator needs to keep voting.
func (n *node) hasDiskRoom(byteCount int64) bool {
	var space syscall.Statfs_t
	if syscall.Statfs(n.home.DataDirectory, &space) != nil {
		return true // The write reports the fault.
	}
	return leavesDiskReserve(&space, byteCount)
}

func leavesDiskReserve(space *syscall.Statfs_t, byteCount int64) bool {
	freeBytes, totalBytes := monitor.ComputeDiskSpace(space)
	return freeBytes >= min(totalBytes/diskReserveDivisor, maxDiskReserveBytes)+uint64(byteCount)
}

func (n *node) getMaxHistoryBytes() int64 {
	var space syscall.Statfs_t
	if syscall.Statfs(n.home.DataDirectory, &space) != nil {
		return math.MaxInt64 // The write reports the fault.
	}
	rules, _ := n.loop.replica.GetLedger().GetGovernance()
	return computeMaxHistoryBytes(&space, rules.GetDiskBudget())
}

// computeMaxHistoryBytes returns the part of a file system that the blocks cannot need. It returns math.MaxInt64 if
// diskBudget is 0 or does not fit, since no bound on the history then guarantees room for the blocks.
func computeMaxHistoryBytes(space *syscall.Statfs_t, diskBudget int64) int64 {
	_, totalBytes := monitor.ComputeDiskSpace(space)
	availableBytes := int64(totalBytes) - diskBudget/blockOverheadDivisor - certificateBytes
	if diskBudget == 0 || availableBytes < diskBudget {
		return math.MaxInt64
	}
	return max(availableBytes-diskBudget, minHistoryBytes)
}

// listRenamedDirectories returns the directories beside the data directory whose name is its name with a further
// extension, such as data.old, by path.
func (n *node) listRenamedDirectories() map[string]repair.OpenDirectoryFunc {
	dataPath, err := filepath.Abs(n.home.DataDirectory)
	if err != nil {
		return nil
	}
	entries, _ := os.ReadDir(filepath.Dir(dataPath)) // The validator needs no access to that directory.
	directories := map[string]repair.OpenDirectoryFunc{}
	for _, entry := range entries {
		path := filepath.Join(filepath.Dir(dataPath), entry.Name())
		if !strings.HasPrefix(path, dataPath+".") || entry.Type().IsRegular() {
			continue
		}
		directories[path] = func() (disk.FS, func() error, error) {
			directory, err := disk.OpenDirectoryReadOnly(path)
			if err != nil {
				return nil, nil, err
			}
			return directory, directory.Close, nil
		}
	}
	return directories
}
