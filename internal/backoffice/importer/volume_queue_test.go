package importer

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// volumeRowCount rows take volumeBytesPerSecond for about three times apitest.Timeout.
const volumeRowCount, volumeBytesPerSecond = 3000, 10_000

func startFixtureAtVolume(t *testing.T) *fixture {
	limit := apitest.LimitVolume("firm-000", volumeBytesPerSecond, 0)
	f := newFixture(t, apitest.Start(t, apitest.Options{InterceptBatch: limit}))
	f.CommitContinuously(500 * time.Millisecond)
	return f
}

func TestFileWaitsForItsVolumeBeyondTheTimeout(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureAtVolume(t)
		var causes []error
		f.options.OnVolumeWait = func(cause error) { causes = append(causes, cause) }
		summary, _ := f.submit(t.Context(), f.validate(buildFile(volumeRowCount)))
		require.Equal(t, map[string]int{OutcomeSettled: volumeRowCount}, summary.Outcomes, summary.StopCause)
		require.Zero(t, summary.RepeatCount)
		require.Greater(t, time.Since(f.startedAt), 2*apitest.Timeout)
		require.Len(t, causes, 1)
		require.ErrorContains(t, causes[0], "firm-000 is at its quota volume")
		f.requireCredited(volumeRowCount)
	})
}

func TestInterruptedWaitForVolumeEndsWithoutFinalFailures(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureAtVolume(t)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(apitest.Timeout, cancel)
		text := buildFile(volumeRowCount)
		summary, results := f.submit(ctx, f.validate(text))
		require.Len(t, results, volumeRowCount)
		require.Equal(t, volumeRowCount, summary.Outcomes[OutcomeSettled]+summary.Outcomes[OutcomePending]+
			summary.Outcomes[OutcomeNotSubmitted])

		ctx, cancel = context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		summary, _ = f.submit(ctx, f.validate(text))
		require.ErrorAs(t, summary.StopCause, new(*client.VolumeError))

		summary, _ = f.submit(t.Context(), f.validate(text))
		require.Equal(t, volumeRowCount, summary.Outcomes[OutcomeSettled], summary.StopCause)
		f.requireCredited(volumeRowCount)
	})
}

func TestFileAtItsVolumeOutlastsAShortStallAndEndsInALongOne(t *testing.T) {
	for stall, isCompleted := range map[time.Duration]bool{apitest.Timeout * 2 / 3: true, 10 * apitest.Timeout: false} {
		apitest.RunInVirtualTime(t, func(t *testing.T) {
			limit := apitest.LimitVolume("firm-000", volumeBytesPerSecond, 0)
			f := newFixture(t, apitest.Start(t, apitest.Options{InterceptBatch: limit}))
			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			defer group.Wait()
			defer cancel()
			group.Go(func() {
				for ticks := time.Tick(500 * time.Millisecond); ctx.Err() == nil; <-ticks {
					if elapsed := time.Since(f.startedAt) - apitest.Timeout*2/3; elapsed < 0 || elapsed > stall {
						f.CommitBlock()
					}
				}
			})
			summary, _ := f.submit(ctx, f.validate(buildFile(3*volumeRowCount)))
			require.Equal(t, isCompleted, summary.Outcomes[OutcomeSettled] == 3*volumeRowCount, summary.StopCause)
		})
	}
}
