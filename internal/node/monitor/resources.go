package monitor

import (
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/procfs"

	"github.com/wickerline/wickerline/internal/node/repair"
	"github.com/wickerline/wickerline/internal/node/transport"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
)

const (
	minDiskFreeShare = 0.1
	// minAvailableMemoryShare leaves room for a merge of the ID index, which takes a twelfth of its filters.
	minAvailableMemoryShare = 0.1
	// A disk that fills within minTimeToFullDisk at the block log's recent growth is reported.
	minTimeToFullDisk = 24 * time.Hour
	// The growth is measured over growthWindow, or from the start once minGrowthWindow has passed.
	growthWindow         = 10 * time.Minute
	minGrowthWindow      = 30 * time.Second
	growthSampleInterval = 5 * time.Second
	// RateLimitPeriod is how long a peer stays in the report after it was last rate-limited.
	RateLimitPeriod = time.Minute
)

// ResourceState is what the node knows about its storage, its threads and its connections.
type ResourceState struct {
	Repair  repair.Status      `json:"block_log"`
	History firmhistory.Status `json:"history,omitzero"`
	// RateLimitedPeers have exceeded their share of the consensus thread within RateLimitPeriod.
	RateLimitedPeers  []string                    `json:"rate_limited_peers,omitempty"`
	Duplicates        transport.Duplicates        `json:"duplicates,omitzero"`
	CongestionControl transport.CongestionControl `json:"congestion_control"`
}

type sizeSample struct {
	takenAt   time.Time
	byteCount int64
}

// growthMeter measures the net growth of the block log, after pruning.
type growthMeter struct {
	samples []sizeSample // Oldest first.
}

func (g *growthMeter) addSample(now time.Time, getSize func() int64) {
	if len(g.samples) == 0 || now.Sub(g.samples[len(g.samples)-1].takenAt) >= growthSampleInterval {
		isOld := func(sample sizeSample) bool { return now.Sub(sample.takenAt) > growthWindow }
		g.samples = append(slices.DeleteFunc(g.samples, isOld), sizeSample{now, getSize()})
	}
}

func (g *growthMeter) getBytesPerSecond() float64 {
	if len(g.samples) == 0 {
		return 0
	}
	first, last := g.samples[0], g.samples[len(g.samples)-1]
	if elapsed := last.takenAt.Sub(first.takenAt); elapsed >= minGrowthWindow {
		return float64(last.byteCount-first.byteCount) / elapsed.Seconds()
	}
	return 0
}

func (r *Report) addDiskSpace(directory string) {
	var disk syscall.Statfs_t
	if syscall.Statfs(directory, &disk) == nil {
		r.setDiskSpace(&disk)
	}
}

func (r *Report) setDiskSpace(disk *syscall.Statfs_t) {
	r.DiskFreeBytes, r.DiskTotalBytes = ComputeDiskSpace(disk)
}

// ComputeDiskSpace excludes the file system's reserved blocks from totalBytes, as df does for its percentage.
func ComputeDiskSpace(disk *syscall.Statfs_t) (freeBytes, totalBytes uint64) {
	freeBytes = disk.Bavail * uint64(disk.Bsize)
	return freeBytes, freeBytes + (disk.Blocks-disk.Bfree)*uint64(disk.Bsize)
}

// addMemory leaves the fields zero on a system without /proc.
func (r *Report) addMemory() {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil && memory.MemTotalBytes != nil {
		r.MemoryAvailableBytes, r.MemoryTotalBytes = *memory.MemAvailableBytes, *memory.MemTotalBytes
	}
}

func (r *Report) checkResources(findings *findingList) {
	if float64(r.MemoryAvailableBytes) < minAvailableMemoryShare*float64(r.MemoryTotalBytes) {
		findings.add(SeverityWarning, "memory_low",
			"The machine has %d of %d MiB of memory available. The validator is killed when it runs out.",
			r.MemoryAvailableBytes>>20, r.MemoryTotalBytes>>20)
	}
	freeBytes, growth := float64(r.DiskFreeBytes), r.DiskGrowthBytesPerSecond
	if r.DiskTotalBytes > 0 && freeBytes < growth*minTimeToFullDisk.Seconds() {
		timeToFull := time.Duration(freeBytes/growth) * time.Second
		findings.add(SeverityWarning, "disk_filling",
			"The block log grows by %.0f KiB/s, which fills the disk's %d MiB in about %s. "+
				"The validator exits when it is full.",
			growth/(1<<10), r.DiskFreeBytes>>20, timeToFull)
	}
	if freeBytes < minDiskFreeShare*float64(r.DiskTotalBytes) {
		findings.add(
			SeverityWarning,
			"disk_low",
			"The data directory's file system has %d MiB free. The validator exits when it is full.",
			r.DiskFreeBytes>>20,
		)
	}
	switch log := r.Repair; {
	case log.DamagedBlocks > 0:
		findings.add(SeverityWarning, "blocks_damaged",
			"Stored blocks are unreadable: %d, the first at height %d. The validator is asking its peers for them.",
			log.DamagedBlocks, log.FirstDamagedHeight)
	case log.RepairedBlocks > 0:
		findings.add(
			SeverityWarning,
			"blocks_repaired",
			"Damaged blocks were repaired from peers since this validator started: %d. Check the disk.",
			log.RepairedBlocks,
		)
	case log.DamagedFiles > 0:
		findings.add(SeverityWarning, "blocks_repaired",
			"Damaged files were recovered since this validator started: %d. Its log names them. Check the disk.",
			log.DamagedFiles)
	}
	if height := r.Repair.BackfillBelow; height > 0 {
		findings.add(SeverityWarning, "backfilling",
			"Blocks of the retention period below height %d are missing. The validator is asking its peers for them.",
			height)
	}
	if gaps := r.Repair.ArchiveGaps; len(gaps) > 0 {
		findings.add(SeverityWarning, "archive_gap",
			"This archive lacks blocks %d to %d. It fetches them from any peer or renamed data directory that has them.",
			gaps[0].First, gaps[0].Last)
	}
	r.checkHistory(findings)
	if len(r.RateLimitedPeers) > 0 {
		findings.add(SeverityWarning, "peer_rate_limited",
			"These peers send more than their share of the consensus thread can process, and are slowed down: %s.",
			strings.Join(slices.Sorted(slices.Values(r.RateLimitedPeers)), ", "))
	}
	if r.CongestionControl.IsDegraded() && len(r.Sites) > 1 {
		findings.add(SeverityWarning, "bbr_unavailable",
			"Bulk data uses %s, which is slow between sites under packet loss. "+
				"Run modprobe tcp_bbr as root, and restart the validator.",
			r.CongestionControl.Bulk)
	}
}

var (
	congestionMetric = describeMetric(
		"congestion_control",
		"1 for the TCP algorithm of new connections.",
		"lane",
		"algorithm",
	)
	rateLimitedMetric = describeMetric("peer_rate_limited",
		"1 if the peer has exceeded its share of the consensus thread within a minute.", "firm")
)

func (s metricSink) addResources(r *Report) {
	s.addHistory(r.History)
	s.addGauge("disk_free_bytes", float64(r.DiskFreeBytes), "Free space of the data directory's file system.")
	s.addGauge("disk_size_bytes", float64(r.DiskTotalBytes), "Size of the data directory's file system, less its reserve.")
	s.addGauge("memory_available_bytes", float64(r.MemoryAvailableBytes), "Memory that the machine can still allocate.")
	s.addGauge("memory_size_bytes", float64(r.MemoryTotalBytes), "Memory of the machine.")
	s.addGauge(
		"block_log_growth_bytes_per_second",
		r.DiskGrowthBytesPerSecond,
		"Net growth of the block log over ten minutes.",
	)
	s.addGauge(
		"damaged_blocks",
		float64(r.Repair.DamagedBlocks),
		"Stored blocks that are unreadable and not repaired yet.",
	)
	s.addGauge(
		"backfilling",
		convertBool(r.Repair.BackfillBelow > 0),
		"1 while blocks of the retention period are missing.",
	)
	s.addCounter("scanned_blocks", r.Repair.ScannedBlocks, "Blocks that the background scan has read.")
	s.addCounter("repaired_blocks", r.Repair.RepairedBlocks, "Damaged blocks that were fetched again from peers.")
	s.addCounter("damaged_files", r.Repair.DamagedFiles, "Files of the block log or the ledger that were recovered.")
	s.addCounter(
		"backfilled_blocks",
		r.Repair.BackfilledBlocks,
		"Blocks that a snapshot had skipped and that were fetched from peers.",
	)
	s <- prometheus.MustNewConstMetric(congestionMetric, prometheus.GaugeValue, 1,
		"consensus", r.CongestionControl.Consensus)
	s <- prometheus.MustNewConstMetric(congestionMetric, prometheus.GaugeValue, 1, "bulk", r.CongestionControl.Bulk)
	for _, peer := range r.RateLimitedPeers {
		s <- prometheus.MustNewConstMetric(rateLimitedMetric, prometheus.GaugeValue, 1, peer)
	}
}
