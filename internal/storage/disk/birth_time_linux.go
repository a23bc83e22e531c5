package disk

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readBirthTimeNs returns 0 if the kernel, a seccomp filter or the file system withholds the time.
func readBirthTimeNs(file *os.File) int64 {
	var status unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status) != nil ||
		status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}
