package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// heapBallastBytes is added to the live heap that sets the collector's goal. A validator's live heap is
// small next to what its traffic allocates, so without it the collector runs several times a second. A
// higher GOGC would do the same, but would also multiply the memory of a large ledger. The ballast is
// never written, so it takes no physical memory itself.
const heapBallastBytes = 24 << 20

// At a high rate of transfers the collector would still run every second, and scan every pending operation. The heap
// may therefore grow by what is allocated in about collectionIntervalSeconds, up to maxHeadroomBytes, if that is more
// than its live size. journal/decisions/storage/block-execution.md has the measurements.
const (
	collectionIntervalSeconds = 4
	maxHeadroomBytes          = 384 << 20
	defaultGCPercent          = 100
	// heapSampleBytes is the mean distance between the heap profile's samples, each of which unwinds a stack.
	heapSampleBytes = 8 << 20
)

// collectionPacer follows the rate of allocation.
type collectionPacer struct {
	allocatedBytes uint64
	// recentBytes is a sum of the allocations that decays with the time constant collectionIntervalSeconds.
	recentBytes uint64
}

// computeGCPercent is called once a second, with the bytes allocated since the start and those of the live heap.
func (p *collectionPacer) computeGCPercent(allocatedBytes, liveBytes uint64) int {
	p.recentBytes -= p.recentBytes / collectionIntervalSeconds
	p.recentBytes += allocatedBytes - p.allocatedBytes
	p.allocatedBytes = allocatedBytes
	return max(defaultGCPercent, int(100*min(p.recentBytes, maxHeadroomBytes)/max(liveBytes, heapBallastBytes)))
}

// TuneRuntime sets up the Go runtime of a process that runs one node, and adapts its collector and its thread count
// until ctx ends. It leaves the collector alone if the operator has set GOGC. GOMAXPROCS limits the thread count.
func TuneRuntime(ctx context.Context) {
	runtime.MemProfileRate = heapSampleBytes
	go scaleThreads(ctx)
	if os.Getenv("GOGC") == "" {
		go paceCollections(ctx)
	}
}

func paceCollections(ctx context.Context) {
	var pacer collectionPacer
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for currentPercent := defaultGCPercent; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		metrics.Read(samples)
		percent := pacer.computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
		if percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
	}
}
