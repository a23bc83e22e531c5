package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// hungDiskTimeout is how long a call to the disk may run before the disk counts as hung.
const hungDiskTimeout = 10 * time.Second

// diskWatch detects a call that does not return, on whichever goroutine it runs. Calls are counted in two generations,
// so that each costs two atomic additions and no lock.
type diskWatch struct {
	generation    atomic.Uint32 // 0 or 1: the index in runningCounts for new calls.
	runningCounts [2]atomic.Int64

	mutex sync.Mutex
	// switchedAt is when generation last changed. The calls of the other generation started before it.
	switchedAt time.Duration
}

// beginCall returns the counter from which the caller must subtract 1 when the call has returned.
func (w *diskWatch) beginCall() *atomic.Int64 {
	count := &w.runningCounts[w.generation.Load()]
	count.Add(1)
	return count
}

// hasOverdueCall reports whether a call has run for hungDiskTimeout. The time counts from a poll, so poll frequently.
func (w *diskWatch) hasOverdueCall(now time.Duration) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if previous := 1 - w.generation.Load(); w.runningCounts[previous].Load() == 0 {
		w.generation.Store(previous)
		w.switchedAt = now
	}
	return now-w.switchedAt >= hungDiskTimeout
}

// isBlockedByDisk reports whether a call to the disk hangs, and the validator commits no blocks or does not vote.
// It never waits for the replica's thread, which may be in that call.
func (n *node) isBlockedByDisk() bool {
	now := n.loop.clock.GetMonotonic()
	if !n.diskWatch.hasOverdueCall(now) {
		return false
	}
	status := n.loop.status.Load()
	return status == nil || !status.Signing || now-time.Duration(n.committedAt.Load()) >= hungDiskTimeout
}

// wrapFile returns nil if file is nil.
func (w *diskWatch) wrapFile(file disk.File) disk.File {
	if file == nil {
		return nil
	}
	return watchedFile{file, w}
}

// watchedFS is a disk.FS whose calls a diskWatch counts.
type watchedFS struct {
	fs    disk.FS
	watch *diskWatch
}

func (w watchedFS) Create(path string) (disk.File, error) {
	defer w.watch.beginCall().Add(-1)
	file, err := w.fs.Create(path)
	return w.watch.wrapFile(file), err
}

func (w watchedFS) Open(path string) (disk.File, error) {
	defer w.watch.beginCall().Add(-1)
	file, err := w.fs.Open(path)
	return w.watch.wrapFile(file), err
}

func (w watchedFS) Rename(oldPath, newPath string) error {
	defer w.watch.beginCall().Add(-1)
	return w.fs.Rename(oldPath, newPath)
}

func (w watchedFS) Remove(path string) error {
	defer w.watch.beginCall().Add(-1)
	return w.fs.Remove(path)
}

func (w watchedFS) MakeDirectory(path string) error {
	defer w.watch.beginCall().Add(-1)
	return w.fs.MakeDirectory(path)
}

func (w watchedFS) ListDirectory(path string) ([]string, error) {
	defer w.watch.beginCall().Add(-1)
	return w.fs.ListDirectory(path)
}

func (w watchedFS) SyncDirectory(path string) error {
	defer w.watch.beginCall().Add(-1)
	return w.fs.SyncDirectory(path)
}

// watchedFile is a disk.File whose reads, writes and syncs a diskWatch counts.
type watchedFile struct {
	disk.File
	watch *diskWatch
}

func (w watchedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer w.watch.beginCall().Add(-1)
	return w.File.ReadAt(buffer, offset)
}

func (w watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer w.watch.beginCall().Add(-1)
	return w.File.WriteAt(data, offset)
}

func (w watchedFile) WriteDirectAt(data []byte, offset int64) (int, error) {
	defer w.watch.beginCall().Add(-1)
	return w.File.WriteDirectAt(data, offset)
}

func (w watchedFile) Truncate(size int64) error {
	defer w.watch.beginCall().Add(-1)
	return w.File.Truncate(size)
}

func (w watchedFile) Sync() error {
	defer w.watch.beginCall().Add(-1)
	return w.File.Sync()
}
