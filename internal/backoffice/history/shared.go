package history

import (
	"context"
	"fmt"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
)

// LockWait starts a wait for the lock of an index. It returns the arguments that Open takes, and the end of the wait.
type LockWait func() (ctx context.Context, onWait, stop func())

// OpenShared is Open for a reader, which does not delay other processes. The index stays at the last commit before it
// was opened or updated. An update takes the lock for its duration, unless another process does its work first.
// Where the system cannot pin a commit, the index has the lock until Close.
func OpenShared(path string, chainID client.Hash, firm string, startLockWait LockWait) (*Index, error) {
	if file, err := btree.OpenExistingFile(path); err == nil {
		index := newIndex(file, chainID, firm)
		index.startLockWait = startLockWait
		if index.loadLastCommit() == nil && index.state.HasBalances {
			return index, nil
		}
		_ = file.Close()
	}
	// Open creates or migrates the file, or explains why it cannot be read.
	ctx, onWait, stop := startLockWait()
	defer stop()
	index, err := Open(ctx, path, chainID, firm, onWait)
	if err == nil && index.loadLastCommit() == nil && btree.Unlock(index.file) == nil {
		index.startLockWait = startLockWait
	}
	return index, err
}

// loadLastCommit pins the last commit of any process, and shows it to queries.
func (x *Index) loadLastCommit() error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	tree, err := btree.PinLastCommit(x.file)
	if err != nil {
		return err
	}
	state := x.state
	encoded, err := tree.Get([]byte{prefixState})
	if encoded != nil {
		state, err = x.decodeState(encoded, formatVersion)
	}
	if err != nil {
		return err
	}
	x.tree = tree
	x.receipts.values = nil
	x.decrypted.values = nil
	x.setState(state)
	return nil
}

// lockUpdates excludes other updates until unlock. Those of other processes may continue once isDone, which then stays
// true: the caller must not write.
func (x *Index) lockUpdates(isDone func() bool) (unlock func(), err error) {
	x.writeMutex.Lock()
	if x.startLockWait == nil || isDone() {
		return x.writeMutex.Unlock, nil
	}
	unlock = func() {
		_ = btree.Unlock(x.file) // Close releases it otherwise.
		x.writeMutex.Unlock()
	}
	ctx, onWait, stop := x.startLockWait()
	defer stop()
	err = btree.RetryLock(ctx, onWait, func() (bool, error) {
		isLocked, err := btree.TryLock(x.file)
		if err == nil {
			err = x.loadLastCommit()
		}
		return isLocked || isDone(), err
	})
	if err != nil {
		unlock()
		return nil, fmt.Errorf("update index %s: %w", x.file.Name(), explainDamage(err))
	}
	return unlock, nil
}
