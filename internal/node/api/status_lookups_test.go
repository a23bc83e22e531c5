package api

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

// Each status lookup is a request and a costly read. Expected: a signer's lookups share the cores that are idle.
func TestKnownIssueStatusLookupsOfOneSignerRunOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := &readScheduler{slots: semaphore.NewWeighted(8), memory: newResponseMemory()}
		signer := newSignerQuota("firm", Limits{})
		beginRead := func() (func(), error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			c := &caller{quota: newKeyQuota(signer, Limits{})}
			return scheduler.beginCostlyRead(context.WithValue(ctx, callerContextKey{}, c))
		}
		endRead, err := beginRead()
		require.NoError(t, err)
		defer endRead()
		_, err = beginRead()
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
