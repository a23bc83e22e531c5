package bench

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/workload"
)

const (
	// A validator is polled every levelPollInterval, and more often while it recovers.
	levelPollInterval    = time.Second
	recoveryPollInterval = 200 * time.Millisecond
	pollTimeout          = 2 * time.Second
	// maxLevelLag is how many heights a validator may trail before it counts as recovering.
	maxLevelLag = 10
)

// observer watches validators cheaply: one status request per validator and second, and one stream of
// headers per site.
type observer struct {
	*session
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mutex   sync.Mutex
	watched []*watchedValidator
	commits map[uint64]commitSample
	// latestCommit is the highest commit; lastOperationMs, the offset of the last one with operations.
	latestCommit    commitSample
	lastOperationMs int64
}

type watchedValidator struct {
	validatorMeasurement
	index int
	name  string
	// status is the last answer, and isReachable says whether the last request had one.
	status      *client.NodeStatus
	isReachable bool
	isCaughtUp  bool
	usage       usageMeter
}

// startObserver watches the validators with validatorIndexes until stop.
func startObserver(ctx context.Context, s *session, validatorIndexes []int) (*observer, error) {
	o := &observer{session: s, commits: make(map[uint64]commitSample)}
	ctx, o.cancel = context.WithCancel(ctx)
	followedSites := make(map[string]bool)
	for _, index := range validatorIndexes {
		member := s.network.Members[index]
		o.watched = append(o.watched, &watchedValidator{index: index, name: member.Name})
	}
	for order, validator := range o.watched {
		config, site := s.network.GetClientConfig(validator.index), s.network.Members[validator.index].Site
		if !followedSites[site] {
			followedSites[site] = true
			follow := func(c *client.Client) { o.followCommits(ctx, c, site) }
			if err := o.startWorker(o.buildStreamConfig(config, site), follow); err != nil {
				return o, err
			}
		}
		config.Endpoints, config.DisableFallback, config.Timeout = config.Endpoints[:1], true, pollTimeout
		phase := levelPollInterval * time.Duration(order) / time.Duration(len(o.watched))
		if err := o.startWorker(config, func(c *client.Client) { o.pollStatus(ctx, c, validator, phase) }); err != nil {
			return o, err
		}
	}
	return o, nil
}

// buildStreamConfig keeps the stream of headers inside site if a fault limits the rate of that site's links. The stream
// is no part of the load, and that of one machine would take most of a link of 1 Mbit/s.
func (o *observer) buildStreamConfig(config client.Config, site string) client.Config {
	if !slices.ContainsFunc(o.workload.Faults, func(fault workload.Fault) bool {
		return fault.Action == workload.ActionRate && fault.Target == site
	}) {
		return config
	}
	config.DisableFallback = true
	config.Endpoints = slices.DeleteFunc(slices.Clone(config.Endpoints), func(address string) bool {
		return slices.ContainsFunc(o.network.Members, func(m *devnet.Member) bool {
			return m.APIAddress == address && m.Site != site
		})
	})
	return config
}

func (o *observer) startWorker(config client.Config, work func(*client.Client)) error {
	connection, err := client.New(config)
	if err == nil {
		o.workers.Go(func() {
			defer connection.Close()
			work(connection)
		})
	}
	return err
}

func (o *observer) stop() {
	o.cancel()
	o.workers.Wait()
}

func (o *observer) followCommits(ctx context.Context, connection *client.Client, site string) {
	err := connection.StreamCommits(ctx, 0, func(commit chain.Commit) error {
		header := commit.Header
		sample := commitSample{header.Height, o.getOffsetMs(), commit.Certificate.Round, header.OperationCount}
		o.chain.AddHeader("the header stream of "+site, header)
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if _, isKnown := o.commits[sample.Height]; !isKnown {
			o.commits[sample.Height] = sample
		}
		if sample.Height > o.latestCommit.Height {
			if o.latestCommit = sample; sample.OperationCount > 0 {
				o.lastOperationMs = sample.OffsetMs
			}
		}
		return nil
	})
	if ctx.Err() == nil {
		o.addWarning("the header stream of site %s ended: %v", site, err)
	}
}

func (o *observer) pollStatus(
	ctx context.Context, connection *client.Client, validator *watchedValidator, phase time.Duration,
) {
	for interval := phase; sleep(ctx, interval); {
		if offsetMs := o.getOffsetMs(); o.localValidators[validator.name] != nil {
			validator.usage.addSample(o.localValidators[validator.name].GetPID(), offsetMs, o.isDuringLoad(offsetMs))
		}
		status, err := connection.GetNodeStatus(ctx)
		if ctx.Err() != nil {
			return
		}
		if interval = recoveryPollInterval; o.recordStatus(validator, status, err == nil) {
			interval = levelPollInterval
		}
	}
}

// recordStatus reports whether the validator is level.
func (o *observer) recordStatus(validator *watchedValidator, status *client.NodeStatus, isReachable bool) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	validator.isReachable, validator.isCaughtUp = isReachable, status.GetReady() &&
		status.GetHeight()+maxLevelLag >= o.latestCommit.Height
	if !isReachable {
		return false
	}
	sample := statusSample{o.getOffsetMs(), status.GetHeight(), status.GetReady()}
	var hash chain.Hash
	if sample.IsReady && hash.UnmarshalText([]byte(status.GetBlockHash())) == nil {
		o.chain.AddStatus(validator.name, sample.Height, hash)
	}
	if count := len(validator.Samples); count > 0 && o.isDuringLoad(sample.OffsetMs) {
		validator.addCounters(validator.status.GetCounters(), status.GetCounters())
		validator.CounterSpanMs += sample.OffsetMs - validator.Samples[count-1].OffsetMs
	}
	validator.status, validator.Samples = status, append(validator.Samples, sample)
	validator.PeakMempoolBytes = max(validator.PeakMempoolBytes, status.GetMempoolBytes())
	return validator.isCaughtUp
}

// countBehind returns the number of validators that were unreachable or not level at their last poll.
func (o *observer) countBehind() (count int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, validator := range o.watched {
		if !validator.isReachable || !validator.isCaughtUp {
			count++
		}
	}
	return count
}

func (m *validatorMeasurement) addCounters(previous, current map[string]uint64) {
	if m.Counters == nil {
		m.Counters = make(map[string]uint64)
	}
	for key, value := range current {
		if value < previous[key] { // A new process counts from zero.
			previous = nil
		}
	}
	for key, value := range current {
		m.Counters[key] += value - previous[key]
	}
}

func (o *observer) getLatestCommit() commitSample {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.latestCommit
}

// isIdle reports whether the chain has committed only empty blocks since well after the load ended.
func (o *observer) isIdle() bool {
	const idleMs = chain.IdleBlockIntervalMs * 3 / 4
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.latestCommit.OffsetMs-max(o.lastOperationMs, o.workload.GetEndOffsetMs()) >= idleMs
}

// listLaggingValidators returns the validators that should be running and have not reported ready at height.
func (o *observer) listLaggingValidators(height uint64) (names []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, validator := range o.watched {
		isCaughtUp := validator.isReachable && validator.status.GetReady() && validator.status.GetHeight() >= height
		if !isCaughtUp && workload.IsRunningAfter(o.workload.Faults, validator.name) {
			names = append(names, validator.name)
		}
	}
	return names
}

// findMostAdvanced returns the index of the reachable validator with the highest height.
func (o *observer) findMostAdvanced() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	getRank := func(validator *watchedValidator) uint64 {
		if !validator.isReachable || !validator.status.GetReady() {
			return 0
		}
		return 1 + validator.status.GetHeight()
	}
	return slices.MaxFunc(o.watched, func(a, b *watchedValidator) int {
		return cmp.Compare(getRank(a), getRank(b))
	}).index
}

func (o *observer) listCommits() commitLog {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return newCommitLog(slices.Collect(maps.Values(o.commits)))
}
