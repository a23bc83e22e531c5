package btree

import (
	"os"

	"golang.org/x/sys/unix"
)

// These locks belong to the open file, not to the process. A length of 0 has no end.

func pinAllCommits(file *os.File) error {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
}

func unpinCommitsBefore(file *os.File, commitCount uint64) error {
	if commitCount == 0 {
		return nil
	}
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK, Len: int64(commitCount)})
}

// hasPinBefore is false on a file system without these locks, where pinAllCommits fails too.
func hasPinBefore(file *os.File, commitCount uint64) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Len: int64(commitCount)}
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}
