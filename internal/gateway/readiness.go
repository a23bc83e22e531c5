package gateway

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/internal/backoffice/importer"
)

// readinessMonitor keeps what explains that the gateway is not ready.
type readinessMonitor struct {
	config   *Config
	importer *importer.Importer
	// refreshFailure and indexFailure are the last failures of those tasks, or nil.
	refreshFailure, indexFailure atomic.Pointer[taskFailure]

	// logMutex guards the other fields, which are those of the last logged state.
	logMutex sync.Mutex
	wasReady bool
	loggedAt time.Time
}

type taskFailure struct {
	err      error
	failedAt time.Time
}

// recordFailures returns runTask, with its result stored in failure.
func recordFailures(failure *atomic.Pointer[taskFailure], runTask func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		err := runTask(ctx)
		if err != nil {
			failure.Store(&taskFailure{err, time.Now()})
		} else {
			failure.Store(nil)
		}
		return err
	}
}

// describeDelay returns why no refresh has succeeded lately.
func (r *readinessMonitor) describeDelay() string {
	const maxFailureAge = time.Minute // An attempt can take the client's timeout, and one of the index never returns nil.
	for _, failure := range []*taskFailure{r.refreshFailure.Load(), r.indexFailure.Load()} {
		if failure != nil && time.Since(failure.failedAt) < maxFailureAge {
			return fmt.Sprintf("%.500s", failure.err)
		}
	}
	height := r.config.Importer.Client.GetVerifiedHeight()
	if indexHeight := r.importer.GetFollowedHeight(); indexHeight < height {
		return fmt.Sprintf("the index is at height %d of %d; if it does not advance, check its disk and the links to "+
			"the validators", indexHeight, height)
	}
	return "no validator has answered with a current block"
}

// logState takes why the gateway is not ready, or nil. It logs each change, and repeats err after failureLogInterval.
func (r *readinessMonitor) logState(err error) {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	switch {
	case err == nil && !r.wasReady:
		r.config.Logger.Info("ready", "height", r.config.Importer.Client.GetVerifiedHeight())
	case err != nil && (r.wasReady || time.Since(r.loggedAt) >= failureLogInterval):
		r.config.Logger.Warn("not ready", "error", err)
		r.loggedAt = time.Now()
	}
	r.wasReady = err == nil
}
