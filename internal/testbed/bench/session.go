package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/internal/testbed/audit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

const (
	startupTimeout = 5 * time.Minute
	// leadTime lets the observer poll each validator once before the load starts.
	leadTime = levelPollInterval + 200*time.Millisecond
	// drainTimeoutMs bounds the wait for outstanding receipts and for validators to catch up.
	drainTimeoutMs    = 30_000
	conditionInterval = 50 * time.Millisecond
	progressSeconds   = 5
)

// session is the work of one load generator: it runs the local validators, the clients of some firms
// and the faults, and measures one part.
type session struct {
	plan     *Plan
	workload *workload.Workload
	network  *devnet.Network
	// validatorIndexes are the validators that this session runs; clientIndexes, the firms that it submits for.
	validatorIndexes, clientIndexes []int
	// start is offset 0. If it is zero, the load starts as soon as the network is ready.
	start time.Time
	// linger is that of PartOptions.
	linger   time.Duration
	progress io.Writer

	localValidators   map[string]*devnet.Validator
	findings          audit.Findings
	chain             *audit.ChainChecker
	usage             usageMeter
	machine           machineMeter
	appliedFaultCount atomic.Int64

	mutex    sync.Mutex
	warnings []string
}

// run returns an error only if the run could not be made; violations are in the part.
func (s *session) run(ctx context.Context) (*part, error) {
	l, err := s.startNetwork(ctx)
	if l != nil {
		defer l.close()
	}
	if err != nil {
		return nil, err
	}
	watchedIndexes := s.validatorIndexes
	if len(watchedIndexes) == 0 {
		watchedIndexes = s.clientIndexes
	}
	o, err := startObserver(ctx, s, watchedIndexes)
	defer o.stop()
	if err != nil {
		return nil, err
	}

	p := &part{Plan: *s.plan, ChainID: s.network.ChainID, StartUnixMs: s.start.UnixMilli()}
	if p.Settings, err = s.readSettings(); err != nil {
		return nil, fmt.Errorf("read the settings: %w", err)
	}
	if err := s.playWorkload(ctx, l, o, p); err != nil {
		return nil, err
	}
	finalHeight := s.waitUntilCaughtUp(ctx, l, o)
	if len(s.clientIndexes) > 0 { // Otherwise it has no balances to read, and the clients' machines read the evidence.
		if err := s.readFinalState(ctx, l, o, finalHeight, p); err != nil {
			return nil, err
		}
	}
	s.checkObserverNodes(ctx, finalHeight)
	if s.isPartial() && len(s.localValidators) > 0 {
		sleep(ctx, s.linger)
	}
	o.stop()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	s.stopValidators()
	s.completePart(l, o, p)
	return p, nil
}

// startNetwork starts the local validators, connects the clients and fixes the start time.
func (s *session) startNetwork(ctx context.Context) (l *load, err error) {
	s.chain, s.localValidators = audit.NewChainChecker(&s.findings), make(map[string]*devnet.Validator)
	deadline := time.Now().Add(startupTimeout)
	if !s.start.IsZero() {
		if deadline = s.start; time.Until(s.start) < 0 {
			return nil, fmt.Errorf("start time %s passed %s ago", s.start.UTC().Format(time.RFC3339),
				time.Since(s.start).Round(time.Second))
		}
		// Adds a monotonic reading, so that a clock step changes no latency.
		s.start = time.Now().Add(time.Until(s.start))
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for _, index := range s.validatorIndexes {
		validator := s.network.Validators[index]
		if err := validator.Start(); err != nil {
			return nil, err
		}
		s.localValidators[validator.Name] = validator
	}
	if err = s.network.WaitUntilReady(ctx, slices.Collect(maps.Values(s.localValidators))...); err == nil {
		err = s.network.StartObservers(ctx)
	}
	if err == nil {
		l, err = newLoad(ctx, s, s.plan.addParticipants(s.clientIndexes))
	}
	if err == nil && s.start.IsZero() {
		l.waitUntilAllSign(ctx)
	}
	if err == nil && s.plan.HasGateways {
		err = l.startGateways(ctx)
	}
	if err == nil && s.plan.ParticipantCount > 0 {
		err = l.derivePairKeys(ctx)
	}
	if err == nil {
		err = l.warmUp(ctx)
		l.waitUntilAllSign(ctx)
	}
	if err != nil {
		return l, fmt.Errorf("start the network (deadline %s): %w", deadline.UTC().Format(time.RFC3339), err)
	}
	if s.start.IsZero() {
		s.start = time.Now().Add(leadTime)
	}
	fmt.Fprintf(s.progress, "ready; playing %d transfers and %d faults over %d s\n", s.workload.RowCount,
		len(s.workload.Faults), s.workload.GetEndOffsetMs()/1000)
	return l, nil
}

// playWorkload plays the transfers and faults, waits for the receipts and closes the clients.
func (s *session) playWorkload(ctx context.Context, l *load, o *observer, p *part) error {
	ctx, cancel := context.WithCancel(ctx)
	var faults, monitors sync.WaitGroup
	defer monitors.Wait()
	defer cancel()
	monitors.Go(func() { s.reportProgress(ctx, l, o) })
	for _, firm := range l.firms {
		if firm.gateway != nil {
			firm.gateway.startMonitors(ctx, &monitors)
		}
	}
	faults.Go(func() { s.playFaults(ctx) })
	faults.Go(func() { s.measureLinks(ctx, p) })
	faults.Go(func() { s.measurePeerTraffic(ctx, p) })
	err := l.submitAll(ctx)
	if err != nil {
		cancel()
	}
	faults.Wait()
	s.sleepUntil(ctx, s.workload.GetEndOffsetMs())
	s.waitUntil(ctx, s.getDrainEndMs(), func() bool { return l.countOutstanding() == 0 })
	l.close()
	return err
}

// measureLinks records the traffic of the emulated links during the load.
func (s *session) measureLinks(ctx context.Context, p *part) {
	if !s.network.IsEmulated || !s.sleepUntil(ctx, 0) {
		return
	}
	before, _ := s.network.GetLinkCounters()
	s.sleepUntil(ctx, s.workload.DurationMs)
	links, accuracy := s.network.GetLinkCounters()
	for index, initial := range before {
		link := &links[index]
		link.Bytes, link.Packets = link.Bytes-initial.Bytes, link.Packets-initial.Packets
		link.LostPackets, link.QueueDrops = link.LostPackets-initial.LostPackets, link.QueueDrops-initial.QueueDrops
	}
	p.Links, p.Emulator = links, &accuracy
}

// reportProgress samples this process every second and prints a line every progressSeconds.
func (s *session) reportProgress(ctx context.Context, l *load, o *observer) {
	var previousCount int64
	for second := int64(0); s.sleepUntil(ctx, 1000*second); second++ {
		s.usage.addSample(os.Getpid(), s.getOffsetMs(), s.isDuringLoad(1000*second))
		s.machine.addSample(s.getOffsetMs(), s.isDuringLoad(1000*second))
		if count := l.receiptCount.Load(); second > 0 && second%progressSeconds == 0 {
			fmt.Fprintf(s.progress,
				"%4d s  height %-6d %7d receipts/s %8d outstanding  %d faults applied, %d validators behind, %d "+
					"violations\n",
				second, o.getLatestCommit().Height, (count-previousCount)/progressSeconds, l.countOutstanding(),
				s.appliedFaultCount.Load(),
				o.countBehind(), len(s.findings.List())+len(s.network.ListCrashes()))
			previousCount = count
		}
	}
}

// completePart collects the results once every goroutine and validator has stopped.
func (s *session) completePart(l *load, o *observer, p *part) {
	p.RowsByFirm, p.Validators = make(map[string]rowResults), make(map[string]*validatorMeasurement)
	for _, member := range s.network.Members {
		p.Sites = append(p.Sites, member.Site)
	}
	for name, firm := range l.firms {
		p.RowsByFirm[name] = firm.rows
		if firm.gateway != nil {
			p.Gateways = append(p.Gateways, firm.gateway.buildReport())
		}
	}
	for _, validator := range o.watched {
		p.Validators[validator.name] = &validator.validatorMeasurement
		if local := s.localValidators[validator.name]; local != nil {
			validator.IsLocal = true
			validator.CPUCores = validator.usage.getCores()
			validator.PeakRSSBytes = validator.usage.peakRSSBytes
			validator.Schedulings = validator.usage.schedulings
			checkVoteLogs(validator.name, []string{local.GetLogPath()}, s.workload.Faults, s.start,
				&validator.validatorMeasurement, &s.findings)
		}
	}
	names := slices.Sorted(maps.Keys(p.Validators))
	p.Generator = GeneratorReport{
		Name: names[0], CPUCores: s.usage.getCores(), PeakRSSBytes: s.usage.peakRSSBytes,
		MaxScheduleLagMs: slices.Max(l.maxLagMsByShard), Schedulings: s.usage.schedulings,
		StatusQueries: l.queryCount.Load(), UnansweredQueries: l.unansweredCount.Load(),
		CallerRetries: l.retryCount.Load(), MachineCores: s.machine.getCores(),
	}
	p.Commits, p.Claims, p.Violations, p.Warnings = o.listCommits(), s.chain.ListClaims(), s.findings.List(), s.warnings
}

// isPartial reports whether other machines take part in the run.
func (s *session) isPartial() bool { return len(s.plan.Hosts) > 0 }

func (s *session) addWarning(format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.warnings = append(s.warnings, fmt.Sprintf(format, arguments...))
}

func (s *session) getOffsetMs() int64 { return time.Since(s.start).Milliseconds() }

func (s *session) getDrainEndMs() int64 { return s.workload.GetEndOffsetMs() + drainTimeoutMs }

// isDuringLoad reports whether a sample at offsetMs ends an interval that belongs to the load.
func (s *session) isDuringLoad(offsetMs int64) bool {
	const halfIntervalMs = int64(levelPollInterval / time.Millisecond / 2)
	return offsetMs > halfIntervalMs && offsetMs <= s.workload.DurationMs+halfIntervalMs
}

// sleepUntil reports whether offsetMs arrived before ctx ended.
func (s *session) sleepUntil(ctx context.Context, offsetMs int64) bool {
	return sleep(ctx, time.Duration(offsetMs)*time.Millisecond-time.Since(s.start))
}

// waitUntil reports whether condition held before endMs.
func (s *session) waitUntil(ctx context.Context, endMs int64, condition func() bool) bool {
	for !condition() {
		if s.getOffsetMs() >= endMs || !sleep(ctx, conditionInterval) {
			return false
		}
	}
	return true
}

func sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
