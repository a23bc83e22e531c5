package blocklog

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// Epoch changes outlive the pruning of their blocks, so they have two copies.
var epochLogPaths = [2]string{Directory + "/epochs-a", Directory + "/epochs-b"}

// epochLossMarkerPath exists while the copies may lack changes of stored heights.
const epochLossMarkerPath = Directory + "/EPOCHS-LOST"

// EpochLog holds every epoch change. A change is synced before its commit, so after a crash the log
// may be ahead of the segments; that is harmless, because a change carries its own certificate.
// It is safe for concurrent use.
type EpochLog struct {
	fs   disk.FS
	salt uint64

	writeMutex sync.Mutex
	copies     [2]*recordlog.Log // Nil until the first change.
	synced     atomic.Pointer[[]chain.EpochChange]
	isLost     atomic.Bool
	// minCopyLength is the number of changes in shortestCopyPath, the shorter of the valid or missing copies that Open
	// found.
	minCopyLength    int
	shortestCopyPath string
}

type epochChanges []chain.EpochChange

func (c epochChanges) EncodeTo(w *codec.Writer) { codec.PutList(w, c) }

func readEpochChanges(r *codec.Reader) []chain.EpochChange {
	return codec.ReadList(r, chain.MinCertificateBytes, chain.ReadEpochChange)
}

func readEpochLogCopy(fs disk.FS, name string) (changes []chain.EpochChange, err error) {
	log, err := recordlog.Open(fs, name)
	if err != nil {
		return nil, err
	}
	err = log.Scan(func(_ int64, frame []byte) error {
		decoded, err := codec.Decode(frame[recordlog.FrameHeaderBytes:], readEpochChanges)
		changes = append(changes, decoded...)
		return err
	})
	return changes, errors.Join(err, log.Close())
}

// loadCopies reads the longer valid copy and rewrites both from it. Without one it keeps the changes before the damage.
// It then fails after a read error, which may be temporary: a loss of the changes also discards the ledger.
func (e *EpochLog) loadCopies(logger *slog.Logger, damagedFiles *atomic.Uint64) error {
	var longest []chain.EpochChange
	var hasDamagedCopy, hasValidCopy bool
	var readErr error
	e.minCopyLength = math.MaxInt
	for _, name := range epochLogPaths {
		changes, err := readEpochLogCopy(e.fs, name)
		switch {
		case err == nil:
			hasValidCopy = true
		case errors.Is(err, ErrDamaged):
			logger.Warn("a copy of the epoch changes is damaged", "error", err)
			damagedFiles.Add(1)
			hasDamagedCopy = true
			if disk.IsUnreadable(err) {
				readErr = err
			}
		case !errors.Is(err, iofs.ErrNotExist):
			return err
		}
		if !errors.Is(err, ErrDamaged) && len(changes) < e.minCopyLength {
			e.minCopyLength = len(changes)
			e.shortestCopyPath = name
		}
		if len(changes) > len(longest) {
			longest = changes
		}
	}
	if readErr != nil && !hasValidCopy {
		return fmt.Errorf("no copy of the epoch changes is readable: %w; start again when the disk works, or, if the "+
			"error is permanent, move %s and %s out of the data directory", readErr, epochLogPaths[0], epochLogPaths[1])
	}
	e.synced.Store(&longest)
	if hasDamagedCopy && !hasValidCopy {
		if err := e.SetLost(true); err != nil {
			return err
		}
	}
	if len(longest) == 0 && !hasDamagedCopy {
		return nil
	}
	return e.writeCopies(longest)
}

// SetLost durably records whether changes of stored heights may be missing. A replay or a snapshot supplies them again.
func (e *EpochLog) SetLost(isLost bool) error {
	switch {
	case e.isLost.Swap(isLost) == isLost:
		return nil
	case isLost:
		return disk.ReplaceFile(e.fs, epochLossMarkerPath, []byte("epochs-a and epochs-b may lack changes\n"))
	}
	return errors.Join(e.fs.Remove(epochLossMarkerPath), e.fs.SyncDirectory(Directory))
}

func (e *EpochLog) listChanges() []chain.EpochChange { return *e.synced.Load() }

func (e *EpochLog) writeCopies(changes epochChanges) (err error) {
	frame := buildFrame(changes)
	for index, name := range epochLogPaths {
		if e.copies[index] == nil {
			e.copies[index], err = recordlog.Create(e.fs, name, e.salt, frame)
		} else {
			err = e.copies[index].Append(frame)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// AppendChanges durably adds the changes that the log does not hold yet. The caller has verified them.
func (e *EpochLog) AppendChanges(changes []chain.EpochChange) error {
	e.writeMutex.Lock()
	defer e.writeMutex.Unlock()
	extended := e.listChanges()
	oldCount := len(extended)
	for _, change := range changes {
		if len(extended) == 0 || change.Epoch.Number > extended[len(extended)-1].Epoch.Number {
			extended = append(extended, change)
		}
	}
	if len(extended) == oldCount {
		return nil
	}
	if err := e.writeCopies(extended[oldCount:]); err != nil {
		return err
	}
	e.synced.Store(&extended)
	return nil
}

func (e *EpochLog) closeCopies() error { return errors.Join(e.copies[0].Close(), e.copies[1].Close()) }
