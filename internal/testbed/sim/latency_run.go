package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/wan"
	"github.com/wickerline/wickerline/internal/testbed/workload"
	"github.com/wickerline/wickerline/internal/validator/event"
)

const (
	// sampleMemo marks a sampled transfer, so that a frame's size at the full rate follows without decoding it.
	sampleMemo = "~sample~"
	// fullTransferBytes is a benchmark transfer with its share of a batch's signature and framing, and
	// sampleTransferBytes is what a sampled one really takes.
	fullTransferBytes, sampleTransferBytes = 330, 290
	warmUpDuration                         = 2 * time.Second
	startupTimeout, drainTimeout           = 60 * time.Second, 30 * time.Second
	// processStartDelay is the time from a start action until the process has opened its files.
	processStartDelay = 200 * time.Millisecond
	// noRow is the token of a transfer that is not measured.
	noRow = -1
)

// LatencyOptions describe a latency run: a benchmark workload in simulated time.
type LatencyOptions struct {
	ValidatorCount int
	Topology       *wan.Topology
	// Scenario is the workload. Its Rate sets the bytes and the processor time that transfers cost.
	Scenario workload.Scenario
	// FaultsPath, if set, names a faults.csv that replaces the scenario's faults.
	FaultsPath string
	// SampleRate transfers a second are really executed and measured. Each stands for Rate / SampleRate.
	// With 0 all are, with their real sizes; only then do a validator's limits in bytes act as in production.
	SampleRate float64
	// FaultyCount firms follow Strategy, one of ListStrategies, from offset 0.
	FaultyCount int
	Strategy    string
	// CostFactor multiplies all processor time.
	CostFactor float64
	// MeasuresCPU adds the processor time that each step of a replica's thread really takes on this machine. That shows
	// work that grows with a backlog, but a seed then does not reproduce the run. See journal/decisions/protocol-5/stress-tools.md.
	MeasuresCPU bool
	// CallerTimeout is the time after which a call ends and its row is submitted again, or 0 for the scenario's.
	CallerTimeout time.Duration
	// MaxBatchOperations is that of the clients, or 0 for the SDK's default.
	MaxBatchOperations int
	// A zero ProtocolVersion or PipelineDepth selects that of a new chain.
	ProtocolVersion, PipelineDepth int
	MinBlockInterval               time.Duration
	// MaxBlockBytes is that genesis parameter, or 0 for the default.
	MaxBlockBytes int
	// EarlierReleaseFirms negotiate the peer protocol of release 0.4.0 on all their connections.
	EarlierReleaseFirms []int
	// VotePathCount is consensus.vote_paths of every validator, or 0 for the default.
	VotePathCount int
	Trace         io.Writer
	// ObserveFrame, if set, gets each frame that a validator sends to another site during the workload.
	ObserveFrame func(offset time.Duration, fromSite, toSite int, frame []byte)
}

// latencyRun is a cluster on a wide-area network, with one SDK client for each firm.
type latencyRun struct {
	*cluster
	options      LatencyOptions
	mesh         *tcpMesh
	workload     *workload.Workload
	coverage     *workload.Coverage
	sampleWeight float64
	sdkClients   []*sdkClient

	// startedAt is offset 0 of the workload.
	startedAt        time.Duration
	rows             []latencyRow
	pendingCount     int
	committedBatches map[chain.Hash]chain.Position
	// commitTimes holds, for each height, when a validator first showed it to clients.
	commitTimes []time.Duration
	recovery    recoveryMeter
}

// RunLatency plays a workload. An error is one of the options; a broken guarantee is in the result.
func RunLatency(options LatencyOptions) (result *LatencyResult, err error) {
	if options.MeasuresCPU {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
	}
	run, err := newLatencyRun(options)
	if err != nil {
		return nil, err
	}
	defer func() {
		if cause := recover(); cause != nil {
			run.reportViolation("panic", "%v\n%s", cause, debug.Stack())
		}
		result = run.buildResult()
	}()
	run.startNetwork()
	run.playWorkload()
	return nil, nil
}

func newLatencyRun(options LatencyOptions) (*latencyRun, error) {
	if options.Topology == nil || options.ValidatorCount < 1 || options.ValidatorCount > chain.MaxValidators {
		return nil, fmt.Errorf("a latency run requires a topology and 1 to %d validators", chain.MaxValidators)
	}
	options.SampleRate = cmp.Or(options.SampleRate, options.Scenario.Rate)
	options.CallerTimeout = cmp.Or(options.CallerTimeout, options.Scenario.GetCallerTimeout())
	if options.CallerTimeout < 0 {
		return nil, fmt.Errorf("caller timeout %s must not be negative", options.CallerTimeout)
	}
	if !(options.SampleRate > 0 && options.SampleRate <= options.Scenario.Rate && options.CostFactor > 0) {
		return nil, errors.New("the sample rate must be above 0 and at most the rate, and the CPU factor above 0")
	}
	if options.FaultyCount < 0 || 3*options.FaultyCount >= options.ValidatorCount {
		return nil, fmt.Errorf("faulty firm count %d must be below a third of the validators", options.FaultyCount)
	}
	if options.MaxBatchOperations < 0 || options.MaxBatchOperations > chain.MaxBatchOperations {
		return nil, fmt.Errorf("max batch operations %d must be from 0 to %d",
			options.MaxBatchOperations, chain.MaxBatchOperations)
	}
	if !slices.Contains([]int{0, 2, 3, 4}, options.VotePathCount) {
		return nil, fmt.Errorf("vote path count %d must be 2, 3 or 4", options.VotePathCount)
	}
	network := workload.Network{Topology: options.Topology}
	for firm := range options.ValidatorCount {
		network.Firms = append(network.Firms, getFirmName(firm))
	}
	w, err := options.loadWorkload(network)
	if err != nil {
		return nil, err
	}
	run := &latencyRun{
		cluster: newCluster(options.buildConfig(w)), options: options, workload: w,
		coverage: workload.ComputeCoverage(network, w.Faults), sampleWeight: options.Scenario.Rate / options.SampleRate,
		committedBatches: map[chain.Hash]chain.Position{},
	}
	run.mesh = &tcpMesh{
		wideArea: newWideArea(&run.scheduler, options.Topology, run.countFrameBytes([]byte(sampleMemo))),
		cluster:  run.cluster, countBytes: run.countFrameBytes,
		isDialing: map[[2]*process]bool{}, dialingUntil: map[dialGateKey]time.Duration{},
	}
	run.transport = run.mesh
	run.onCommit = run.handleCommit
	run.onExecution = run.chargeExecution
	if options.FaultyCount > 0 {
		run.coalition, err = newCoalition(run.cluster, options.Strategy, w.RowCountByFirm, run.sampleWeight > 1)
	}
	return run, err
}

func (o LatencyOptions) loadWorkload(network workload.Network) (*workload.Workload, error) {
	const recoveryDuration = 30 * time.Second
	scenario := o.Scenario
	scenario.Rate = o.SampleRate
	scenario.AccountCount = 2 * o.ValidatorCount
	scenario.PublicMemos = true // The simulated clients encrypt nothing.
	if o.FaultsPath == "" {
		return workload.Generate(scenario, network)
	}
	var schedule workload.Workload
	if err := schedule.ReadFaults(o.FaultsPath, network); err != nil {
		return nil, err
	}
	scenario.Duration = cmp.Or(
		scenario.Duration,
		time.Duration(schedule.GetEndOffsetMs())*time.Millisecond+recoveryDuration,
	)
	w, err := workload.Generate(scenario, network)
	if err == nil {
		w.Faults = schedule.Faults
	}
	return w, err
}

func (o LatencyOptions) buildConfig(w *workload.Workload) config {
	c := newConfig(o.Scenario.Seed, o.ValidatorCount, len(o.Topology.Sites))
	c.earlierReleaseFirms = o.EarlierReleaseFirms
	c.costFactor, c.diskAuditRate, c.accounts, c.trace = o.CostFactor, 0, w.Accounts, o.Trace
	c.measuresCPU = o.MeasuresCPU
	c.options.Relay.VotePathCount = o.VotePathCount
	c.pipelineDepth = cmp.Or(o.PipelineDepth, c.pipelineDepth)
	c.parameters.ProtocolVersion = cmp.Or(uint32(o.ProtocolVersion), c.parameters.ProtocolVersion)
	c.parameters.MinBlockIntervalMs = o.MinBlockInterval.Milliseconds()
	c.parameters.MaxBlockBytes = cmp.Or(o.MaxBlockBytes, c.parameters.MaxBlockBytes)
	if o.Scenario.Name == workload.ScenarioLateProposal {
		c.parameters.MinBlockIntervalMs, c.options.ProposeTimeout = 2000, 500*time.Millisecond
	}
	for _, firm := range chooseFaultyFirms(&c, o.FaultyCount) {
		c.behaviors[firm] = followsStrategy
	}
	// Small segments and caches keep the memory of 120 validators low.
	c.options.Store.SegmentBytes, c.options.Store.CacheBytes = 1<<20, 256<<10
	for _, name := range o.Topology.FindShortestTour() {
		if site := slices.Index(o.Topology.Sites, name); site < o.ValidatorCount {
			c.siteOrder = append(c.siteOrder, getSiteName(site))
		}
	}
	return c
}

func (r *latencyRun) countFrameBytes(frame []byte) int {
	if r.sampleWeight == 1 {
		return len(frame)
	}
	extraBytes := max(0, int(r.sampleWeight*fullTransferBytes)-sampleTransferBytes)
	return len(frame) + extraBytes*bytes.Count(frame, []byte(sampleMemo))
}

// startNetwork returns once every validator signs, the clients are connected, and the warm-up has ended.
func (r *latencyRun) startNetwork() {
	r.startAll()
	r.mesh.checkLinks()
	isStarting := func(m *machine) bool { return !m.isReady() || !m.process.replica.GetStatus().Signing }
	if !r.runUntil(startupTimeout, func() bool { return !slices.ContainsFunc(r.machines, isStarting) }) {
		r.reportViolation(promiseLiveness, "not all validators sign after %v%s", startupTimeout, r.describeMachines())
	}
	layout := devnet.Layout{Genesis: r.genesis, Topology: r.options.Topology}
	for _, m := range r.machines {
		layout.Members = append(layout.Members, &devnet.Member{Site: layout.Topology.Sites[m.site], APIAddress: m.name})
	}
	for firm := range r.machines {
		r.sdkClients = append(r.sdkClients, newSDKClient(r, firm, layout.ListEndpoints(firm)))
	}
	r.startedAt = r.now + warmUpDuration
	for r.now < r.startedAt && r.violation == nil {
		operation := r.clients.buildOperation(chain.KindTransfer)
		account := drawElement(r.random, r.workload.Accounts...)
		operation.Debit, operation.Credit = account.Account, account.Account
		operation.Currency, operation.Amount = account.Currency, 1
		r.submitTransfer(operation, noRow)
		r.runFor(min(time.Duration(float64(time.Second)/r.options.SampleRate), r.startedAt-r.now))
	}
}

func (r *latencyRun) submitTransfer(operation chain.Operation, row int) {
	if r.sampleWeight > 1 {
		operation.Memo = sampleMemo
	}
	r.sdkClients[r.firmsByName[chain.GetAccountFirm(operation.Debit)]].submitOperation(operation, row)
}

func (r *latencyRun) playWorkload() {
	clear(r.cluster.coverage)
	if r.options.ObserveFrame != nil {
		r.mesh.observeFrame = func(fromSite, toSite int, frame []byte) {
			r.options.ObserveFrame(r.now-r.startedAt, fromSite, toSite, frame)
		}
	}
	if r.coalition != nil {
		r.coalition.startAttack()
	}
	for _, fault := range r.workload.Faults {
		r.scheduleAfter(time.Duration(fault.OffsetMs)*time.Millisecond, func() { r.applyFault(fault) })
	}
	runUntilOffset := func(offsetMs int64) { r.runFor(r.startedAt + time.Duration(offsetMs)*time.Millisecond - r.now) }
	_ = r.workload.VisitTransfers(func(transfer *workload.Transfer) error {
		runUntilOffset(transfer.OffsetMs)
		firm := r.firmsByName[transfer.GetFirm()]
		r.rows = append(r.rows, latencyRow{
			firm: firm, offset: r.now - r.startedAt, latency: Pending,
			isCovered: r.coverage.IsCovered(transfer.GetFirm(), transfer.OffsetMs),
		})
		if r.machines[firm].isHonest() {
			r.pendingCount++
		}
		r.submitTransfer(transfer.BuildOperation(startTime.Add(r.startedAt).UnixMilli()), len(r.rows)-1)
		return r.violation
	})
	runUntilOffset(r.workload.DurationMs)
	drainEnd := r.startedAt + time.Duration(r.workload.GetEndOffsetMs())*time.Millisecond + drainTimeout
	r.runUntil(drainEnd-r.now, func() bool { return r.pendingCount == 0 && len(r.recovery.startedAt) == 0 })
}

func (r *latencyRun) applyFault(fault workload.Fault) {
	r.writeTrace("fault: %s", fault)
	r.measureRecovery(fault)
	if fault.Action.IsLinkAction() {
		r.checkSetup(r.mesh.state.ApplyChange(fault.BuildLinkChange()))
		r.mesh.updateLinks()
		return
	}
	m := r.machines[r.firmsByName[fault.Target]]
	switch p := m.process; fault.Action {
	case workload.ActionKill:
		m.isKeptDown = true
		m.kill()
	case workload.ActionStop:
		if m.isKeptDown = true; p != nil {
			p.resume()
			p.deliverInput(p.replica.BeginStop)
		}
	case workload.ActionStart:
		m.isKeptDown = false
		r.scheduleAfter(processStartDelay, m.start)
	case workload.ActionPause:
		if p != nil {
			p.isPaused = true
		}
	case workload.ActionResume:
		if p != nil {
			p.resume()
		}
	case workload.ActionSlow:
		m.extraCostRatio = workload.FullSpeedPercent/fault.Value - 1
	case workload.ActionWipe:
		m.wipeDisk()
	case workload.ActionBackup:
		m.backup = m.disk.CopyFiles()
	case workload.ActionRestore:
		m.kill()
		m.disk = m.backup.CopyFiles()
		m.recordDataLoss(false)
	default:
	}
}

// handleCommit runs when p shows block to its clients.
func (r *latencyRun) handleCommit(p *process, block *chain.CommittedBlock) {
	height := block.Header.Height
	for uint64(len(r.commitTimes)) < height {
		next := r.history.blocks[len(r.commitTimes)]
		r.commitTimes = append(r.commitTimes, r.now)
		position := chain.Position{Height: next.Header.Height}
		for _, batch := range next.Batches {
			r.committedBatches[batch.ID] = position
			position.Index += len(batch.Operations)
		}
	}
	operationCount := r.countOperations(block.Batches)
	sampledOutCount := operationCount - float64(len(block.Results))
	p.chargeTime(time.Duration(operationCount * float64(commitCost)))
	p.chargeCore(&p.processor.jobsBusyUntil, time.Duration(sampledOutCount*float64(sampledOutCost)))
	p.apiSessions = slices.DeleteFunc(p.apiSessions, func(s *apiSession) bool { return !s.isOpen() })
	for _, s := range p.apiSessions {
		s.answerCommittedBatches(height)
	}
}

func (r *latencyRun) chargeExecution(p *process, started event.ExecutionStarted) {
	cost := time.Duration(r.countOperations(started.Batches) * float64(executionCost))
	if started.IsInBackground {
		p.processor.nextJobCost = cost
	} else {
		p.chargeTime(cost)
	}
}

// countOperations returns the number of operations that batches stand for at the full rate.
func (r *latencyRun) countOperations(batches []*chain.Batch) (operationCount float64) {
	for _, batch := range batches {
		weight := 1.0
		if first := &batch.Operations[0]; first.Memo == sampleMemo {
			weight = r.sampleWeight
		} else if first.EncryptedDetails != "" { // See coalition.buildOwnBatch.
			weight = float64(first.EncryptedDetails[0])
		}
		operationCount += weight * float64(len(batch.Operations))
	}
	return operationCount
}

// recordReceipt leaves the row pending if the receipt is a refusal, which gives the transfer no outcome.
func (r *latencyRun) recordReceipt(row int, receipt *chain.Receipt) {
	if row != noRow && receipt.Result.Outcome != chain.OutcomeRefused {
		r.rows[row].latency = r.now - r.startedAt - r.rows[row].offset
		if r.machines[r.rows[row].firm].isHonest() {
			r.pendingCount--
		}
	}
}
