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

var errFilesReadable = errors.New("the retained files are readable")

// WatchRecoveryFunc starts to poll isRestartUseful, which is that of a signer.LossRecovery.
type WatchRecoveryFunc func(isRestartUseful func() bool)

// RunWithRecovery calls run until it fails or ctx ends. It stops and repeats run once the watched signing log can be
// recovered from temporary read errors, which only a start does.
func RunWithRecovery(ctx context.Context, log *slog.Logger, run func(context.Context, WatchRecoveryFunc) error) error {
	for {
		running, stop := context.WithCancelCause(ctx)
		var watchers sync.WaitGroup
		err := run(running, func(isRestartUseful func() bool) {
			watchers.Go(func() {
				if waitUntil(running, isRestartUseful) {
					log.Warn("the files that this start failed to read are readable; restarting to recover them")
					stop(errFilesReadable)
				}
			})
		})
		stop(nil)
		watchers.Wait()
		if err != nil || ctx.Err() != nil || !errors.Is(context.Cause(running), errFilesReadable) {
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
