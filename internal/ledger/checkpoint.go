package ledger

import (
	"errors"

	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// StartCheckpoint writes the committed state in the background, unless a checkpoint is running.
// Commit calls it at intervals.
func (l *Ledger) StartCheckpoint() {
	if l.state.height == l.GetCheckpointHeight() || l.isCheckpointing.Swap(true) {
		return
	}
	l.mutex.Lock()
	snapshot, indexes := l.buildSnapshot(), l.indexes
	l.mutex.Unlock()
	l.options.Executor(func() {
		err := l.writeCheckpoint(snapshot, indexes)
		l.recordFailure("write the ledger checkpoint", err)
		l.isCheckpointing.Store(false)
		if err == nil && !l.isCompacting.Swap(true) {
			l.options.Executor(func() { l.compactIndexes(indexes) })
		}
	})
}

func (l *Ledger) compactIndexes(indexes indexSet) {
	l.runsMutex.Lock()
	defer l.runsMutex.Unlock()
	for _, index := range indexes {
		l.recordFailure("compact the ID index", index.Compact())
	}
	l.isCompacting.Store(false)
}

// replaceOutdatedRuns releases runsMutex between any two replacements.
func replaceOutdatedRuns(l *Ledger, index *idindex.Index) {
	for isReplaced := true; isReplaced; {
		var err error
		l.runsMutex.Lock()
		if isReplaced, err = index.ReplaceOutdatedRun(); err == nil {
			err = index.Compact()
		}
		l.runsMutex.Unlock()
		l.recordFailure("rebuild a run of the ID index", err)
	}
}

func (l *Ledger) writeCheckpoint(snapshot *Snapshot, indexes indexSet) error {
	l.partsMutex.Lock()
	defer l.partsMutex.Unlock()
	height := snapshot.Manifest.state.height
	if l.isClosed.Load() || l.failure.Load() != nil || height <= l.GetCheckpointHeight() {
		return nil
	}
	if err := l.files.writeMissingParts(snapshot); err != nil {
		return err
	}
	for kind, index := range indexes {
		if err := index.Flush(snapshot.segments[kind]); err != nil {
			return err
		}
	}
	if err := l.files.activateCheckpoint(snapshot.Manifest); err != nil {
		return err
	}
	l.downloadRuns.discardUpTo(height)
	return l.files.removeObsoleteFiles()
}

// recordDamage records err as a failure if it reports a damaged file.
func (l *Ledger) recordDamage(action string, err error) {
	if errors.Is(err, idindex.ErrDamaged) {
		l.recordFailure(action, err)
	}
}
