package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestTurnFollowsAnUrgentInputATimerOrAtMostMaxTurnDelay(t *testing.T) {
	f := componenttest.New(t, 1, 4)
	var pacer turnPacer
	var revision uint64
	timerDelay := time.Hour
	advance := func(elapsed time.Duration) (hasRun bool) {
		f.View.Now += elapsed
		f.Env.ClearDeadline()
		pacer.runIfDue(f.Env, f.View.Now, revision, func() {
			hasRun = true
			f.Env.WakeAt(f.View.Now + timerDelay)
		})
		return hasRun
	}
	require.True(t, advance(0))
	require.Equal(t, f.View.Now+timerDelay, f.Env.GetDeadline(), "without a further input no turn is due")
	pacer.recordMessage(new(wire.Batches))
	require.False(t, advance(time.Millisecond))
	require.Equal(t, f.View.Now+maxTurnDelay-time.Millisecond, f.Env.GetDeadline())
	require.True(t, advance(maxTurnDelay-time.Millisecond))

	pacer.recordMessage(new(wire.Skip))
	require.True(t, advance(0))
	revision++
	timerDelay = 2 * time.Millisecond
	require.True(t, advance(0))
	require.False(t, advance(time.Millisecond))
	require.True(t, advance(time.Millisecond))
}
