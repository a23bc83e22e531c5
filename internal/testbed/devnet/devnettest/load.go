package devnettest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

const pollInterval = 20 * time.Millisecond

// Load is a closed loop of transfers, each of which must settle.
type Load struct {
	// MayStall makes the load repeat a transfer that times out, for a test that stalls the chain for an unbounded time.
	MayStall atomic.Bool

	t            testing.TB
	settledCount atomic.Int64
}

// NewTransfer returns a transfer of one cent from the firm with the given index.
func NewTransfer(index int) client.Operation {
	return client.NewTransfer(devnet.GetFirmName(index)+"/EUR", devnet.GetFirmName((index+1)%4)+"/EUR", 1, "EUR")
}

// StartLoad submits transfers of the firm with the given index until the test ends.
func StartLoad(t testing.TB, network *devnet.Network, index int) *Load {
	const workerCount = 16
	load, firmClient := &Load{t: t}, NewClient(t, network, index)
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for ctx.Err() == nil {
				transfer := NewTransfer(index)
				receipt, err := firmClient.Submit(ctx, transfer)
				for load.MayStall.Load() && ctx.Err() == nil && errors.As(err, new(*client.PendingError)) {
					receipt, err = firmClient.Submit(ctx, transfer)
				}
				if ctx.Err() == nil && assert.NoError(t, err) &&
					assert.Equal(t, client.OutcomeSettled, receipt.Result.Outcome) {
					load.settledCount.Add(1)
				}
				time.Sleep(pollInterval)
			}
		})
	}
	t.Cleanup(func() {
		cancel()
		workers.Wait()
	})
	return load
}

// WaitForTransfers returns once count further transfers have settled.
func (l *Load) WaitForTransfers(count int64) {
	l.t.Helper()
	target := l.settledCount.Load() + count
	WaitUntil(l.t, "transfers settle", func() bool { return l.settledCount.Load() >= target })
}

// WaitUntil fails the test unless condition holds within Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, Timeout, pollInterval, "expected: %s", description)
}

// WaitForReport returns the first report of node that matches.
func WaitForReport(
	t testing.TB, node *devnet.Validator, description string, matches func(*monitor.Report) bool,
) (report *monitor.Report) {
	t.Helper()
	WaitUntil(t, node.Name+": "+description, func() bool {
		var err error
		report, err = monitor.FetchReport(t.Context(), node.AdminAddress)
		return err == nil && matches(report)
	})
	return report
}

// CommitEmptyAnswer has firmClient reject a hold that does not exist. That commits a block under an upgrade-only
// protocol too.
func CommitEmptyAnswer(t testing.TB, firmClient *client.Client, firm string) {
	t.Helper()
	reject, err := client.NewReject(client.NewHold("nobody/EUR", firm+"/EUR", 1, "EUR", time.Hour))
	require.NoError(t, err)
	if _, err = firmClient.Submit(NewContext(t), reject); !errors.As(err, new(*client.HoldEndedError)) {
		require.NoError(t, err)
	}
}
