// Package disk is the file system interface of all validator storage, so that the same code runs on
// the operating system and on a simulated disk that can lose power.
package disk

import "io"

// FS is a tree of files. Paths are slash-separated and relative to its root. A missing file gives
// an error that wraps fs.ErrNotExist. Implementations are safe for concurrent use.
type FS interface {
	// Create opens an empty file for reading and writing, and truncates an existing one.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	// MakeDirectory durably creates a directory and its parents, if they are missing.
	MakeDirectory(path string) error
	// ListDirectory returns the names in a directory, sorted.
	ListDirectory(path string) ([]string, error)
	// SyncDirectory makes earlier creates, renames and removes in a directory durable.
	SyncDirectory(path string) error
}

// File is an open file. It stays readable after its path is removed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// WriteDirectAt is WriteAt that bypasses the page cache if the file system can, and if offset, the length of data
	// and its address are multiples of PageBytes. It needs a Sync too. No other call may use the File meanwhile.
	WriteDirectAt(data []byte, offset int64) (int, error)
	GetSize() (int64, error)
	Truncate(size int64) error
	// Sync makes the contents and the size durable.
	Sync() error
	GetIdentity() (Identity, error)
	// Prefetch may start to read a range into the page cache. It does not wait, so many reads can overlap.
	Prefetch(offset int64, byteCount int)
}

// Identity distinguishes a file from its copies. Writes, renames and reboots preserve it, and so does
// a snapshot of the whole volume. It omits the device number, which a reboot can change.
type Identity struct {
	Inode uint64
	// BirthTimeNs detects a reused inode number. It is 0 if the file system does not report it.
	BirthTimeNs int64
}

// Matches reports whether both can describe one file. A birth time that only one side has is ignored,
// since a kernel upgrade can add or remove it.
func (i Identity) Matches(other Identity) bool {
	return i.Inode == other.Inode && (i.BirthTimeNs == other.BirthTimeNs || i.BirthTimeNs == 0 ||
		other.BirthTimeNs == 0)
}

// Executor runs job off the consensus thread: in a goroutine in production, and as a later event in
// the simulator. A caller must never block until a submitted job has run.
type Executor func(job func())
