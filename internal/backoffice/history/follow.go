package history

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
)

const (
	// Follow commits once it has staged followCommitBytes, or after followCommitInterval. After a crash, the next start
	// reads those blocks again.
	followCommitBytes    = 48 << 20
	followCommitInterval = 10 * time.Second
	// recentBlockCount blocks keep their decoded entries, which a reader at the end of the feed needs next.
	recentBlockCount = 16
	// maxRecentBlockBytes bounds the details of each of them.
	maxRecentBlockBytes = 4 << 20
	// maxCheckLag is how many blocks Follow may be behind when it compares the balances.
	maxCheckLag = 1000
)

// ErrCommitFailed means that no update can succeed until the index is opened again.
var ErrCommitFailed = btree.ErrCommitFailed

// Follow is CatchUp until ctx ends or a read fails. It shows each block to lookups at once, and then calls onBlock with
// it and the firm's entries. It excludes other updates, and of the reports it allows only statements.
func (x *Index) Follow(
	ctx context.Context, source Source, onBlock func(*client.CommittedBlock, []client.Entry),
) error {
	unlock, err := x.lockUpdates(func() bool { return false })
	if err != nil {
		return err
	}
	defer unlock()
	committer := stagedCommitter{index: x}
	// After a failed commit, every later one fails too, and further blocks would only fill the memory.
	if err := cmp.Or(committer.startCommit(), committer.waitForCommit()); err != nil {
		return explainDamage(err)
	}
	if err := x.addScanKeys(); err != nil {
		return err
	}
	pending := x.startUpdate(source)
	pending.isStaged = true
	var checkHeight uint64 // The comparison reads the blocks up to the latest, so it waits until those are few.
	err = pending.readBlocks(ctx, source, math.MaxUint64, func(block *client.CommittedBlock) error {
		entries, err := pending.followBlock(source, block)
		if err == nil {
			err = pending.commitWithEpochs(source.Verifier)
		}
		if err == nil && pending.state.UncheckedFromMs != 0 && block.Header.Height >= checkHeight {
			var latest client.Commit
			if latest, err = source.Client.GetCommit(ctx, 0); err == nil {
				if checkHeight = latest.Header.Height; checkHeight <= block.Header.Height+maxCheckLag {
					err = pending.checkBalances(ctx, source)
				}
			}
		}
		if err != nil {
			return err
		}
		onBlock(block, entries)
		return committer.commitIfDue()
	})
	return explainDamage(errors.Join(err, committer.startCommit(), committer.waitForCommit()))
}

// updateRecentEntries keeps the entries of the last added block, unless they are large.
func (c *changes) updateRecentEntries() {
	entries, byteCount := c.lastEntries, 0
	for index := range entries {
		byteCount += EstimateMemory(&entries[index].Entry)
	}
	if byteCount > maxRecentBlockBytes {
		entries = nil
	}
	c.index.recentEntries[c.state.Height%recentBlockCount] = entries
}

// stagedCommitter makes the staged changes of an index durable, one commit at a time.
type stagedCommitter struct {
	index     *Index
	startedAt time.Time
	// result is that of the commit in progress, or nil.
	result chan error
}

// commitIfDue waits for a slow disk only if the staged changes are full.
func (c *stagedCommitter) commitIfDue() error {
	c.index.mutex.Lock()
	isFull := c.index.tree.CountStagedBytes() >= followCommitBytes
	c.index.mutex.Unlock()
	isIdle := c.result == nil || len(c.result) > 0
	if isFull || isIdle && time.Since(c.startedAt) >= followCommitInterval {
		return c.startCommit()
	}
	return nil
}

func (c *stagedCommitter) startCommit() error {
	if err := c.waitForCommit(); err != nil {
		return err
	}
	x := c.index
	x.mutex.Lock()
	write, finish := x.tree.StartCommit()
	x.mutex.Unlock()
	result := make(chan error, 1)
	c.result = result
	c.startedAt = time.Now()
	go func() {
		write()
		x.mutex.Lock()
		defer x.mutex.Unlock()
		result <- finish()
	}()
	return nil
}

func (c *stagedCommitter) waitForCommit() (err error) {
	if c.result != nil {
		err = <-c.result
		c.result = nil
	}
	return err
}

// WatchState returns what the index covers, and a channel that is closed at its next change.
func (x *Lookups) WatchState() (State, <-chan struct{}) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.changeSignal == nil {
		x.changeSignal = make(chan struct{})
	}
	return x.state, x.changeSignal
}

// WaitForHeight returns once another goroutine has brought the index to height.
func (x *Lookups) WaitForHeight(ctx context.Context, height uint64) error {
	for {
		state, changeSignal := x.WatchState()
		if err := state.CheckBalanced(); err != nil || state.HasCheckedHeight(height) {
			return err
		}
		select {
		case <-changeSignal:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// setState is called under mutex, or with exclusive access.
func (x *Lookups) setState(state State) {
	x.state = state
	if x.changeSignal != nil {
		close(x.changeSignal)
		x.changeSignal = nil
	}
}
