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
	// prefaultBytesPerParticipant covers what its connections and batches add to the validators.
	prefaultBytesPerParticipant = 8 << 20
	// prefaultBytesPerRow covers what a transfer adds to one validator's heap and page cache.
	prefaultBytesPerRow = 400
	prefaultChunkBytes  = 32 << 20
	// A smaller run leaves enough spare CPU for its page faults.
	minPrefaultBytes = 48 * prefaultBytesPerValidator
)

// readFreeBytes returns the unused memory of the machine, or 0 if that is unknown.
func readFreeBytes() int64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return 0
	}
	return int64(info.Freeram) * int64(info.Unit)
}

// prefaultMemory touches heapBytes and the memory that the validators of plan will use, up to half of what is free, and
// frees it again. A new virtual machine gets each page from its host at the first touch. That cost belongs to no
// validator, and would slow only the machine's first run. journal/decisions/testing/cpu.md has the measurements.
func prefaultMemory(plan *Plan, rowCount int, heapBytes int64) error {
	neededBytes := int64(plan.ValidatorCount)*max(prefaultBytesPerValidator, int64(rowCount)*prefaultBytesPerRow) +
		int64(plan.ParticipantCount)*prefaultBytesPerParticipant + heapBytes
	if neededBytes < minPrefaultBytes {
		return nil
	}
	chunkCount := min(neededBytes, readFreeBytes()/2) / prefaultChunkBytes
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
