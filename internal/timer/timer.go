// Package timer has the waits of background work.
package timer

import (
	"context"
	"time"
)

// Sleep waits for duration, and reports false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
