package home

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"
)

// recoveryCheckInterval also bounds the rate of restarts while read errors come and go.
const recoveryCheckInterval = 5 * time.Second

// FilesReadableMessage is the log message of a restart that follows a read error.
const FilesReadableMessage = "the files that this start failed to read are readable; restarting to recover them"

var errRestartRequested = errors.New("a restart is requested")

// WatchRecoveryFunc starts to poll isRestartUseful. logMessage gives the reason for the restart.
type WatchRecoveryFunc func(logMessage string, isRestartUseful func() bool)

// RunWithRecovery calls run until it fails or ctx ends. It stops and repeats run once a watched condition holds, for
// the recoveries that only a start performs.
func RunWithRecovery(ctx context.Context, log *slog.Logger, run func(context.Context, WatchRecoveryFunc) error) error {
	for {
		running, stop := context.WithCancelCause(ctx)
		var watchers sync.WaitGroup
		err := run(running, func(logMessage string, isRestartUseful func() bool) {
			watchers.Go(func() {
				if waitUntil(running, isRestartUseful) {
					log.Warn(logMessage)
					stop(errRestartRequested)
				}
			})
		})
		stop(nil)
		watchers.Wait()
		if err != nil || ctx.Err() != nil || !errors.Is(context.Cause(running), errRestartRequested) {
			return err
		}
	}
}

// waitUntil reports false if ctx ends before condition holds.
func waitUntil(ctx context.Context, condition func() bool) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(recoveryCheckInterval):
			if condition() {
				return true
			}
		}
	}
}
