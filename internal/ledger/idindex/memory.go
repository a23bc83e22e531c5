package idindex

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// minMappedBytes is the size of a huge page.
const minMappedBytes = 2 << 20

// runMemory holds the fences and the filter of a run. A large one is outside the Go heap, which the collector lets
// grow to twice its live size. So whoever uses data keeps the runMemory reachable.
type runMemory struct{ data []byte }

func allocateRunMemory(byteCount int) (*runMemory, error) {
	if byteCount < minMappedBytes {
		return &runMemory{make([]byte, byteCount)}, nil
	}
	data, err := unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("allocate %d bytes for a filter of the ID index: %w", byteCount, err)
	}
	requestHugePages(data)
	memory := &runMemory{data}
	runtime.AddCleanup(memory, func(data []byte) { _ = unix.Munmap(data) }, data) // It fails only for other memory.
	return memory, nil
}
