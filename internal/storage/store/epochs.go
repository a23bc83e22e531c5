package store

import (
	"errors"
	"fmt"
	iofs "io/fs"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

// Epoch changes outlive the pruning of their blocks and cannot be rebuilt, so they have two copies.
var epochLogPaths = [2]string{Directory + "/epochs-a", Directory + "/epochs-b"}

// epochLog holds every epoch change. A change is synced before its commit, so after a crash the log
// may be ahead of the segments; that is harmless, because a change carries its own certificate.
type epochLog struct {
	fs      disk.FS
	salt    uint64
	copies  [2]*recordlog.Log // Nil until the first change.
	changes []chain.EpochChange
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

// loadCopies reads the longer valid copy and rewrites both from it.
func (e *epochLog) loadCopies(options Options) error {
	var damage error
	for _, name := range epochLogPaths {
		switch changes, err := readEpochLogCopy(e.fs, name); {
		case errors.Is(err, ErrDamaged):
			options.Logger.Warn("a copy of the epoch changes is damaged", "error", err)
			damage = err
		case err != nil && !errors.Is(err, iofs.ErrNotExist):
			return err
		case len(changes) > len(e.changes):
			e.changes = changes
		}
	}
	if len(e.changes) > 0 {
		return e.writeCopies(e.changes)
	}
	if damage != nil {
		return fmt.Errorf("no copy of the epoch changes is valid; keep the data directory and follow the runbook for "+
			"a diverged validator: %w", damage)
	}
	return nil
}

func (e *epochLog) writeCopies(changes epochChanges) (err error) {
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

// appendChanges durably adds the changes that the log does not hold yet.
func (e *epochLog) appendChanges(changes []chain.EpochChange) error {
	oldCount := len(e.changes)
	for _, change := range changes {
		if len(e.changes) == 0 || change.Epoch.Number > e.changes[len(e.changes)-1].Epoch.Number {
			e.changes = append(e.changes, change)
		}
	}
	if len(e.changes) == oldCount {
		return nil
	}
	return e.writeCopies(e.changes[oldCount:])
}

func (e *epochLog) closeCopies() error { return errors.Join(e.copies[0].Close(), e.copies[1].Close()) }
