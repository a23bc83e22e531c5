package home

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunIsRepeatedOnlyWhenARestartIsUseful(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		readableAt := time.Now().Add(time.Minute)
		var startTimes []time.Time
		require.NoError(t, RunWithRecovery(ctx, slog.New(slog.DiscardHandler),
			func(ctx context.Context, watchRecovery WatchRecoveryFunc) error {
				startTimes = append(startTimes, time.Now())
				isLost := time.Now().Before(readableAt)
				watchRecovery(FilesReadableMessage, func() bool { return isLost && !time.Now().Before(readableAt) })
				<-ctx.Done()
				return nil
			}))
		require.Len(t, startTimes, 2)
		require.WithinRange(t, startTimes[1], readableAt, readableAt.Add(recoveryCheckInterval))
	})
}
