package ledger

import (
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const downloadRunDirectory = "ledger/download-runs"

// downloadRuns indexes the IDs of a snapshot in a background job while it downloads. A failure only leaves that work
// to the installation.
type downloadRuns struct {
	options     Options
	isScheduled atomic.Bool
	// target is nil without a download. It changes under Ledger.partsMutex.
	target atomic.Pointer[downloadTarget]
	// mutex is held while a builder works.
	mutex sync.Mutex
}

// downloadTarget is the latest snapshot of successive downloads, which share builder.
type downloadTarget struct {
	builder   *idindex.Builder
	state     *state
	parts     map[chain.Hash]*atomic.Bool
	hasFailed bool // Guarded by downloadRuns.mutex.
}

// initialize removes the runs that an earlier process has left.
func (d *downloadRuns) initialize(fs disk.FS, options Options) error {
	d.options = options
	if err := fs.MakeDirectory(downloadRunDirectory); err != nil {
		return err
	}
	names, err := fs.ListDirectory(downloadRunDirectory)
	for index := 0; index < len(names) && err == nil; index++ {
		err = fs.Remove(downloadRunDirectory + "/" + names[index])
	}
	return err
}

// begin continues the runs of current up to snapshot. parts tells which of its parts are stored.
func (d *downloadRuns) begin(current *idindex.Index, snapshot *state, parts map[chain.Hash]*atomic.Bool) {
	target := &downloadTarget{builder: current.NewBuilder(downloadRunDirectory), state: snapshot, parts: parts}
	if previous := d.target.Load(); previous != nil {
		target.builder = previous.builder
	}
	d.target.Store(target)
	d.startExtension()
}

func (d *downloadRuns) startExtension() {
	target := d.target.Load()
	if target != nil && idindex.IsWorthBuilding(target.state.logs[idLog]) && !d.isScheduled.Swap(true) {
		d.options.Executor(d.extendRuns)
	}
}

func (d *downloadRuns) extendRuns() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isScheduled.Store(false)
	target := d.target.Load()
	if target == nil || target.hasFailed {
		return
	}
	err := target.builder.Extend(target.state.logs[idLog], func(digest chain.Hash) bool {
		return target.parts[digest].Load()
	}, d.options.Parallel)
	if target.hasFailed = err != nil; target.hasFailed {
		d.options.Logger.Warn("indexing the IDs of a snapshot failed; its installation will index them", "error", err)
	}
}

// install waits for a running job, and moves the runs to the index's directory.
func (d *downloadRuns) install() {
	d.finishBuilder(func(builder *idindex.Builder) error { return builder.Install(runDirectory) })
}

// discardUpTo removes the runs unless their snapshot is above height.
func (d *downloadRuns) discardUpTo(height uint64) {
	if target := d.target.Load(); target != nil && target.state.height <= height {
		target.builder.Interrupt()
		d.finishBuilder((*idindex.Builder).Discard)
	}
}

func (d *downloadRuns) finishBuilder(finish func(*idindex.Builder) error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if target := d.target.Swap(nil); target != nil {
		if err := finish(target.builder); err != nil {
			d.options.Logger.Warn("moving or removing the ID index of a snapshot failed", "error", err)
		}
	}
}
