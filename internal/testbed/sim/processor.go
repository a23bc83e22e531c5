package sim

import (
	"time"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// What a validator's work costs on a two-core machine, in a latency run.
const (
	frameSendCost, frameReceiveCost = 12 * time.Microsecond, 15 * time.Microsecond
	// byteCost covers encryption, copying, decoding and hashing at each end.
	byteCost = 2 * time.Nanosecond
	// A call of the verifier costs verificationCost, and signatureCheckCost for each signature.
	verificationCost, signatureCheckCost = 15 * time.Microsecond, 17 * time.Microsecond
	signingCost                          = 15 * time.Microsecond
	// executionCost and commitCost are those of one operation.
	executionCost = 2700 * time.Nanosecond
	commitCost    = 1300 * time.Nanosecond
	// sampledOutCost is the share of a batch's signature check, for each transfer that the sample leaves out.
	sampledOutCost = 8 * time.Microsecond
	advanceCost    = 10 * time.Microsecond
	diskReadCost   = 6 * time.Microsecond
	// A sync takes no processor time.
	minSyncDelay, maxSyncDelay = 700 * time.Microsecond, 2 * time.Millisecond
)

// processor is the two cores of a process: one for the replica's thread and one for background jobs. A step runs
// at one instant, but what it sends leaves only when the thread has paid for all its work so far.
type processor struct {
	busyUntil, jobsBusyUntil time.Duration
	usedTime                 time.Duration
	isInJob                  bool
	// jobSyncDelay is the time for which the running job waits for the disk.
	jobSyncDelay time.Duration
	// nextJobCost is charged to the next job that starts.
	nextJobCost time.Duration
	meter       threadMeter
}

// chargeTime charges the thread that is running. Only a latency run has costs.
func (p *process) chargeTime(cost time.Duration) {
	p.processor.meter.chargeElapsedTime(p)
	if p.processor.isInJob {
		p.chargeCore(&p.processor.jobsBusyUntil, cost)
	} else {
		p.chargeCore(&p.processor.busyUntil, cost)
	}
}

func (p *process) chargeCore(busyUntil *time.Duration, cost time.Duration) {
	if factor := p.cluster.config.costFactor; factor > 0 {
		cost = time.Duration(float64(cost) * factor * (1 + p.extraCostRatio))
		*busyUntil, p.processor.usedTime = max(*busyUntil, p.cluster.now)+cost, p.processor.usedTime+cost
	}
}

// runChargedJob runs a background job, and its completion once the job has paid for its work.
func (p *process) runChargedJob(job func() func()) {
	c := p.cluster
	cost := p.processor.nextJobCost
	p.processor.nextJobCost = 0
	c.scheduleAfter(p.processor.busyUntil-c.now, func() {
		p.execute(func() {
			p.processor.isInJob, p.processor.jobSyncDelay = true, 0
			usedBefore := p.processor.usedTime
			p.chargeTime(cost)
			completion := job()
			p.processor.isInJob = false
			if completion != nil {
				delay := p.processor.jobSyncDelay
				if p.processor.usedTime > usedBefore { // A job that only waits for the disk needs no core.
					delay += max(p.processor.jobsBusyUntil-c.now, 0)
				}
				c.scheduleAfter(delay, func() { p.deliverInput(completion) })
			}
		})
	})
}

// chargedDisk charges a process for its reads and syncs.
type chargedDisk struct {
	disk.FS
	process *process
}

type chargedFile struct {
	disk.File
	process *process
}

func (d chargedDisk) Create(path string) (disk.File, error) { return d.wrapFile(d.FS.Create(path)) }

func (d chargedDisk) Open(path string) (disk.File, error) { return d.wrapFile(d.FS.Open(path)) }

func (d chargedDisk) wrapFile(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return chargedFile{file, d.process}, nil
}

func (f chargedFile) ReadAt(data []byte, offset int64) (int, error) {
	f.process.chargeTime(diskReadCost + time.Duration(len(data))*byteCost)
	return f.File.ReadAt(data, offset)
}

func (f chargedFile) Sync() error {
	p := f.process
	if delay := p.cluster.drawDuration(minSyncDelay, maxSyncDelay); p.processor.isInJob {
		p.processor.jobSyncDelay += delay
	} else {
		p.processor.busyUntil = max(p.processor.busyUntil, p.cluster.now) + delay
	}
	return f.File.Sync()
}
