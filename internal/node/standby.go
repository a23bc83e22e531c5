package node

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	"github.com/wickerline/wickerline/internal/timer"
)

const (
	// standbyStartDelay exceeds the wait of a validator that only restarts, whose start would compete for the disk.
	standbyStartDelay = 5 * time.Second
	// exchangeRetryDelay follows an exchange of history segments that has failed.
	exchangeRetryDelay = 5 * time.Second
)

// standbyJobs is the work of a process that waits for the remote signer's session. A takeover cancels it, but does not
// wait for it: it writes only whole segment files.
type standbyJobs struct {
	goroutines   sync.WaitGroup
	storedHeight atomic.Pointer[uint64] // nil until the block log has been read.
}

func (s *standbyJobs) getStoredHeight() (height uint64, isKnown bool) {
	if stored := s.storedHeight.Load(); stored != nil {
		return *stored, true
	}
	return 0, false
}

// runStandby reads the height of the block log, and keeps a copy of the validator's history until ctx ends.
func (n *node) runStandby(ctx context.Context, directory disk.FS) {
	if !timer.Sleep(ctx, standbyStartDelay) {
		return
	}
	if height, err := blocklog.ReadLastHeight(directory, n.home.ChainID); err == nil { // A takeover reports the error.
		n.standby.storedHeight.Store(&height)
	}
	if ctx.Err() == nil {
		history := firmhistory.Open(directory, n.buildHistoryOptions())
		n.standby.goroutines.Go(func() { history.RepeatChecks(ctx, nil) })
		exchangeHistory(ctx, n.signerConfig, history, nil)
	}
}

// serveStandbys exchanges history segments with this validator's standbys until ctx ends.
func (n *node) serveStandbys(ctx context.Context) {
	n.standby.goroutines.Wait()
	exchangeHistory(ctx, n.signerConfig, n.history, n.loop.replica.GetStore())
}

// exchangeHistory repeats the exchange until ctx ends. The validator sets the pace, and the standby, whose blockLog is
// nil, waits for it at the signer.
func exchangeHistory(
	ctx context.Context, config remotesigner.ClientConfig, history *firmhistory.History, blockLog *blocklog.Store,
) {
	isStandby, warnings := blockLog == nil, rate.Sometimes{Interval: time.Hour}
	for delay := time.Duration(0); timer.Sleep(ctx, delay); {
		err := remotesigner.UseRelay(ctx, config, isStandby, func(stream io.ReadWriter) error {
			storedCount, err := history.ExchangeSegments(stream, blockLog)
			if storedCount > 0 {
				config.Logger.Info("history segments copied from the firm's other machine", slog.Int("count", storedCount))
			}
			return err
		})
		switch delay = 0; {
		case err == nil && !isStandby:
			delay = history.GetPollInterval()
		case err != nil && ctx.Err() == nil:
			delay = exchangeRetryDelay
			if isStandby && !errors.Is(err, remotesigner.ErrNoRelayPeer) {
				warnings.Do(func() { config.Logger.Warn("this standby's copy of the history may be incomplete", "error", err) })
			}
		}
	}
}
