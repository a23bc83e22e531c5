package bench

import (
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// prefaultBytesPerValidator covers a validator's peak RSS at the default rate, with its sockets and page cache.
	prefaultBytesPerValidator = 224 << 20
	prefaultChunkBytes        = 32 << 20
	// Fewer validators leave enough spare CPU for their page faults.
	minPrefaultValidators = 48
)

// prefaultMemory touches the memory that validatorCount validators will use, up to half of what is free, and frees
// it again. A new virtual machine gets each page from its host at the first touch. That cost belongs to no
// validator, and would slow only the machine's first run. journal/decisions/testing/cpu.md has the measurements.
func prefaultMemory(validatorCount int) error {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil || validatorCount < minPrefaultValidators {
		return err
	}
	freeBytes := int64(info.Freeram) * int64(info.Unit)
	chunkCount := min(int64(validatorCount)*prefaultBytesPerValidator, freeBytes/2) / prefaultChunkBytes
	chunks := make([][]byte, chunkCount)
	var workers errgroup.Group
	workers.SetLimit(runtime.NumCPU())
	for index := range chunks {
		workers.Go(func() (err error) {
			chunks[index], err = unix.Mmap(-1, 0, prefaultChunkBytes, unix.PROT_READ|unix.PROT_WRITE,
				unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
			return err
		})
	}
	err := workers.Wait()
	for _, chunk := range chunks {
		workers.Go(func() error { return unix.Munmap(chunk) })
	}
	_ = workers.Wait() // Only a chunk that was never mapped fails.
	// This resets the peak RSS, so that the report gives the load generator's. A failure affects only that figure.
	_ = os.WriteFile("/proc/self/clear_refs", []byte("5"), 0)
	return err
}
